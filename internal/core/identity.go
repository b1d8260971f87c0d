package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

// otherChainInterval is the least time between requests for the identity of an upstream on another chain.
const otherChainInterval = 600 * time.Millisecond

// specParts holds the responses to the two requests for an identity. A rate limit can reject one of each pair, so a
// success is kept while the other request is repeated.
type specParts struct {
	genesis    exchange.Genesis
	parameters *exchange.Parameters
	// firstSent is the older of the answered requests.
	firstSent *request
}

func (n *upstreamNode) hasSpecFailed() bool {
	return n.specJob.failureCount+n.genesisJob.failureCount > 0
}

// requestSpec asks the node for its identity: the genesis and spec of the chain that it serves.
func (m *Machine) requestSpec(node *upstreamNode, isUrgent bool) {
	candidates := m.upstreams[node.index : node.index+1]
	if node.specParts.parameters == nil {
		m.sendNextAttempt(&node.specJob, exchange.Request{Kind: exchange.FetchSpec}, candidates, isUrgent)
	}
	if node.specParts.genesis.Time.IsZero() {
		m.sendNextAttempt(&node.genesisJob, exchange.Request{Kind: exchange.FetchGenesis}, candidates, isUrgent)
	}
}

func (m *Machine) applySpecPart(node *upstreamNode, sent *request, response *exchange.Response) {
	m.cancelRequests(sent.job, 0, len(sent.job.inFlight))
	parts := &node.specParts
	if sent.Kind == exchange.FetchGenesis {
		parts.genesis = response.Genesis
	} else {
		parts.parameters = response.Parameters
	}
	if parts.firstSent == nil || sent.ID < parts.firstSent.ID {
		parts.firstSent = sent
	}
	if parts.parameters != nil && !parts.genesis.Time.IsZero() {
		m.applySpec(node, parts.firstSent, exchange.CombineSpec(parts.genesis, parts.parameters))
	}
}

func (m *Machine) resetSpecJobs(node *upstreamNode) {
	m.resetJob(&node.specJob)
	m.resetJob(&node.genesisJob)
	node.specParts = specParts{}
}

func (m *Machine) applySpec(node *upstreamNode, sent *request, spec *duty.ChainSpec) {
	m.resetSpecJobs(node)
	if node.needsSpec || !isSameChain(node.spec, spec) || !isSameChain(spec, m.spec) {
		node.healthSentAt, node.healthOrder, node.nextHealthAt = 0, 0, m.now.Monotonic+m.addJitter(otherChainInterval)
		node.healthySince = m.now.Monotonic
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
	m.adoptParameters()
	m.releaseHeldLookup(node)
}

// recheckSpec has the node's identity requested after order, unless it has been, without suspending the node meanwhile.
func (m *Machine) recheckSpec(node *upstreamNode, order uint64) {
	if order > node.recheckSpecOrder && !node.needsSpec {
		m.resetSpecJobs(node)
	}
	node.recheckSpecOrder = max(node.recheckSpecOrder, order)
}

// isStreamIdentified reports whether the node's stream was open at order, and the identity has been read since it opened.
func (n *upstreamNode) isStreamIdentified(order uint64) bool {
	return n.stream.phase == streamOpen && n.stream.openedOrder < min(order, n.chainOrder)
}

// identifyRoot establishes that the root in use is of this chain. An address can start to lead to another chain's node
// at any time, also while an open stream stays with the former one. So a root that no event has announced needs the
// identity to be read again, except for the first root after a start, which has only just read it.
func (m *Machine) identifyRoot(b *boundary) {
	for _, node := range m.upstreams {
		r := &b.reports[node.index]
		if b.identifiedRoot == b.root || r.root != b.root {
			continue
		}
		isAnnounced := r.eventOrder != 0 || (r.adoptedOrder != 0 && !r.isAheadOfStream)
		isInitial := r.adoptedOrder == 0 && b.epoch <= m.startEpoch
		if node.chainOrder > r.knownOrder || ((isAnnounced || isInitial) && node.isStreamIdentified(r.knownOrder)) {
			b.identifiedRoot = b.root
		} else {
			m.recheckSpec(node, r.knownOrder)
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
			b.root = b.identifiedRoot
		}
	}
}
