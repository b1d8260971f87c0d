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
	// queryTimeout leaves 10 ms of a query's 50 ms for the response.
	queryTimeout = 40 * time.Millisecond
	// listTimeout bounds the transfer of a validator list, which has 200 MB for 1,000,000 validators.
	listTimeout = 30 * time.Second
)

// request is one question to all replicas.
type request[T any] struct {
	timeout time.Duration
	send    func(context.Context, *client.Client) (T, error)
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
	var received []replicas.Answer[T]
	for timeout := time.After(question.timeout); pendingCount > 0; pendingCount-- {
		select {
		case answer := <-answers:
			if answer == nil {
				continue
			}
			received = append(received, *answer)
			if question.isSufficient(received) {
				return g.checkAvailable(ctx)
			}
		case <-timeout:
			return g.checkAvailable(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return g.checkAvailable(ctx)
}

// fetchAnswer returns nil if the request fails. The replica's state in the status has the cause.
func (r *request[T]) fetchAnswer(g *Gateway, voter replicas.Voter) *replicas.Answer[T] {
	ctx, cancel := context.WithTimeout(g.lifetime, r.timeout)
	defer cancel()
	value, err := r.send(ctx, g.replicas[voter.Index].client.Load())
	if err != nil {
		return nil
	}
	return &replicas.Answer[T]{Voter: voter, Value: value}
}

// mergeAnswers returns the last result of merge, which also reports whether its answers are sufficient.
func mergeAnswers[T any](
	ctx context.Context, g *Gateway, timeout time.Duration,
	send func(context.Context, *client.Client) (T, error), merge func([]replicas.Answer[T]) (T, bool),
) (T, error) {
	merged, _ := merge(nil)
	err := askReplicas(ctx, g, request[T]{timeout, send, func(answers []replicas.Answer[T]) (isSufficient bool) {
		merged, isSufficient = merge(answers)
		return isSufficient
	}})
	return merged, err
}

// rebuildSlot is the event log's archive.
func (g *Gateway) rebuildSlot(slot duty.Slot) (records []record.Record, rebuildErr error) {
	spec := g.status.Load().Chain
	rebuildErr = record.ErrNoRecord
	err := askReplicas(g.lifetime, g, request[[]duty.Event]{
		timeout: replicas.GetHistoryTimeout(g.config.MaxDrift),
		send: func(ctx context.Context, replica *client.Client) ([]duty.Event, error) {
			return fetchHistory(ctx, replica, slot)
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

func fetchHistory(ctx context.Context, replica *client.Client, slot duty.Slot) (events []duty.Event, err error) {
	connection, err := replica.Connect(ctx, replicas.GetHistoryOptions(slot))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	for {
		event, err := connection.ReadEvent()
		if errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
}
