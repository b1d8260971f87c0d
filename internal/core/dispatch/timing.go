package dispatch

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// getAttemptTime returns when the task's next attempt can go to upstream, and whether the retry budget pays for it.
func (d *Dispatcher) getAttemptTime(
	now clock.Instant, task *Task, j *taskState, upstream int,
) (dueAt clock.Instant, isHedge bool) {
	allowedAt, last := d.getAllowedTime(now, task, j, upstream), d.findLastAttempt(j)
	if last == nil || d.shouldRace(task, j, upstream) {
		return allowedAt, false
	}
	// A block reports no progress, and a duplicate would divide a slow link. The next head serves as well.
	if j.key.kind == exchange.FetchParticipation && d.countAttempts(j, upstream) > 0 {
		return clock.Never, false
	}
	lostAt := last.yieldsAt
	for _, a := range d.attempts {
		switch {
		case a.taskState != j || a.Upstream != upstream:
		case a.partCount > 0:
			lostAt = max(lostAt, a.timeoutAt)
		case a.upload == slowLink:
			allowedAt = max(allowedAt, a.timeoutAt)
		}
	}
	// A PTC request blocks some servers for as long as it runs.
	isBlocking := j.key.endpoint == dutyset.PTCEndpoint && d.countAttempts(j, upstream) > 0
	if isBlocking && last.partCount == 0 {
		return max(allowedAt, lostAt), false
	}
	cost := getSizeLatency(&task.Request)
	if j.key.kind == exchange.LookUpValidators { // Only its first batch is hedged.
		cost = min(cost, exchange.MaxLookupIDCount*costPerValidator)
	}
	delay := min(d.controllers[upstream].getHedgeDelay(cost), d.controllers[last.Upstream].getHedgeDelay(cost))
	// After a reorg all processes fetch at once. A rejection since then shows a queue that the latencies do not show yet.
	rejectedAt := max(d.controllers[upstream].rejectedAt, d.controllers[last.Upstream].rejectedAt)
	if now < task.MayLagUntil && rejectedAt > task.Scope.Since {
		delay = max(delay, maxPollInterval)
	}
	freeAt := max(allowedAt, min(lostAt, d.getRepeatTime(j, last, delay)))
	if freeAt <= now || !d.canHedge(task, j, upstream) {
		return freeAt, false
	}
	hedgeAt := max(allowedAt, d.getSilenceEnd(j, delay), task.DueAt.Add(-hedgeHorizon))
	return min(hedgeAt, freeAt), hedgeAt < freeAt
}

// getAllowedTime returns when the backoff and the limits of upstream allow any attempt at the task.
func (d *Dispatcher) getAllowedTime(now clock.Instant, task *Task, j *taskState, upstream int) clock.Instant {
	c := &d.controllers[upstream]
	allowedAt := max(j.backoffs[upstream].retryAt, c.retryAfter[j.key.kind][j.key.endpoint])
	if c.isRouteRateLimited[j.key.kind][j.key.endpoint] {
		allowedAt = max(allowedAt, c.pausedUntil)
	}
	allowedAt = max(allowedAt, d.getConcurrencyWaitEnd(now, upstream, task.DueAt, c.concurrencyLimit))
	if now < task.YieldsUntil {
		waitEnd := d.getConcurrencyWaitEnd(now, upstream, clock.Never, yieldingConcurrency)
		allowedAt = max(allowedAt, min(task.YieldsUntil, waitEnd))
	}
	if task.IsOrdered {
		allowedAt = max(allowedAt, d.getPrecedenceEnd(task, j, upstream))
	}
	return allowedAt
}

// getRepeatTime returns when an attempt follows last although that is not lost, or clock.Never. A server can hold a
// request that preceded its epoch for ever, and starts that epoch up to three times max-drift after this process. So
// for minTimeout after a task in flight has become more urgent, each delay is a quarter of the time since then.
func (d *Dispatcher) getRepeatTime(j *taskState, last *Attempt, minDelay time.Duration) clock.Instant {
	if j.advancedAt == 0 || d.hasResponseStarted(j) {
		return clock.Never
	}
	repeatAt := last.SentAt.Add(max(minDelay, last.SentAt.Sub(j.advancedAt)/4))
	if repeatAt > j.advancedAt.Add(minTimeout) {
		return clock.Never
	}
	return repeatAt
}

func (d *Dispatcher) hasResponseStarted(j *taskState) bool {
	return slices.ContainsFunc(d.attempts, func(a *Attempt) bool { return a.taskState == j && a.partCount > 0 })
}

// canHedge reports whether upstream can have an attempt beside the task's others.
func (d *Dispatcher) canHedge(task *Task, j *taskState, upstream int) bool {
	// Polls and repeated hedges leave one token, or they would keep the budget empty for a probe that decides a vote.
	attemptCount, requiredTokens := d.countAttempts(j, anyUpstream), 1.0
	if task.IsPolled || attemptCount > 1 {
		requiredTokens++
	}
	// A lookup can be waiting for one of many batches, and a hedge would start with the first.
	if j.key.kind == exchange.LookUpValidators && d.findLastAttempt(j).partCount > 1 {
		return false
	}
	// A response that seems to stall can be on a slow link, which each further attempt would divide.
	if d.hasResponseStarted(j) && attemptCount > 1 && d.countAttempts(j, upstream) > 0 {
		return false
	}
	return d.controllers[upstream].tokens >= requiredTokens && attemptCount < maxAttemptsPerTask
}

// getSilenceEnd returns when each attempt at j has been without progress for delay. A response that has started also
// has twice its longest wait for a part.
func (d *Dispatcher) getSilenceEnd(j *taskState, delay time.Duration) (end clock.Instant) {
	for _, a := range d.attempts {
		if a.taskState == j {
			end = max(end, max(a.SentAt, a.lastPartAt).Add(max(delay, 2*a.longestPartWait)))
		}
	}
	return end
}

// getPrecedenceEnd returns when each source before upstream has failed at the task, or has left any request unanswered
// for too long.
func (d *Dispatcher) getPrecedenceEnd(task *Task, j *taskState, upstream int) (end clock.Instant) {
	for _, earlier := range task.Sources[:slices.Index(task.Sources, upstream)] {
		c := &d.controllers[earlier]
		hasFailed := j.backoffs[earlier].failureCount > 0 || c.retryAfter[j.key.kind][j.key.endpoint] > j.listedAt
		if hasFailed || c.isUnresponsive || c.medianLatency > minTimeout {
			continue
		}
		timeoutAt := clock.Never
		for _, a := range d.attempts {
			if a.Upstream == earlier {
				timeoutAt = min(timeoutAt, a.yieldsAt)
			}
		}
		end = max(end, timeoutAt)
	}
	return end
}

// getConcurrencyWaitEnd returns zero if the upstream has fewer than limit attempts, or else when its next attempt is
// lost. Under a reduced limit, a duty request that is due after dueAt does not count, or the next epoch would hold up
// the current one.
func (d *Dispatcher) getConcurrencyWaitEnd(
	now clock.Instant, upstream int, dueAt clock.Instant, limit int,
) clock.Instant {
	count, nextTimeoutAt := 0, clock.Never
	for _, a := range d.attempts {
		yields := limit < maxConcurrency && a.Kind == exchange.FetchDuties && a.taskState.dueAt > dueAt
		if a.Upstream == upstream && a.timeoutAt > now && !yields {
			count, nextTimeoutAt = count+1, min(nextTimeoutAt, a.timeoutAt)
		}
	}
	if count < limit {
		return 0
	}
	return nextTimeoutAt
}
