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
	s.addHead(event.Upstream, head)
	s.recordEvent(v, event.Slot)
	if head.Slot < v.announcedSlot {
		v.probedSlot = 0 // The stream itself has moved back.
	}
	v.announcedSlot, v.announcedAt = head.Slot, s.now
	s.recordReportedHead(v, &head, s.now)
	observedAt, followsReorg := earliestEnd, v.reorg.block == head.Block
	if followsReorg {
		observedAt = max(observedAt, v.reorg.at)
	}
	if max(latestEnd, observedAt) < v.probeMovedHeadAt && head.Block != v.head.Block &&
		(head.Slot <= v.head.Slot || s.isOfOtherBranch(v, head.Block)) {
		// The stream has returned to this branch, so a probe that shows it is no longer that of a lagging endpoint.
		v.replacedHeads = slices.DeleteFunc(v.replacedHeads, func(replaced observedBlock) bool {
			return replaced.block == head.Block
		})
		s.removeOrphanedRoots(v, &head)
		s.leaveContradictedRoots(v, &head)
		s.applyHeadRoots(v, &head, observedAt, fromOldEvent)
		return
	}
	// The event names no parent. Without a chain_reorg, a later head on the same roots descends from the last one.
	isChild := !followsReorg && head.Slot > v.head.Slot && (v.isHeadAnnounced || !s.isOfOtherBranch(v, v.head.Block)) &&
		!slices.ContainsFunc(v.evidence, func(e evidence) bool {
			return e.isFinal && e.root != head.getRoot(s.spec, e.boundary)
		})
	v.formerCaughtUpAt = v.caughtUpAt
	if !followsReorg && s.now >= v.resumedAt.Add(BurstDuration) {
		s.recordCatchUp(v, &head, s.now)
	}
	if v.headObservedAt <= v.streamChangedAt || !v.isHeadAnnounced {
		s.openGap(v, &head, duty.Root{})
	}
	s.moveHead(v, head, true, max(observedAt, v.headObservedAt), isChild)
	v.probeMovedHeadAt, v.regressedHead = 0, duty.Root{}
	v.setOptimistic(event.IsOptimistic, s.now, false)
	s.applyHeadRoots(v, &head, observedAt, fromEvent)
}

// leaveContradictedRoots ends the other views' leases on each leased final root of v that head replaces by a final one.
// The event of head is late, but the upstream can have imported it only now. Applying its first root ends all leases of
// v, so this comes first.
func (s *Views) leaveContradictedRoots(v *view, head *Head) {
	for index := range v.evidence {
		e := &v.evidence[index]
		root := head.getRoot(s.spec, e.boundary)
		if !root.IsZero() && root != e.root && e.isFinal && e.leaseEnd > s.now && head.Slot >= s.spec.FirstSlot(e.boundary) {
			s.leaveRoot(v, e, fromOldEvent)
		}
	}
}

// ApplyReorgEvent ends the lease on each root that the new head is not known to have, whatever the event's depth.
// Its head event precedes it, follows it, or never comes.
// Its slot does not show its age, so observedAt is now, unless it was buffered during a pause. A proxy can have buffered
// it too, so its lease starts at earliestEnd, the end of its slot, or with the upstream's last lease.
func (s *Views) ApplyReorgEvent(event *exchange.Event, observedAt, earliestEnd clock.Instant) {
	v := &s.views[event.Upstream]
	s.recordEvent(v, event.Slot)
	head, _ := s.resolveHead(event.Upstream, event.Slot, event.Block, duty.Root{})
	formerSlot, isOld := v.head.Slot, false
	if index := s.findIndex(allUpstreams, event.OldHead); index >= 0 {
		// The stream is behind a probe if a proxy buffers it, or if it comes from a backend that is catching up.
		formerSlot = s.heads[index].Slot
		isOld = v.probeMovedHeadAt != 0 && formerSlot < v.head.Slot && head.Block != v.head.Block
	} else if v.head.Block == head.Block {
		formerSlot = v.estimateOldSlot(event, &v.formerHead, v.formerObservedAt)
	} else if event.OldHead != v.head.Block {
		formerSlot = v.estimateOldSlot(event, &v.head, v.headObservedAt)
		// An unknown old head is at most the depth ahead of the new one.
		isOld = v.probeMovedHeadAt != 0 && event.Slot < v.head.Slot && duty.Slot(event.Depth) < v.head.Slot-event.Slot
	}
	for index := range v.evidence {
		e := &v.evidence[index]
		e.reportedRoots.former = duty.Root{}
		firstSlot := s.spec.FirstSlot(e.boundary)
		if !isOld && event.Slot < firstSlot && formerSlot >= firstSlot {
			e.isFinal, e.isReorged = false, true // Also if the new head is the root itself.
		}
		isWithinDepth := s.isWithinDepth(e.boundary, event, formerSlot)
		e.isReorged = e.isReorged || (isWithinDepth && formerSlot >= firstSlot)
		// A probe can have shown the new head and its root before this event arrives.
		isCurrent := v.head.Block == head.Block && !v.isHeadAnnounced && e.observedAt >= v.headObservedAt
		if !isOld && (isCurrent || head.getRoot(s.spec, e.boundary) == e.root) {
			continue
		}
		s.endLease(v, e, s.now)
		if !e.root.IsZero() && s.getAnnouncedRoot(head.Block, e.boundary) == e.root {
			continue // An event shows that the new head has the same root.
		}
		if isOld && event.Slot < firstSlot {
			continue // A stream that has not reached the boundary says nothing about its root.
		}
		if isWithinDepth && !isOld {
			s.leaveRoot(v, e, fromEvent)
			e.adoptedSlot = s.slot
			e.movedAt = s.now
		}
		e.isOrphaned = true
	}
	v.reorgShownAt = 0
	if isOld {
		return
	}
	for index := range s.views {
		if other := &s.views[index]; other.missedBlock.block == head.Block {
			other.missedBlock = importedBlock{}
		}
		s.views[index].imports = slices.DeleteFunc(s.views[index].imports, func(i blockImport) bool {
			return i.child.block == head.Block
		})
	}
	if index := s.findIndex(allUpstreams, event.OldHead); (index >= 0 || event.OldHead == v.head.Block ||
		event.OldHead == v.formerHead.Block) && formerSlot >= v.interruptedSlot {
		v.interruptedSlot = 0
	}
	if v.interruptedSlot == 0 {
		v.highestHead = duty.Block{Slot: head.Slot, Root: head.Block}
	}
	for index := range v.imports {
		v.imports[index].precedesReorg = true
	}
	v.gaps, v.openGap = slices.DeleteFunc(v.gaps, func(gap headGap) bool { return gap.to.block == head.Block }), headGap{}
	v.probedSlot = 0
	if head.Block == v.head.Block && s.now < v.announcedAt.Add(BurstDuration) {
		v.caughtUpAt = min(v.caughtUpAt, v.formerCaughtUpAt) // The reorg explains the old slot of its head event.
	}
	v.replacedHeads = append(slices.DeleteFunc(v.replacedHeads, func(replaced observedBlock) bool {
		return replaced.block == head.Block || replaced.at.Add(s.GetLeaseDuration()) <= s.now
	}), observedBlock{event.OldHead, s.now})
	v.reorg, v.probeMovedHeadAt = observedBlock{head.Block, observedAt}, 0
	v.reorgLeaseStart = max(earliestEnd, v.lastLeaseStart)
	s.moveHead(v, head, true, max(observedAt, v.headObservedAt), false)
	v.missedBlock = importedBlock{} // The upstream has chosen this head over its children.
	v.setOptimistic(event.IsOptimistic, s.now, false)
	v.recordReorg()
	s.applyHeadRoots(v, &head, observedAt, fromEvent)
}

// recordReorg follows the flag of a message that has moved the view to another branch.
func (v *view) recordReorg() { v.isBranchUnvalidated = v.isBranchUnvalidated || v.optimism == Flagged }

// RecordUnknownBranch follows an upstream's first root, if that is not the root from before the start or the reload.
func (s *Views) RecordUnknownBranch(upstream int) {
	v := &s.views[upstream]
	v.isBranchUnvalidated = v.optimism != Validated
}

// estimateOldSlot returns the slot of a chain_reorg's old head, which no event has reported, from the view's last head
// before it. If the stream has reconnected since observedAt, the node can have restarted behind that head.
func (v *view) estimateOldSlot(event *exchange.Event, last *Head, observedAt clock.Instant) duty.Slot {
	if event.OldHead != last.Block && observedAt < v.streamChangedAt && event.Slot < last.Slot {
		return event.Slot + min(duty.Slot(event.Depth), last.Slot-event.Slot)
	}
	return last.Slot
}

// recordEvent detects a flush: a burst of events from a stream that a probe has overtaken by propagationTime. It starts
// with an event whose slot has ended, or is no later than that probe's head, which a reorg can have lowered.
func (s *Views) recordEvent(v *view, slot duty.Slot) {
	isOld := slot < s.slot || slot <= v.head.Slot
	if s.now < v.flushEnd || (v.unannouncedSince != 0 && s.now >= v.unannouncedSince.Add(propagationTime) && isOld) {
		v.flushEnd = s.now.Add(BurstDuration)
	}
	v.unannouncedSince = 0
}

// isWithinDepth reports whether the depth of a chain_reorg from a head in formerSlot, which can be zero, covers the
// root of boundary. Servers measure it from either head, so the lower one bounds the common ancestor. Nimbus reports 1
// for any reorg between heads of one slot, so a result of false never keeps a lease.
func (s *Views) isWithinDepth(boundary duty.Epoch, event *exchange.Event, formerSlot duty.Slot) bool {
	lowerSlot := min(event.Slot, cmp.Or(formerSlot, event.Slot))
	return lowerSlot-min(duty.Slot(event.Depth), lowerSlot)+1 < s.spec.FirstSlot(boundary)
}

// ApplyHeader applies the first response of a probe that was sent at sentAt.
func (s *Views) ApplyHeader(upstream int, header *exchange.HeadHeader, sentAt clock.Instant) {
	v := &s.views[upstream]
	v.isFailing, v.flagCheckedAt = false, s.now
	v.recordHeaderLatency(sentAt, s.now)
	s.sampleHead(v, header, sentAt)
	if sentAt < v.headObservedAt {
		if !header.IsOptimistic {
			v.optimism, v.optimisticSince = min(v.optimism, Flagged), 0 // The flag of the later event has not lasted yet.
		}
		return
	}
	isUnannounced := s.findIndex(1<<upstream, header.Block) < 0
	head, isKnown := s.resolveHead(upstream, header.Slot, header.Block, header.Parent)
	s.recordReportedHead(v, &head, sentAt)
	if v.returnsToFormerHead(header, sentAt) {
		s.MarkInconsistent(upstream)
	}
	if s.isHeadOrphaned(v, &head, sentAt) {
		for index := range v.evidence {
			if e := &v.evidence[index]; v.isRootOrphaned(e.boundary, head.getRoot(s.spec, e.boundary), sentAt) {
				s.setServedCandidate(v, e, head.getRoot(s.spec, e.boundary), sentAt)
			} else if e.isFinal && !e.isOrphaned && e.candidate.Root.IsZero() && e.root == head.getRoot(s.spec, e.boundary) &&
				v.streamChangedAt < v.announcedAt {
				s.applyRoot(v, e, e.root, true, sentAt, fromProbe) // Both branches have this root.
			}
		}
		return // Neither this head nor its flag is that of the stream's branch.
	}
	isKnown = isKnown ||
		(v.isHeadAnnounced && head == v.head) // A chain_reorg has reported the block, though not its roots.
	isKnown = isKnown && !s.isBehindOtherBranch(v, header.Slot)
	v.isLastHeaderUnnamed = header.Block.IsZero()
	if header.Block.IsZero() && header.Slot == v.head.Slot {
		head = v.head // The sync status names no block, so the view has not been seen to move.
	}
	if v.reorgShownAt == 0 && v.reorg.at != 0 && (head.Block == v.reorg.block || header.Parent == v.reorg.block) {
		v.reorgShownAt = s.now
	}
	isReorgHead := v.head.Block == v.reorg.block
	if isReorgHead && header.Block == v.head.Block && !header.Block.IsZero() {
		s.removeOrphanedRoots(v, &head) // The stream has chosen this block, and its parent can have supplied the roots.
	}
	if v.probedSlot = max(v.probedSlot, header.Slot); header.Slot < v.head.Slot {
		v.regressedHead = header.Block
		v.regression.slot, v.regression.at = header.Slot, s.now
	} else if header.Parent == v.regressedHead {
		v.regressedHead = duty.Root{}
	}
	// The late answer to a hedge must not outdate the one-index requests that the first answer has started.
	isNewProbe := sentAt >= v.headerReceivedAt || head != v.head
	if v.headObservedAt < v.headRequestedAt && (head != v.head || header.Block.IsZero()) {
		v.probeRequestedAt = max(v.probeRequestedAt, v.headRequestedAt)
	}
	if head.Slot != v.head.Slot || head.Block != v.head.Block {
		if v.probeMovedHeadAt = sentAt; isUnannounced && v.headObservedAt != 0 {
			v.unannouncedSince = cmp.Or(v.unannouncedSince, s.now)
		}
		for index := 0; index < len(v.evidence) &&
			(s.isOfOtherBranch(v, head.Block) || v.head.Slot+OutOfSyncSlots <= head.Slot); index++ {
			v.evidence[index].agreeingCount = 0 // The earlier responses were not of this head.
		}
		if v.optimism != Validated && !header.IsOptimistic && !isKnown {
			s.endLeases(v, s.now) // The validated head need not have the roots of the optimistic one.
		}
		if !isKnown && s.mayLeaveLaggingBranch(v, head.Block) {
			s.endLeases(v, sentAt)
		}
	}
	s.recordCatchUp(v, &head, v.headObservedAt)
	v.extendCandidates(header)
	s.openGap(v, &head, header.Parent)
	s.moveHead(v, head, isKnown, sentAt, header.Parent == v.head.Block && !header.Parent.IsZero())
	// Behind a load balancer, the validated header of another backend says nothing about the branch that the stream
	// flags.
	isOfOtherBackend := !isKnown && !header.Block.IsZero() && header.Block != v.flaggedBlock &&
		s.now < v.flaggedEventAt.Add(s.GetLeaseDuration())
	switch v.unflaggedCount++; {
	case header.IsOptimistic, v.flaggedEventAt == 0:
		v.setOptimistic(header.IsOptimistic, s.now, true)
	case header.Block.IsZero() && v.unflaggedCount < minAgreeingCount &&
		s.isSplit(v): // The sync status can be of any backend.
		v.optimisticSince = 0
	case !isOfOtherBackend:
		v.setOptimistic(false, s.now, true)
	}
	for index := range v.evidence {
		if e := &v.evidence[index]; e.root == header.Block && !e.root.IsZero() && header.Slot < s.spec.FirstSlot(e.boundary) {
			e.headSlot = header.Slot // The root can have come from this old head, instead of the header that it was paired with.
		}
	}
	s.applyHeadRoots(v, &head, sentAt, fromProbe)
	s.contradictProvisionalRoots(v, sentAt)
	step := stepHeader
	for index := range v.evidence {
		switch e := &v.evidence[index]; {
		case e.probedRoot.IsZero() && (e.candidate.Root.IsZero() || e.candidate.Root != header.Block):
		case header.Slot < s.spec.FirstSlot(e.boundary):
			e.recordOldHead(header.Block)
			e.probedRoot, e.candidate.IsProvisional = duty.Root{}, true // The upstream, or one of its backends, is behind.
		default:
			step <<= 1
		}
	}
	s.extendDefaultVotes(v, step)
	if isNewProbe {
		v.headerReceivedAt = s.now
		for index := range v.evidence {
			v.evidence[index].isRootPending = s.needsRenewal(v, &v.evidence[index], v.probeLead)
		}
	}
}

// isBehindOtherBranch reports whether a view is OutOfSyncSlots slots ahead of headSlot with another root than a final
// one of v. A node that is stuck on an orphan still serves its header, so only a duty response confirms its roots then.
func (s *Views) isBehindOtherBranch(v *view, headSlot duty.Slot) bool {
	return slices.ContainsFunc(s.views, func(other view) bool {
		return slices.ContainsFunc(other.evidence, func(e evidence) bool {
			own := v.findEvidence(e.boundary)
			return e.leaseEnd > s.now && headSlot+OutOfSyncSlots <= e.headSlot && own.isFinal && own.root != e.root
		})
	})
}

// isOfOtherBranch reports whether any upstream has reported block with another root than a final one of the view.
func (s *Views) isOfOtherBranch(v *view, block duty.Root) bool {
	return slices.ContainsFunc(v.evidence, func(e evidence) bool {
		root := s.getAnnouncedRoot(block, e.boundary)
		return e.isFinal && !root.IsZero() && root != e.root
	})
}

// isHeadOrphaned reports whether a probe that was sent at sentAt shows a branch that the view's stream has just left.
func (s *Views) isHeadOrphaned(v *view, head *Head, sentAt clock.Instant) bool {
	isReplaced := func(r observedBlock) bool { return r.block == head.Block && sentAt < r.at.Add(s.GetLeaseDuration()) }
	hasOrphanedRoot := func(w orphanedRoot) bool {
		return w.root == head.getRoot(s.spec, w.boundary) && sentAt < w.until
	}
	hasMoved := !head.Block.IsZero() && head.Block != v.head.Block
	return hasMoved &&
		(slices.ContainsFunc(v.replacedHeads, isReplaced) || slices.ContainsFunc(v.orphanedRoots, hasOrphanedRoot))
}

func (s *Views) removeOrphanedRoots(v *view, head *Head) {
	v.orphanedRoots = slices.DeleteFunc(v.orphanedRoots, func(w orphanedRoot) bool {
		return w.root == head.getRoot(s.spec, w.boundary)
	})
}

// getHeadRoot returns R(boundary) by the view's head, or zero.
func (s *Views) getHeadRoot(v *view, boundary duty.Epoch) duty.Root {
	if !v.isHeadAnnounced {
		return duty.Root{}
	}
	return v.head.getRoot(s.spec, boundary)
}

// moveHead sets the view's head. If that is a child of its last one, other views that stay there have missed a block.
// So has a view that arrives at a block which another has already passed.
func (s *Views) moveHead(v *view, head Head, isHeadAnnounced bool, observedAt clock.Instant, isChild bool) {
	if head.Block != v.head.Block || head.Slot != v.head.Slot {
		for index := range s.views {
			other := &s.views[index]
			isInSync := other.headObservedAt != 0 && other.missedBlock.at == 0
			if isChild && isInSync && v.hasSameHead(other) && !s.isOfOtherBranch(other, head.Block) {
				other.missedBlock = importedBlock{block: head.Block, slot: head.Slot, at: s.now}
			}
		}
		if isChild && !v.head.Block.IsZero() {
			v.imports = append(v.imports[max(len(v.imports)-maxImportCount+1, 0):],
				blockImport{parent: v.head.Block, child: importedBlock{block: head.Block, slot: head.Slot, at: s.now}})
		}
		v.updateRewindChecks(&head)
		v.formerHead, v.formerObservedAt = v.head, v.headObservedAt
		v.headMovedAt, v.missedBlock = s.now, s.findMissedBlock(v, &head)
	}
	v.firstHeadAt = cmp.Or(v.firstHeadAt, s.now)
	parity := s.spec.EpochOf(head.Slot) % 2
	v.highestSlots[parity] = max(v.highestSlots[parity], head.Slot)
	v.head, v.isHeadAnnounced, v.headObservedAt = head, isHeadAnnounced, observedAt
}

// hasSameHead compares the slots and the roots where the sync status has reported no block: a fork has blocks in the
// same slots.
func (v *view) hasSameHead(other *view) bool {
	if !v.head.Block.IsZero() && !other.head.Block.IsZero() {
		return v.head.Block == other.head.Block
	}
	return v.head.Slot == other.head.Slot && v.hasSameRoots(other)
}

func (v *view) hasSameRoots(other *view) bool {
	return slices.EqualFunc(v.evidence, other.evidence, func(a, b evidence) bool { return a.root == b.root })
}

// setOptimistic applies the flag of a probe or of an event that has arrived at now.
func (v *view) setOptimistic(isOptimistic bool, now clock.Instant, isProbe bool) {
	if !isOptimistic {
		v.optimism, v.optimisticSince, v.flaggedEventAt = Validated, 0, 0
		v.isBranchUnvalidated = false
		return
	}
	if isProbe || v.optimism == Validated {
		v.unflaggedCount = 0
	}
	if v.optimism == Validated {
		v.optimism, v.flagCheckedAt = Flagged, now
	}
	if v.flaggedBlock = v.head.Block; !isProbe {
		v.flaggedEventAt = now
		return
	}
	if v.optimisticSince = cmp.Or(v.optimisticSince, now); now >= v.optimisticSince.Add(AnswerTimeout) {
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

// isRootOrphaned reports whether root is one that the stream has just left.
func (v *view) isRootOrphaned(boundary duty.Epoch, root duty.Root, observedAt clock.Instant) bool {
	return slices.ContainsFunc(v.orphanedRoots, func(w orphanedRoot) bool {
		return w.boundary == boundary && w.root == root && observedAt < w.until
	})
}

// applyRoot applies evidence that the upstream had root at observedAt. It is the only place that grants a lease.
func (s *Views) applyRoot(
	v *view, e *evidence, root duty.Root, isFinal bool, observedAt clock.Instant, from evidenceSource,
) {
	switch isOutdated := from != fromEvent && observedAt < e.observedAt; { // A stream delivers its events in order.
	case from != fromEvent && (from != fromOldEvent || root == e.root) &&
		(v.isRootOrphaned(e.boundary, root, observedAt) || (root == v.regressedHead && !isFinal)):
		return
	case from == fromDuties && root == e.root && e.candidate.Root == v.head.Block && e.isSupersededBy(&v.head):
		return
	case root != e.root && !isFinal && from >= fromProbe && v.head.Slot < v.probedSlot:
		return
	case root != e.root && (isOutdated || from < fromProbe):
		isLeased := e.leaseEnd > s.now
		if from == fromDuties {
			s.setServedCandidate(v, e, root, observedAt)
		}
		if isLeased || from == fromOldEvent { // A response in flight can be older than the event.
			s.endLeases(v, s.now)
		}
		return
	case isOutdated, root == e.root && root != e.candidate.Root && e.isCandidateNewer(observedAt, from):
		if e.isFinal = e.isFinal || isFinal; from == fromProbe && observedAt >= v.headObservedAt {
			e.headSlot = v.head.Slot
		}
		return
	case root != e.root:
		if !e.root.IsZero() {
			// The other views are not about to follow a node that has restarted behind.
			if hasRestartedBehind := e.isFinal && !isFinal && e.headSlot <= v.interruptedSlot; !hasRestartedBehind {
				s.leaveRoot(v, e, from)
			}
			if isFinal && e.isFinal {
				s.endContradictedLeases(e.boundary, root, v)
			}
			s.invalidateOtherRoots(v, e, observedAt, from)
			if isFinal && e.isFinal && v.head.Block == v.regressedHead {
				v.regressedHead, v.probedSlot = duty.Root{}, v.head.Slot // The lower head is that of a reorg.
			}
		}
		if e.isFinal && isFinal && e.wasValidated {
			v.recordReorg()
		}
		e.adoptRoot(root, s.slot, observedAt)
		e.movedAt = s.now
		if e.replayEndSlot = s.findReplayEndSlot(v, e); v.missedBlock.at != 0 && isFinal {
			v.missedBlock = s.findMissedBlock(v, &v.head)
		}
	}
	v.orphanedRoots = slices.DeleteFunc(v.orphanedRoots, func(w orphanedRoot) bool {
		return w.until <= s.now || (w.boundary == e.boundary && w.root == root)
	})
	e.isFinal = e.isFinal || isFinal
	if from >= fromProbe {
		e.headSlot = v.head.Slot
		e.wasValidated = e.wasValidated || v.optimism == Validated
		s.completeGap(v, e)
	}
	if from == fromProbe && !e.candidate.Root.IsZero() && root != e.candidate.Root {
		v.refutedAt = s.now
	}
	if root == e.rewind.block {
		e.rewind = rewindCheck{}
	}
	if e.candidate.MayBeOldHead && root != e.candidate.Root {
		v.refutedHead = e.candidate.Root
	}
	if isFinal && root == v.regressedHead {
		v.regressedHead = duty.Root{}
	}
	if e.isFinal || root != e.probedRoot {
		e.probedRoot = duty.Root{}
	}
	e.isReorged, e.isOrphaned, e.candidate, e.candidateAt = e.isReorged && !e.isFinal, false, Candidate{}, 0
	if from == fromEvent && e.leaseEnd == 0 && s.now < v.flushEnd {
		s.endLease(v, e, s.now) // A later event of the flush can leave the root again.
		return
	}
	leaseStart := observedAt
	if from == fromDuties && v.headObservedAt != 0 {
		leaseStart = min(observedAt, v.headObservedAt) // Repeated fetches must not replace the probes, which show the head.
	}
	if from == fromEvent && v.head.Block == v.reorg.block {
		leaseStart = min(observedAt, v.reorgLeaseStart)
	}
	v.lastLeaseStart = max(v.lastLeaseStart, leaseStart)
	if observedAt >= e.inconsistentUntil {
		e.inconsistentUntil = 0
	}
	e.observedAt = max(e.observedAt, observedAt)
	// An event that is too old for a lease must not turn a pending view into an expired one, for which no duty waits.
	if leaseEnd := leaseStart.Add(s.GetLeaseDuration()); leaseEnd > s.now || e.leaseEnd != 0 || from == fromProbe ||
		from == fromDuties {
		e.leaseEnd = max(e.leaseEnd, leaseEnd)
	}
	if e.leaseEnd > s.now {
		e.defaultVoteEnd, e.wasNeverLeased = clock.Never, false
		s.limitDefaultVotes(e.boundary, observedAt)
	}
}

// invalidateOtherRoots ends the leases of the view's other roots, which can be of the branch that e is leaving. Two
// duty responses can straddle a reorg, so a root that was held together with the old one needs a probe sent from now
// on.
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
		v.orphanedRoots = append(v.orphanedRoots, orphanedRoot{e.boundary, e.root, s.now.Add(s.GetLeaseDuration())})
	}
	for index := range s.views {
		other := &s.views[index]
		otherEvidence := other.findEvidence(e.boundary)
		if other != v && otherEvidence.root == e.root && otherEvidence.leaseEnd > s.now {
			s.endLease(other, otherEvidence, s.now)
		}
	}
}

// endContradictedLeases ends the leases on other roots of boundary than root, to which v has moved from a final one.
// That can be a reorg of every branch, not only of the one that v has left.
func (s *Views) endContradictedLeases(boundary duty.Epoch, root duty.Root, v *view) {
	for index := range s.views {
		other := &s.views[index]
		if e := other.findEvidence(boundary); other != v && e.root != root && e.leaseEnd > s.now {
			s.endLease(other, e, s.now)
		}
	}
}

// limitDefaultVotes gives each view that had no lease at answeredAt, when another answered, AnswerTimeout to answer
// too.
func (s *Views) limitDefaultVotes(boundary duty.Epoch, answeredAt clock.Instant) {
	for index := range s.views {
		v := &s.views[index]
		if e := v.findEvidence(boundary); e.leaseEnd <= answeredAt && e.defaultVoteEnd == clock.Never {
			if v.isFailing {
				v.invalidatedAt = s.now // The vote waits for its next attempt.
			}
			probeSentAt := max(s.now, v.invalidatedAt.Add(BurstDuration))
			e.defaultVoteEnd, e.answeredSteps = probeSentAt.Add(AnswerTimeout), 0
		}
	}
}

// extendDefaultVotes gives the view AnswerTimeout for the request that follows step. Each step counts once, so an
// upstream that answers without ever confirming a root still loses its vote.
func (s *Views) extendDefaultVotes(v *view, step probeStep) {
	for index := range v.evidence {
		if e := &v.evidence[index]; e.defaultVoteEnd != clock.Never && e.defaultVoteEnd > s.now && e.answeredSteps&step == 0 {
			e.defaultVoteEnd, e.answeredSteps = s.now.Add(AnswerTimeout), e.answeredSteps|step
		}
	}
}

// endLease ends a lease, so that only evidence from since or later renews it.
func (s *Views) endLease(v *view, e *evidence, since clock.Instant) {
	e.leaseEnd, e.observedAt, v.invalidatedAt = 0, since, max(v.invalidatedAt, since)
	e.isRootPending = true // A probe whose header is recent enough asks for this root too.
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

// RecordPause ends all leases, because events have been waiting unread. They still count, by their timestamps.
func (s *Views) RecordPause() {
	for index := range s.views {
		v := &s.views[index]
		for evidenceIndex := range v.evidence {
			v.evidence[evidenceIndex].leaseEnd = 0
		}
		v.invalidatedAt, v.resumedAt = s.now, s.now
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
