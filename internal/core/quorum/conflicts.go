package quorum

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
)

// unknownRoot stands for a root that no upstream has reported yet.
var unknownRoot = duty.Root{31: 1}

// getCandidateRoot returns the root by which unconfirmed evidence of r contradicts next, or zero.
func getCandidateRoot(r *chainview.UpstreamRoot, next *Choice) duty.Root {
	candidate := &r.Candidate
	// The depth of a chain_reorg can be too large, so a root that the upstream has served since is not orphaned.
	hasOrphanedNext := r.IsOrphaned && cmp.Or(r.Root, next.Root) == next.Root && r.RootAfterReorg != next.Root
	hasOnlyLateEvents := r.WasNeverLeased && r.IsFinal && r.Root != next.Root
	isBehind := candidate.IsProvisional && next.IsFinal && !r.IsReorged
	isCatchingUp := candidate.MayBeOldHead && candidate.HeadSlot+OutOfSyncSlots <= next.winnerHeadSlot
	wasBehind := !r.IsFinal && !candidate.IsProvisional && !candidate.Root.IsZero()
	hasLeftNext := cmp.Or(r.Root, next.Root) != next.Root
	switch {
	case candidate.Root == next.Root && !candidate.Root.IsZero():
	case hasOrphanedNext:
		return unknownRoot
	case hasOnlyLateEvents && next.VotesFor == 0:
		return r.Root
	case isBehind, isCatchingUp:
	case wasBehind && next.VotesFor == 0:
		return candidate.Root
	case hasLeftNext && (candidate.MayBeOldHead || candidate.Root == r.Root):
	default:
		return candidate.Root
	}
	return duty.Root{}
}

// hasEvidenceConflict reports whether next descends from a root with an evidence conflict, or whether another root than
// winner would win if each view voted for its candidate root and each lag were confirmed.
//
//   - If a healthy view votes for next, the candidate root of a flagged or inconsistent view does not count.
//   - If no view votes for next, a view counts that has timed out but still reports a candidate root.
//   - If no view votes for a provisional next, a view counts that is catching up and has passed it.
func (e *Election) hasEvidenceConflict(votes []vote, winner duty.Root, next *Choice) bool {
	var buffer [32]vote
	assumed, hasVoteAgainst, hasPendingVote := append(buffer[:0], votes...), false, false
	hasHealthyVoteFor := !e.matchesAll(next.VotesFor, func(r *chainview.UpstreamRoot) bool {
		return !isValidatedAndConsistent(r) || r.IsLagging
	})
	for index := range assumed {
		assumed[index].isLagging = e.Reports[index].IsLagging
		if root := getCandidateRoot(&e.Reports[index], next); !root.IsZero() &&
			(isValidatedAndConsistent(&e.Reports[index]) || !hasHealthyVoteFor) {
			assumed[index].root = root
			r := &e.Reports[index]
			isRecentCandidate := r.IsCandidateRecent && root == r.Candidate.Root
			isStillReported := isRecentCandidate || (r.WasNeverLeased && root == r.Root)
			hasTimedOut := r.LeaseState == chainview.Unreachable && !r.IsFailing
			hasVoteAgainst = hasVoteAgainst || (hasTimedOut && isStillReported)
		}
		r := &e.Reports[index]
		isCatchingUpOnOtherRoot := r.IsCatchingUp && cmp.Or(r.Root, next.Root) != next.Root
		isUnconfirmedProvisional := !next.IsFinal && next.VotesFor == 0
		if isCatchingUpOnOtherRoot && isUnconfirmedProvisional && !e.isReportedFrom(next.Root, r.HeadSlot) {
			return true
		}
		hasPendingVote = hasPendingVote || (e.isVotePending(votes, index) && assumed[index].root == next.Root)
	}
	hasOnlyVotesAgainst := hasVoteAgainst && next.VotesFor == 0 && !hasPendingVote
	return e.Earlier.State == EvidenceConflict || hasOnlyVotesAgainst ||
		!slices.Contains([]duty.Root{winner, next.Root}, e.selectWinner(assumed))
}

// isReportedFrom reports whether a view's last root is root, by a head from headSlot on.
func (e *Election) isReportedFrom(root duty.Root, headSlot duty.Slot) bool {
	return !e.matchesAll(AllUpstreams, func(r *chainview.UpstreamRoot) bool {
		return r.Root != root || r.HeadSlot < headSlot
	})
}

// dependsOnAmbiguousLag reports whether winner would lose to the root of a view that may not be lagging at all.
func (e *Election) dependsOnAmbiguousLag(votes []vote, winner duty.Root) bool {
	var buffer [32]vote
	assumed, isAmbiguous := append(buffer[:0], votes...), false
	for index := range assumed {
		r := &e.Reports[index]
		hasAmbiguousLag := r.IsLagging && r.IsLagAmbiguous
		hasOtherRoot := !r.Root.IsZero() && r.Root != winner
		canReplacePrevious := r.IsFinal || !e.Previous.IsFinal || e.Previous.State == EvidenceConflict
		if hasAmbiguousLag && hasOtherRoot && canReplacePrevious {
			assumed[index].root, assumed[index].isLagging, isAmbiguous = r.Root, false, true
		}
	}
	return isAmbiguous && e.selectWinner(assumed) != winner
}

// dependsOnSilentVoters reports whether winner would lose without the votes of silentVoters. They can be in an outage
// beside a fork, or have been stopped because they were the fork.
func (e *Election) dependsOnSilentVoters(votes []vote, winner duty.Root) bool {
	var buffer [32]vote
	assumed := append(buffer[:0], votes...)
	for index := range assumed {
		assumed[index].isCounted = assumed[index].isCounted && !e.silentVoters.Contains(index)
		// A slow view is pending between its leases, and a flagged one until its probe. Neither has returned to the
		// root in use.
		if r := &e.Reports[index]; r.IsFinal && r.Optimism != chainview.Optimistic && e.Slot < r.HeadSlot+OutOfSyncSlots {
			assumed[index].root = r.Root
		}
	}
	return e.silentVoters != 0 && e.selectWinner(assumed) != winner
}

// isReportedOnlyByLaggingViews reports whether every view that holds the final root of next has a confirmed lag, while
// one that is in sync holds another final root. That view is a minority or optimistic, so it can follow a fork as well
// as a reorg.
func (e *Election) isReportedOnlyByLaggingViews(next *Choice) bool {
	isReported, hasVoteAgainst := false, false
	for index := range e.Reports {
		switch r := &e.Reports[index]; {
		case r.LeaseState == chainview.Unreachable:
		case cmp.Or(r.Root, next.Root) != next.Root:
			isInSync := !r.IsLagging && r.HeadSlot+OutOfSyncSlots > next.winnerHeadSlot
			hasValidFinalRoot := r.IsFinal && !r.ReportsIncorrectRoots
			hasVoteAgainst = hasVoteAgainst || (hasValidFinalRoot && isInSync)
		case (r.IsLagConfirmed || r.IsOnLaggingBranch) && !r.IsLagInferred:
			isReported = true
		default:
			return false
		}
	}
	return next.IsFinal && isReported && hasVoteAgainst
}

// isReportedOnlyByFlaggedViews reports whether every view has left the root of next, some under the optimistic flag.
// Those still vote for it, but it loses whether or not their flags last. A view that is only behind has not left it,
// unless it lags.
func (e *Election) isReportedOnlyByFlaggedViews(votes []vote, next *Choice) (isFlagged bool) {
	for index := range e.Reports {
		r := &e.Reports[index]
		isOnlyBehind := mayPrecede(r, next.Root) && votes[index].rank != rankOutOfSync
		if r.LeaseState != chainview.Unreachable && (cmp.Or(r.Root, next.Root) == next.Root || isOnlyBehind) {
			return false
		}
		isFlagged = isFlagged || HasLeftRootOptimistically(r, next.Root)
	}
	return isFlagged
}

// isRewound reports whether a view has left the root of next for a head before the boundary, and no other holds it.
func (e *Election) isRewound(next *Choice) bool {
	hasRewound := func(r chainview.UpstreamRoot) bool { return r.RewoundRoot == next.Root }
	hasRootInUse := func(r chainview.UpstreamRoot) bool {
		isUncontradicted := r.Candidate.Root.IsZero() && !hasRewound(r)
		return r.Root == next.Root && isUncontradicted && r.LeaseState != chainview.Unreachable
	}
	return next.IsFinal && slices.ContainsFunc(e.Reports, hasRewound) && !slices.ContainsFunc(e.Reports, hasRootInUse)
}

// isLeftByAllViews reports whether an upstream that answers has left the root of next, and none that answers holds it.
// A failed upstream can still have a lease, but that is older than the other views' evidence, so it does not count.
func (e *Election) isLeftByAllViews(next *Choice) (hasVoteAgainst bool) {
	for index := range e.Reports {
		switch r := &e.Reports[index]; {
		case r.LeaseState == chainview.Unreachable, r.HasFailedSinceLease:
		case cmp.Or(r.Root, next.Root) != next.Root:
			hasVoteAgainst = hasVoteAgainst || (!mayPrecede(r, next.Root) && e.isVoteAgainst(index, next))
		case !getCandidateRoot(r, next).IsZero():
			hasVoteAgainst = true
		default:
			return false
		}
	}
	return hasVoteAgainst
}

// hasPendingConflict reports whether a view contradicts next, and next would lose if the pending views followed it.
// Without a contradiction, views that do not answer are an outage, which delays nothing.
func (e *Election) hasPendingConflict(votes []vote, next *Choice, winnerHeadSlot duty.Slot) bool {
	hasPendingConflict := e.Earlier.HasPendingConflict
	for index := 0; index < len(votes) && !hasPendingConflict; index++ {
		r := &e.Reports[index]
		root := getCandidateRoot(r, next)
		isOnlyBehind := mayPrecede(r, next.Root) && next.IsFinal
		// The end of its lease does not withdraw a view's move from a final root, until a later block has outvoted that.
		isNewMove := r.IsReplacement && !r.IsOrphaned && !e.isReportedFrom(next.Root, r.AdoptedSlot+1)
		hasRoot := r.LeaseState == chainview.Leased || isNewMove
		if hasRoot && hasLeftWinningRoot(r, next, winnerHeadSlot) && !isOnlyBehind {
			root = r.Root
		}
		hasPendingConflict = !root.IsZero() && votes[index].isCounted && e.canPendingViewsElect(votes, root)
	}
	return hasPendingConflict
}

// hasUnansweredDissent reports whether a view contradicts the root of next, and only default votes keep that root. A
// reorg beside a slow first upstream and a forked second give that same input, so a deadline must not end the wait.
func (e *Election) hasUnansweredDissent(next *Choice) bool {
	hasDissent := next.HasPendingConflict || (next.IsRestored && e.hasCandidate(next))
	return hasDissent && next.VotesFor == 0 && e.hasValidatedCandidate(next.Root)
}

// hasCandidate reports whether unconfirmed evidence of any view contradicts next.
func (e *Election) hasCandidate(next *Choice) bool {
	return !e.matchesAll(AllUpstreams, func(r *chainview.UpstreamRoot) bool { return getCandidateRoot(r, next).IsZero() })
}

// hasValidatedCandidate reports whether an upstream without a persistent optimistic flag has reported another root than
// root, or orphaned its own.
func (e *Election) hasValidatedCandidate(root duty.Root) bool {
	return slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		hasOtherRoot := cmp.Or(r.Root, root) != root || cmp.Or(r.Candidate.Root, root) != root
		return r.Optimism != chainview.Optimistic && (hasOtherRoot || r.IsOrphaned)
	})
}

// canPendingViewsElect reports whether an answer is expected from a view, and root would win with the votes of all such
// views.
func (e *Election) canPendingViewsElect(votes []vote, root duty.Root) bool {
	var buffer [32]vote
	assumed, hasPendingVote := append(buffer[:0], votes...), false
	for index := range assumed {
		if e.isVotePending(votes, index) {
			assumed[index].root, hasPendingVote = root, true
		}
	}
	return hasPendingVote && e.selectWinner(assumed) == root
}

// isVotePending reports whether the upstream votes for the root in use until an answer that is expected.
func (e *Election) isVotePending(votes []vote, upstream int) bool {
	return votes[upstream].rank == rankCurrent && !votes[upstream].isLeased &&
		e.Reports[upstream].LeaseState != chainview.Expired
}

// retainsEvidenceConflict reports whether the root of next had an evidence conflict, and no answer has confirmed it
// since.
func (e *Election) retainsEvidenceConflict(next *Choice) bool {
	if e.Previous.State != EvidenceConflict {
		return false
	}
	if next.VotesFor != 0 { // An upstream that has missed a block of that branch would also miss its end.
		return e.matchesAll(next.VotesFor, func(r *chainview.UpstreamRoot) bool { return r.IsOnLaggingBranch })
	}
	return e.Previous.isContradicted || e.hasCandidate(next)
}

// hasViewLeftRoot reports whether a view has left root for one that is not explained by a restart with an older head.
func (e *Election) hasViewLeftRoot(root duty.Root) bool {
	return slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		hasRewound := r.RewoundRoot == root && !root.IsZero()
		return hasRewound || (!mayPrecede(&r, root) && cmp.Or(r.Root, root) != root)
	})
}

// precedesUnresolvedReorg reports whether a view awaits the roots of a chain_reorg that is newer than the evidence of
// each of upstreams. The event's depth can be too small, and their streams can be silent.
func (e *Election) precedesUnresolvedReorg(upstreams UpstreamSet) bool {
	return slices.ContainsFunc(e.Reports, func(reorged chainview.UpstreamRoot) bool {
		return reorged.IsOrphaned && reorged.LeaseState == chainview.Pending &&
			e.matchesAll(upstreams, func(r *chainview.UpstreamRoot) bool { return r.ObservedAt < reorged.InvalidatedAt })
	})
}

// IsOpposed reports whether a view has left root, or has a candidate against it, other than for an old head.
func (e *Election) IsOpposed(root duty.Root) bool {
	return e.hasViewLeftRoot(root) || slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		return r.IsOrphaned || (cmp.Or(r.Candidate.Root, root) != root && !r.Candidate.IsProvisional)
	})
}
