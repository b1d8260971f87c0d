package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/exchange"
)

// branchSwitchDelay is how long after an event an upstream's duty endpoints are expected to serve the old branch.
const branchSwitchDelay = time.Second

// headEvent is a head or chain_reorg event with the dates that it gives to the roots it names.
type headEvent struct {
	exchange.Event
	order uint64
	// receivedAt is on the monotonic clock, and the other times are on the Elapsed clock.
	receivedAt, receivedElapsed, leaseEnd time.Duration
	// ancestorSlot is the lowest slot at which a chain_reorg's two branches can have their common ancestor.
	ancestorSlot duty.Slot
}

// mayReplaceRoot reports whether the event is a chain_reorg whose depth can reach the root of a boundary.
func (e *headEvent) mayReplaceRoot(spec *duty.ChainSpec, boundaryEpoch duty.Epoch) bool {
	return e.Kind == exchange.ChainReorg && e.ancestorSlot+1 < spec.FirstSlot(boundaryEpoch)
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

func (m *Machine) applyHead(node *upstreamNode, event exchange.Event) {
	m.addClockHead(clock.HeadReport{Upstream: node.index, Slot: event.Slot})
	// An event that arrives after its slot has been delayed, and confirms nothing about the time since.
	happenedAt := m.now.Elapsed - min(max(m.now.Earliest.Sub(m.spec.SlotStart(event.Slot+1)), 0), m.getLeaseDuration())
	previousEpoch := dutytable.GetPreviousEpoch(m.spec.EpochOf(event.Slot))
	previousRoot := node.lastHead.getRoot(m.spec, previousEpoch)
	if b := m.findBoundary(previousEpoch); b != nil && (previousRoot.IsZero() || previousRoot == event.PreviousRoot) {
		previousRoot = b.reports[node.index].root // A probe can be newer than the last event.
	}
	m.moveHead(node, event, m.renewLeaseByEvent(node, happenedAt))
	if !previousRoot.IsZero() && previousRoot != event.PreviousRoot {
		m.unsettleUnnamedRoots(node)
	}
	for _, b := range m.boundaries {
		m.reportHeadRoot(node, b)
	}
}

// unsettleUnnamedRoots handles a reorg whose head is so far beyond the cursor that it does not name every boundary.
func (m *Machine) unsettleUnnamedRoots(node *upstreamNode) {
	for _, b := range m.boundaries {
		if node.lastHead.getRoot(m.spec, b.epoch).IsZero() {
			m.unsettleReport(node, b, branchSwitchDelay)
		}
	}
}

// moveHead records the head that event announces. The roots that it names are confirmed until leaseEnd.
func (m *Machine) moveHead(node *upstreamNode, event exchange.Event, leaseEnd time.Duration) {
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
func (m *Machine) applyChainReorg(node *upstreamNode, event exchange.Event) {
	if !event.Block.IsZero() && event.Block == node.lastHead.Block {
		if node.lastHead.Kind == exchange.Head {
			m.unsettleUnnamedRoots(node)
		}
		return
	}
	node.stream.branchSwitchEnd = m.now.Monotonic + branchSwitchDelay
	if head, isKnown := m.findFormerHead(node, event); isKnown {
		m.applyHead(node, head)
		return
	}
	// Servers measure the depth from either head, so the lower one bounds the common ancestor. A health
	// response can already have shown the new head, unless it is older than any event on this connection could be.
	lowerHeadSlot := min(event.Slot, node.head.slot)
	if node.head.eventOrder > node.stream.openedOrder || m.now.Monotonic < node.head.seenAt+branchSwitchDelay {
		lowerHeadSlot = min(lowerHeadSlot, node.stream.announcedSlot)
	}
	node.replacedHead = node.lastHead
	m.moveHead(node, event, node.lastHead.leaseEnd)
	node.lastHead.ancestorSlot = lowerHeadSlot - min(duty.Slot(event.Depth), lowerHeadSlot)
	for _, b := range m.boundaries {
		if !node.lastHead.getRoot(m.spec, b.epoch).IsZero() {
			m.reportHeadRoot(node, b)
		} else if node.lastHead.mayReplaceRoot(m.spec, b.epoch) {
			if b.contestedOrder == 0 {
				b.reorgAt = m.now.Monotonic
			}
			m.unsettleReport(node, b, branchSwitchDelay)
			r := &b.reports[node.index]
			isOvertakenByProbe := r.isAheadOfStream && m.now.Monotonic < r.knownAt+branchSwitchDelay
			r.order, r.eventOrder, r.reorgCount, r.isAheadOfStream = m.advanceOrder(), 0, r.reorgCount+1, false
			if !isOvertakenByProbe {
				r.repeatAfter = m.now.Monotonic + m.getLeaseDuration()
			}
			m.resetJob(&r.probeJob)
		}
	}
}

// findFormerHead returns the head event of the block to which a chain_reorg returns, if its roots were abandoned.
func (m *Machine) findFormerHead(node *upstreamNode, reorg exchange.Event) (exchange.Event, bool) {
	for _, head := range node.recentHeads {
		if b := m.findBoundary(m.spec.EpochOf(head.Slot)); b != nil && head.Block == reorg.Block && head.Slot == reorg.Slot {
			r := &b.reports[node.index]
			return head, !head.Block.IsZero() && r.root != head.CurrentRoot
		}
	}
	return exchange.Event{}, false
}

// reportReplacedRoot applies the node's last chain_reorg to a boundary that the cursor reaches later, as after a pause.
func (m *Machine) reportReplacedRoot(node *upstreamNode, b *boundary) {
	if reorg, r := &node.lastHead, &b.reports[node.index]; r.root.IsZero() && reorg.mayReplaceRoot(m.spec, b.epoch) {
		if root := node.replacedHead.getRoot(m.spec, b.epoch); !root.IsZero() {
			m.setRoot(node, b, root, reorg.order)
		}
		r.isUnsettled, r.reorgCount, r.repeatAfter = true, 1, reorg.receivedAt+m.getLeaseDuration()
	}
}

// unsettleContradictedReports withdraws the node's roots that an event may have replaced, until the event is applied.
func (m *Machine) unsettleContradictedReports(node *upstreamNode, event exchange.Event) {
	head := headEvent{Event: event}
	for _, b := range m.boundaries {
		root, r := head.getRoot(m.spec, b.epoch), &b.reports[node.index]
		if !r.root.IsZero() && root != r.root && (!root.IsZero() || event.Kind == exchange.ChainReorg) {
			m.unsettleReport(node, b, 0)
		}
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
