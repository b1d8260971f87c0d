package adapter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

const (
	// maxPrefetchCount batches hold about 40 MB.
	maxPrefetchCount = 8
	// maxPrefetchWait bounds the prefetched batches' count times the wait for a batch's first row. That wait can be the
	// upload, and concurrent uploads show no progress until all end.
	maxPrefetchWait = 8 * time.Second
	// minPrefetchLatency applies to an upstream that answers at once.
	minPrefetchLatency = 80 * time.Millisecond
)

var errOvertaken = errors.New("another request for the batch has answered first")

// prefetcher requests the batches of a lookup concurrently, and replays their rows and errors in order, so that the
// attempt sees what consecutive requests would show. See journal/fetch-time.md.
type prefetcher struct {
	ctx        context.Context
	send       lookupFunc
	onProgress func()
	nextBatch  func() ([]upstream.ValidatorID, bool)
	// queueLength is zero until a full batch has had a row.
	queueLength int
	// latency is the shortest wait for the first row of a full batch, or zero.
	latency      time.Duration
	latencyMutex sync.Mutex
	// queue holds the requested batches that listBatches has not yielded, and current the last one until it is
	// replayed.
	queue   []*prefetchedBatch
	current *prefetchedBatch
	// progress receives as rows of any batch arrive.
	progress chan struct{}
	requests sync.WaitGroup
}

type prefetchedBatch struct {
	ids      []upstream.ValidatorID
	isHedged bool
	// isAnswered is set by the first request that has a row or a result. That one closes answered, and writes rows and
	// err before it closes done.
	isAnswered     atomic.Bool
	answered, done chan struct{}
	rows           []upstream.Validator
	err            error
}

// newPrefetcher returns a prefetcher for batches. stop ends its requests and waits for them.
func newPrefetcher(
	ctx context.Context, send lookupFunc, batches iter.Seq[[]upstream.ValidatorID], onProgress func(),
) (p *prefetcher, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	nextBatch, stopBatches := iter.Pull(batches)
	p = &prefetcher{ctx: ctx, send: send, onProgress: onProgress, nextBatch: nextBatch, progress: make(chan struct{}, 1)}
	return p, func() {
		cancel()
		stopBatches()
		p.requests.Wait()
	}
}

// listBatches yields the batches in order. The first call of fetchRows after each must be for that whole batch.
func (p *prefetcher) listBatches(yield func([]upstream.ValidatorID) bool) {
	for {
		ids, exists := []upstream.ValidatorID(nil), len(p.queue) > 0
		if exists {
			p.current = p.queue[0]
			p.queue[0] = nil
			p.queue = p.queue[1:]
			ids = p.current.ids
			p.fillQueue()
		} else {
			ids, exists = p.nextBatch()
		}
		if !exists || !yield(ids) {
			return
		}
	}
}

// fetchRows is a lookupFunc.
func (p *prefetcher) fetchRows(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	batch := p.current
	if batch == nil {
		return p.sendInOrder(ctx, ids, addRow)
	}
	p.waitForCurrent()
	p.current = nil
	for index := range batch.rows {
		if err := addRow(&batch.rows[index]); err != nil {
			return err
		}
	}
	return batch.err
}

// sendInOrder starts the prefetching at the first row of a full batch, which shows that the upstream accepts that size.
func (p *prefetcher) sendInOrder(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	sentAt, isMeasuring := time.Now(), len(ids) == exchange.MaxLookupIDCount
	return p.send(ctx, ids, func(row *upstream.Validator) error {
		if isMeasuring {
			isMeasuring = false
			p.queueLength = min(int(maxPrefetchWait/p.addLatency(time.Since(sentAt))), maxPrefetchCount)
			p.fillQueue()
		}
		return addRow(row)
	})
}

// addLatency returns the shortest latency so far.
func (p *prefetcher) addLatency(latency time.Duration) time.Duration {
	p.latencyMutex.Lock()
	defer p.latencyMutex.Unlock()
	p.latency = max(min(latency, cmp.Or(p.latency, latency)), minPrefetchLatency)
	return p.latency
}

// getHedgeDelay leaves an upstream that answers one batch at a time, each equally fast, without a hedge.
func (p *prefetcher) getHedgeDelay() time.Duration {
	p.latencyMutex.Lock()
	defer p.latencyMutex.Unlock()
	return p.latency * 5 / 4
}

func (p *prefetcher) fillQueue() {
	for len(p.queue) < p.queueLength {
		ids, exists := p.nextBatch()
		if !exists {
			return
		}
		batch := &prefetchedBatch{ids: ids, answered: make(chan struct{}), done: make(chan struct{})}
		p.queue = append(p.queue, batch)
		p.requests.Go(func() { p.requestBatch(batch, false) })
	}
}

// waitForCurrent hedges one batch after each hedge delay without any row.
func (p *prefetcher) waitForCurrent() {
	for {
		select {
		case <-p.current.done:
			return
		case <-p.progress:
			p.onProgress()
		case <-time.After(p.getHedgeDelay()):
			p.hedgeFirstUnanswered()
		}
	}
}

func (p *prefetcher) hedgeFirstUnanswered() {
	for _, batch := range append([]*prefetchedBatch{p.current}, p.queue...) {
		if !batch.isHedged && !batch.isAnswered.Load() {
			batch.isHedged = true
			p.requests.Go(func() { p.requestBatch(batch, true) })
			return
		}
	}
}

// requestBatch ends without effect once another request has answered batch. So does a hedge that fails without a row.
func (p *prefetcher) requestBatch(batch *prefetchedBatch, isHedge bool) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	var isWinner atomic.Bool
	claimBatch := func() bool {
		if !isWinner.Load() && batch.isAnswered.CompareAndSwap(false, true) {
			isWinner.Store(true)
			batch.rows = make([]upstream.Validator, 0, len(batch.ids))
			close(batch.answered)
		}
		return isWinner.Load()
	}
	p.requests.Go(func() {
		<-batch.answered
		if !isWinner.Load() {
			cancel()
		}
	})
	var rowErr error
	sentAt := time.Now()
	err := p.send(ctx, batch.ids, func(row *upstream.Validator) error {
		if !claimBatch() {
			return errOvertaken
		}
		if len(batch.rows) == 0 && len(batch.ids) == exchange.MaxLookupIDCount {
			p.addLatency(time.Since(sentAt))
		}
		rowErr = p.bufferRow(batch, row)
		return rowErr
	})
	canClaim := err == nil || !isHedge
	if isWinner.Load() || (canClaim && claimBatch()) {
		batch.err = cmp.Or(err, rowErr)
		close(batch.done)
	}
}

func (p *prefetcher) bufferRow(batch *prefetchedBatch, row *upstream.Validator) error {
	if len(batch.rows) == 2*len(batch.ids) {
		return wrapInvalidResponse(fmt.Errorf("the lookup of %d validators has over %d rows",
			len(batch.ids), len(batch.rows)))
	}
	if len(batch.rows)%progressRowCount == 0 {
		select {
		case p.progress <- struct{}{}:
		default:
		}
	}
	batch.rows = append(batch.rows, *row)
	return nil
}
