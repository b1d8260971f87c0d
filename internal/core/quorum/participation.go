package quorum

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
)

// A member of the sync committee signs its head once per slot, and the next slot's block can include only the messages
// for its own parent. So a block with most of the seats is endorsed: the network followed its branch one slot earlier.
// A low share alone shows nothing, because a late parent or an outage of validators explains it too.
//
// Invariant: a view loses its vote only by comparison with an endorsed block of another root.

const (
	// weakShareDivisor defines a weak block: it has at most that part of the endorsed block's participation.
	weakShareDivisor = 3
	// minWeakBlockCount is the number of weak blocks that outweigh a move from after the endorsement. A reorg's first
	// blocks can follow late parents.
	minWeakBlockCount = 3
)

// SignedBlock is a block after the first slot of a boundary, with its participation.
type SignedBlock struct {
	Slot duty.Slot
	// Root is the root of the boundary on the block's branch.
	Root duty.Root
	// Participation is the share of the sync committee's seats in the block's sync aggregate.
	Participation float64
}

func (b *SignedBlock) isEndorsed() bool { return b.Participation > 0.5 }

// isSignedAfter reports whether the block's sync messages were sent after slot had ended.
func (b *SignedBlock) isSignedAfter(slot duty.Slot) bool { return b.Slot > slot+1 }

// FindEndorsedBlock returns the last endorsed one of SignedBlocks, or zero.
func (e *Election) FindEndorsedBlock() SignedBlock {
	for _, block := range slices.Backward(e.SignedBlocks) {
		if block.isEndorsed() {
			return block
		}
	}
	return SignedBlock{}
}

// hasTwoMajorities reports whether two roots have an endorsed block in one slot. The branches then have different
// committees, as after an inactivity leak, or an upstream is wrong about its block.
func (e *Election) hasTwoMajorities() bool {
	var last SignedBlock
	for _, block := range e.SignedBlocks {
		if !block.isEndorsed() {
			continue
		}
		if block.Slot == last.Slot && block.Root != last.Root {
			return true
		}
		last = block
	}
	return false
}

// findOutweighedViews returns the views on a branch that the network does not follow. One whose head has moved past the
// blocks that show this stays among them for AnswerTimeout from unreadSince, in which that head is read.
func (e *Election) findOutweighedViews() (outweighed UpstreamSet, unreadSince clock.Instant) {
	outweighed, endorsed := e.Earlier.Outweighed, e.FindEndorsedBlock()
	for index := 0; index < len(e.Reports) && !endorsed.Root.IsZero(); index++ {
		root := e.Reports[index].Root
		if root.IsZero() || root == endorsed.Root || e.isBranchUnread(root) {
			continue
		}
		isIgnored, isHeadCovered := e.compareRoot(root, &endorsed)
		if isIgnored && !isHeadCovered && e.Previous.Outweighed.Contains(index) {
			unreadSince = cmp.Or(e.Previous.unreadSince, e.Now)
			isHeadCovered = e.Now < unreadSince.Add(chainview.AnswerTimeout)
		}
		if isIgnored && isHeadCovered {
			outweighed |= 1 << index
		}
	}
	return outweighed, unreadSince
}

// isBranchUnread reports whether no block of root has been read, although a reachable view has one as its head. Such a
// branch can have a majority of its own committee too.
func (e *Election) isBranchUnread(root duty.Root) bool {
	isRead := slices.ContainsFunc(e.SignedBlocks, func(block SignedBlock) bool { return block.Root == root })
	return !isRead && slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		return r.Root == root && r.HeadSlot > e.BoundarySlot && r.LeaseState != chainview.Unreachable
	})
}

// compareRoot reports whether the network has ignored root since the last view moved there, and whether the blocks that
// show this reach the newest head of those views.
func (e *Election) compareRoot(root duty.Root, endorsed *SignedBlock) (isIgnored, isHeadCovered bool) {
	var movedSlot, headSlot duty.Slot
	maxUnreadSlotCount := duty.Slot(1)
	for index := range e.Reports {
		r := &e.Reports[index]
		if r.Root != root {
			continue
		}
		if r.IsOrphaned {
			return false, false // It can be the first to follow a further reorg.
		}
		movedSlot, headSlot = max(movedSlot, r.AdoptedSlot), max(headSlot, r.HeadSlot)
		if r.Candidate.Root != endorsed.Root {
			movedSlot = max(movedSlot, r.Candidate.Slot)
		}
		if e.Previous.Outweighed.Contains(index) {
			maxUnreadSlotCount = OutOfSyncSlots - 1 // A decided split has only some of its blocks read.
		}
	}
	lastWeakSlot, weakCount := endorsed.Slot, 0
	for _, block := range e.SignedBlocks {
		if block.Root != root || block.Slot <= endorsed.Slot {
			continue
		}
		if weakShareDivisor*block.Participation > endorsed.Participation {
			weakCount = 0
			break
		}
		lastWeakSlot = block.Slot
		if block.isSignedAfter(movedSlot) {
			weakCount++
		}
	}
	// Weak blocks alone can be those of a canonical branch with few validators online, so they end no root's use.
	isOutOfUse := cmp.Or(e.Previous.Root, root) != root
	isIgnored = endorsed.isSignedAfter(movedSlot) || (weakCount >= minWeakBlockCount && isOutOfUse)
	return isIgnored, headSlot <= lastWeakSlot+maxUnreadSlotCount
}

// ChooseRoot returns the next choice. An outweighed view counts as an upstream that has never answered.
func (e *Election) ChooseRoot() Choice {
	// The next boundary's first blocks need not share a slot, so the earlier vote's contradiction counts for it too.
	if hasTwoMajorities := e.hasTwoMajorities(); hasTwoMajorities || e.Earlier.hasTwoMajorities {
		next := e.chooseByVotes()
		next.hasTwoMajorities = hasTwoMajorities
		return next
	}
	outweighed, unreadSince := e.findOutweighedViews()
	if outweighed == 0 {
		return e.chooseByVotes()
	}
	remaining := e.removeViews(outweighed)
	next := remaining.chooseByVotes()
	next.Outweighed, next.unreadSince = outweighed, unreadSince
	hasChosenRoot := func(r chainview.UpstreamRoot) bool { return r.Root == next.Root && !r.Root.IsZero() }
	// A weak branch shows nothing about the blocks that a frozen view has missed before the boundary.
	isOldHead := next.VotesFor != 0 && e.matchesAll(next.VotesFor, func(r *chainview.UpstreamRoot) bool {
		return !r.IsFinal && !r.IsLastBlock
	})
	isNewestHead := e.matchesAll(outweighed, func(r *chainview.UpstreamRoot) bool {
		return r.HeadSlot <= next.winnerHeadSlot
	})
	switch {
	case slices.ContainsFunc(e.Reports, hasChosenRoot) && !slices.ContainsFunc(remaining.Reports, hasChosenRoot):
		e.MarkEvidenceConflict(&next)
		next.isContradicted = true
	case isOldHead && e.matchesAll(next.VotesFor, func(r *chainview.UpstreamRoot) bool { return r.IsLagging }):
		e.MarkEvidenceConflict(&next)
	case isOldHead && !isNewestHead && next.State == Verified:
		next.State, next.WaitingSince = ViewConflict, cmp.Or(e.Previous.WaitingSince, e.Now)
	}
	return next
}

// removeViews returns a copy of e without the outweighed views. If these are all optimistic, neither the network nor an
// execution client has accepted their branch, so it is no reorg that a lagging view has missed.
func (e *Election) removeViews(outweighed UpstreamSet) Election {
	remaining := *e
	remaining.Reports = removeReports(e.Reports, outweighed)
	remaining.EarlierReports = removeReports(e.EarlierReports, outweighed)
	remaining.silentVoters &^= outweighed
	if e.matchesAll(outweighed, func(r *chainview.UpstreamRoot) bool { return r.Optimism == chainview.Optimistic }) {
		for index := range remaining.Reports {
			remaining.Reports[index].IsOnLaggingBranch = false
		}
	}
	return remaining
}

// removeReports returns a copy of reports in which those of upstreams are zero.
func removeReports(reports []chainview.UpstreamRoot, upstreams UpstreamSet) []chainview.UpstreamRoot {
	reports = slices.Clone(reports)
	for index := range reports {
		if upstreams.Contains(index) {
			reports[index] = chainview.UpstreamRoot{}
		}
	}
	return reports
}

// HasLastingSplit reports whether two views have held different roots since an earlier slot, and one of those is final.
// A view that may only be behind a verified final root does not count.
func (e *Election) HasLastingSplit(choice *Choice) bool {
	isSettled := choice.State == Verified && choice.IsFinal
	for index := range e.Reports {
		r := &e.Reports[index]
		for otherIndex := 0; otherIndex < len(e.Reports) && r.IsFinal && r.AdoptedSlot < e.Slot; otherIndex++ {
			other := &e.Reports[otherIndex]
			isOnlyBehind := isSettled && mayPrecede(other, r.Root)
			hasOtherRoot := !other.Root.IsZero() && other.Root != r.Root
			if hasOtherRoot && other.AdoptedSlot < e.Slot && !isOnlyBehind {
				return true
			}
		}
	}
	return false
}
