package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/upstream"
)

// otherChainInterval is the least time between requests for the identity of an upstream on another chain.
const otherChainInterval = 600 * time.Millisecond

// requestSpec asks the node for its identity: the genesis and spec of the chain that it serves.
func (m *Machine) requestSpec(node *upstreamNode, isUrgent bool) {
	m.sendNextAttempt(&node.specJob, upstream.Request{Kind: upstream.FetchSpec}, m.upstreams[node.index:node.index+1], isUrgent)
}

func (m *Machine) applySpec(node *upstreamNode, sent *request, spec *duty.ChainSpec) {
	m.resetJob(&node.specJob)
	if node.needsSpec || !isSameChain(node.spec, spec) || !isSameChain(spec, m.spec) {
		node.healthSentAt, node.healthOrder, node.nextHealthAt = 0, 0, m.now.Monotonic+m.addJitter(otherChainInterval)
	}
	node.spec, node.specOrder, node.needsSpec, node.lastError = spec, sent.ID, false, nil
	if m.spec == nil || isSameChain(spec, m.spec) {
		node.chainOrder = max(node.chainOrder, sent.ID)
	} else {
		m.discardUncheckedRoots(node)
	}
	if !isSameChain(spec, m.spec) {
		m.cancelUpstreamRequests(node)
		node.tieBreakDeadline = 0
	}
	m.adoptForkSchedule()
}

// recheckSpec has the node's identity requested after order, unless it has been, without suspending the node meanwhile.
func (m *Machine) recheckSpec(node *upstreamNode, order uint64) {
	if order > node.recheckSpecOrder && !node.needsSpec {
		m.resetJob(&node.specJob)
	}
	node.recheckSpecOrder = max(node.recheckSpecOrder, order)
}

// getMinSpecOrder returns the order after which the node's identity must be requested to cover an answer. The request
// of that answer has sentOrder, and it arrived at receivedOrder.
func (n *upstreamNode) getMinSpecOrder(sentOrder, receivedOrder uint64) uint64 {
	if n.stream.phase == streamOpen && n.stream.openedOrder < sentOrder {
		return n.stream.openedOrder // One connection leads to one node, so any identity that was read during it holds.
	}
	return receivedOrder
}

// identifyRoot establishes that the root in use is of this chain. Without an open stream, nothing shows that an
// address has started to lead to another chain's node, so the identity is read again while the duties are fetched.
func (m *Machine) identifyRoot(b *boundary) {
	for _, node := range m.upstreams {
		if r := &b.reports[node.index]; b.identifiedRoot != b.root && r.root == b.root {
			if minOrder := node.getMinSpecOrder(r.knownOrder, r.knownOrder); node.chainOrder > minOrder {
				b.identifiedRoot = b.root
			} else {
				m.recheckSpec(node, minOrder)
			}
		}
	}
}

// discardUncheckedRoots discards the roots that the node may have reported from the other chain on which it was just
// found. Between two stream connections, nothing announces such a switch.
func (m *Machine) discardUncheckedRoots(node *upstreamNode) {
	node.lastHead = headEvent{}
	for _, b := range m.boundaries {
		r := &b.reports[node.index]
		if r.root.IsZero() || r.knownOrder <= node.chainOrder {
			continue
		}
		root := r.root
		*r = report{probeJob: r.probeJob}
		if root == b.root && !slices.ContainsFunc(b.reports, func(other report) bool { return other.root == root }) {
			*b = boundary{epoch: b.epoch, reports: b.reports}
		}
	}
}
