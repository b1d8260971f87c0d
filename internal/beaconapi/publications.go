package beaconapi

import (
	"context"
	"slices"
	"time"
)

// attemptBytes is about the memory of the goroutines and the buffers of a detached attempt.
const attemptBytes = 32 << 10

// sendPublication forwards a call of classPublication. Neither an answer nor the client's departure cancels an attempt
// or the failover, because an upstream can accept a message that it has no peers to send to.
func (h *handler) sendPublication(ctx context.Context, c *call, view *View, candidates []candidate) (*reply, error) {
	outcome := make(chan attempt, 1)
	go func() {
		r, err := h.waitForAcceptance(c, view.getHedgeDelay(), candidates)
		outcome <- attempt{reply: r, err: err}
	}()
	select {
	case result := <-outcome:
		return result.reply, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// waitForAcceptance asks the block's builders at once, and the next upstream after each failure and each hedgeDelay.
// One acceptance is success. A refusal counts once no upstream of a better standing can accept. Those of the same
// standing are asked too, and have voteTimeout. The worse ones get a refused message without delaying the refusal.
func (h *handler) waitForAcceptance(c *call, hedgeDelay time.Duration, candidates []candidate) (*reply, error) {
	completions := make(chan attempt, len(candidates))
	var results []*attempt
	var graceTimeout <-chan time.Time
	for h.Lifetime.Err() == nil {
		var hedgeTimeout <-chan time.Time
		if index := len(results); index < len(candidates) {
			upstream := candidates[index].Upstream
			results = append(results, nil)
			go func() { completions <- h.sendDetachedAttempt(c, upstream, index) }()
			if index+1 < len(candidates) && candidates[index+1].isBuilder() {
				continue
			}
			hedgeTimeout = time.After(hedgeDelay)
		}
		select {
		case result := <-completions:
			if result.isSuccess() {
				// A block's builder can have lost its peers, and its head would then win the vote against the network's.
				if c.followsProduction {
					h.spreadMessage(c, candidates[len(results):])
				}
				return result.reply, nil
			}
			results[result.index] = &result
		case <-hedgeTimeout:
		case <-graceTimeout:
			h.spreadMessage(c, candidates[len(results):])
			return chooseFailure(results)
		case <-h.Lifetime.Done():
		}
		switch order, isPending := comparePendingToRefusal(candidates, results); {
		case !isPending, order > 0:
			h.spreadMessage(c, candidates[len(results):])
			return chooseFailure(results)
		case order == 0 && graceTimeout == nil:
			graceTimeout = time.After(voteTimeout)
		}
	}
	return nil, errStopped
}

// spreadMessage sends a message whose response is decided to the upstreams that have not got it.
func (h *handler) spreadMessage(c *call, remaining []candidate) {
	for index, candidate := range remaining {
		go h.sendDetachedAttempt(c, candidate.Upstream, index)
	}
}

// comparePendingToRefusal compares the best upstream without a result to the best one that has refused the message.
// order is negative if none has.
func comparePendingToRefusal(candidates []candidate, results []*attempt) (order int, isPending bool) {
	pendingIndex := slices.Index(results, nil)
	if pendingIndex < 0 {
		pendingIndex = len(results)
	}
	if pendingIndex == len(candidates) {
		return 0, false
	}
	refusalIndex := slices.IndexFunc(results, func(result *attempt) bool { return result != nil && result.isFinal() })
	if refusalIndex < 0 {
		return -1, true
	}
	return compareStandings(candidates[pendingIndex].standing, candidates[refusalIndex].standing), true
}

func (h *handler) sendDetachedAttempt(c *call, upstream *Upstream, index int) attempt {
	ctx, closeAccount, err := h.openDetachedAccount(c)
	defer closeAccount()
	if err != nil {
		return attempt{index: index, err: err}
	}
	return h.sendAttempt(ctx, c, upstream, index)
}

// openDetachedAccount returns a context that ends only with requestTimeout, the scheduler's stop, or an eviction from
// the memory budget. The caller must call closeAccount, also after an error.
func (h *handler) openDetachedAccount(c *call) (_ context.Context, closeAccount func(), err error) {
	ctx, cancel := context.WithTimeout(h.Lifetime, requestTimeout)
	ctx, closeInner := h.memory.openAccount(ctx, c.origin, nil)
	err = h.memory.reserveBytes(ctx, len(c.body)+attemptBytes)
	return ctx, func() { closeInner(); cancel() }, err
}
