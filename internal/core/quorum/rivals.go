package quorum

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
)

// unknownRoot stands for a root that no upstream has named yet.
var unknownRoot = duty.Root{31: 1}

// getRivalRoot returns the root by which unconfirmed evidence of r contradicts next, or zero.
func getRivalRoot(r *chainview.UpstreamRoot, next *Choice) duty.Root {
	switch rival := &r.Rival; {
	case rival.Root == next.Root && !rival.Root.IsZero():
	case r.IsWithdrawn && (r.Root == next.Root || r.Root.IsZero()) &&
		r.RootAfterReorg != next.Root: // A depth can overstate the reach.
		return unknownRoot
	case r.IsUnconfirmed && r.IsFinal && r.Root != next.Root && next.Supporters == 0: // Late events are the only evidence.
		return r.Root
	case rival.IsProvisional && next.IsFinal && !r.IsReorged: // The upstream is behind.
	case rival.MayBeOldHead && rival.HeadSlot+LagLimit <= next.supportedSlot: // The upstream is catching up.
	case !r.IsFinal && next.Supporters == 0 && !rival.IsProvisional && !rival.Root.IsZero(): // The view was only behind.
		return rival.Root
	case !r.Root.IsZero() && r.Root != next.Root &&
		(rival.MayBeOldHead || rival.Root == r.Root): // The view has left already.
	default:
		return rival.Root
	}
	return duty.Root{}
}

// isSuspended reports whether another root than winner would win if each view voted for its rival and each stall were
// confirmed, or whether next descends from a suspended root. Beside a healthy supporter, the rival of a flagged or
// inconsistent view only contests the root. A view that has lost its vote while it keeps naming a rival counts if no
// other is left. So does one that catches up, against a provisional root that it has passed.
func (e *Election) isSuspended(ballots []ballot, winner duty.Root, next *Choice) bool {
	var buffer [32]ballot
	assumed, isOpposed, isAwaiting := append(buffer[:0], ballots...), false, false
	hasHealthySupporter := !e.matchesAll(next.Supporters, func(r *chainview.UpstreamRoot) bool {
		return !isTrusted(r) || r.IsStalled
	})
	for index := range assumed {
		assumed[index].isStalled = e.Reports[index].IsStalled
		if root := getRivalRoot(&e.Reports[index], next); !root.IsZero() &&
			(isTrusted(&e.Reports[index]) || !hasHealthySupporter) {
			assumed[index].root = root
			r := &e.Reports[index]
			isNamed := (r.IsRivalRecent && root == r.Rival.Root) || (r.IsUnconfirmed && root == r.Root)
			isOpposed = isOpposed || (r.LeaseState == chainview.Absent && !r.IsFailing && isNamed)
		}
		r := &e.Reports[index]
		if r.IsCatchingUp && cmp.Or(r.Root, next.Root) != next.Root && !next.IsFinal && next.Supporters == 0 &&
			!e.isHeldFrom(next.Root, r.HeadSlot) {
			return true
		}
		isAwaiting = isAwaiting || (e.isAwaited(ballots, index) && assumed[index].root == next.Root)
	}
	return e.Earlier.State == Suspended || (isOpposed && next.Supporters == 0 && !isAwaiting) ||
		!slices.Contains([]duty.Root{winner, next.Root}, e.selectWinner(assumed))
}

// isHeldFrom reports whether a view's last root is root, by a head from headSlot on.
func (e *Election) isHeldFrom(root duty.Root, headSlot duty.Slot) bool {
	return !e.matchesAll(AllUpstreams, func(r *chainview.UpstreamRoot) bool {
		return r.Root != root || r.HeadSlot < headSlot
	})
}

// dependsOnAmbiguousStall reports whether winner would lose to the root of a view that may not be stalled at all.
func (e *Election) dependsOnAmbiguousStall(ballots []ballot, winner duty.Root) bool {
	var buffer [32]ballot
	assumed, isAmbiguous := append(buffer[:0], ballots...), false
	for index := range assumed {
		r := &e.Reports[index]
		if r.IsStalled && r.IsStallAmbiguous && !r.Root.IsZero() && r.Root != winner &&
			(r.IsFinal || !e.Previous.IsFinal || e.Previous.State == Suspended) {
			assumed[index].root, assumed[index].isStalled, isAmbiguous = r.Root, false, true
		}
	}
	return isAmbiguous && e.selectWinner(assumed) != winner
}

// dependsOnSilentVoters reports whether winner would lose without the votes of silentVoters. They can be in an outage
// beside a fork, or have been stopped because they were the fork.
func (e *Election) dependsOnSilentVoters(ballots []ballot, winner duty.Root) bool {
	var buffer [32]ballot
	assumed := append(buffer[:0], ballots...)
	for index := range assumed {
		assumed[index].isCounted = assumed[index].isCounted && !e.silentVoters.Contains(index)
		// A slow view is pending between its leases, and a flagged one until its probe. Neither has returned to the root in
		// use.
		if r := &e.Reports[index]; r.IsFinal && r.Optimism != chainview.Optimistic && e.Slot < r.HeadSlot+LagLimit {
			assumed[index].root = r.Root
		}
	}
	return e.silentVoters != 0 && e.selectWinner(assumed) != winner
}

// isHeldOnlyByStalledViews reports whether every view that holds the final root of next has a confirmed stall, while
// one that keeps up holds another final root. That view is a minority or optimistic, so it can follow a fork as well as
// a reorg.
func (e *Election) isHeldOnlyByStalledViews(next *Choice) bool {
	isHeld, isOpposed := false, false
	for index := range e.Reports {
		switch r := &e.Reports[index]; {
		case r.LeaseState == chainview.Absent:
		case cmp.Or(r.Root, next.Root) != next.Root:
			isOpposed = isOpposed || (r.IsFinal && !r.IsStalled && !r.IsMisnamed && r.HeadSlot+LagLimit > next.supportedSlot)
		case (r.IsStallConfirmed || r.IsOnStalledBranch) && !r.IsStallPresumed:
			isHeld = true
		default:
			return false
		}
	}
	return next.IsFinal && isHeld && isOpposed
}

// isHeldOnlyByFlags reports whether every view has left the root of next, some under the optimistic flag. Those still
// vote for it, but it loses whether or not their flags last. A view that is merely behind has not left it, unless it
// lags.
func (e *Election) isHeldOnlyByFlags(ballots []ballot, next *Choice) (isFlagged bool) {
	for index := range e.Reports {
		r := &e.Reports[index]
		isMerelyBehind := mayPrecede(r, next.Root) && ballots[index].rank != rankLagging
		if r.LeaseState != chainview.Absent && (cmp.Or(r.Root, next.Root) == next.Root || isMerelyBehind) {
			return false
		}
		isFlagged = isFlagged || HasLeftRootOptimistically(r, next.Root)
	}
	return isFlagged
}

// isAbandoned reports whether a view has left the root of next for a head before the boundary, and no other holds it.
func (e *Election) isAbandoned(next *Choice) bool {
	hasAbandoned := func(r chainview.UpstreamRoot) bool { return r.AbandonedRoot == next.Root }
	isHolding := func(r chainview.UpstreamRoot) bool {
		return r.Root == next.Root && r.Rival.Root.IsZero() && !hasAbandoned(r) && r.LeaseState != chainview.Absent
	}
	return next.IsFinal && slices.ContainsFunc(e.Reports, hasAbandoned) && !slices.ContainsFunc(e.Reports, isHolding)
}

// hasLostAllHolders reports whether an upstream that answers has left the root of next, and none that answers holds it.
// A lease outlasts the failure of its upstream, but confirms nothing against later evidence.
func (e *Election) hasLostAllHolders(next *Choice) (isOpposed bool) {
	for index := range e.Reports {
		switch r := &e.Reports[index]; {
		case r.LeaseState == chainview.Absent, r.IsUnreachable:
		case cmp.Or(r.Root, next.Root) != next.Root:
			isOpposed = isOpposed || (!mayPrecede(r, next.Root) && e.isOpponent(index, next))
		case !getRivalRoot(r, next).IsZero():
			isOpposed = true
		default:
			return false
		}
	}
	return isOpposed
}

// isContested reports whether a view contradicts next, and next would lose if the awaited views followed it. Without
// a contradiction, views that do not answer are an outage, which delays nothing.
func (e *Election) isContested(ballots []ballot, next *Choice, supportedSlot duty.Slot) bool {
	isContested := e.Earlier.IsContested
	for index := 0; index < len(ballots) && !isContested; index++ {
		r := &e.Reports[index]
		root := getRivalRoot(r, next)
		if r.LeaseState == chainview.Leased && isDissenting(r, next, supportedSlot) &&
			(!mayPrecede(r, next.Root) || !next.IsFinal) {
			root = r.Root
		}
		isContested = !root.IsZero() && ballots[index].isCounted && e.canAwaitedViewsElect(ballots, root)
	}
	return isContested
}

// hasRival reports whether unconfirmed evidence of any view contradicts next.
func (e *Election) hasRival(next *Choice) bool {
	return !e.matchesAll(AllUpstreams, func(r *chainview.UpstreamRoot) bool { return getRivalRoot(r, next).IsZero() })
}

// hasValidatedRival reports whether an upstream without a lasting optimistic flag has named another root than root, or
// withdrawn its own.
func (e *Election) hasValidatedRival(root duty.Root) bool {
	return slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		hasOtherRoot := (!r.Root.IsZero() && r.Root != root) || (!r.Rival.Root.IsZero() && r.Rival.Root != root)
		return r.Optimism != chainview.Optimistic && (hasOtherRoot || r.IsWithdrawn)
	})
}

// canAwaitedViewsElect reports whether an answer is expected from a view, and root would win with the votes of all such
// views.
func (e *Election) canAwaitedViewsElect(ballots []ballot, root duty.Root) bool {
	var buffer [32]ballot
	assumed, isAwaiting := append(buffer[:0], ballots...), false
	for index := range assumed {
		if e.isAwaited(ballots, index) {
			assumed[index].root, isAwaiting = root, true
		}
	}
	return isAwaiting && e.selectWinner(assumed) == root
}

// isAwaited reports whether the upstream votes for the root in use until an answer that is expected.
func (e *Election) isAwaited(ballots []ballot, upstream int) bool {
	return ballots[upstream].rank == rankCurrent && !ballots[upstream].isLeased &&
		e.Reports[upstream].LeaseState != chainview.Lapsed
}

// staysSuspended reports whether the root of next was suspended, and no answer has confirmed it since.
func (e *Election) staysSuspended(next *Choice) bool {
	if e.Previous.State != Suspended {
		return false
	}
	if next.Supporters != 0 { // An upstream that has missed a block of that branch would also miss its end.
		return e.matchesAll(next.Supporters, func(r *chainview.UpstreamRoot) bool { return r.IsOnStalledBranch })
	}
	return e.Previous.isContradicted || e.hasRival(next)
}

// hasDeparture reports whether a view has left root for one that no restart behind explains.
func (e *Election) hasDeparture(root duty.Root) bool {
	return slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		return (r.AbandonedRoot == root && !root.IsZero()) || (!mayPrecede(&r, root) && cmp.Or(r.Root, root) != root)
	})
}
