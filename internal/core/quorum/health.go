package quorum

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
)

// isDegraded reports whether the upstream is optimistic, has contradicted itself, or is below a head that it has shown.
func isDegraded(r *chainview.UpstreamRoot) bool {
	return r.Optimism == chainview.Optimistic || r.IsInconsistent || r.MayBeReplayed
}

// isValidatedAndConsistent reports whether the upstream has no optimistic flag, and has not contradicted itself.
func isValidatedAndConsistent(r *chainview.UpstreamRoot) bool {
	return r.Optimism == chainview.Validated && !r.IsInconsistent
}

// lacksRequiredVotes reports whether the root of next can be that of a fork. Against views on another branch it needs
// the non-degraded votes of a majority of all upstreams, or as many as any other root including the first upstream's.
// Against any other non-degraded view the root needs one non-degraded vote.
//
// A view can vote against a root although it could elect none, because it can be the only one on the canonical branch:
// one that lags, has restarted, awaits the confirmation of its candidate, or is inconsistent but has never contradicted
// its own root. Only a view that has reported the root of next supports it, whatever its default vote.
func (e *Election) lacksRequiredVotes(votes []vote, next *Choice) bool {
	var voters, votesAgainst UpstreamSet
	hasVoteAgainst := false
	for index, b := range votes {
		r := &e.Reports[index]
		isSteady := (r.Root == e.Previous.Root || r.IsOfHead) && !r.WasContradicted
		switch {
		case r.Optimism == chainview.Optimistic, r.IsInconsistent && !isSteady, e.silentVoters.Contains(index):
		case (b.rank != rankUnreachable || r.IsAnswering) && e.isVoteAgainst(index, next), isCandidateAgainst(r, next):
			votesAgainst |= 1 << index
		case r.MayBeReplayed, r.IsInconsistent:
		case b.isCounted && b.root == next.Root && r.Root == next.Root:
			if r.WasValidated || !HasLeftRootOptimistically(r, e.Previous.Root) {
				voters |= 1 << index
			}
		case r.LeaseState != chainview.Unreachable &&
			cmp.Or(r.Root, next.Root) != next.Root: // Empty slots explain its old head.
			hasVoteAgainst = true
		case r.IsCandidateRecent && !r.IsFailing && !r.Candidate.IsProvisional:
			hasVoteAgainst = hasVoteAgainst || r.Candidate.Root != next.Root
		}
	}
	switch {
	case next.VotesFor == 0:
		return false
	case voters == 0:
		return hasVoteAgainst || votesAgainst != 0
	case voters.Contains(0) && !e.isBehindCandidate(next):
		return voters.countUpstreams() < e.countLargestGroup(votesAgainst, next.Root)
	default:
		return votesAgainst != 0 && 2*voters.countUpstreams() <= len(e.Reports)
	}
}

// mayBeInvalid reports whether root is held, but only by upstreams that are optimistic and have not reached it from a
// validated head. An invalid fork and a reorg beside a syncing execution client give that same input.
func (e *Election) mayBeInvalid(root duty.Root) (isReported bool) {
	for index := range e.Reports {
		if r := &e.Reports[index]; r.Root == root {
			if !r.MayBeInvalid {
				return false
			}
			isReported = true
		}
	}
	return isReported
}

// countLargestGroup returns the greatest number of upstreams that hold one root. A leased view outside that set counts
// beside one in it if it is optimistic, because its flag can be brief. It also does if its root is not winner, and is
// a head before the boundary, which empty slots explain.
func (e *Election) countLargestGroup(upstreams UpstreamSet, winner duty.Root) (largestCount int) {
	for index := range e.Reports {
		count := 0
		for other := range e.Reports {
			r := &e.Reports[other]
			isOldHead := !r.IsFinal && !r.IsInconsistent
			isExplained := r.Optimism == chainview.Optimistic || (isOldHead && r.Root != winner)
			isCounted := upstreams.Contains(other) || (r.LeaseState == chainview.Leased && isExplained)
			if isCounted && upstreams.Contains(index) && r.Root == e.Reports[index].Root {
				count++
			}
		}
		largestCount = max(largestCount, count)
	}
	return largestCount
}

// isVoteAgainst reports whether the upstream is on another branch than that of next, and is not OutOfSyncSlots slots
// behind.
func (e *Election) isVoteAgainst(upstream int, next *Choice) bool {
	r := &e.Reports[upstream]
	switch isOnRootInUse := r.Root == e.Previous.Root; {
	case r.Root == next.Root:
		return false
	case isOnRootInUse && (r.IsOrphaned || r.Candidate.Root == next.Root):
		return false // It is following the same reorg.
	case !isOnRootInUse && r.Optimism == chainview.Flagged && !r.WasValidated:
		return false // Probes will show whether the flag lasts.
	default:
		hasFinalRoot := isOnRootInUse && e.Previous.IsFinal // Its own head can precede the boundary.
		// A view that is behind on the winning branch has missed one of its blocks.
		isOffBranch := !r.Root.IsZero() && !r.IsLagging && r.HeadSlot+1 < next.winnerHeadSlot
		isCurrent := e.getRank(upstream) == rankCurrent || r.HeadSlot >= next.winnerHeadSlot
		return (hasFinalRoot || isOffBranch || hasLeftWinningRoot(r, next, next.winnerHeadSlot)) && isCurrent
	}
}

// isCandidateAgainst reports whether the upstream has lost its vote only because the root that it keeps reporting is
// not confirmed yet, and that root is of another branch than the root of next.
func isCandidateAgainst(r *chainview.UpstreamRoot, next *Choice) bool {
	if r.LeaseState != chainview.Unreachable || r.IsFailing || !r.IsCandidateRecent {
		return false
	}
	isBehind := r.Candidate.HeadSlot+OutOfSyncSlots <= next.winnerHeadSlot || (r.Candidate.IsProvisional && next.IsFinal)
	return !isBehind && r.Candidate.Root != next.Root
}

// isBehindCandidate reports whether the winning views of next are OutOfSyncSlots behind a candidate against their root.
// The first upstream then has no precedence.
func (e *Election) isBehindCandidate(next *Choice) bool {
	return slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		return isCandidateAgainst(&r, next) && next.winnerHeadSlot+OutOfSyncSlots <= r.Candidate.HeadSlot
	})
}

// replacesUnreachableHealthyView reports whether next would replace a final root only because a view that held it has
// stopped answering, and the winning views of next are optimistic, or a minority that is OutOfSyncSlots slots behind
// that view.
func (e *Election) replacesUnreachableHealthyView(next *Choice) bool {
	if !e.Previous.IsFinal || next.Root == e.Previous.Root {
		return false
	}
	isMinority := next.IsFinal && 2*next.VotesFor.countUpstreams() <= len(e.Reports)
	isOptimistic := e.matchesAll(next.VotesFor, func(r *chainview.UpstreamRoot) bool {
		return r.Optimism != chainview.Validated
	})
	return slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		if r.LeaseState != chainview.Unreachable || r.Root != e.Previous.Root {
			return false
		}
		isAhead := isMinority && next.winnerHeadSlot+OutOfSyncSlots <= r.HeadSlot
		return isAhead || (isOptimistic && r.Optimism != chainview.Optimistic)
	})
}

// isBehindOptimisticView reports whether next would replace a final root by a minority's head that is OutOfSyncSlots
// slots behind a view which has validated that root, and has lost its vote only by the optimistic flag.
func (e *Election) isBehindOptimisticView(next *Choice) bool {
	isMinority := 2*next.VotesFor.countUpstreams() <= len(e.Reports)
	return isMinority && e.Previous.IsFinal && next.Root != e.Previous.Root &&
		slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
			hasValidatedRoot := r.Root == e.Previous.Root && r.WasValidated && !r.IsOrphaned
			return hasValidatedRoot && r.Optimism == chainview.Optimistic && next.winnerHeadSlot+OutOfSyncSlots <= r.HeadSlot
		})
}
