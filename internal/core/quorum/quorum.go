// Package quorum chooses the root in use for one epoch boundary, by a pure function of the upstreams' reports, the
// time and the previous choice.
// A view is one upstream's state in package chainview. A winning view is a leased view that votes for the chosen root.
//
// Invariants:
//
//  1. The root in use changes only to one that a leased view holds.
//  2. A root with an evidence conflict retains its evidence conflict until a leased view wins the vote for it, or later
//     answers refute all evidence against it. Time, flags and failures change nothing.
//  3. A degraded view can make a root unusable, but cannot elect one against a healthy view.
package quorum

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
)

// OutOfSyncSlots is the number of slots by which a view must be behind another to lose its vote. No rule can do without
// such a limit, because empty slots beside a fork look like a frozen upstream beside a reorg.
const OutOfSyncSlots = chainview.OutOfSyncSlots

// State says how well the views confirm the root in use.
type State uint8

// The states of a choice. Queries are answered only in Verified. Duties fire in all of them but EvidenceConflict and
// OrphanedAncestor.
const (
	// Unverified means that no view confirms the root, as in an outage.
	Unverified State = iota
	// Pending means that only pending views hold the root, and that an answer is expected.
	Pending
	// ViewConflict means that a view has moved to another root, and that no winning view has had a block since,
	// nor has a healthy majority answered a request from AnswerTimeout later. The root can also have a pending conflict.
	ViewConflict
	// EvidenceConflict means that evidence has contradicted the root, and that no later answer has confirmed it.
	EvidenceConflict
	// OrphanedAncestor means that the root descends from one that the vote has replaced.
	OrphanedAncestor
	// Verified means that leased views have won the vote for the root.
	Verified
)

// Choice is the outcome of the vote on one boundary.
type Choice struct {
	State State
	// Root is the root in use, or zero.
	Root duty.Root
	// IsFinal is true if a winning view's head has passed the boundary.
	IsFinal bool
	// IsDecided is true if Root has winning views, and the answers of the pending views cannot outvote them.
	IsDecided bool
	// HasPendingConflict is true if a view contradicts Root or it is an old head of a minority, and the answers of the
	// pending views can still replace it.
	HasPendingConflict bool
	// IsRestored is true if Root comes from the store, and no view has supported it since the start.
	IsRestored bool
	// DependsOnLag is true if another root would win a tie once the lagging views have caught up.
	DependsOnLag bool
	// Ancestor is the previous boundary's root in use when a view last confirmed Root, or zero.
	Ancestor duty.Root
	// WaitingSince is when the state became Pending, ViewConflict or EvidenceConflict, and zero in the others.
	WaitingSince clock.Instant
	// RecheckAt is zero, or the time from which the answers of the winning views end a ViewConflict.
	RecheckAt clock.Instant
	// LeaseEnd is when the last lease of a winning view ends.
	LeaseEnd clock.Instant
	// VotesFor holds the leased views that vote for Root, and Voters all that vote.
	VotesFor, Voters UpstreamSet
	// Outweighed holds the views whose branch the sync aggregates show the network not to follow. They have no vote.
	Outweighed UpstreamSet
	// hasTwoMajorities is true if the sync aggregates of this boundary contradict each other.
	hasTwoMajorities bool
	// unreadSince is when the head of an outweighed view moved past the blocks that have been read, or zero.
	unreadSince clock.Instant
	// winnerHeadSlot is the slot of the winning views' newest head.
	winnerHeadSlot duty.Slot
	// isContradicted is true if, during this evidence conflict, a view has left Root or its ancestor, or the vote has
	// been undecidable. Only a winning view ends such an evidence conflict. One by candidate roots also ends when they
	// are refuted.
	isContradicted bool
}

// UpstreamSet is a set of upstream indices.
type UpstreamSet uint32

// AllUpstreams contains every index.
const AllUpstreams = ^UpstreamSet(0)

// Contains reports whether upstream is in the set.
func (s UpstreamSet) Contains(upstream int) bool { return s>>upstream&1 != 0 }

func (s UpstreamSet) countUpstreams() int { return bits.OnesCount32(uint32(s)) }

// Election holds the inputs of the vote on one boundary.
type Election struct {
	// Reports has an element for each configured upstream, in order of preference.
	Reports []chainview.UpstreamRoot
	// EarlierReports and Earlier describe the previous boundary. They are empty for the first one.
	EarlierReports []chainview.UpstreamRoot
	Earlier        Choice
	Previous       Choice
	// SignedBlocks holds the blocks that have been read during a split, in the order of their slots. All are after
	// BoundarySlot, the first slot of the boundary.
	SignedBlocks []SignedBlock
	BoundarySlot duty.Slot
	Now          clock.Instant
	Slot         duty.Slot
	// silentVoters holds the unreachable views that RetainUnreachableVotes has given a vote. They can have been
	// stopped.
	silentVoters UpstreamSet
}

func (e *Election) chooseByVotes() Choice {
	var buffer [32]vote
	votes := e.collectVotes(buffer[:0])
	winner := e.selectWinner(votes)
	next := Choice{Root: winner}
	if next.Root == e.Previous.Root {
		next.IsFinal, next.Ancestor = e.Previous.IsFinal, e.Previous.Ancestor
	}
	winnerHeadSlot, hasPendingVote, isReorged := e.countVotesFor(votes, &next)
	// A final root whose ancestor has been replaced cannot return, so a majority with a recent head need not wait.
	replacesOrphan := e.Previous.State == OrphanedAncestor && 2*next.VotesFor.countUpstreams() > len(e.Reports) &&
		e.Slot < winnerHeadSlot+OutOfSyncSlots
	isOnlyBehind := e.Previous.IsFinal && !next.IsFinal && !isReorged && !replacesOrphan
	isUndecidable := e.lacksRequiredVotes(votes, &next) || e.isChangeUndecidable(&next, isOnlyBehind) ||
		e.replacesUnreachableHealthyView(&next) || e.isBehindOptimisticView(&next)
	switch {
	case isUndecidable, isOnlyBehind:
		// An upstream that restarts behind has a provisional root too, and sends no chain_reorg.
		next = Choice{
			State: ViewConflict, Root: e.Previous.Root, IsFinal: e.Previous.IsFinal, Ancestor: e.Previous.Ancestor,
			Voters: next.Voters,
		}
	case e.hasViewConflict(votes, &next, winnerHeadSlot):
		next.State = ViewConflict
		if recheckAt := e.getRecheckTime(&next); e.isConfirmedByMajority(&next, recheckAt) {
			next.State = Verified
		} else if recheckAt != clock.Never && e.isConfirmedByMajority(&next, 0) {
			next.RecheckAt = recheckAt
		}
	case next.VotesFor != 0 && e.precedesUnresolvedReorg(next.VotesFor):
		next.State = ViewConflict
	case next.VotesFor != 0:
		next.State = Verified
	case hasPendingVote:
		next.State = Pending
	}
	next.IsDecided = next.VotesFor != 0 &&
		(!hasPendingVote || 2*next.VotesFor.countUpstreams() > next.Voters.countUpstreams())
	if !next.IsDecided && (next.Root != e.Previous.Root || !e.Previous.IsFinal) {
		next.IsFinal = false // The pending views may yet outvote the root, also with a provisional one.
	}
	if next.VotesFor != 0 && (next.Ancestor.IsZero() || e.hasEarlierRoot(next.VotesFor)) {
		next.Ancestor = e.Earlier.Root
	} else if e.EarlierReports == nil && e.Previous.State == OrphanedAncestor && next.Root == e.Previous.Root {
		next.Ancestor = unknownRoot // The vote that has replaced the ancestor has ended.
	}
	next.HasPendingConflict = e.hasPendingConflict(votes, &next, winnerHeadSlot) || e.isOldHeadUndecided(&next)
	next.IsRestored = e.Previous.IsRestored && next.Root == e.Previous.Root && next.VotesFor == 0
	isOnlyOnLaggingViews := e.isReportedOnlyByLaggingViews(&next)
	next.DependsOnLag = isOnlyOnLaggingViews || e.dependsOnLag(votes)
	switch {
	case e.hasOrphanedAncestor(&next):
		next.State = OrphanedAncestor
	case e.retainsEvidenceConflict(&next):
		next.State = EvidenceConflict
	case e.hasEvidenceConflict(votes, winner, &next), isUndecidable, isOnlyOnLaggingViews, e.dependsOnAmbiguousLag(votes,
		winner),
		e.isReportedOnlyByFlaggedViews(votes, &next), e.isRewound(&next), e.isLeftByAllViews(&next),
		e.mayBeInvalid(next.Root), e.dependsOnSilentVoters(votes, winner),
		e.hasUnansweredDissent(&next):
		next.State = EvidenceConflict
	case next.HasPendingConflict:
		next.State = ViewConflict
	}
	if next.State == EvidenceConflict {
		wasContradicted := e.Previous.isContradicted || e.Earlier.isContradicted
		next.isContradicted = wasContradicted || isUndecidable || e.hasViewLeftRoot(next.Root)
	}
	if next.State == Pending || next.State == ViewConflict || next.State == EvidenceConflict {
		next.WaitingSince = cmp.Or(e.Previous.WaitingSince, e.Now)
	}
	return next
}

// isChangeUndecidable reports whether next has won against the previous root, and either can be an orphan. Winning
// views that are lagging or replay old blocks can be on an old branch, or can have left a fork. A majority that is only
// behind, but has not moved back, can be frozen, or in empty slots beside a fork. A block in the last slot before the
// boundary is no ancestor of the previous root.
func (e *Election) isChangeUndecidable(next *Choice, isOnlyBehind bool) bool {
	return next.Root != e.Previous.Root && e.matchesAll(next.VotesFor, func(r *chainview.UpstreamRoot) bool {
		if isOnlyBehind {
			isFrozen := r.IsLagging && r.HeadSlot+OutOfSyncSlots <= e.Slot
			return (r.HasNeverPassed || r.IsLastBlock) && !r.MayBeReplayed && !isFrozen &&
				2*next.VotesFor.countUpstreams() > len(e.Reports)
		}
		return (r.MayBeReplayed && e.Previous.IsFinal) || r.IsOnLaggingBranch || r.IsCatchingUp
	})
}

// matchesAll reports whether the report of each of upstreams satisfies predicate.
func (e *Election) matchesAll(upstreams UpstreamSet, predicate func(*chainview.UpstreamRoot) bool) bool {
	for index := range e.Reports {
		if upstreams.Contains(index) && !predicate(&e.Reports[index]) {
			return false
		}
	}
	return true
}

// hasEarlierRoot reports whether one of upstreams holds the previous boundary's root in use. Only such a view links a
// root to another ancestor.
func (e *Election) hasEarlierRoot(upstreams UpstreamSet) bool {
	for index := range e.EarlierReports {
		if upstreams.Contains(index) && e.EarlierReports[index].Root == e.Earlier.Root {
			return true
		}
	}
	return e.EarlierReports == nil
}

func (e *Election) hasOrphanedAncestor(next *Choice) bool {
	return next.Ancestor == unknownRoot ||
		(!next.Ancestor.IsZero() && !e.Earlier.Root.IsZero() && next.Ancestor != e.Earlier.Root)
}

// countVotesFor sets Voters, VotesFor, LeaseEnd and IsFinal of next. It returns the winning views' newest head
// slot, whether a view's answer is expected, and whether a chain_reorg has taken a winning view back before the
// boundary.
func (e *Election) countVotesFor(
	votes []vote, next *Choice,
) (winnerHeadSlot duty.Slot, hasPendingVote, isReorged bool) {
	for index, b := range votes {
		r := &e.Reports[index]
		if b.isCounted {
			next.Voters |= 1 << index
		}
		if b.isCounted && b.isLeased && b.root == next.Root {
			next.VotesFor |= 1 << index
			next.IsFinal, next.LeaseEnd = next.IsFinal || r.IsFinal, max(next.LeaseEnd, r.LeaseEnd)
			winnerHeadSlot, isReorged = max(winnerHeadSlot, r.HeadSlot), isReorged || r.IsReorged
		}
		hasPendingVote = hasPendingVote || e.isVotePending(votes, index)
	}
	next.winnerHeadSlot = winnerHeadSlot
	return winnerHeadSlot, hasPendingVote, isReorged
}

// selectWinner returns the root with the most votes. A tie goes to the earliest upstream whose root has a voter that is
// not lagging.
func (e *Election) selectWinner(votes []vote) duty.Root {
	winner, winnerCount, isWinnerLagging := e.Previous.Root, 0, false
	for _, b := range votes {
		count, isLagging := 0, true
		for _, other := range votes {
			if b.isCounted && other.isCounted && other.root == b.root {
				count++
				isLagging = isLagging && other.isLagging
			}
		}
		if count > winnerCount || (count == winnerCount && isWinnerLagging && !isLagging) {
			winner, winnerCount, isWinnerLagging = b.root, count, isLagging
		}
	}
	return winner
}

// dependsOnLag reports whether the winner differs between counting every lag and counting none.
func (e *Election) dependsOnLag(votes []vote) bool {
	if !slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool { return r.IsLagging }) {
		return false
	}
	var withLag, withoutLag [32]vote
	for index, b := range votes {
		withLag[index], withoutLag[index] = b, b
		withLag[index].isLagging, withoutLag[index].isLagging = e.Reports[index].IsLagging, false
	}
	return e.selectWinner(withLag[:len(votes)]) != e.selectWinner(withoutLag[:len(votes)])
}

// hasViewConflict reports whether a view has left the winning root, and no winning view has had a block since. Until
// then the winning views may only be slower to follow a reorg. A provisional root behind their head is only an old one.
func (e *Election) hasViewConflict(votes []vote, next *Choice, winnerHeadSlot duty.Slot) bool {
	for index, b := range votes {
		r := &e.Reports[index]
		isReachable := b.rank != rankUnreachable || (e.Earlier.State == ViewConflict && e.hasReplacedAncestor(index))
		hasCandidate := !getCandidateRoot(r, next).IsZero() && !r.Candidate.IsProvisional && !r.Candidate.MayBeOldHead &&
			2*next.VotesFor.countUpstreams() <= len(votes)
		if isReachable && ((hasLeftWinningRoot(r, next, winnerHeadSlot) && winnerHeadSlot <= r.AdoptedSlot) ||
			(hasCandidate && winnerHeadSlot <= r.Candidate.Slot)) {
			return true
		}
	}
	return false
}

// getRecheckTime returns by when a healthy view has followed a reorg that another has reported against next. It returns
// clock.Never if that view has a later head than the winning views, because a frozen majority answers too.
func (e *Election) getRecheckTime(next *Choice) (recheckAt clock.Instant) {
	for index := range e.Reports {
		switch r := &e.Reports[index]; {
		case !hasLeftWinningRoot(r, next, next.winnerHeadSlot):
		case r.HeadSlot > next.winnerHeadSlot:
			return clock.Never
		default:
			recheckAt = max(recheckAt, r.MovedAt.Add(chainview.AnswerTimeout))
		}
	}
	return recheckAt
}

// isConfirmedByMajority reports whether most upstreams are healthy, and vote for next by evidence from since or later.
func (e *Election) isConfirmedByMajority(next *Choice, since clock.Instant) bool {
	var confirming UpstreamSet
	for index := range e.Reports {
		r := &e.Reports[index]
		isHealthy := !isDegraded(r) && !r.IsLagging
		if next.VotesFor.Contains(index) && isHealthy && r.ObservedAt >= since {
			confirming |= 1 << index
		}
	}
	return 2*confirming.countUpstreams() > len(e.Reports)
}

// isOldHeadUndecided reports whether the root of next is an old head of a minority, and another upstream's first root
// is pending. After a start, nothing has shown whether the slots since that head were empty.
func (e *Election) isOldHeadUndecided(next *Choice) bool {
	isOldHead := e.matchesAll(next.VotesFor, func(r *chainview.UpstreamRoot) bool {
		return !r.IsFinal && r.HeadSlot+1 < e.Slot && !r.IsLastBlock
	})
	return next.VotesFor != 0 && !next.IsFinal && 2*next.VotesFor.countUpstreams() <= len(e.Reports) && isOldHead &&
		slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
			return r.LeaseState == chainview.Pending && r.IsFirstRootPending
		})
}

// hasLeftWinningRoot reports whether r has left the root of next, whose winning views' newest head is in
// winnerHeadSlot.
func hasLeftWinningRoot(r *chainview.UpstreamRoot, next *Choice, winnerHeadSlot duty.Slot) bool {
	hasLeft := !r.Root.IsZero() && (r.Root != next.Root || r.IsOrphaned)
	return hasLeft && (!mayPrecede(r, next.Root) || r.HeadSlot >= winnerHeadSlot)
}

// mayPrecede reports whether the root of r can be an ancestor of another root of its boundary: it is provisional, slots
// are left after it, no header shows another branch, and no chain_reorg has led there from root or from beyond the
// boundary.
func mayPrecede(r *chainview.UpstreamRoot, root duty.Root) bool {
	isOtherBranch := !root.IsZero() && (r.OrphanedHead == root || r.DivergentRoot == root)
	hasLeftRoot := r.IsReorged || isOtherBranch
	return !r.IsFinal && !r.IsLastBlock && !hasLeftRoot
}

// CheckInvariants returns an error if next, the outcome of this election, has a new root that no leased view holds.
func (e *Election) CheckInvariants(next *Choice) error {
	for _, r := range e.Reports {
		if r.LeaseState == chainview.Leased && r.Root == next.Root {
			return nil
		}
	}
	if next.Root != e.Previous.Root || next.State == Verified {
		return fmt.Errorf("quorum: root %s follows %s in state %d, and no leased view holds it",
			next.Root, e.Previous.Root, next.State)
	}
	return nil
}

// MarkEvidenceConflict follows ChooseRoot if the root is unusable for a reason that the reports do not show.
func (e *Election) MarkEvidenceConflict(next *Choice) {
	if next.State != OrphanedAncestor {
		next.State = EvidenceConflict
		next.WaitingSince = cmp.Or(e.Previous.WaitingSince, e.Now)
	}
}

// CanFire reports whether duties that depend on root fire.
func (c *Choice) CanFire(root duty.Root) bool {
	return root == c.Root && !root.IsZero() && c.State != OrphanedAncestor
}
