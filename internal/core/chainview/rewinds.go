package chainview

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/exchange"
)

// A head that moves back without a chain_reorg has three explanations:
//
//  1. The node has restarted behind. It lacks the block that it has left, or its head is an ancestor of that block.
//  2. A load balancer has a backend that is behind. Repeated headers then show another head too.
//  3. The event of a reorg is lost.
//
// A rewind check requests the header of the block that was left, and then its ancestors down to the head's slot and
// minAgreeingCount headers of the head. If the node has the block and its head is an ancestor, either of 1 and 3 fits,
// so neither root is used until getStableTime. A node that has restarted has imported its own blocks again by then.

type rewindState uint8

const (
	rewindUnchecked rewindState = iota
	// rewindRefused means that the node lacks the block or refuses the route. The header of its head decides that.
	rewindRefused
	// rewindUntestable means that the node refuses the route.
	rewindUntestable
	// rewindInconclusive means that the node has shown different heads.
	rewindInconclusive
	rewindByRestart
	// rewindUnconfirmed means that the node has the block.
	rewindUnconfirmed
	rewindByReorg
)

type rewindCheck struct {
	state rewindState
	// block is the block that the node has left.
	block duty.Root
	// headerCount is the number of headers since sampledSince. All have shown the view's head.
	headerCount  int
	sampledSince clock.Instant
}

// RewindRequests holds the next requests of a rewind check.
type RewindRequests struct {
	// Block is the block whose header is needed, or zero.
	Block duty.Root
	// Ancestor is the next header that is needed to compare the two branches, or zero. Any upstream can serve it.
	Ancestor duty.Root
	// HeadCount is the number of requests for the head that are needed at once, from Since on.
	HeadCount int
	Since     clock.Instant
}

// getHeadBlock returns the block of a head before the boundary of e. The sync status names none, but a duty response
// does.
func (v *view) getHeadBlock(e *evidence) duty.Root { return cmp.Or(v.head.Block, e.servedRoot) }

// findRewoundBlock returns the view's highest head if its head is below that. After a start it returns finalRoot,
// the root in use of boundary, if the head precedes that boundary. Otherwise it returns zero.
func (s *Views) findRewoundBlock(v *view, boundary duty.Epoch, finalRoot duty.Root) duty.Root {
	switch head := v.getHeadBlock(v.findEvidence(boundary)); {
	case v.headObservedAt == 0, head.IsZero():
		return duty.Root{}
	case v.head.Slot < s.spec.FirstSlot(boundary) && head != finalRoot && !finalRoot.IsZero():
		return finalRoot
	case v.head.Slot < v.highestHead.Slot && !v.head.Block.IsZero():
		return v.highestHead.Root
	default:
		return duty.Root{}
	}
}

// UpdateRewindCheck starts or continues the upstream's check for a boundary whose root in use lacks winning views.
// finalRoot is that root if it is final, or else zero.
func (s *Views) UpdateRewindCheck(upstream int, boundary duty.Epoch, finalRoot duty.Root) RewindRequests {
	v := &s.views[upstream]
	check := &v.findEvidence(boundary).rewind
	if block := s.findRewoundBlock(v, boundary, finalRoot); block != check.block {
		*check = rewindCheck{block: block}
	}
	switch check.state {
	case rewindUnchecked:
		return RewindRequests{Block: check.block}
	case rewindRefused:
		return RewindRequests{Block: v.getHeadBlock(v.findEvidence(boundary))}
	case rewindUnconfirmed:
		return s.confirmRewind(v, check)
	default:
		return RewindRequests{}
	}
}

// confirmRewind accepts the reorg once the samples agree and the head is no ancestor of the block that was left,
// or a header from getStableTime on still shows it.
func (s *Views) confirmRewind(v *view, check *rewindCheck) (requests RewindRequests) {
	verdict, missing := s.checkAncestor(v.head.Block, check.block)
	requests.Ancestor = missing
	switch {
	case check.headerCount < minRepeatedCount:
		requests.HeadCount = minRepeatedCount
		requests.Since = check.sampledSince
	case check.headerCount < minAgreeingCount:
		requests.HeadCount = minAgreeingCount - minRepeatedCount
		requests.Since = check.sampledSince + minRepeatedCount
	case verdict == blocktree.Refuted, v.headObservedAt >= v.getStableTime():
		check.state = rewindByReorg
		s.acceptSilentReorg(v)
	case s.now >= v.getStableTime():
		requests.HeadCount = 1
		requests.Since = v.getStableTime()
	}
	return requests
}

// getStableTime returns from when an unchanged head below the highest is not that of a node that catches up. It is
// clock.Never for a head that is OutOfSyncSlots slots lower, or whose view has had no higher one.
func (v *view) getStableTime() clock.Instant {
	if v.head.Slot >= v.highestHead.Slot || v.head.Slot+OutOfSyncSlots <= v.highestHead.Slot {
		return clock.Never
	}
	return max(v.headMovedAt.Add(AnswerTimeout), v.caughtUpAt)
}

// ApplyHeaderByRoot records whether the upstream has served or refused the header of block.
func (s *Views) ApplyHeaderByRoot(upstream int, block duty.Root, isServed bool) {
	v := &s.views[upstream]
	for index := range v.evidence {
		check := &v.evidence[index].rewind
		isOfRewoundBlock := check.state == rewindUnchecked && block == check.block
		isOfHead := check.state == rewindRefused && block == v.getHeadBlock(&v.evidence[index])
		switch {
		case isOfRewoundBlock && isServed:
			check.state = rewindUnconfirmed
			check.sampledSince = s.now
		case isOfRewoundBlock:
			check.state = rewindRefused
		case isOfHead && isServed:
			check.state = rewindByRestart
		case isOfHead:
			check.state = rewindUntestable
		}
	}
}

// sampleHead counts a header of any timestamp whose request was sent at sentAt.
func (s *Views) sampleHead(v *view, header *exchange.HeadHeader, sentAt clock.Instant) {
	for index := range v.evidence {
		check := &v.evidence[index].rewind
		if check.state != rewindUnconfirmed || sentAt < check.sampledSince {
			continue
		}
		check.headerCount++
		if header.Block != v.head.Block {
			check.state = rewindInconclusive
		}
	}
}

// acceptSilentReorg discards the view's higher heads, as a chain_reorg to its head would.
func (s *Views) acceptSilentReorg(v *view) {
	v.highestHead = duty.Block{Slot: v.head.Slot, Root: v.head.Block}
	v.probedSlot = v.head.Slot
	v.interruptedSlot = 0
	v.reorg = observedBlock{v.head.Block, s.now}
	v.regressedHead = duty.Root{}
	v.regression.at = 0
	v.missedBlock = importedBlock{}
	v.probeRequestedAt = s.now
	for index := range v.evidence {
		e := &v.evidence[index]
		e.inconsistentUntil = 0
		if v.head.Slot < s.spec.FirstSlot(e.boundary) {
			e.isFinal = false
			e.isReorged = true
		}
	}
}

// updateRewindChecks must be called before a move of v to another head. A check that has found no reorg is not repeated
// until the head has returned to its highest slot.
func (v *view) updateRewindChecks(head *Head) {
	if head.Slot >= v.highestHead.Slot {
		v.highestHead = duty.Block{Slot: head.Slot, Root: head.Block}
	}
	for index := range v.evidence {
		check := &v.evidence[index].rewind
		if check.state >= rewindUnconfirmed || head.Slot == v.highestHead.Slot {
			*check = rewindCheck{}
		}
	}
}

// getRewoundRoot returns the root that the upstream may have left by a reorg to before the boundary, or zero. Without
// headers nothing excludes that. An inconsistent upstream can serve the block and the head from different backends.
func (s *Views) getRewoundRoot(v *view, e *evidence) duty.Root {
	switch check := &e.rewind; {
	case check.state >= rewindUnconfirmed && (s.now >= e.inconsistentUntil || check.headerCount >= minAgreeingCount):
		return check.block
	case check.state == rewindUntestable && v.head.Slot < s.spec.FirstSlot(e.boundary):
		return check.block
	default:
		return duty.Root{}
	}
}
