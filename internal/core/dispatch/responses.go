package dispatch

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
)

// FindAttempt returns the attempt in flight with requestID, or nil if it was cancelled.
func (d *Dispatcher) FindAttempt(requestID uint64) *Attempt {
	if index := slices.IndexFunc(d.attempts, func(a *Attempt) bool { return a.ID == requestID }); index >= 0 {
		return d.attempts[index]
	}
	return nil
}

// uploadSpeed is what is known about the sending of an attempt's request.
type uploadSpeed uint8

const (
	// unknownSpeed also applies to a request that was sent at once.
	unknownSpeed uploadSpeed = iota
	// slowConnection means that another connection can be faster, so the attempt is repeated as if it were lost.
	slowConnection
	// slowLink means that a later attempt at the same upstream was slow too.
	slowLink
)

// MarkUploading records that a slow upload has sent a further part. Once a later attempt at the same upstream is slow
// too, they share one link. The next Dispatch then cancels the later one, and this one is not lost while it progresses.
func (d *Dispatcher) MarkUploading(now clock.Instant, requestID uint64) {
	a := d.FindAttempt(requestID)
	if a == nil || a.isSuperseded {
		return
	}
	a.upload = max(a.upload, slowConnection)
	for _, other := range d.attempts {
		isRepetition := other.taskState == a.taskState && other.Upstream == a.Upstream && other.ID > a.ID
		if isRepetition && other.upload != unknownSpeed && other.partCount == 0 {
			other.isSuperseded = true
			a.upload = slowLink
		}
	}
	if a.upload == slowLink {
		a.timeoutAt = now.Add(d.controllers[a.Upstream].getTimeout(getSizeLatency(&a.Request)))
	}
}

// MarkStarted records that the first or further rows of a response are arriving. Further rows show a large response,
// which the task's other attempts at that upstream would only slow down, so the next Dispatch cancels those that are
// behind it. One that is ahead can be waiting for a single slow batch. Those at other upstreams go on until their own
// rows show that they are no faster, as on a shared link.
func (d *Dispatcher) MarkStarted(now clock.Instant, requestID uint64) {
	a := d.FindAttempt(requestID)
	if a == nil {
		return
	}
	a.timeoutAt = now.Add(d.controllers[a.Upstream].getTimeout(getSizeLatency(&a.Request)))
	a.longestPartWait = max(a.longestPartWait, now.Sub(max(a.SentAt, a.lastPartAt)))
	a.lastPartAt = now
	a.partCount++
	if a.partCount == 1 {
		a.firstPartAt, a.yieldsAt = now, a.timeoutAt
	}
	for _, other := range d.attempts {
		switch {
		case other.taskState != a.taskState:
		case a.partCount == 1:
			a.leaderPartCount = max(a.leaderPartCount, other.partCount)
		case a.isSuperseded || other.partCount >= a.partCount:
		case other.Upstream != a.Upstream:
			// An upstream whose last response did not satisfy the task must not cancel the others again.
			if a.isStillAhead(other) && a.taskState.backoffs[a.Upstream].failureCount == 0 {
				other.isSuperseded = true
				a.yieldsAt = a.timeoutAt
			}
		default:
			// An attempt that followed the first part was sent because this one had stalled, and its connection can be
			// faster.
			other.isSuperseded = other.isSuperseded || other.SentAt < a.firstPartAt || a.isStillAhead(other)
		}
	}
}

// isStillAhead reports whether a has received as many parts as retry since the first part of retry. It takes two parts
// of a, because only those span a whole interval.
func (a *Attempt) isStillAhead(retry *Attempt) bool {
	return retry.partCount > 0 && a.partCount-retry.leaderPartCount >= max(retry.partCount-1, 2)
}

// CompleteAttempt ends an attempt with its response, and says how to follow up a failure. If the task is listed again,
// even after a success, its next attempt at that upstream backs off.
func (d *Dispatcher) CompleteAttempt(now clock.Instant, attempt *Attempt, response *exchange.Response) exchange.Advice {
	d.removeAttempt(attempt)
	c := &d.controllers[attempt.Upstream]
	for _, j := range d.taskStates {
		// Failures while isUnresponsive do not predict the next attempt. Nor do those of the identity once a header has
		// arrived, and no evidence of the upstream counts until the identity does.
		isIdentity := (j.key.kind == exchange.FetchGenesis || j.key.kind == exchange.FetchSpec) &&
			!j.backoffs[attempt.Upstream].followsSuccess
		isIdentityAfterHead := isIdentity && attempt.Kind == exchange.FetchHead
		if response.Err == nil && (c.isUnresponsive || isIdentityAfterHead) {
			j.backoffs[attempt.Upstream] = Backoff{}
		}
	}
	c.isUnresponsive = response.Err != nil && response.StatusCode == 0
	switch {
	case response.Err == nil:
		c.addSuccess(max(now.Sub(attempt.SentAt)-getSizeLatency(&attempt.Request), 0))
		d.recordTransferTime(now, attempt)
		// The task for a header remains after its answer. When many processes start, its duplicates would lengthen the
		// upstream's queue.
		for _, other := range d.attempts {
			isDuplicateHead := other.isUnmeasured && other.taskState == attempt.taskState && other.Kind == exchange.FetchHead
			other.isSuperseded = other.isSuperseded || isDuplicateHead
		}
	case response.StatusCode == exchange.StatusTooManyRequests, response.StatusCode == exchange.StatusServiceUnavailable:
		c.addRejection(now)
	}
	if response.StatusCode == exchange.StatusTooManyRequests {
		c.addRateLimit(now, d.random, &attempt.Request)
	} else {
		c.resetRateLimit()
	}
	if response.RetryAfter > 0 {
		c.retryAfter[attempt.Kind][attempt.Endpoint] = now.Add(min(response.RetryAfter, maxRetryAfter))
	}
	backoff, advice := &attempt.taskState.backoffs[attempt.Upstream], c.negotiation.ObserveResponse(&attempt.Request,
		response,
		now.Sub(0))
	switch {
	case advice == exchange.Continue && (response.Progress != nil || backoff.failureCount == 0):
		*backoff = Backoff{} // Another variant follows at once, unless that has failed before too.
	case response.Err == nil && attempt.taskState.isPolled:
		*backoff = Backoff{retryAt: now.Add(c.pollInterval + drawDelay(d.random, c.pollInterval))}
	default:
		backoff.AddFailure(now, d.random, response.RetryAfter, attempt.getMaxBackoff(now, response))
		backoff.followsSuccess = response.Err == nil
		if response.Err != nil && attempt.Kind == exchange.FetchDuties {
			d.paceFailingRoute(now, attempt, response)
		}
	}
	if attempt.Kind == exchange.ProbeRoot && response.Err == nil {
		attempt.Registry = nil // The caller can keep a first probe indefinitely, and its list takes 70 bytes per validator.
	}
	return advice
}

// paceFailingRoute adjusts the backoff after a failed duty request. After a lasting failure each delay is at least half
// of its limit, because full jitter does not bound the retry rate. That leaves room for one retry at the start of each
// slot, so that an upstream that has recovered by then costs none of its duties. A rate limit gets no such retry.
func (d *Dispatcher) paceFailingRoute(now clock.Instant, attempt *Attempt, response *exchange.Response) {
	backoff := &attempt.taskState.backoffs[attempt.Upstream]
	if backoff.failureCount > lastingFailureCount {
		backoff.retryAt = backoff.retryAt.Add(max(attempt.maxBackoff-backoff.retryAt.Sub(now), 0) / 2)
	}
	isRateLimit := response.StatusCode == exchange.StatusTooManyRequests || response.RetryAfter > 0
	retryBy := max(attempt.retryBy, now)
	if attempt.retryBy != 0 && !isRateLimit && retryBy.Add(MinBackoff) < backoff.retryAt {
		backoff.retryAt = retryBy.Add(drawDelay(d.random, MinBackoff))
	}
}

// getMaxBackoff returns the limit of the delay after response. Until Task.MayLagUntil, a valid response that leaves the
// task open is polled again, less often if it is slow or large.
func (a *Attempt) getMaxBackoff(now clock.Instant, response *exchange.Response) time.Duration {
	pollInterval := min(max(maxPollInterval, 2*now.Sub(a.SentAt)), maxBackoff)
	if response.Err == nil && now.Add(pollInterval) <= a.taskState.mayLagUntil {
		return pollInterval
	}
	return a.maxBackoff
}

// ResetPacing ends the delays that follow the upstream's successes, because its answers can have changed.
func (d *Dispatcher) ResetPacing(upstream int) {
	for _, j := range d.taskStates {
		if j.backoffs[upstream].followsSuccess {
			j.backoffs[upstream] = Backoff{}
		}
	}
}

// PostponeAttempt ends an attempt that was too early for the upstream's clock. That says nothing about the upstream, so
// the backoff does not grow. An answer is possible from readyAt.
func (d *Dispatcher) PostponeAttempt(now clock.Instant, attempt *Attempt, readyAt clock.Instant) {
	d.removeAttempt(attempt)
	backoff := &attempt.taskState.backoffs[attempt.Upstream]
	*backoff = Backoff{}
	backoff.AddFailure(now, d.random, min(max(readyAt.Sub(now), MinBackoff/2), maxBackoff), MinBackoff)
}

func (d *Dispatcher) removeAttempt(attempt *Attempt) {
	d.attempts = slices.DeleteFunc(d.attempts, func(a *Attempt) bool { return a == attempt })
}
