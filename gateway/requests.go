package gateway

import (
	"context"
	"slices"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/internal/replicas"
)

const (
	// queryTimeout leaves 20 ms of a query's 50 ms for the request and the response, which can have 1 MB.
	queryTimeout = 30 * time.Millisecond
	// maxQueueWait is how long a query can wait behind others for a replica, before queryTimeout starts.
	maxQueueWait = 10 * time.Millisecond
)

// request is one question to all replicas.
type request[T any] struct {
	timeout time.Duration
	send    func(context.Context, *client.Client, *replicas.Answer[T]) error
	// isSufficient is called after each answer, with all answers so far.
	isSufficient func([]replicas.Answer[T]) bool
}

// queryReplicas returns once the answers are sufficient, all replicas have answered or failed, or the request times
// out. It does not wait for a replica that has become unreachable since the request. It cancels the other requests.
func queryReplicas[T any](ctx context.Context, g *Gateway, query request[T]) error {
	answers, pendingCount, cancel := query.sendToAll(g)
	defer cancel()
	var received []replicas.Answer[T]
	var hasEnded [replicas.Count]bool
	var statusChecks <-chan time.Time
	if query.timeout > replicas.ResponseTimeout {
		statusChecks = time.Tick(replicas.RetryDelay)
	}
	for timeout := time.After(query.timeout); pendingCount > 0; {
		select {
		case <-statusChecks:
			isPending := func(voter replicas.Voter) bool { return !hasEnded[voter.Index] && !g.replicas[voter.Index].isFailing() }
			if slices.ContainsFunc(replicas.ListVoters(g.status.Load()), isPending) {
				continue
			}
			return g.checkAvailable(ctx)
		case answer := <-answers:
			pendingCount--
			hasEnded[answer.Index] = true
			if answer.ID == "" {
				continue
			}
			received = append(received, answer)
		case <-timeout:
			return g.checkAvailable(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
		if query.isSufficient(received) {
			break
		}
	}
	return g.checkAvailable(ctx)
}

// sendToAll returns a channel that receives count answers. That of a failed request has no replica ID, and the
// replica's state in the status has the cause.
func (r *request[T]) sendToAll(g *Gateway) (answers chan replicas.Answer[T], count int, cancel func()) {
	answers = make(chan replicas.Answer[T], replicas.Count)
	voters, deadline := replicas.ListVoters(g.status.Load()), time.Now().Add(r.timeout)
	ctx, cancel := context.WithCancel(g.lifetime)
	for _, voter := range voters {
		r.sendSeparately(ctx, g, voter, deadline, answers)
	}
	return answers, len(voters), cancel
}

// sendSeparately never blocks. It sends one answer to answers, which is a failure after deadline or the end of ctx.
func (r *request[T]) sendSeparately(
	ctx context.Context, g *Gateway, voter replicas.Voter, deadline time.Time, answers chan<- replicas.Answer[T],
) {
	answer := replicas.Answer[T]{Voter: replicas.Voter{Index: voter.Index}}
	startedCount := g.startRequests([]replicas.Voter{voter}, func(replicas.Voter) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		answer.ID = voter.ID
		if r.send(withReplicaID(ctx, &answer.ID), g.replicas[voter.Index].queryClient.Load(), &answer) != nil {
			answer.ID = ""
		}
		answers <- answer
	})
	if startedCount == 0 {
		answers <- answer
	}
}

// startRequests calls send in one goroutine per voter, and returns their count. That is 0 once Run has stopped.
func (g *Gateway) startRequests(voters []replicas.Voter, send func(replicas.Voter)) (count int) {
	g.requestMutex.RLock()
	defer g.requestMutex.RUnlock()
	if g.lifetime.Err() != nil {
		return 0
	}
	for _, voter := range voters {
		g.requests.Go(func() { send(voter) })
	}
	return len(voters)
}

// newRequest returns a request without isSufficient.
func newRequest[T any](timeout time.Duration, send func(context.Context, *client.Client) (T, error)) *request[T] {
	return &request[T]{
		timeout: timeout,
		send: func(ctx context.Context, replica *client.Client, answer *replicas.Answer[T]) (err error) {
			answer.Value, err = send(ctx, replica)
			return err
		},
	}
}

// mergeAnswers returns the last result of merge, which also reports whether its answers are sufficient.
func mergeAnswers[T any](
	ctx context.Context, g *Gateway, timeout time.Duration,
	send func(context.Context, *client.Client) (T, error), merge func([]replicas.Answer[T]) (T, bool),
) (T, error) {
	merged, _ := merge(nil)
	query := newRequest(timeout, send)
	query.isSufficient = func(answers []replicas.Answer[T]) (isSufficient bool) {
		merged, isSufficient = merge(answers)
		return isSufficient
	}
	err := queryReplicas(ctx, g, *query)
	return merged, err
}
