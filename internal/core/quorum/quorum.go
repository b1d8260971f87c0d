// Package quorum chooses the root in use for one epoch boundary, by a pure function of the upstreams' reports, the
// time and the previous choice.
//
// Invariants:
//
//  1. The root in use changes only to one that a leased view holds.
//  2. A suspended root stays suspended until a leased view wins the vote for it, or later answers refute all
//     evidence against it. Time, flags and failures change nothing.
//  3. An impaired view can make a root unusable, but cannot elect one against a healthy view.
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

// LagLimit is the number of slots by which a view must be behind another to lose its vote. No rule can do without
// such a limit, because empty slots beside a fork look like a frozen upstream beside a reorg.
const LagLimit = chainview.LagLimit

// State says how well the views confirm the root in use.
type State uint8

// The states of a choice. Queries are answered only in Verified. Duties fire in all of them but Suspended and Orphaned.
const (
	// Unverified means that no view confirms the root, as in an outage.
	Unverified State = iota
	// Awaiting means that only pending views hold the root, and that an answer is expected.
	Awaiting
	// Disputed means that a view has moved to another root, and that no winning view has had a block since,
	// or that the root is contested.
	Disputed
	// Suspended means that evidence has contradicted the root, and that no later answer has confirmed it.
	Suspended
	// Orphaned means that the root descends from one that the vote has replaced.
	Orphaned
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
	// IsDecided is true if Root has supporters, and the answers of the awaited views cannot outvote them.
	IsDecided bool
	// IsContested is true if a view contradicts Root or it is an old head of a minority, and the answers of the awaited
	// views can still replace it.
	IsContested bool
	// IsRestored is true if Root comes from the store, and no view has supported it since the start.
	IsRestored bool
	// DependsOnStall is true if another root would win a tie once the stalled views have caught up.
	DependsOnStall bool
	// Ancestor is the previous boundary's root in use when a view last confirmed Root, or zero.
	Ancestor duty.Root
	// PendingSince is when the state became Awaiting, Disputed or Suspended, and zero in the others.
	PendingSince clock.Instant
	// LeaseEnd is when the last lease of a supporter ends.
	LeaseEnd clock.Instant
	// Supporters holds the leased views that vote for Root, and Voters all that vote.
	Supporters, Voters UpstreamSet
	// supportedSlot is the slot of the supporters' newest head.
	supportedSlot duty.Slot
	// isContradicted is true if, during this suspension, a view has left Root or its ancestor, or the vote has been
	// undecidable. Only a supporter ends such a suspension. One by rivals also ends when they are refuted.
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
	Now            clock.Instant
	Slot           duty.Slot
	// silentVoters holds the absent views that RetainAbsentVotes has given a vote, and that can have been stopped:
	// they announce no heads.
	silentVoters UpstreamSet
}

// ChooseRoot returns the next choice.
func (e *Election) ChooseRoot() Choice {
	var buffer [32]ballot
	ballots := e.castBallots(buffer[:0])
	winner := e.selectWinner(ballots)
	next := Choice{Root: winner}
	if next.Root == e.Previous.Root {
		next.IsFinal, next.Ancestor = e.Previous.IsFinal, e.Previous.Ancestor
	}
	supportedSlot, isAwaiting, isReorged := e.countSupporters(ballots, &next)
	isMerelyBehind := e.Previous.IsFinal && !next.IsFinal && !isReorged
	isUndecidable := e.lacksMandate(ballots, &next) || e.isChangeUndecidable(&next, isMerelyBehind) ||
		e.replacesAbsentHealthyView(&next)
	switch {
	case isUndecidable, isMerelyBehind:
		// An upstream that restarts behind has a provisional root too, and sends no chain_reorg.
		next = Choice{
			State: Disputed, Root: e.Previous.Root, IsFinal: e.Previous.IsFinal, Ancestor: e.Previous.Ancestor,
			Voters: next.Voters,
		}
	case e.isDisputed(ballots, &next, supportedSlot):
		next.State = Disputed
	case next.Supporters != 0:
		next.State = Verified
	case isAwaiting:
		next.State = Awaiting
	}
	next.IsDecided = next.Supporters != 0 &&
		(!isAwaiting || 2*next.Supporters.countUpstreams() > next.Voters.countUpstreams())
	if !next.IsDecided && (next.Root != e.Previous.Root || !e.Previous.IsFinal) {
		next.IsFinal = false // The awaited views may yet outvote the root, also with a provisional one.
	}
	if next.Supporters != 0 && (next.Ancestor.IsZero() || e.holdsEarlierRoot(next.Supporters)) {
		next.Ancestor = e.Earlier.Root
	} else if e.EarlierReports == nil && e.Previous.State == Orphaned && next.Root == e.Previous.Root {
		next.Ancestor = unknownRoot // The vote that has replaced the ancestor has ended.
	}
	next.IsContested = e.isContested(ballots, &next, supportedSlot) || e.isOldHeadUndecided(&next)
	next.IsRestored = e.Previous.IsRestored && next.Root == e.Previous.Root && next.Supporters == 0
	isHeldByStalls := e.isHeldOnlyByStalledViews(&next)
	next.DependsOnStall = isHeldByStalls || e.dependsOnStall(ballots)
	switch {
	case e.isOrphaned(&next):
		next.State = Orphaned
	case e.staysSuspended(&next):
		next.State = Suspended
	case e.isSuspended(ballots, winner, &next), isUndecidable, isHeldByStalls, e.dependsOnAmbiguousStall(ballots, winner),
		e.isHeldOnlyByFlags(ballots, &next), e.isAbandoned(&next), e.hasLostAllHolders(&next),
		e.mayBeInvalid(next.Root), e.dependsOnSilentVoters(ballots, winner),
		next.IsRestored && (next.IsContested || e.hasRival(&next)) && e.hasValidatedRival(next.Root):
		next.State = Suspended
	case next.IsContested:
		next.State = Disputed
	}
	if next.State == Suspended {
		wasContradicted := e.Previous.isContradicted || e.Earlier.isContradicted
		next.isContradicted = wasContradicted || isUndecidable || e.hasDeparture(next.Root)
	}
	if next.State == Awaiting || next.State == Disputed || next.State == Suspended {
		next.PendingSince = cmp.Or(e.Previous.PendingSince, e.Now)
	}
	return next
}

// isChangeUndecidable reports whether next has won against the previous root, and either can be an orphan. Supporters
// that are stalled or replay old blocks can be on an old branch, or can have left a fork. A majority that is merely
// behind, but has not moved back, can be frozen, or in empty slots beside a fork. A block in the last slot before the
// boundary is no ancestor of the previous root.
func (e *Election) isChangeUndecidable(next *Choice, isMerelyBehind bool) bool {
	return next.Root != e.Previous.Root && e.matchesAll(next.Supporters, func(r *chainview.UpstreamRoot) bool {
		if isMerelyBehind {
			isFrozen := r.IsStalled && r.HeadSlot+LagLimit <= e.Slot
			return (r.HasNeverPassed || r.IsLastBlock) && !r.MayBeReplayed && !isFrozen &&
				2*next.Supporters.countUpstreams() > len(e.Reports)
		}
		return (r.MayBeReplayed && e.Previous.IsFinal) || r.IsOnStalledBranch || r.IsCatchingUp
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

// holdsEarlierRoot reports whether one of upstreams holds the previous boundary's root in use. Only such a view links a
// root to another ancestor.
func (e *Election) holdsEarlierRoot(upstreams UpstreamSet) bool {
	for index := range e.EarlierReports {
		if upstreams.Contains(index) && e.EarlierReports[index].Root == e.Earlier.Root {
			return true
		}
	}
	return e.EarlierReports == nil
}

func (e *Election) isOrphaned(next *Choice) bool {
	return next.Ancestor == unknownRoot ||
		(!next.Ancestor.IsZero() && !e.Earlier.Root.IsZero() && next.Ancestor != e.Earlier.Root)
}

// countSupporters sets the voters, supporters, lease and finality of next. It returns the supporters' newest head slot,
// whether a view's answer is expected, and whether a chain_reorg has taken a supporter back before the boundary.
func (e *Election) countSupporters(
	ballots []ballot, next *Choice,
) (supportedSlot duty.Slot, isAwaiting, isReorged bool) {
	for index, b := range ballots {
		r := &e.Reports[index]
		if b.isCounted {
			next.Voters |= 1 << index
		}
		if b.isCounted && b.isLeased && b.root == next.Root {
			next.Supporters |= 1 << index
			next.IsFinal, next.LeaseEnd = next.IsFinal || r.IsFinal, max(next.LeaseEnd, r.LeaseEnd)
			supportedSlot, isReorged = max(supportedSlot, r.HeadSlot), isReorged || r.IsReorged
		}
		isAwaiting = isAwaiting || e.isAwaited(ballots, index)
	}
	next.supportedSlot = supportedSlot
	return supportedSlot, isAwaiting, isReorged
}

// selectWinner returns the root with the most votes. A tie goes to the earliest upstream whose root has a voter that is
// not stalled.
func (e *Election) selectWinner(ballots []ballot) duty.Root {
	winner, winnerCount, isWinnerStalled := e.Previous.Root, 0, false
	for _, b := range ballots {
		count, isStalled := 0, true
		for _, other := range ballots {
			if b.isCounted && other.isCounted && other.root == b.root {
				count++
				isStalled = isStalled && other.isStalled
			}
		}
		if count > winnerCount || (count == winnerCount && isWinnerStalled && !isStalled) {
			winner, winnerCount, isWinnerStalled = b.root, count, isStalled
		}
	}
	return winner
}

// dependsOnStall reports whether the winner differs between counting every stall and counting none.
func (e *Election) dependsOnStall(ballots []ballot) bool {
	if !slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool { return r.IsStalled }) {
		return false
	}
	var withStalls, withoutStalls [32]ballot
	for index, b := range ballots {
		withStalls[index], withoutStalls[index] = b, b
		withStalls[index].isStalled, withoutStalls[index].isStalled = e.Reports[index].IsStalled, false
	}
	return e.selectWinner(withStalls[:len(ballots)]) != e.selectWinner(withoutStalls[:len(ballots)])
}

// isDisputed reports whether a view has left the winning root, and no supporter has had a block since. Until then
// the supporters may only be slower to follow a reorg. A provisional root behind their head is merely an old one.
func (e *Election) isDisputed(ballots []ballot, next *Choice, supportedSlot duty.Slot) bool {
	for index, b := range ballots {
		r := &e.Reports[index]
		isPresent := b.rank != rankAbsent || (e.Earlier.State == Disputed && e.holdsReplacedAncestor(index))
		hasRival := !getRivalRoot(r, next).IsZero() && !r.Rival.IsProvisional && !r.Rival.MayBeOldHead &&
			2*next.Supporters.countUpstreams() <= len(ballots)
		if isPresent && ((isDissenting(r, next, supportedSlot) && supportedSlot <= r.AdoptedSlot) ||
			(hasRival && supportedSlot <= r.Rival.Slot)) {
			return true
		}
	}
	return false
}

// isOldHeadUndecided reports whether the root of next is an old head of a minority, and another upstream's first root
// is awaited. After a start, nothing has shown whether the slots since that head were empty.
func (e *Election) isOldHeadUndecided(next *Choice) bool {
	isOldHead := e.matchesAll(next.Supporters, func(r *chainview.UpstreamRoot) bool {
		return !r.IsFinal && r.HeadSlot+1 < e.Slot && !r.IsLastBlock
	})
	return next.Supporters != 0 && !next.IsFinal && 2*next.Supporters.countUpstreams() <= len(e.Reports) && isOldHead &&
		slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
			return r.LeaseState == chainview.Awaited && r.IsFirstRootAwaited
		})
}

// isDissenting reports whether r has left the root of next, whose supporters' newest head is in supportedSlot.
func isDissenting(r *chainview.UpstreamRoot, next *Choice, supportedSlot duty.Slot) bool {
	hasLeft := !r.Root.IsZero() && (r.Root != next.Root || r.IsWithdrawn)
	return hasLeft && (!mayPrecede(r, next.Root) || r.HeadSlot >= supportedSlot)
}

// mayPrecede reports whether the root of r can be an ancestor of another root of its boundary: it is provisional, slots
// are left after it, and no chain_reorg has led there from root or from beyond the boundary.
func mayPrecede(r *chainview.UpstreamRoot, root duty.Root) bool {
	hasLeftRoot := r.IsReorged || (!root.IsZero() && r.OrphanedHead == root)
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

// Suspend follows ChooseRoot if the root is unusable for a reason that the reports do not show.
func (e *Election) Suspend(next *Choice) {
	if next.State != Orphaned {
		next.State = Suspended
		next.PendingSince = cmp.Or(e.Previous.PendingSince, e.Now)
	}
}

// CanFire reports whether duties that depend on root fire.
func (c *Choice) CanFire(root duty.Root) bool {
	return root == c.Root && !root.IsZero() && c.State != Orphaned
}
