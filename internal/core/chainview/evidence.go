package chainview

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
)

// evidenceSource is the kind of message that names a root.
type evidenceSource uint8

const (
	// fromDuties confirms a root or ends its lease. It does not show the head that the root belongs to.
	fromDuties evidenceSource = iota
	// fromOldEvent does the same, because a probe has shown a newer head.
	fromOldEvent
	fromProbe
	fromEvent
)

// ApplyHeadEvent applies a head event whose slot ended between earliestEnd and latestEnd. A proxy can buffer a stream,
// so the event confirms nothing about the time since then, and a probe can be newer.
func (s *Views) ApplyHeadEvent(event *exchange.Event, earliestEnd, latestEnd clock.Instant) {
	v, head := &s.views[event.Upstream], Head{event.Slot, event.Block, event.PreviousRoot, event.CurrentRoot}
	s.addHead(head)
	observedAt, followsReorg := earliestEnd, v.reorg.block == head.Block
	if followsReorg {
		observedAt = max(observedAt, v.reorg.at)
	}
	if max(latestEnd, observedAt) < v.probeMovedHeadAt && head.Block != v.head.Block && head.Slot <= v.head.Slot {
		s.applyHeadRoots(v, &head, observedAt, fromOldEvent)
		return
	}
	// The event names no parent. Without a chain_reorg, a later head on the same roots descends from the last one.
	isChild := !followsReorg && head.Slot > v.head.Slot && !slices.ContainsFunc(v.evidence, func(e evidence) bool {
		return e.isFinal && e.root != head.getRoot(s.spec, e.boundary)
	})
	s.moveHead(v, head, true, max(observedAt, v.headObservedAt), isChild)
	v.probeMovedHeadAt, v.regressedHead = 0, duty.Root{}
	v.setOptimistic(event.IsOptimistic, 0)
	s.applyHeadRoots(v, &head, observedAt, fromEvent)
}

// ApplyReorgEvent withdraws the roots that a chain_reorg can reach. Its head event precedes it, follows it, or never comes.
// Its slot says nothing about its age, so observedAt is now, unless it was buffered during a pause.
func (s *Views) ApplyReorgEvent(event *exchange.Event, observedAt clock.Instant) {
	v := &s.views[event.Upstream]
	head, _ := s.resolveHead(event.Slot, event.Block, duty.Root{})
	formerSlot, isOld := v.head.Slot, false
	if index := s.findIndex(event.OldHead); index >= 0 {
		// The stream is behind a probe if a proxy buffers it, or if it comes from a backend that is catching up.
		formerSlot = s.heads[index].Slot
		isOld = v.probeMovedHeadAt != 0 && formerSlot < v.head.Slot && head.Block != v.head.Block
	} else if v.head.Block == head.Block {
		formerSlot = v.formerSlot
	}
	// Servers measure the depth from either head, so the lower one bounds the common ancestor.
	lowerSlot := min(event.Slot, cmp.Or(formerSlot, event.Slot))
	ancestorSlot := lowerSlot - min(duty.Slot(event.Depth), lowerSlot)
	for index := range v.evidence {
		e := &v.evidence[index]
		firstSlot := s.spec.FirstSlot(e.boundary)
		if ancestorSlot+1 >= firstSlot {
			continue
		}
		e.isReorged = e.isReorged || formerSlot >= firstSlot
		if isOld {
			s.endLease(v, e, s.now)
			continue
		}
		// A probe can have shown the new head and its root before this event arrives.
		if isCurrent := v.head.Block == head.Block && !v.isHeadAnnounced && e.observedAt >= v.headObservedAt; !isCurrent && head.getRoot(s.spec, e.boundary) != e.root {
			s.leaveRoot(v, e, fromEvent)
			s.endLease(v, e, s.now)
			e.isWithdrawn, e.adoptedSlot = true, s.slot
		}
	}
	if isOld {
		return
	}
	for index := range s.views {
		if other := &s.views[index]; other.missedBlock.block == head.Block {
			other.missedBlock = observedBlock{}
		}
	}
	v.replacedHeads = append(slices.DeleteFunc(v.replacedHeads, func(replaced observedBlock) bool {
		return replaced.block == head.Block || replaced.at.Add(s.GetLeaseDuration()) <= s.now
	}), observedBlock{event.OldHead, s.now})
	v.reorg, v.probeMovedHeadAt = observedBlock{head.Block, observedAt}, 0
	s.moveHead(v, head, true, max(observedAt, v.headObservedAt), false)
	v.setOptimistic(event.IsOptimistic, 0)
	s.applyHeadRoots(v, &head, observedAt, fromEvent)
}

// ApplyHeader applies the first response of a probe that was sent at sentAt.
func (s *Views) ApplyHeader(upstream int, header *exchange.HeadHeader, sentAt clock.Instant) {
	v := &s.views[upstream]
	v.isFailing = false
	if sentAt < v.headObservedAt {
		return
	}
	head, isKnown := s.resolveHead(header.Slot, header.Block, header.Parent)
	if s.isHeadWithdrawn(v, &head, sentAt) {
		return // Neither this head nor its flag is that of the stream's branch.
	}
	isKnown = isKnown || (v.isHeadAnnounced && head == v.head) // A chain_reorg has named the block, though not its roots.
	if header.Block.IsZero() && header.Slot == v.head.Slot {
		head = v.head // The sync status names no block, so the view has not been seen to move.
	}
	if header.Slot < v.head.Slot {
		v.regressedHead = header.Block
	} else if header.Parent == v.regressedHead {
		v.regressedHead = duty.Root{}
	}
	// The late answer to a hedge must not outdate the one-index requests that the first answer has started.
	isNewProbe := sentAt >= v.headerReceivedAt || head != v.head
	if head.Slot != v.head.Slot || head.Block != v.head.Block {
		v.probeMovedHeadAt = sentAt
	}
	s.moveHead(v, head, isKnown, sentAt, header.Parent == v.head.Block && !header.Parent.IsZero())
	v.setOptimistic(header.IsOptimistic, s.now)
	s.applyHeadRoots(v, &head, sentAt, fromProbe)
	if isNewProbe {
		v.headerReceivedAt = s.now
		for index := range v.evidence {
			v.evidence[index].isRootAwaited = s.needsRenewal(v, &v.evidence[index], v.probeLead)
		}
	}
}

// isHeadWithdrawn reports whether a probe that was sent at sentAt shows a branch that the view's stream has just left.
func (s *Views) isHeadWithdrawn(v *view, head *Head, sentAt clock.Instant) bool {
	isReplaced := func(r observedBlock) bool { return r.block == head.Block && sentAt < r.at.Add(s.GetLeaseDuration()) }
	hasWithdrawnRoot := func(w withdrawnRoot) bool { return w.root == head.getRoot(s.spec, w.boundary) && sentAt < w.until }
	hasMoved := !head.Block.IsZero() && head.Block != v.head.Block
	return hasMoved && (slices.ContainsFunc(v.replacedHeads, isReplaced) || slices.ContainsFunc(v.withdrawn, hasWithdrawnRoot))
}

// ApplyServedRoot applies the dependent root of a duty response whose request was sent at sentAt. isProbe is true
// for a one-index request. Any other only confirms the view's root or ends its lease, unless a probe awaits this root.
// finalRoot is the root in use if that is final, or else zero.
func (s *Views) ApplyServedRoot(upstream int, boundary duty.Epoch, root, finalRoot duty.Root, sentAt clock.Instant, isProbe bool) {
	v := &s.views[upstream]
	e := v.findEvidence(boundary)
	if e == nil || v.isDistrusted(boundary, root, sentAt) {
		return // A probe repeats only this request, which another backend may answer.
	}
	from := fromDuties
	if isProbe || (s.isRootAwaited(v, e) && v.headerReceivedAt <= sentAt) {
		from, e.isRootAwaited, v.isFailing = fromProbe, e.isRootAwaited && sentAt < v.headerReceivedAt, false
	}
	// The header and the duties can come from different backends. One that is behind names an old head as the root.
	isFinal := from == fromProbe && v.head.Slot >= s.spec.FirstSlot(boundary) && !s.mayBeOldHead(boundary, root)
	// An unknown old head looks like a final root, so without a chain_reorg two probes in a row must name a new one.
	isRival := isFinal && !finalRoot.IsZero() && !e.isWithdrawn
	if isRival && !slices.Contains([]duty.Root{finalRoot, e.root, e.candidateRoot}, root) {
		e.candidateRoot = root
		s.leaveRoot(v, e, from)
		s.endLeases(v, s.now)
		return
	}
	s.applyRoot(v, e, root, isFinal, sentAt, from)
}

// getHeadRoot returns R(boundary) by the view's head, or zero.
func (s *Views) getHeadRoot(v *view, boundary duty.Epoch) duty.Root {
	if !v.isHeadAnnounced {
		return duty.Root{}
	}
	return v.head.getRoot(s.spec, boundary)
}

// moveHead sets the view's head. If that is a child of its last one, other views that stay there have missed a block.
func (s *Views) moveHead(v *view, head Head, isHeadAnnounced bool, observedAt clock.Instant, isChild bool) {
	if head.Block != v.head.Block || head.Slot != v.head.Slot {
		for index := range s.views {
			other := &s.views[index]
			if isKeepingUp := other.headObservedAt != 0 && other.missedBlock.at == 0; isChild && isKeepingUp && v.hasSameHead(other) {
				other.missedBlock = observedBlock{head.Block, s.now}
			}
		}
		v.formerSlot, v.missedBlock = v.head.Slot, observedBlock{}
	}
	v.head, v.isHeadAnnounced, v.headObservedAt = head, isHeadAnnounced, observedAt
}

// hasSameHead compares the slots and the roots where the sync status has named no block: a fork has blocks in the same slots.
func (v *view) hasSameHead(other *view) bool {
	if !v.head.Block.IsZero() && !other.head.Block.IsZero() {
		return v.head.Block == other.head.Block
	}
	return v.head.Slot == other.head.Slot && slices.EqualFunc(v.evidence, other.evidence, func(a, b evidence) bool { return a.root == b.root })
}

// setOptimistic applies the flag of a probe that arrived at probedAt, or of an event if that is zero.
func (v *view) setOptimistic(isOptimistic bool, probedAt clock.Instant) {
	if !isOptimistic {
		v.optimism, v.optimisticSince = Validated, 0
		return
	}
	v.optimism, v.optimisticSince = max(v.optimism, Flagged), cmp.Or(v.optimisticSince, probedAt)
	if probedAt != 0 && probedAt >= v.optimisticSince.Add(AnswerTimeout) {
		v.optimism = Optimistic
	}
}

func (s *Views) applyHeadRoots(v *view, head *Head, observedAt clock.Instant, from evidenceSource) {
	for index := range v.evidence {
		s.applyHeadRoot(v, &v.evidence[index], head, observedAt, from)
	}
}

func (s *Views) applyHeadRoot(v *view, e *evidence, head *Head, observedAt clock.Instant, from evidenceSource) {
	if root := head.getRoot(s.spec, e.boundary); !root.IsZero() && (v.isHeadAnnounced || from != fromProbe) {
		s.applyRoot(v, e, root, head.Slot >= s.spec.FirstSlot(e.boundary), observedAt, from)
	}
}

// isDistrusted reports whether root is one that the stream has just left, or an old head that a probe has returned to.
func (v *view) isDistrusted(boundary duty.Epoch, root duty.Root, observedAt clock.Instant) bool {
	return root == v.regressedHead || slices.ContainsFunc(v.withdrawn, func(w withdrawnRoot) bool {
		return w.boundary == boundary && w.root == root && observedAt < w.until
	})
}

// applyRoot applies evidence that the upstream held root at observedAt. It is the only place that grants a lease.
func (s *Views) applyRoot(v *view, e *evidence, root duty.Root, isFinal bool, observedAt clock.Instant, from evidenceSource) {
	switch isOutdated := from != fromEvent && observedAt < e.observedAt; { // A stream delivers its events in order.
	case from != fromEvent && v.isDistrusted(e.boundary, root, observedAt):
		return
	case root != e.root && (isOutdated || from < fromProbe):
		if e.leaseEnd > s.now {
			s.endLeases(v, s.now)
		}
		return
	case isOutdated:
		e.isFinal = e.isFinal || isFinal
		return
	case root != e.root:
		if !e.root.IsZero() {
			s.leaveRoot(v, e, from)
			s.invalidateOtherRoots(v, e, observedAt, from)
		}
		e.adoptRoot(root, s.slot, observedAt)
	}
	v.withdrawn = slices.DeleteFunc(v.withdrawn, func(w withdrawnRoot) bool { return w.until <= s.now || (w.boundary == e.boundary && w.root == root) })
	e.isFinal = e.isFinal || isFinal
	if from >= fromProbe {
		e.headSlot = v.head.Slot
	}
	e.isReorged, e.isWithdrawn, e.candidateRoot = e.isReorged && !e.isFinal, false, duty.Root{}
	e.observedAt, e.leaseEnd = max(e.observedAt, observedAt), max(e.leaseEnd, observedAt.Add(s.GetLeaseDuration()))
	if e.leaseEnd > s.now {
		e.awaitedUntil = clock.Never
		s.limitPendingVotes(e.boundary, observedAt)
	}
}

// invalidateOtherRoots ends the leases of the view's other roots, which can be of the branch that e is leaving. Two duty
// responses can straddle a reorg, so a root that was held together with the old one needs a probe sent from now on.
func (s *Views) invalidateOtherRoots(v *view, e *evidence, observedAt clock.Instant, from evidenceSource) {
	isUnpaired := from != fromEvent && !v.isHeadAnnounced
	for index := range v.evidence {
		switch other := &v.evidence[index]; {
		case other == e:
		case other.observedAt < observedAt:
			s.endLease(v, other, observedAt)
		case isUnpaired && other.adoptedAt < observedAt && other.leaseEnd != 0:
			s.endLease(v, other, s.now)
		}
	}
}

// leaveRoot ends the other views' leases on the view's root, since they may be about to follow.
func (s *Views) leaveRoot(v *view, e *evidence, from evidenceSource) {
	if from == fromEvent {
		v.withdrawn = append(v.withdrawn, withdrawnRoot{e.boundary, e.root, s.now.Add(s.GetLeaseDuration())})
	}
	for index := range s.views {
		other := &s.views[index]
		if held := other.findEvidence(e.boundary); other != v && held.root == e.root && held.leaseEnd > s.now {
			s.endLease(other, held, s.now)
		}
	}
}

// limitPendingVotes gives each view that had no lease at answeredAt, when another answered, AnswerTimeout to answer too.
func (s *Views) limitPendingVotes(boundary duty.Epoch, answeredAt clock.Instant) {
	for index := range s.views {
		v := &s.views[index]
		if e := v.findEvidence(boundary); e.leaseEnd <= answeredAt && e.awaitedUntil == clock.Never {
			e.awaitedUntil = s.now.Add(AnswerTimeout)
			if v.isFailing {
				v.invalidatedAt = s.now // The vote waits for its next attempt.
			}
		}
	}
}

// endLease ends a lease, so that only evidence from since or later renews it.
func (s *Views) endLease(v *view, e *evidence, since clock.Instant) {
	e.leaseEnd, e.observedAt, v.invalidatedAt = 0, since, max(v.invalidatedAt, since)
}

// endLeases ends the view's leases that rest on evidence from before since.
func (s *Views) endLeases(v *view, since clock.Instant) {
	for index := range v.evidence {
		if e := &v.evidence[index]; e.observedAt < since {
			s.endLease(v, e, since)
		}
	}
}

// EndLeases ends the upstream's leases, because evidence from since contradicts them and cannot be applied yet.
func (s *Views) EndLeases(upstream int, since clock.Instant) {
	if v := &s.views[upstream]; slices.ContainsFunc(v.evidence, func(e evidence) bool { return e.leaseEnd > s.now }) {
		s.endLeases(v, since)
	}
}

// ApplyHeldRoot applies a response that was sent at sentAt and whose unknown root cannot be applied yet. If the lease of
// boundary has lapsed, the late response to an earlier request must not renew it meanwhile.
func (s *Views) ApplyHeldRoot(upstream int, boundary duty.Epoch, sentAt clock.Instant) {
	v := &s.views[upstream]
	switch e := v.findEvidence(boundary); {
	case e == nil || e.root.IsZero():
	case e.leaseEnd > s.now:
		s.endLeases(v, sentAt)
	default:
		e.observedAt = max(e.observedAt, sentAt)
	}
}

// NotePause ends all leases, because events have been waiting unread. They still count, by their dates.
func (s *Views) NotePause() {
	for index := range s.views {
		v := &s.views[index]
		for evidenceIndex := range v.evidence {
			v.evidence[evidenceIndex].leaseEnd = 0
		}
		v.invalidatedAt = s.now
	}
}

// RemoveView forgets the head and the roots of an upstream that serves another chain.
func (s *Views) RemoveView(upstream int) {
	v := &s.views[upstream]
	*v = view{evidence: v.evidence, probeLead: v.probeLead, isFailing: true}
	for index, e := range v.evidence {
		v.evidence[index] = evidence{boundary: e.boundary, observedAt: s.now}
	}
}
