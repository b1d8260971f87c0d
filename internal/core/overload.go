package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/upstream"
)

// See journal/fleet-resolve.md for what each of these values gains.
const (
	// overloadDuration is how long an upstream counts as overloaded after a 429 or 503.
	overloadDuration = 8 * time.Second
	// A hedge to an upstream waits for overloadHedgeDelay until that upstream has rejected nothing for as long as it
	// had been rejecting requests, at least for minHedgeRecovery and at most for maxHedgeRecovery.
	overloadHedgeDelay = time.Second
	minHedgeRecovery   = 2 * time.Second
	maxHedgeRecovery   = 4 * time.Second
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
	hedgesDelayedUntil               time.Duration
	// fetchBurstEnd is when the requests of a mass start or a reorg are expected to have been served.
	fetchBurstEnd time.Duration
	// latencies holds those of the last responses, newest first.
	latencies [queueSampleCount]time.Duration
}

func isRejection(response *upstream.Response) bool {
	return response.StatusCode == statusTooManyRequests || response.StatusCode == statusServiceUnavailable
}

func (m *Machine) applyRejection(node *upstreamNode, sent *request, response *upstream.Response) {
	load, now := &node.load, m.now.Monotonic
	if now >= load.overloadedUntil {
		load.overloadedSince = now
	}
	if load.throttledUntil == nil {
		load.throttledUntil = map[route]time.Duration{}
	}
	r, delay := getRoute(&sent.Request), max(min(response.RetryAfter, maxRetryAfter), minOverloadBackoff)
	load.throttledUntil[r] = max(load.throttledUntil[r], now+m.addJitter(delay))
	if response.RetryAfter > 0 {
		// The throttle limits the rate. Exponential backoff would only delay the clients that have waited longest.
		sent.job.retryAt = min(sent.job.retryAt, now+minOverloadBackoff)
	}
	load.overloadedUntil = now + m.addJitter(overloadDuration)
	load.hedgesDelayedUntil = now + min(max(now-load.overloadedSince, minHedgeRecovery), maxHedgeRecovery)
	// A 503 can mean that the node is syncing, which only a health request shows. Rejected routine requests are no
	// reason to postpone them, which would concentrate them further.
	if response.StatusCode == statusTooManyRequests && sent.Kind != upstream.ProbeRoot && sent.Kind != upstream.FetchHealth {
		load.fetchBurstEnd = load.overloadedUntil
	}
}

// recordLatency detects an overloaded upstream whose queue is too long to reject anything.
func (m *Machine) recordLatency(node *upstreamNode, sent *request) {
	if sent.ID < node.lease.minOrder {
		return // The latency can include a pause of this process.
	}
	load := &node.load
	for _, attempt := range slices.Concat([]*request{sent}, sent.job.inFlight) {
		// A hedge that is still unanswered gives a lower bound.
		latency := m.now.Monotonic - attempt.sentAt - getRequestSize(&sent.Request)*stallDelayPerValidator
		if attempt == sent || (attempt.ID > sent.ID && attempt.Upstream == node.index && latency >= minQueueDelay) {
			copy(load.latencies[1:], load.latencies[:])
			load.latencies[0] = latency
		}
	}
	if load.getQueueDelay() > 0 {
		load.overloadedUntil = max(load.overloadedUntil, m.now.Monotonic+m.addJitter(overloadDuration))
		load.fetchBurstEnd = load.overloadedUntil
	}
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
		node.load.fetchBurstEnd = max(node.load.fetchBurstEnd, m.now.Monotonic+m.addJitter(refetchBurstDuration))
	}
}
