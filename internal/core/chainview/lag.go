package chainview

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/record/stored"
)

// importedBlock is a block, and when a view moved to it.
type importedBlock struct {
	block duty.Root
	slot  duty.Slot
	at    clock.Instant
	// isInferred is true if the move was a headGap, and no parent link shows the block as a descendant.
	isInferred bool
	// isRestored is true if the block was missed before a restart or a reload. Only its slot is known then.
	isRestored bool
}

// headGap is a move of a view's head over blocks that it has not shown, as at a start or without a stream. As with a
// head event, the new head counts as a descendant of the heads between that have the same root.
type headGap struct {
	from Head
	to   importedBlock
	// parent is that of to, or zero.
	parent duty.Root
	// root is R(boundary) of to.
	boundary duty.Epoch
	root     duty.Root
}

type blockImport struct {
	parent duty.Root
	child  importedBlock
	// precedesReorg is true if the view has had a chain_reorg since, so that child can be an orphan.
	precedesReorg bool
}

func (s *Views) isLagging(v *view) bool {
	return v.missedBlock.isRestored || (v.missedBlock.at != 0 && s.now >= v.missedBlock.at.Add(propagationTime))
}

// getImportDeadline returns by when a healthy upstream has imported the block that v has missed. Attestations are due a
// third into a slot.
func (s *Views) getImportDeadline(v *view) clock.Instant {
	return max(v.missedBlock.at, v.headMovedAt).Add(max(propagationTime, min(AnswerTimeout, s.spec.SlotDuration/3)))
}

// getLagStart returns since when the process has been able to probe the lag.
func (v *view) getLagStart() clock.Instant { return max(v.missedBlock.at, v.resumedAt) }

// getLagProbeTimeout returns by when a healthy upstream has answered a probe that has been needed since start.
func getLagProbeTimeout(start clock.Instant) clock.Instant {
	return start.Add(propagationTime/2 + AnswerTimeout)
}

// recordHeaderLatency records a header's arrival. A request that a hedge has overtaken or that a pause has delayed was
// not slow.
func (v *view) recordHeaderLatency(sentAt, now clock.Instant) {
	v.isHeaderSlow = now > sentAt.Add(AnswerTimeout) && (v.isHeaderSlow || sentAt >= max(v.headerAnsweredAt, v.resumedAt))
	v.headerAnsweredAt = now
}

// isLagConfirmed requires a header from after the end of the lease, because a lag can end without an event, also on
// an open stream. Only an upstream that does not answer within AnswerTimeout is evaluated by its stream alone.
func (s *Views) isLagConfirmed(v *view) bool {
	isConfirmedSince := func(start clock.Instant) bool {
		hasFailed := v.probeFailedAt >= start && s.isLagging(v)
		isUnanswered := (s.now >= getLagProbeTimeout(start) || hasFailed) && v.headerAnsweredAt < start
		return v.headObservedAt >= max(s.getImportDeadline(v), start) || isUnanswered
	}
	isStreamOpen := v.announcedSlot == v.head.Slot && v.streamChangedAt <= v.announcedAt
	isUnresponsive := v.isHeaderSlow || v.headerAnsweredAt < v.getLagStart()
	return v.missedBlock.at != 0 && (isConfirmedSince(max(v.missedBlock.at, v.invalidatedAt)) ||
		(isStreamOpen && isUnresponsive && isConfirmedSince(v.getLagStart())))
}

// findMissedBlock returns the block that v has missed once it has moved to head, or zero.
func (s *Views) findMissedBlock(v *view, head *Head) importedBlock {
	if child := s.findChild(v, head.Block, head.Slot > v.head.Slot); child.at != 0 {
		return child
	}
	// An upstream that imports each block slots late reaches the last block of an orphan before it follows the reorg.
	earliestImport := v.headObservedAt
	if v.announcedAt == s.now {
		earliestImport = s.now
	}
	isOfMissedSlot := v.missedBlock.at != 0 && head.Slot == v.missedBlock.slot
	isLate := isOfMissedSlot && head.Slot < s.slot &&
		earliestImport >= max(s.getImportDeadline(v), v.missedBlock.at.Add(s.spec.SlotDuration-propagationTime/2))
	isMissedBlock := head.Block == v.missedBlock.block && !head.Block.IsZero()
	if isLate && isMissedBlock &&
		slices.ContainsFunc(v.evidence, func(e evidence) bool { return e.isFinal && s.isOnLaggingBranch(v, &e) }) {
		return importedBlock{head.Block, head.Slot + 1, v.missedBlock.at, v.missedBlock.isInferred, false}
	}
	return s.findGapEnd(v, head)
}

// findChild returns a child of block that another view than v has moved to, or zero.
func (s *Views) findChild(v *view, block duty.Root, includesOrphans bool) importedBlock {
	for index := range s.views {
		other := &s.views[index]
		position := slices.IndexFunc(other.imports, func(i blockImport) bool {
			return i.parent == block && (includesOrphans || !i.precedesReorg)
		})
		if other != v && position >= 0 {
			return other.imports[position].child
		}
	}
	return importedBlock{}
}

// findGapEnd returns the end of another view's gap that can contain head, the head of v, or zero.
func (s *Views) findGapEnd(v *view, head *Head) importedBlock {
	e := v.findEvidence(s.spec.EpochOf(head.Slot))
	for index := 0; index < len(s.views) && e != nil; index++ {
		for _, gap := range s.views[index].gaps {
			followsStart := gap.from.Slot < head.Slot ||
				(gap.from.Slot == head.Slot && canBeSameBlock(gap.from.Block, head.Block))
			precedesEnd := head.Slot+1 < gap.to.slot || (head.Slot < gap.to.slot && canBeSameBlock(gap.parent, head.Block))
			isBypassed := !canBeSameBlock(gap.parent, head.Block) && s.isKnownBefore(gap.parent, head.Slot+1)
			isOfSameBranch := &s.views[index] != v && gap.boundary == e.boundary && gap.root == e.root
			canContainHead := followsStart && precedesEnd && !isBypassed
			if isOfSameBranch && canContainHead && v.reorg.at < gap.to.at {
				verdict, _ := s.checkAncestor(head.Block, gap.to.block)
				if verdict == blocktree.Refuted {
					continue
				}
				gap.to.isInferred = verdict == blocktree.Unknown && (gap.parent != head.Block || gap.parent.IsZero())
				return gap.to
			}
		}
	}
	return importedBlock{}
}

// canBeSameBlock treats zero as any block.
func canBeSameBlock(a, b duty.Root) bool { return a == b || a.IsZero() || b.IsZero() }

// openGap must be called before v moves to head, whose parent can be zero.
func (s *Views) openGap(v *view, head *Head, parent duty.Root) {
	isChild := parent == v.head.Block && !parent.IsZero()
	isReorgHead := v.reorg.at != 0 && v.reorg.block == head.Block
	if head.Slot > v.head.Slot && !isChild && !isReorgHead {
		v.openGap = headGap{from: v.head, to: importedBlock{head.Block, head.Slot, s.now, true, false}, parent: parent}
	}
}

// completeGap finds the views that have begun to lag inside a gap, now that the head of v is known to have the root of
// e.
func (s *Views) completeGap(v *view, e *evidence) {
	gap := v.openGap
	gap.boundary, gap.root = e.boundary, e.root
	isPaired := !s.isOfOtherBranch(v, v.head.Block) && !e.wasContradicted // Or the root can be another backend's.
	endsAtHead := gap.to.at != 0 && gap.to.slot == v.head.Slot && gap.to.block == v.head.Block
	if endsAtHead && !slices.Contains(v.gaps, gap) &&
		isPaired {
		v.gaps = append(v.gaps[max(len(v.gaps)-maxImportCount+1, 0):], gap)
	}
	for index := range s.views {
		if v := &s.views[index]; v.missedBlock.at == 0 {
			v.missedBlock = s.findGapEnd(v, &v.head)
		}
	}
}

func (s *Views) findLaggingBranch(boundary duty.Epoch, root duty.Root) int {
	return findBranch(s.laggingBranches, boundary, root)
}

func findBranch(branches []stored.LaggingBranch, boundary duty.Epoch, root duty.Root) int {
	return slices.IndexFunc(branches, func(b stored.LaggingBranch) bool {
		return b.Boundary == boundary && b.Root == root
	})
}

// isOnLaggingBranch reports whether the view is behind or catches up on a lagging branch, and no chain_reorg has chosen
// its head.
func (s *Views) isOnLaggingBranch(v *view, e *evidence) bool {
	index := s.findLaggingBranch(e.boundary, e.root)
	if index < 0 {
		return false
	}
	slot := s.laggingBranches[index].Slot
	if v.headObservedAt < v.caughtUpAt { // The blocks of the branch's last lease duration can have been unseen.
		slot += duty.Slot(s.GetLeaseDuration()/s.spec.SlotDuration) + 2
	}
	isReorgHead := v.reorg.at != 0 && v.reorg.block == v.head.Block
	return v.head.Slot < slot && !isReorgHead && !s.isMajorityAtLastBlock(v, e)
}

// isMajorityAtLastBlock reports whether most upstreams share the head and the root of v, and no later block of that
// branch is known. Empty slots explain that, so they override a fork that has won while one of them was unreachable.
// If each of them is below its head from before a restart, they can all be replaying an orphan.
func (s *Views) isMajorityAtLastBlock(v *view, e *evidence) bool {
	count, haveAllRestarted := 0, true
	for index := range s.views {
		other := &s.views[index]
		if other.findEvidence(e.boundary).root == e.root && other.hasSameHead(v) && !other.lacksKnownBlock() {
			count++
			haveAllRestarted = haveAllRestarted && other.head.Slot < other.interruptedSlot
		}
	}
	hasLaterBlock := slices.ContainsFunc(s.heads, func(h announcedHead) bool {
		return h.Slot > v.head.Slot && h.getRoot(s.spec, e.boundary) == e.root
	})
	isMajority := count > 1 && 2*count > len(s.views)
	return isMajority && !hasLaterBlock && !haveAllRestarted
}

// lacksKnownBlock reports whether a descendant of the view's head is known to exist.
func (v *view) lacksKnownBlock() bool {
	isImportedLate := v.missedBlock.block == v.head.Block && !v.head.Block.IsZero()
	return v.missedBlock.at != 0 && !v.missedBlock.isInferred && !isImportedLate
}

// isLagAmbiguous reports whether the view's head can be the last block of its branch: it has imported the last known
// one late, or its provisional root lies in a gap, where a fork can have begun.
func (s *Views) isLagAmbiguous(v *view, e *evidence) bool {
	if v.missedBlock.at != 0 {
		hasImportedLate := v.missedBlock.block == v.head.Block && !v.head.Block.IsZero()
		return (v.missedBlock.isInferred && !e.isFinal) || hasImportedLate
	}
	return s.isOnLaggingBranch(v, e) && v.head.Slot >= s.laggingBranches[s.findLaggingBranch(e.boundary, e.root)].Slot
}

// findReplayEndSlot must be called after v has adopted e.root. If another view has left that root already, and has a
// later block than both heads of v, v can be replaying a reorg. Only a block from after that switch shows that its
// branch goes on.
func (s *Views) findReplayEndSlot(v *view, e *evidence) (slot duty.Slot) {
	for index := 0; index < len(s.views) && e.isReplacement; index++ {
		other := s.views[index].findEvidence(e.boundary)
		// A view that returns to a root is ahead of one that has not made that return.
		isAhead := other.returnCount < e.returnCount || (other.returnCount == e.returnCount && other.root == e.formerRoot)
		if other.formerRoot == e.root && !isAhead && max(e.headSlot, v.head.Slot) < other.headSlot {
			slot = max(slot, other.adoptedSlot+1)
		}
	}
	return slot
}

// getReplayEndSlot returns the slot from which a head shows that v does not replay the branch of e, after a restart or
// a lag.
func (v *view) getReplayEndSlot(e *evidence) duty.Slot {
	return max(v.interruptedSlot, e.replayEndSlot)
}

// reportLag sets the fields of report that describe a lag or a replay. A majority at the last known block of its branch
// has neither.
func (s *Views) reportLag(v *view, e *evidence, report *UpstreamRoot) {
	isOnLaggingBranch := s.isOnLaggingBranch(v, e)
	mayBeReplayed := e.headSlot < v.getReplayEndSlot(e)
	isSuspected := v.missedBlock.at != 0 || isOnLaggingBranch || mayBeReplayed
	if !isSuspected || s.isMajorityAtLastBlock(v, e) {
		return
	}
	report.IsLagging = s.isLagging(v) || isOnLaggingBranch
	report.IsOnLaggingBranch = isOnLaggingBranch
	report.MayBeReplayed = mayBeReplayed
	report.IsLagInferred = v.missedBlock.isInferred
	report.IsLagAmbiguous = s.isLagAmbiguous(v, e)
	report.IsLagConfirmed = s.isLagConfirmed(v)
}

// mayLeaveLaggingBranch reports whether the view holds the root of a lagging branch, and no event has reported block
// with that root. A move to block ends the lag, so the root must be confirmed again before it wins a tie.
func (s *Views) mayLeaveLaggingBranch(v *view, block duty.Root) bool {
	return slices.ContainsFunc(v.evidence, func(e evidence) bool {
		return s.isOnLaggingBranch(v, &e) && e.isFinal && s.getAnnouncedRoot(block, e.boundary) != e.root
	})
}

// UpdateLaggingBranches records the branch of each lagging or out-of-sync view that holds another root of boundary than
// rootInUse, which is zero while another branch blocks it. The branch of rootInUse is removed if isVerified.
func (s *Views) UpdateLaggingBranches(boundary duty.Epoch, rootInUse duty.Root, isVerified bool) {
	s.laggingBranches = slices.DeleteFunc(s.laggingBranches, func(b stored.LaggingBranch) bool {
		return isVerified && b.Boundary == boundary && b.Root == rootInUse
	})
	for index := range s.views {
		v := &s.views[index]
		e := v.findEvidence(boundary)
		if e == nil || e.root.IsZero() || e.root == rootInUse {
			continue
		}
		if isVerified && e.isFinal && s.isBehindOtherBranch(v, v.head.Slot) {
			s.addLaggingBranch(stored.LaggingBranch{Boundary: boundary, Root: e.root, Slot: v.head.Slot + 1})
		}
		if s.isLagging(v) {
			s.addLaggingBranch(s.getLaggingBranch(v, e))
		}
	}
}

// getLaggingBranch returns the branch of e up to the last known block that v has missed.
func (s *Views) getLaggingBranch(v *view, e *evidence) stored.LaggingBranch {
	slot := v.missedBlock.slot
	for child := s.findChild(v, v.missedBlock.block, true); child.slot > slot; child = s.findChild(v, child.block, true) {
		slot = child.slot
	}
	return stored.LaggingBranch{Boundary: e.boundary, Root: e.root, Slot: slot}
}

// ResumeLag must be called before UpdateLaggingBranches, which removes the branch of root, the one that the vote has
// chosen. A view whose first head is behind on that branch has missed its last block.
func (s *Views) ResumeLag(boundary duty.Epoch, root duty.Root) {
	branchIndex := s.findLaggingBranch(boundary, root)
	for index := 0; index < len(s.views) && branchIndex >= 0; index++ {
		v, slot := &s.views[index], s.laggingBranches[branchIndex].Slot
		isFirstHead := v.headMovedAt == v.firstHeadAt && v.reorg.at == 0
		e := v.findEvidence(boundary)
		hasRoot := e != nil && e.isFinal && e.root == root
		isStillBehind := isFirstHead && v.head.Slot < slot
		if hasRoot && isStillBehind && v.missedBlock.at == 0 {
			v.missedBlock = importedBlock{slot: slot, at: s.now, isRestored: true}
		}
	}
}

// RecordEvidenceConflict records the branch of each view that can be replaying an orphan with another final root than
// root. A reload or a restart forgets the view's earlier head, and must not elect that branch.
func (s *Views) RecordEvidenceConflict(boundary duty.Epoch, root duty.Root) {
	for index := range s.views {
		v := &s.views[index]
		e := v.findEvidence(boundary)
		hasOtherFinalRoot := e != nil && e.isFinal && e.root != root
		if hasOtherFinalRoot && e.headSlot < v.getReplayEndSlot(e) {
			s.addLaggingBranch(stored.LaggingBranch{Boundary: boundary, Root: e.root, Slot: v.getReplayEndSlot(e)})
		}
	}
}

// RecordReplacedRoot records that the vote has replaced root. A view is lagging if it holds it before the last known
// block of its branch.
func (s *Views) RecordReplacedRoot(boundary duty.Epoch, root duty.Root) {
	for index := range s.heads {
		if head := &s.heads[index]; head.Slot >= s.spec.FirstSlot(boundary) && head.getRoot(s.spec, boundary) == root {
			s.addLaggingBranch(stored.LaggingBranch{Boundary: boundary, Root: root, Slot: head.Slot})
		}
	}
}

func (s *Views) addLaggingBranch(branch stored.LaggingBranch) {
	if index := s.findLaggingBranch(branch.Boundary, branch.Root); index >= 0 {
		s.laggingBranches[index].Slot = max(s.laggingBranches[index].Slot, branch.Slot)
	} else {
		s.laggingBranches = append(s.laggingBranches, branch)
	}
}

// GetLaggingBranches returns what RestoreLaggingBranches needs after a restart. The next call of a method can change
// it. It includes the confirmed lags that no other root opposes yet, because a reorg can follow during the downtime.
// Those end at the lagging head, or another upstream that restarts a block behind would inherit them.
func (s *Views) GetLaggingBranches() []stored.LaggingBranch {
	branches := slices.Clip(s.laggingBranches)
	for index := range s.views {
		v := &s.views[index]
		isObserved := s.isLagging(v) && !v.missedBlock.isInferred && v.headObservedAt >= s.getImportDeadline(v)
		isConfirmed := v.missedBlock.isRestored || isObserved
		for evidenceIndex := 0; evidenceIndex < len(v.evidence) && isConfirmed &&
			s.slot < v.head.Slot+OutOfSyncSlots; evidenceIndex++ {
			e := &v.evidence[evidenceIndex]
			if e.isFinal && findBranch(branches, e.boundary, e.root) < 0 {
				branches = append(branches, stored.LaggingBranch{Boundary: e.boundary, Root: e.root, Slot: v.head.Slot + 1})
			}
		}
	}
	return branches
}

// RestoreLaggingBranches sets the lagging branches of an earlier process.
func (s *Views) RestoreLaggingBranches(branches []stored.LaggingBranch) {
	s.laggingBranches = slices.Clone(branches)
}
