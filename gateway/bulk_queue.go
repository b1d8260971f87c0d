package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
)

// The bounds of one bulkQueue. Three queues use at most 27 of the maxQueryConnectionCount connections to a replica.
const (
	// maxSmallResponseBytes holds about 5,000 validators of a list, or 1,000 duties of an explanation.
	maxSmallResponseBytes = 1 << 20
	maxSmallCallCount     = 8
	// maxWaitingSmallCallCount calls take a few seconds with 1,000,000 validators.
	maxWaitingSmallCallCount = 1024
)

// bulkQueue bounds the memory and the work of one kind of request whose responses grow with the validators. It runs one
// large call at a time, beside several small ones. See journal/gateway-replays.md.
type bulkQueue[T any] struct{ small, large *callQueue[T] }

// newBulkQueue takes the plural noun that an error uses for the requests.
func newBulkQueue[T any](g *Gateway, name string, maxWaitingLargeCallCount int) bulkQueue[T] {
	return bulkQueue[T]{
		small: newCallQueue[T](g, name, maxSmallCallCount, maxWaitingSmallCallCount),
		large: newCallQueue[T](g, "large "+name, 1, maxWaitingLargeCallCount),
	}
}

// runRequest returns the result of fetch, which must apply its policy to each request. The size of a selection of
// clusters is unknown, so a call that proves large is abandoned, and repeated as such.
func (q bulkQueue[T]) runRequest(
	ctx context.Context, key any, isLarge bool, fetch func(context.Context, bodyPolicy) (T, error),
) (T, error) {
	work := q.small.gateway.bulkWork
	if !isLarge {
		value, err := q.small.runCall(ctx, key, func(ctx context.Context) (T, error) {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			value, err := fetch(ctx, bodyPolicy{work: work, cancel: cancel, maxBytes: maxSmallResponseBytes})
			return value, cmp.Or(context.Cause(ctx), err)
		})
		if !errors.Is(err, errResponseTooLarge) {
			return value, err
		}
	}
	return q.large.runCall(ctx, key, func(ctx context.Context) (T, error) { return fetch(ctx, bodyPolicy{work: work}) })
}

// formatClusterKey returns a key of runRequest that is equal for equal selections in one order.
func formatClusterKey(clusterIDs []string) string { return fmt.Sprintf("%q", clusterIDs) }

// callQueue runs a bounded number of calls. Flows take turns, and each flow's calls run in FIFO order. Callers with equal
// keys share one that has not started, so no result predates its request, and nothing has to invalidate it.
type callQueue[T any] struct {
	gateway         *Gateway
	name            string
	running         *semaphore.Weighted
	maxRunningCount int64
	// maxWaitingCount applies to each flow.
	maxWaitingCount int

	mutex   sync.Mutex
	waiting map[any]*sharedCall[T]
	flows   map[lowpriority.Flow]*flowCalls
}

// flowCalls describes the unfinished calls that one flow has started. The queue's mutex guards its counts.
type flowCalls struct {
	// admitted bounds those that run or wait for callQueue.running, so that another flow waits behind no further one.
	admitted                *semaphore.Weighted
	callCount, waitingCount int
}

type sharedCall[T any] struct {
	// callerCount is guarded by the queue's mutex. The last caller that leaves calls cancel.
	callerCount int
	cancel      context.CancelFunc
	flow        *flowCalls
	// value and err are valid once done is closed.
	value T
	err   error
	done  chan struct{}
}

func newCallQueue[T any](g *Gateway, name string, maxRunningCount int64, maxWaitingCount int) *callQueue[T] {
	return &callQueue[T]{
		gateway: g, name: name, running: semaphore.NewWeighted(maxRunningCount), maxWaitingCount: maxWaitingCount,
		maxRunningCount: maxRunningCount, waiting: map[any]*sharedCall[T]{}, flows: map[lowpriority.Flow]*flowCalls{},
	}
}

// runCall fails at once with duty.ErrUnavailable if maxWaitingCount other calls of the flow of ctx wait.
func (q *callQueue[T]) runCall(ctx context.Context, key any, fetch func(context.Context) (T, error)) (T, error) {
	var zero T
	if err := q.gateway.checkAvailable(ctx); err != nil {
		return zero, err
	}
	call, err := q.joinCall(lowpriority.GetFlow(ctx), key, fetch)
	if err != nil {
		return zero, err
	}
	defer q.leaveCall(key, call)
	select {
	case <-call.done:
	case <-ctx.Done():
	case <-q.gateway.lifetime.Done():
	}
	if err := q.gateway.checkAvailable(ctx); err != nil {
		return zero, err
	}
	return call.value, call.err
}

func (q *callQueue[T]) joinCall(
	flow lowpriority.Flow, key any, fetch func(context.Context) (T, error),
) (*sharedCall[T], error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if call := q.waiting[key]; call != nil {
		call.callerCount++
		return call, nil
	}
	if q.flows[flow] == nil {
		q.flows[flow] = &flowCalls{admitted: semaphore.NewWeighted(q.maxRunningCount)}
	}
	calls := q.flows[flow]
	if calls.waitingCount >= q.maxWaitingCount {
		return nil, fmt.Errorf("%w: %d other %s are waiting, which is the limit for one token",
			duty.ErrUnavailable, calls.waitingCount, q.name)
	}
	calls.callCount++
	calls.waitingCount++
	ctx, cancel := context.WithCancel(q.gateway.lifetime)
	call := &sharedCall[T]{callerCount: 1, cancel: cancel, flow: calls, done: make(chan struct{})}
	q.waiting[key] = call
	go func() { // Run joins its requests, but does not delay an exit for the merge of their answers.
		defer q.leaveFlow(flow)
		for _, permits := range []*semaphore.Weighted{calls.admitted, q.running} {
			if permits.Acquire(ctx, 1) != nil {
				return // No caller remains, or the gateway has stopped.
			}
			defer permits.Release(1)
		}
		q.mutex.Lock()
		q.removeWaitingCall(key, call)
		q.mutex.Unlock()
		call.value, call.err = fetch(ctx)
		close(call.done)
	}()
	return call, nil
}

func (q *callQueue[T]) leaveFlow(flow lowpriority.Flow) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.flows[flow].callCount--
	if q.flows[flow].callCount == 0 {
		delete(q.flows, flow)
	}
}

func (q *callQueue[T]) leaveCall(key any, call *sharedCall[T]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	call.callerCount--
	if call.callerCount == 0 {
		call.cancel()
		q.removeWaitingCall(key, call)
	}
}

// removeWaitingCall requires the mutex.
func (q *callQueue[T]) removeWaitingCall(key any, call *sharedCall[T]) {
	if q.waiting[key] == call {
		delete(q.waiting, key)
		call.flow.waitingCount--
	}
}
