package core

import (
	"slices"
	"time"
)

const (
	// leaseMargin is the length of a lease beyond one slot.
	leaseMargin = 3 * time.Second
	// electionGrace is how long the first upstream that answers after a start, pause or outage waits for the others.
	// Without it, a fast upstream on a minority fork would be a majority of one.
	electionGrace = 3 * time.Second
)

// leaseState says how long an upstream counts as reachable. Its times are on the Elapsed clock.
type leaseState struct {
	end time.Duration
	// minOrder is the least order of a request that can renew the lease.
	minOrder uint64
	// acceptsEvents is false while events may have been waiting in a buffer for an unknown time.
	acceptsEvents bool
	// awaitedUntil is the end of the electionGrace in which the upstream counts towards a majority without a lease.
	awaitedUntil time.Duration
	// probeLatency is the latency of the last answered probe.
	probeLatency time.Duration
}

func (m *Machine) getLeaseDuration() time.Duration { return m.spec.SlotDuration + leaseMargin }

// isVoter reports whether the node is eligible and has confirmed its view within one lease.
func (m *Machine) isVoter(node *upstreamNode) bool {
	return node.lease.end > m.now.Elapsed && node.head.seenAt != 0 && m.isEligible(node)
}

// renewLeaseByResponse extends the node's lease from the request's send time, and returns the new end.
// It returns zero if the request is too old to renew it.
func (m *Machine) renewLeaseByResponse(node *upstreamNode, sent *request) time.Duration {
	end := sent.sentElapsed + m.getLeaseDuration()
	if sent.ID < node.lease.minOrder || end <= m.now.Elapsed {
		return 0
	}
	if !slices.ContainsFunc(m.upstreams, m.isVoter) {
		m.startElection()
	}
	node.lease.end, node.lease.acceptsEvents, node.lastError = max(node.lease.end, end), true, nil
	return end
}

// startElection starts every upstream's electionGrace.
func (m *Machine) startElection() {
	for _, node := range m.upstreams {
		node.lease.awaitedUntil, node.specJob.retryAt, node.genesisJob.retryAt = m.now.Elapsed+electionGrace, 0, 0
	}
}

// renewLeaseByEvent is renewLeaseByResponse for an event that happened at eventTime. It never revives a lease.
func (m *Machine) renewLeaseByEvent(node *upstreamNode, eventTime time.Duration) time.Duration {
	if !node.lease.acceptsEvents || node.lease.end <= m.now.Elapsed {
		return 0
	}
	end := eventTime + m.getLeaseDuration()
	node.lease.end = max(node.lease.end, end)
	return end
}

// requireNewProbes stops events, and requests that are already in flight, from renewing any lease.
func (m *Machine) requireNewProbes() {
	for _, node := range m.upstreams {
		node.lease.minOrder, node.lease.acceptsEvents = m.advanceOrder(), false
	}
}

// endLeases makes every root unverified until a new probe confirms it.
func (m *Machine) endLeases() {
	for _, node := range m.upstreams {
		node.lease.minOrder, node.lease.end, node.lastHead.leaseEnd = m.advanceOrder(), 0, 0
		for _, b := range m.boundaries {
			b.reports[node.index].leaseEnd = 0
		}
	}
}
