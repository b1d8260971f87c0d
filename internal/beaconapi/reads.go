package beaconapi

import (
	"context"
	"net/http"
	"slices"
	"time"
)

const (
	// maxWaitHedgeDelays bounds the wait for a better upstream at a quarter of a slot, which is 3 s of 12 s.
	maxWaitHedgeDelays = 3
	// blockWaitHedgeDelays bounds the wait for the block of a preferred upstream of the same standing. That is enough
	// for a builder's bid, and leaves the other upstream's block 1 s before the attestations of Gloas.
	blockWaitHedgeDelays = 2
	// parentWaitHedgeDelays bounds the wait for a better upstream's block at half a slot, if the only answer is an error
	// or a block on an old parent. A late block can become canonical, and one that skips a timely block cannot.
	parentWaitHedgeDelays = 6
	// unansweredDelayDivisor shortens the hedge delay of an upstream that has outlasted a client's timeout. It fits
	// into a timeout of 1/24 slot, and lets an upstream that has recovered answer first.
	unansweredDelayDivisor = 8
)

// read is a call of classRead in progress. Its upstreams are asked in the order of their standing: the next one after
// each failure, and after each hedge delay. A slow request goes on meanwhile, because a hung upstream looks like one
// that builds a block. An answer is used once no better upstream can still answer, or when the wait for those ends.
type read struct {
	handler *handler
	call    *call
	// candidates, cancels and results are parallel, up to the number of attempts that have started.
	candidates []candidate
	cancels    []context.CancelFunc
	// results has nil for an attempt in progress.
	results     []*attempt
	completions chan attempt
	// preferenceEnd is nil unless an answer waits for an earlier upstream of the same standing.
	preferenceEnd <-chan time.Time
	// parentWaitEnd is nil unless the call builds a block, and parentWaitHedgeDelays have not passed.
	parentWaitEnd <-chan time.Time
}

func (h *handler) sendRead(ctx context.Context, c *call, view *View, candidates []candidate) (*reply, error) {
	r := &read{handler: h, call: c, candidates: candidates, completions: make(chan attempt, len(candidates))}
	chosen := r.waitForAnswer(ctx, view)
	for index, cancel := range r.cancels {
		if chosen == nil || index != chosen.index {
			cancel()
		}
	}
	r.recordUnanswered(ctx.Err() != nil)
	switch {
	case chosen != nil:
		return chosen.reply, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	return chooseFailure(r.results)
}

// waitForAnswer returns nil after the end of ctx, or if every attempt has failed.
func (r *read) waitForAnswer(ctx context.Context, view *View) *attempt {
	if r.call.isProduction {
		r.preferenceEnd = time.After(blockWaitHedgeDelays * view.getHedgeDelay())
		r.parentWaitEnd = startWaitTimer(ctx, parentWaitHedgeDelays*view.getHedgeDelay())
	}
	waitEnd, hedgeTimeout := startWaitTimer(ctx, maxWaitHedgeDelays*view.getHedgeDelay()), r.startAttempt(ctx, view)
	for {
		var viewChange <-chan struct{}
		if answer := r.findBestAnswer(); answer != nil {
			current := r.handler.Node.GetView()
			isStale := !answer.isSuccess() || r.candidates[answer.index].standing.lagSlots > 0
			canWait := waitEnd != nil || (isStale && r.parentWaitEnd != nil)
			if !canWait || !r.hasBetterPendingAttempt(&current, answer) {
				return answer
			}
			viewChange = current.Superseded
		} else if len(r.results) == len(r.candidates) && !slices.Contains(r.results, nil) {
			return nil
		}
		select {
		case result := <-r.completions:
			r.results[result.index] = &result
			if !result.isFinal() || r.isRefusedDataToSign(&result) || (!result.isSuccess() && r.isBuilderNext()) {
				hedgeTimeout = r.startAttempt(ctx, view)
			}
		case <-hedgeTimeout:
			if r.isAbsent(waitEnd == nil) {
				return r.results[0] // That is an ordinary answer, which a hung fallback must not hold.
			}
			hedgeTimeout = r.startAttempt(ctx, view)
		case <-waitEnd:
			waitEnd = nil
		case <-r.preferenceEnd:
			r.preferenceEnd = nil
		case <-r.parentWaitEnd:
			r.parentWaitEnd = nil
		case <-viewChange:
		case <-ctx.Done():
			return nil
		}
	}
}

// startWaitTimer shortens duration, so that an answer can still be sent before the deadline of ctx.
func startWaitTimer(ctx context.Context, duration time.Duration) <-chan time.Time {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		duration = min(duration, time.Until(deadline)*3/4)
	}
	return time.After(duration)
}

// isRefusedDataToSign reports whether any upstream's success is better than result. An older release refuses the
// version or the method of a route with status 400 or 405.
func (r *read) isRefusedDataToSign(result *attempt) bool {
	return !result.isSuccess() && (r.call.isProduction || (r.call.isUrgent && r.call.segments[1] == "validator"))
}

// startAttempt asks the next upstream, if there is one, and returns the end of its hedge delay.
func (r *read) startAttempt(ctx context.Context, view *View) <-chan time.Time {
	index, delay := len(r.results), view.getHedgeDelay()
	if index == len(r.candidates) {
		return time.After(delay)
	}
	if index > 0 { // The upstream can have imported a block, or fallen behind, since the call began.
		current := r.handler.Node.GetView()
		r.candidates[index].standing = r.findStanding(&current, index)
	}
	upstream := r.candidates[index].Upstream
	attemptContext, cancel := context.WithCancel(ctx)
	r.cancels = append(r.cancels, cancel)
	r.results = append(r.results, nil)
	go func() { r.completions <- r.handler.sendAttempt(attemptContext, r.call, upstream, index) }()
	if r.call.isUrgent && r.handler.getLink(upstream.Client).isUnanswered(r.call.getResource()) {
		delay /= unansweredDelayDivisor
	}
	return time.After(delay)
}

func (r *read) isBuilderNext() bool {
	return len(r.results) < len(r.candidates) && r.candidates[len(r.results)].isBuilder()
}

func (r *read) findStanding(view *View, index int) standing {
	for _, current := range r.handler.listCandidates(view, r.call) {
		if current.Client == r.candidates[index].Client {
			return current.standing
		}
	}
	return standing{buildOrder: 1, rank: rankUnusable}
}

// findBestAnswer returns the final result of the upstream that had the best standing when it was asked, or nil.
func (r *read) findBestAnswer() (best *attempt) {
	for index, result := range r.results {
		if result == nil || !result.isFinal() {
			continue
		}
		if best == nil {
			best = result
		}
		order := compareStandings(r.candidates[index].standing, r.candidates[best.index].standing)
		switch {
		case r.isRefusedDataToSign(result) && best.isSuccess():
		case order < 0, result.isSuccess() && (r.isRefusedDataToSign(best) || (order == 0 && !best.isSuccess())):
			best = result
		}
	}
	return best
}

// hasBetterPendingAttempt reports whether answer must wait. An error also waits for an upstream of the same standing.
func (r *read) hasBetterPendingAttempt(view *View, answer *attempt) bool {
	if answer.isSuccess() && r.call.isSelfVerifying {
		return false
	}
	for index, result := range r.results {
		if result != nil {
			continue
		}
		order := compareStandings(r.findStanding(view, index), r.candidates[answer.index].standing)
		winsTie := !answer.isSuccess() || (r.preferenceEnd != nil && index < answer.index)
		// A chain_reorg lowers its sender's standing until the next head or probe.
		wasBetter := compareStandings(r.candidates[index].standing, r.candidates[answer.index].standing) < 0
		isBetter := wasBetter || order < 0 || (order == 0 && winsTie)
		if isBetter || r.isRefusedDataToSign(answer) {
			return true
		}
	}
	return false
}

// isAbsent reports whether the best upstream's 404 is the answer. For a block it never is, because that upstream can
// lack the route, and for other data to sign only after the wait. A builder of the object must also have answered.
func (r *read) isAbsent(hasWaitEnded bool) bool {
	if r.call.isProduction || (r.call.isUrgent && r.call.segments[1] == "validator" && !hasWaitEnded) {
		return false
	}
	for index, candidate := range r.candidates {
		isPending := index >= len(r.results) || r.results[index] == nil
		if isPending && candidate.isBuilder() {
			return false
		}
	}
	first := r.results[0]
	return first != nil && first.err == nil && first.reply.statusCode == http.StatusNotFound
}

// recordUnanswered lets the retry of a client whose timeout is shorter than the hedge delay reach the next upstream.
func (r *read) recordUnanswered(isAbandoned bool) {
	if !r.call.isUrgent {
		return
	}
	for index, result := range r.results {
		isAnswered := result != nil && result.err == nil
		if isAnswered || isAbandoned {
			r.handler.getLink(r.candidates[index].Client).setUnanswered(r.call.getResource(), !isAnswered)
		}
	}
}
