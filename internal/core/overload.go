package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
)

// See journal/fleet-resolve.md and journal/hedge-recovery.md for what each of these values gains.
const (
	// overloadDuration is how long an upstream counts as overloaded after a 429 or 503.
	overloadDuration = 8 * time.Second
	// An overload is expected to last for recoveryTime from its reorg or first rejected request, and from each later
	// one for twice its age, at most for maxRecoveryTime. After recoveryTime, a slow response prolongs it too.
	recoveryTime             = 2700 * time.Millisecond
	maxRecoveryTime          = 3200 * time.Millisecond
	slowResponseRecoveryTime = time.Second
	// maxOverloadHedgeDelay bounds the time for which an expected recovery postpones a hedge.
	maxOverloadHedgeDelay = 2 * time.Second
	// For catchUpDuration after the expected recovery, a job can have twice as many attempts, at half the interval.
	catchUpDuration = 2 * time.Second
	// A response within maxIdleLatency shows that its upstream has recovered. Any other is slow.
	maxIdleLatency = 400 * time.Millisecond
	// refetchBurstDuration is how long other clients are expected to refetch their duties after a reorg.
	refetchBurstDuration = 4 * time.Second
	// An upstream has a queue if queueSampleCount consecutive responses each took at least minQueueDelay.
	queueSampleCount = 4
	minQueueDelay    = time.Second
	// maxQueueDelay bounds the effect of an outage, whose requests are all answered late too.
	maxQueueDelay = 2 * time.Second

	minOverloadBackoff = 400 * time.Millisecond
	maxRetryAfter      = 2 * time.Minute

	statusTooManyRequests    = 429
	statusServiceUnavailable = 503
)

// loadState is what is known about an upstream's load. Its times are on the monotonic clock.
type loadState struct {
	throttledUntil                   map[route]time.Duration
	overloadedSince, overloadedUntil time.Duration
	// lastRejectionAt is when the last rejection arrived that counted for this upstream.
	lastRejectionAt, expectedRecoveryAt time.Duration
	// refetchStart is when the last reorg caused a refetch. Zero means never.
	refetchStart time.Duration
	// fetchBurstEnd is when the requests of a mass start or a reorg are expected to have been served.
	fetchBurstEnd time.Duration
	// latencies holds those of the last responses, newest first.
	latencies [queueSampleCount]time.Duration
}

func isRejection(response *exchange.Response) bool {
	return response.StatusCode == statusTooManyRequests || response.StatusCode == statusServiceUnavailable
}

func (m *Machine) applyRejection(node *upstreamNode, sent *request, response *exchange.Response) {
	load, now := &node.load, m.now.Monotonic
	if now >= load.overloadedUntil {
		if load.overloadedSince = sent.sentAt; load.refetchStart != 0 && now < load.refetchStart+recoveryTime {
			load.overloadedSince = load.refetchStart
		}
		// What overloads one upstream, such as a reorg, probably overloads the others too.
		for _, other := range m.upstreams {
			if now >= other.load.overloadedUntil {
				other.load.expectRecovery(now, load.overloadedSince+recoveryTime)
			}
		}
	}
	if load.throttledUntil == nil {
		load.throttledUntil = map[route]time.Duration{}
	}
	r, delay := getRoute(&sent.Request), max(min(response.RetryAfter, maxRetryAfter), minOverloadBackoff)
	load.throttledUntil[r] = max(load.throttledUntil[r], now+delay)
	if sent.Kind != exchange.FetchSpec && sent.Kind != exchange.FetchGenesis { // All other requests of a start depend on these.
		// The latency of a slow rejection is jitter enough.
		load.throttledUntil[r] = max(load.throttledUntil[r], sent.sentAt+m.addJitter(delay))
	}
	if response.RetryAfter > 0 {
		// The throttle limits the rate. Exponential backoff would only delay the clients that have waited longest.
		sent.job.retryAt = min(sent.job.retryAt, now+minOverloadBackoff)
	}
	load.overloadedUntil = now + m.addJitter(overloadDuration)
	load.expectRecovery(now, sent.sentAt+min(2*(sent.sentAt-load.overloadedSince), maxRecoveryTime))
	// A 503 can mean that the node is syncing, which only a health request shows. Rejected routine requests are no
	// reason to postpone them, which would concentrate them further.
	if response.StatusCode == statusTooManyRequests && sent.Kind != exchange.ProbeRoot && sent.Kind != exchange.FetchHealth {
		load.fetchBurstEnd = load.overloadedUntil
	}
}

func (l *loadState) expectRecovery(now, instant time.Duration) {
	l.lastRejectionAt, l.expectedRecoveryAt = now, max(l.expectedRecoveryAt, instant)
}

// isRecovering reports whether hedges to the node are being postponed, or are catching up after that.
func (m *Machine) isRecovering(node *upstreamNode) bool {
	return node.load.expectedRecoveryAt != 0 && m.now.Monotonic < node.load.expectedRecoveryAt+catchUpDuration
}

// getMinHedgeDelay returns the least age at which an attempt is hedged. It covers most of the overload that was left at
// sentAt, so hedges start slowly and accelerate. Resuming them at one instant would fill the queue again.
func (l *loadState) getMinHedgeDelay(sentAt time.Duration) time.Duration {
	return min((l.expectedRecoveryAt-sentAt)*4/5, maxOverloadHedgeDelay)
}

// recordLatency detects the end of an overload, and a queue that is too long to reject anything.
func (m *Machine) recordLatency(node *upstreamNode, sent *request) {
	if sent.ID < node.lease.minOrder {
		return // The latency can include a pause of this process.
	}
	load, adjustedNow := &node.load, m.now.Monotonic-getRequestSize(&sent.Request)*stallDelayPerValidator
	switch isSlow := adjustedNow-sent.sentAt >= maxIdleLatency; {
	case !isSlow && sent.sentAt >= load.lastRejectionAt:
		load.expectedRecoveryAt = min(load.expectedRecoveryAt, m.now.Monotonic)
	case isSlow && m.isOverloaded(node) && sent.sentAt > load.overloadedSince+recoveryTime:
		load.expectedRecoveryAt = max(load.expectedRecoveryAt, m.now.Monotonic+slowResponseRecoveryTime)
	}
	load.addLatency(adjustedNow - sent.sentAt)
	for _, hedge := range sent.job.inFlight {
		// A hedge that is still unanswered gives a lower bound.
		if latency := adjustedNow - hedge.sentAt; hedge.ID > sent.ID && hedge.Upstream == node.index && latency >= minQueueDelay {
			load.addLatency(latency)
		}
	}
	if load.getQueueDelay() > 0 {
		load.overloadedUntil = max(load.overloadedUntil, m.now.Monotonic+m.addJitter(overloadDuration))
		load.fetchBurstEnd = load.overloadedUntil
	}
}

func (l *loadState) addLatency(latency time.Duration) {
	copy(l.latencies[1:], l.latencies[:])
	l.latencies[0] = latency
}

// getQueueDelay returns the time that every request currently waits, or zero. Another attempt would wait as long.
func (l *loadState) getQueueDelay() time.Duration {
	if delay := slices.Min(l.latencies[:]); delay >= minQueueDelay {
		return min(delay, maxQueueDelay)
	}
	return 0
}

// isOverloaded reports whether the node has recently rejected a request or had a queue.
func (m *Machine) isOverloaded(node *upstreamNode) bool {
	return !m.waitUntil(node.load.overloadedUntil)
}

// isInFetchBurst reports whether routine requests to the node leave its capacity to those that resolve duties.
func (m *Machine) isInFetchBurst(node *upstreamNode) bool {
	return !m.waitUntil(node.load.fetchBurstEnd)
}

// startRefetchBurst anticipates that every client of the upstreams has seen the same reorg.
func (m *Machine) startRefetchBurst() {
	for _, node := range m.upstreams {
		node.load.refetchStart = m.now.Monotonic
		node.load.fetchBurstEnd = max(node.load.fetchBurstEnd, m.now.Monotonic+m.addJitter(refetchBurstDuration))
	}
}
