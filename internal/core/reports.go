package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// report is one upstream's root of one boundary. Times that end trust are on the Elapsed clock. eventAt and
// settleAfter end distrust, so they are on the monotonic clock, which a forward step does not advance.
type report struct {
	root duty.Root
	// abandonedRoots holds the upstream's last roots before root, newest first.
	abandonedRoots [4]duty.Root
	// order and reportedAt date the latest information. A probe that was sent earlier is discarded.
	order      uint64
	reportedAt time.Duration
	// knownOrder is when root was first received.
	knownOrder uint64
	// knownAt is that time on the monotonic clock.
	knownAt time.Duration
	// heldOrder is when root was first received or last settled. The upstream is not known to have left it since.
	heldOrder uint64
	// adoptedOrder is when the upstream switched to root from another root. It breaks ties.
	adoptedOrder uint64
	leaseEnd     time.Duration

	// eventOrder and eventAt date the last head event that named root. They are zero if only probes did.
	// eventOrder is also zero after a chain_reorg.
	eventOrder uint64
	eventAt    time.Duration
	// probedAt is when the last probe was answered, trusted or not, on the monotonic clock.
	probedAt time.Duration
	// isAheadOfStream is true if only a probe has shown the switch to root.
	isAheadOfStream bool
	// isServed is true once a duty endpoint has returned root, and so has left every earlier branch.
	isServed bool

	// isUnsettled is true if root may have changed. A probe that repeats root settles it only from settleAfter.
	isUnsettled bool
	settleAfter time.Duration
	// repeatAfter replaces settleAfter, if later, for a root that can be the one that a reorg has replaced.
	repeatAfter time.Duration
	// reorgCount counts the chain_reorg events since root was last settled.
	reorgCount int
	// recheckOrder requests information that is at least this recent.
	recheckOrder uint64
	probeJob     job
}

func (r *report) hasAbandoned(root duty.Root) bool { return slices.Contains(r.abandonedRoots[:], root) }

func (r *report) withdrawConfirmation(settleAfter time.Duration) {
	r.isUnsettled, r.settleAfter = true, max(r.settleAfter, settleAfter)
}

// setRoot records the node's settled root of a boundary, as known at order.
func (m *Machine) setRoot(node *upstreamNode, b *boundary, root duty.Root, order uint64) {
	r := &b.reports[node.index]
	if root != r.root && !r.root.IsZero() {
		m.contestRoot(node, b)
		order = m.advanceOrder()
		copy(r.abandonedRoots[1:], r.abandonedRoots[:])
		r.abandonedRoots[0], r.adoptedOrder, r.eventOrder, r.eventAt = r.root, order, 0, 0
		r.isAheadOfStream = r.reorgCount == 0
	}
	if root != r.root {
		r.knownOrder, r.knownAt, r.isServed, r.repeatAfter = m.advanceOrder(), m.now.Monotonic, false, 0
	}
	if root != r.root || r.isUnsettled {
		r.heldOrder = m.order
	}
	r.root, r.order, r.reportedAt, r.isUnsettled, r.reorgCount = root, max(r.order, order), m.now.Elapsed, false, 0
}

// setServedRoot records the root in a duty endpoint's response. After a chain_reorg, a root that differs from the
// replaced one shows that the endpoint has switched. If the replaced root is unknown, the response can be from that
// branch: its root is then the best one to fire, but confirms nothing before repeatAfter.
func (m *Machine) setServedRoot(node *upstreamNode, b *boundary, root duty.Root, sent *request, leaseEnd time.Duration) {
	r := &b.reports[node.index]
	reorgCount, repeatAfter, isReplacedRootUnknown := r.reorgCount, r.repeatAfter, r.reorgCount > 1 || r.root.IsZero()
	m.setRoot(node, b, root, sent.ID)
	r.leaseEnd, r.isServed = max(r.leaseEnd, leaseEnd), true
	if isReplacedRootUnknown && sent.sentAt < repeatAfter {
		r.isUnsettled, r.reorgCount, r.repeatAfter = true, reorgCount, repeatAfter
	}
}

// unsettleReport contests the node's root of a boundary. A probe that repeats the root can restore the node's
// confirmation only if it is sent after delay.
func (m *Machine) unsettleReport(node *upstreamNode, b *boundary, delay time.Duration) {
	m.contestRoot(node, b)
	b.reports[node.index].withdrawConfirmation(m.now.Monotonic + delay)
}

// recheckRoots has the node's roots probed, without withdrawing them meanwhile.
func (m *Machine) recheckRoots(node *upstreamNode) {
	for _, b := range m.boundaries {
		b.reports[node.index].recheckOrder = m.advanceOrder()
	}
}
