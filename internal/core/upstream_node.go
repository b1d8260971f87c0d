package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

// upstreamNode is what the machine knows about one beacon node.
type upstreamNode struct {
	index       int
	lastError   error
	load        loadState
	negotiation exchange.Negotiation

	spec *duty.ChainSpec
	// needsSpec is true until the chain's identity has been read since the node was last disconnected.
	needsSpec bool
	// specOrder is the order of the last answered spec request. One after recheckSpecOrder is needed.
	specOrder, recheckSpecOrder uint64
	specJob, genesisJob         job
	// specParts holds the answered part of the identity while the other is awaited.
	specParts specParts
	// chainOrder is the order until which the node is known to have served this chain.
	chainOrder uint64

	isSyncing bool
	// healthySince is when claimsHealth last became true, or the node reconnected, on the monotonic clock.
	healthySince time.Duration
	// isAbstaining is true while the node's spec has no vote on the parameters.
	isAbstaining bool
	// healthSentAt is the send time of the last answered health request, on the monotonic clock. Zero means none.
	healthSentAt time.Duration
	// healthReceivedAt is when its response arrived.
	healthReceivedAt time.Duration
	// healthOrder is the order of that request.
	healthOrder  uint64
	nextHealthAt time.Duration
	healthJob    job

	stream streamState
	head   headState
	lease  leaseState
	// tieBreakDeadline is on the monotonic clock. See awaitTieBreak.
	tieBreakDeadline time.Duration
	// probePhase is uniform in [0, 1), and selects the probe lead.
	probePhase float64
	// lastHead supplies the roots of boundaries that are reached before the next event.
	lastHead headEvent
	// recentHeads holds the last head events, newest first.
	recentHeads [8]exchange.Event
	// replacedHead is the event that preceded the last chain_reorg.
	replacedHead headEvent
}

func (n *upstreamNode) recordFailure(err error, isDisconnected bool) {
	n.lastError, n.tieBreakDeadline = err, 0
	if isDisconnected && n.stream.phase != streamOpen {
		n.needsSpec, n.lease.awaitedUntil, n.specParts = true, 0, specParts{}
	}
}

// isEligible reports whether nothing is known that disqualifies the node's view of the chain.
func (m *Machine) isEligible(node *upstreamNode) bool {
	return isSameChain(node.spec, m.spec) && !node.isSyncing && !node.head.isFrozen && !m.isOnOtherFork(node)
}

// canServe reports whether the node can be asked for validators, roots and duties.
func (m *Machine) canServe(node *upstreamNode) bool { return m.isEligible(node) && !node.needsSpec }

// connectUpstreams verifies each upstream's chain, then follows its stream and its health.
func (m *Machine) connectUpstreams() {
	for _, node := range m.upstreams {
		switch {
		case m.awaitFirstStream(node):
		case node.needsSpec:
			for _, j := range [...]*job{&node.specJob, &node.genesisJob} {
				j.retryAt = min(j.retryAt, m.now.Monotonic+m.getRejoinInterval()*3/2)
			}
			m.requestSpec(node, !node.hasSpecFailed() || m.isOverloaded(node))
		case isSameChain(node.spec, m.spec):
			if node.specOrder < node.recheckSpecOrder {
				m.requestSpec(node, true)
			}
			m.maintainStream(node)
			m.checkHealth(node)
		case m.waitUntil(node.nextHealthAt):
			m.requestSpec(node, !slices.ContainsFunc(m.upstreams, m.canServe))
		}
	}
}

// getRejoinInterval returns the time, before jitter, between requests to an upstream that is unreachable or ineligible.
func (m *Machine) getRejoinInterval() time.Duration {
	if m.spec == nil {
		return maxBackoff
	}
	return min(maxBackoff, m.spec.SlotDuration/3)
}
