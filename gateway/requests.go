package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
)

const (
	// queryTimeout leaves 20 ms of a query's 50 ms for the request and the response, which can have 1 MB.
	queryTimeout = 30 * time.Millisecond
	// listTimeout bounds the transfer of a validator list, which has 200 MB for 1,000,000 validators.
	listTimeout = 30 * time.Second
)

// request is one question to all replicas.
type request[T any] struct {
	// lastTimeout starts at the second answer, and bounds the wait for the third.
	timeout, lastTimeout time.Duration
	// send can replace the answer's replica ID, which is that of the last status.
	send func(context.Context, *client.Client, *replicas.Answer[T]) error
	// isSufficient is called after each answer, with all answers so far.
	isSufficient func([]replicas.Answer[T]) bool
}

// askReplicas returns once the answers are sufficient, all replicas have answered or failed, or the request times out.
// The other requests continue until that timeout, because cancelling one closes its connection.
func askReplicas[T any](ctx context.Context, g *Gateway, question request[T]) error {
	answers, pendingCount := make(chan *replicas.Answer[T], replicas.Count), 0
	g.requestMutex.RLock()
	for _, voter := range replicas.ListVoters(g.status.Load()) {
		if g.lifetime.Err() == nil {
			pendingCount++
			g.requests.Go(func() { answers <- question.fetchAnswer(g, voter) })
		}
	}
	g.requestMutex.RUnlock()
	question.waitForAnswers(ctx, answers, pendingCount)
	return g.checkAvailable(ctx)
}

func (r *request[T]) waitForAnswers(ctx context.Context, answers <-chan *replicas.Answer[T], pendingCount int) {
	var received []replicas.Answer[T]
	var lastTimeout <-chan time.Time
	for timeout := time.After(r.timeout); pendingCount > 0; pendingCount-- {
		select {
		case answer := <-answers:
			if answer == nil {
				continue
			}
			received = append(received, *answer)
			if r.isSufficient(received) {
				return
			}
			if len(received) == replicas.QuorumSize {
				lastTimeout = time.After(r.lastTimeout)
			}
		case <-timeout:
			return
		case <-lastTimeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// fetchAnswer returns nil if the request fails. The replica's state in the status has the cause.
func (r *request[T]) fetchAnswer(g *Gateway, voter replicas.Voter) *replicas.Answer[T] {
	ctx, cancel := context.WithTimeout(g.lifetime, r.timeout)
	defer cancel()
	answer := &replicas.Answer[T]{Voter: voter}
	if err := r.send(ctx, g.replicas[voter.Index].client.Load(), answer); err != nil || answer.ID == "" {
		return nil
	}
	return answer
}

// mergeAnswers returns the last result of merge, which also reports whether its answers are sufficient.
func mergeAnswers[T any](
	ctx context.Context, g *Gateway, timeout time.Duration,
	send func(context.Context, *client.Client) (T, error), merge func([]replicas.Answer[T]) (T, bool),
) (T, error) {
	merged, _ := merge(nil)
	err := askReplicas(ctx, g, request[T]{
		timeout: timeout, lastTimeout: timeout,
		send: func(ctx context.Context, replica *client.Client, answer *replicas.Answer[T]) (err error) {
			answer.Value, err = send(ctx, replica)
			return err
		},
		isSufficient: func(answers []replicas.Answer[T]) (isSufficient bool) {
			merged, isSufficient = merge(answers)
			return isSufficient
		},
	})
	return merged, err
}

// rebuildSlot is the event log's archive.
func (g *Gateway) rebuildSlot(slot duty.Slot) (records []record.Record, rebuildErr error) {
	spec := g.status.Load().Chain
	rebuildErr = record.ErrNoRecord
	err := askReplicas(g.lifetime, g, request[[]duty.Event]{
		timeout: replicas.GetHistoryTimeout(g.config.MaxDrift), lastTimeout: replicas.LastHistoryTimeout,
		send: func(ctx context.Context, replica *client.Client, answer *replicas.Answer[[]duty.Event]) error {
			return fetchHistory(ctx, replica, slot, answer)
		},
		isSufficient: func(answers []replicas.Answer[[]duty.Event]) bool {
			histories := make([]replicas.SlotHistory, len(answers))
			for index, answer := range answers {
				histories[index] = replicas.SlotHistory{Voter: answer.Voter, Events: answer.Value}
			}
			records, rebuildErr = replicas.RebuildSlot(spec, slot, histories)
			return replicas.IsDecided(records, rebuildErr)
		},
	})
	if err != nil {
		return nil, err
	}
	return records, rebuildErr
}

func fetchHistory(
	ctx context.Context, replica *client.Client, slot duty.Slot, answer *replicas.Answer[[]duty.Event],
) error {
	connection, err := replica.Connect(ctx, replicas.GetHistoryOptions(slot))
	if err != nil {
		return err
	}
	defer connection.Close()
	answer.ID = connection.GetReplicaID()
	for {
		event, err := connection.ReadEvent()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		answer.Value = append(answer.Value, event)
	}
}
