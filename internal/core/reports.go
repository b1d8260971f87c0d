package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/upstream"
)

// branchSwitchDelay is how long after an event an upstream's duty endpoints are expected to serve the old branch.
const branchSwitchDelay = time.Second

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
	// repeatAfter replaces settleAfter for a repeated root, if later, after a reorg that must have replaced root
	// unless the last slots before the boundary were empty.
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

// headEvent is a head or chain_reorg event with the dates that it gives to the roots it names.
type headEvent struct {
	upstream.Event
	order uint64
	// receivedAt is on the monotonic clock, and the other times are on the Elapsed clock.
	receivedAt, receivedElapsed, leaseEnd time.Duration
}

// getRoot returns the root of a boundary on the event's branch, or zero if the event does not tell.
func (e *headEvent) getRoot(spec *duty.ChainSpec, boundaryEpoch duty.Epoch) duty.Root {
	switch headEpoch := spec.EpochOf(e.Slot); {
	case boundaryEpoch > headEpoch:
		return e.Block
	case boundaryEpoch == headEpoch:
		return e.CurrentRoot
	case boundaryEpoch+1 == headEpoch:
		return e.PreviousRoot
	default:
		return duty.Root{}
	}
}

func (m *Machine) applyHead(node *upstreamNode, event upstream.Event) {
	m.clock.AddHead(node.index, m.spec.SlotStart(event.Slot))
	m.now = m.clock.Read(m.now.Sample)
	// An event that arrives after its slot has been delayed, and confirms nothing about the time since.
	happenedAt := m.now.Elapsed - min(max(m.now.Earliest.Sub(m.spec.SlotStart(event.Slot+1)), 0), m.getLeaseDuration())
	m.moveHead(node, event, m.renewLeaseByEvent(node, happenedAt))
	for index, b := range m.boundaries {
		formerRoot := b.reports[node.index].root
		m.reportHeadRoot(node, b)
		// A head beyond the cursor's epoch does not name the first boundary, which the same reorg may have changed.
		if index > 0 && !formerRoot.IsZero() && formerRoot != b.reports[node.index].root && node.lastHead.getRoot(m.spec, b.epoch-1).IsZero() {
			m.unsettleReport(node, m.boundaries[index-1], branchSwitchDelay)
		}
	}
}

// moveHead records the head that event announces. The roots that it names are confirmed until leaseEnd.
func (m *Machine) moveHead(node *upstreamNode, event upstream.Event, leaseEnd time.Duration) {
	node.lastHead = headEvent{Event: event, order: m.advanceOrder(), receivedAt: m.now.Monotonic, receivedElapsed: m.now.Elapsed, leaseEnd: leaseEnd}
	if event.Slot != node.head.slot || (event.Block != node.head.block && !node.head.block.IsZero()) {
		node.head.moveTo(event.Slot, event.Block, m.now.Monotonic)
	}
	node.head.block, node.head.eventOrder, node.stream.announcedSlot = event.Block, m.advanceOrder(), event.Slot
}

// reportHeadRoot applies the node's last head event to one boundary.
func (m *Machine) reportHeadRoot(node *upstreamNode, b *boundary) {
	event, r := &node.lastHead, &b.reports[node.index]
	root := event.getRoot(m.spec, b.epoch)
	if root.IsZero() {
		return
	}
	// A stream can lag behind the probes. If a probe has shown the upstream leaving root, and the event can be older
	// than that answer, only another probe can tell whether the upstream has returned.
	earliestEventTime := m.now.Elapsed - m.now.Latest.Sub(m.spec.SlotStart(event.Slot)) - m.config.MaxDrift
	if root != r.root && r.hasAbandoned(root) && r.isAheadOfStream && earliestEventTime < r.reportedAt && node.stream.openedOrder < r.adoptedOrder {
		m.unsettleReport(node, b, branchSwitchDelay)
		r.repeatAfter = m.now.Monotonic + m.spec.SlotDuration // After a return, the endpoints can serve the old branch.
		return
	}
	m.setRoot(node, b, root, event.order)
	r.eventOrder, r.eventAt, r.isAheadOfStream, r.repeatAfter = event.order, event.receivedAt, false, 0
	r.leaseEnd = max(r.leaseEnd, event.leaseEnd)
}

// applyChainReorg unsettles the roots that the reorg's depth can reach, unless its head event came first.
// The new head is itself the root of every later boundary.
func (m *Machine) applyChainReorg(node *upstreamNode, event upstream.Event) {
	if !event.Block.IsZero() && event.Block == node.lastHead.Block {
		return
	}
	// Servers measure the depth from either head, so the lower one bounds the common ancestor. A health
	// response can already have shown the new head, unless it is older than any event on this connection could be.
	lowerHeadSlot := min(event.Slot, node.head.slot)
	if node.head.eventOrder > node.stream.openedOrder || m.now.Monotonic < node.head.seenAt+branchSwitchDelay {
		lowerHeadSlot = min(lowerHeadSlot, node.stream.announcedSlot)
	}
	higherHeadSlot := max(event.Slot, node.head.slot)
	ancestorSlot := lowerHeadSlot - min(duty.Slot(event.Depth), lowerHeadSlot)
	node.stream.branchSwitchEnd, node.replacedHead = m.now.Monotonic+branchSwitchDelay, node.lastHead
	m.moveHead(node, event, node.lastHead.leaseEnd)
	for _, b := range m.boundaries {
		if !node.lastHead.getRoot(m.spec, b.epoch).IsZero() {
			m.reportHeadRoot(node, b)
		} else if ancestorSlot+1 < m.spec.FirstSlot(b.epoch) {
			if b.contestedOrder == 0 {
				b.reorgAt = m.now.Monotonic
			}
			m.unsettleReport(node, b, branchSwitchDelay)
			r := &b.reports[node.index]
			// A probe can overtake the event, but a head event of another block precedes it.
			mayBeNewRoot := r.isAheadOfStream || (r.eventOrder == 0 && m.now.Monotonic-r.knownAt < branchSwitchDelay)
			r.order, r.eventOrder, r.reorgCount = m.advanceOrder(), 0, r.reorgCount+1
			r.isAheadOfStream, r.repeatAfter = false, 0 // A second reorg can return to root.
			if r.reorgCount == 1 && !mayBeNewRoot && m.reachesBoundary(higherHeadSlot, event.Depth, b) {
				r.repeatAfter = m.now.Monotonic + m.getLeaseDuration()
			}
			m.resetJob(&r.probeJob)
		}
	}
}

// reachesBoundary reports whether a reorg of depth slots from headSlot includes the last slot before the boundary.
func (m *Machine) reachesBoundary(headSlot duty.Slot, depth uint64, b *boundary) bool {
	return headSlot+1 < m.spec.FirstSlot(b.epoch)+min(duty.Slot(depth), headSlot)
}

// reportReplacedRoot applies the node's last chain_reorg to a boundary that the cursor reaches later, as after a pause.
func (m *Machine) reportReplacedRoot(node *upstreamNode, b *boundary) {
	reorg, r, root := &node.lastHead, &b.reports[node.index], node.replacedHead.getRoot(m.spec, b.epoch)
	if reorg.Kind == upstream.ChainReorg && r.root.IsZero() && !root.IsZero() && m.reachesBoundary(max(reorg.Slot, node.replacedHead.Slot), reorg.Depth, b) {
		m.setRoot(node, b, root, reorg.order)
		r.isUnsettled, r.reorgCount, r.repeatAfter = true, 1, reorg.receivedAt+m.getLeaseDuration()
	}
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
		r.knownOrder, r.knownAt, r.isServed, r.repeatAfter = m.order, m.now.Monotonic, false, 0
	}
	if root != r.root || r.isUnsettled {
		r.heldOrder = m.order
	}
	r.root, r.order, r.reportedAt, r.isUnsettled, r.reorgCount = root, max(r.order, order), m.now.Elapsed, false, 0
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

// forgetEvents stops the node's events from overruling probes. The last events of a stream that closed during a pause
// can be of any age, unless their slot is recent.
func (m *Machine) forgetEvents(node *upstreamNode) {
	if m.now.Earliest.Before(m.spec.SlotStart(node.lastHead.Slot + 2)) {
		return
	}
	node.lastHead = headEvent{}
	for _, b := range m.boundaries {
		b.reports[node.index].eventOrder, b.reports[node.index].eventAt = 0, 0
	}
}
