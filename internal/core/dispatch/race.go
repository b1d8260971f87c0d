package dispatch

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// minRaceGain is the least expected gain that is worth a request.
	minRaceGain = 25 * time.Millisecond
	// minVoteGain is the least round trip that is saved for a vote. With a shorter one, the early requests for proposers
	// would mainly delay the attesters of the processes that share the upstream.
	minVoteGain = 250 * time.Millisecond
	// maxRaceLatency is the upper quartile beyond which requests count as queued, so that duplicates would delay them.
	maxRaceLatency = time.Second
	// raceCostPerValidator is the transfer of two further attester rows, of 270 bytes each, at 100 Mbit/s.
	raceCostPerValidator = 43 * time.Microsecond
)

// shouldRace reports whether the task's first attempt at upstream is sent at once beside its others, of which there
// must be one. That pays if a fast response of upstream precedes a slow one to the oldest attempt by more than the
// duplicates take on a shared link. So a constant or a short latency, and a long list, have no race. The medians would
// hide that gain, because hedges cancel most slow attempts before they are measured. See
// journal/start-and-reorg-time.md. One of Task.VoteCount answers is requested anyway, so it gains a whole round trip.
func (d *Dispatcher) shouldRace(task *Task, j *taskState, upstream int) bool {
	attemptCount := d.countAttempts(j, anyUpstream)
	isVoteMissing := attemptCount < task.VoteCount
	if (!task.IsRaced && !isVoteMissing) || d.hasResponseStarted(j) {
		return false
	}
	c := &d.controllers[upstream]
	isFirstAttempt := j.backoffs[upstream].failureCount == 0 && d.countAttempts(j, upstream) == 0
	if !isFirstAttempt || !c.isAccepting() || attemptCount == maxAttemptsPerTask {
		return false
	}
	oldest := d.attempts[slices.IndexFunc(d.attempts, func(a *Attempt) bool { return a.taskState == j })]
	cost := max(minRaceGain, getSizeLatency(&task.Request)/costPerValidator*raceCostPerValidator, 2*d.transferTime)
	if isVoteMissing && c.lowLatency >= max(minVoteGain, cost) {
		return true
	}
	first := &d.controllers[oldest.Upstream]
	// After the hedge delay, a duplicate is sent anyway.
	gain := min(first.highLatency-c.lowLatency, first.getHedgeDelay(0))
	return task.IsRaced && c.highLatency <= maxRaceLatency && gain >= cost
}

// recordTransferTime follows a success. It shows a link that is slower than raceCostPerValidator assumes.
func (d *Dispatcher) recordTransferTime(now clock.Instant, a *Attempt) {
	isWholeSet := a.Kind == exchange.FetchDuties && a.Endpoint == dutyset.AttesterEndpoint && a.Base == nil
	if isWholeSet && !a.IsSample && a.partCount > 0 {
		d.transferTime = now.Sub(a.firstPartAt)
	}
}

// isAccepting reports whether the upstream answers, and successes have made up for its last rejection.
func (c *controller) isAccepting() bool {
	return c.successCount > 0 && !c.isUnresponsive && c.pollInterval == MinBackoff
}
