package quorum

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
)

// rank orders the views. Only those of the highest rank that occurs vote.
type rank uint8

const (
	rankUnreachable rank = iota
	rankOutOfSync
	rankOptimistic
	rankCurrent
)

// vote is one view's vote.
type vote struct {
	root duty.Root
	rank rank
	// isLeased is false if the view is pending, and so votes for the root in use.
	isLeased bool
	// isCounted is true if no view has a higher rank.
	isCounted bool
	// isLagging is true if the view loses ties. Only a confirmed lag counts against the root in use.
	isLagging bool
}

// HasLeftRootOptimistically reports whether an upstream has left rootInUse under the optimistic flag. It is pending
// until probes show whether the flag lasts.
func HasLeftRootOptimistically(r *chainview.UpstreamRoot, rootInUse duty.Root) bool {
	return r.LeaseState == chainview.Leased && r.Optimism == chainview.Flagged && r.Root != rootInUse
}

func hasDefaultVote(r *chainview.UpstreamRoot) bool {
	return r.LeaseState == chainview.Pending || r.LeaseState == chainview.Expired
}

// RetainUnreachableVotes must be called before ChooseRoot. It prevents an outage from electing a fork that has been
// outvoted: unreachable views on the final root in use are changed to Expired, so that they still vote, for
// OutOfSyncSlots slots after their last block. That requires all of the following:
//
//   - That block is later than every other view's switch to another root.
//   - The view has not reached the root in use from another final root.
//   - These views are most upstreams.
func (e *Election) RetainUnreachableVotes() {
	var switchSlot duty.Slot
	for index := range e.Reports {
		r := &e.Reports[index]
		hasLeftRoot := r.Root != e.Previous.Root || r.IsOrphaned
		hasPassedBoundary := r.IsFinal || r.IsReorged
		if r.LeaseState != chainview.Unreachable && hasLeftRoot && hasPassedBoundary {
			switchSlot = max(switchSlot, r.AdoptedSlot)
		}
	}
	var viewsOnRoot UpstreamSet
	for index := 0; index < len(e.Reports) && switchSlot != 0 && e.Previous.IsFinal; index++ {
		r := &e.Reports[index]
		hasOriginalRoot := r.Root == e.Previous.Root && r.IsFinal && !r.IsReplacement
		isContradicted := r.IsOrphaned || r.RewoundRoot == r.Root || !r.Candidate.Root.IsZero()
		hasRootInUse := hasOriginalRoot && !isContradicted && r.Optimism != chainview.Optimistic
		if hasRootInUse && switchSlot < r.HeadSlot && e.Slot < r.HeadSlot+OutOfSyncSlots {
			viewsOnRoot |= 1 << index
		}
	}
	isMajority := 2*viewsOnRoot.countUpstreams() > len(e.Reports)
	for index := range e.Reports {
		r := &e.Reports[index]
		if isMajority && viewsOnRoot.Contains(index) && r.LeaseState == chainview.Unreachable {
			r.LeaseState = chainview.Expired
			e.silentVoters |= 1 << index
		}
	}
}

// collectVotes appends a vote for each report.
func (e *Election) collectVotes(votes []vote) []vote {
	// If every view has left it under the optimistic flag, the root in use loses whether or not the flags last, and
	// waiting would fire its duties.
	topRank, hasUnflaggedView := rankOutOfSync, false
	for index := range e.Reports {
		hasUnflaggedView = hasUnflaggedView ||
			(e.Reports[index].LeaseState != chainview.Unreachable &&
				!HasLeftRootOptimistically(&e.Reports[index], e.Previous.Root))
	}
	for index := range e.Reports {
		var b vote
		r := &e.Reports[index]
		hasUnconfirmedFlag := hasUnflaggedView && HasLeftRootOptimistically(r, e.Previous.Root) && !e.isValidated(r.Root)
		switch {
		case e.hasReplacedAncestor(index), r.ReportsIncorrectRoots, hasUnconfirmedFlag && r.IsFlagUnchecked:
		case hasDefaultVote(r) || hasUnconfirmedFlag:
			b = vote{
				root: e.Previous.Root, rank: rankCurrent, isLagging: r.IsLagConfirmed ||
					(r.IsLagging && e.Previous.Root.IsZero()),
			}
			if !hasUnconfirmedFlag && !e.Previous.Root.IsZero() && cmp.Or(r.Root, e.Previous.Root) != e.Previous.Root {
				b.rank = e.getRank(index) // It was last seen on another root, so its answer can only matter at that rank.
			}
		case r.LeaseState == chainview.Leased:
			b = vote{root: r.Root, rank: e.getRank(index), isLeased: true}
			b.isLagging = r.IsLagConfirmed || (r.IsLagging && r.Root != e.Previous.Root)
		}
		votes, topRank = append(votes, b), max(topRank, b.rank)
	}
	for index := range votes {
		votes[index].isCounted = votes[index].rank == topRank
	}
	return votes
}

// isValidated reports whether a leased view holds root without the optimistic flag, and most views that are not
// unreachable hold it.
func (e *Election) isValidated(root duty.Root) bool {
	balance, isValidated := 0, false
	for index := range e.Reports {
		if r := &e.Reports[index]; r.LeaseState == chainview.Leased && r.Root == root {
			balance, isValidated = balance+1, isValidated || r.Optimism == chainview.Validated
		} else if r.LeaseState != chainview.Unreachable {
			balance--
		}
	}
	return isValidated && balance > 0
}

// hasReplacedAncestor reports whether the upstream holds another root of the previous boundary than the one in use.
// Its root of this boundary then does not descend from that, whether it follows a fork or has restarted with an older
// head.
func (e *Election) hasReplacedAncestor(upstream int) bool {
	if e.EarlierReports == nil || e.Earlier.Root.IsZero() {
		return false
	}
	earlier := &e.EarlierReports[upstream]
	return earlier.LeaseState == chainview.Leased && earlier.Root != e.Earlier.Root
}

func (e *Election) getRank(upstream int) rank {
	r := &e.Reports[upstream]
	switch {
	case e.isBehind(r) && !hasFinalMajority(e.Reports, r, e.Previous.Root) && !e.extendsFinalMajority(upstream):
		return rankOutOfSync
	case r.Optimism == chainview.Optimistic:
		return rankOptimistic
	default:
		return rankCurrent
	}
}

// isBehind reports whether another view is OutOfSyncSlots slots ahead of r. Two kinds of view are assumed to be at the
// current slot. One has a default vote, unless its lease on r.Root has expired, as a fallback's does in empty slots.
// The other has confirmed the root in use by a block from after r left it: without a stream, its known head can be old.
func (e *Election) isBehind(r *chainview.UpstreamRoot) bool {
	for index := range e.Reports {
		other := &e.Reports[index]
		hasExpired := other.LeaseEnd != 0 && other.Root == r.Root && other.HeadSlot < r.HeadSlot+OutOfSyncSlots
		confirmsRootInUse := other.LeaseState == chainview.Leased && other.Root == e.Previous.Root
		hasLaterBlock := confirmsRootInUse && r.Root != other.Root && max(r.HeadSlot, r.AdoptedSlot) < other.HeadSlot
		isUnanswered := hasDefaultVote(other) && !hasExpired
		mayBeAtCurrentSlot := isUnanswered || (hasLaterBlock && other.Optimism == chainview.Validated)
		if isAhead(other, r) || (mayBeAtCurrentSlot && r.HeadSlot+OutOfSyncSlots <= e.Slot) {
			return true
		}
	}
	return false
}

// isAhead excludes the blocks of an optimistic view that contradict a validated root, because they can be invalid. They
// do not contradict the provisional root of a view that has begun to lag on their branch.
func isAhead(other, r *chainview.UpstreamRoot) bool {
	isOptimisticFork := other.Optimism == chainview.Optimistic && r.Optimism != chainview.Optimistic &&
		other.Root != r.Root
	isOptimisticFork = isOptimisticFork && (r.IsFinal || !r.IsLagging)
	return other.LeaseState == chainview.Leased && r.HeadSlot+OutOfSyncSlots <= other.HeadSlot && !isOptimisticFork
}

// hasFinalMajority reports whether most configured upstreams hold the root of r as final. Their old heads then do not
// count against them, because the canonical chain can have empty slots while a fork has blocks. A degraded or lagging
// view counts only for rootInUse, because it can be replaying an orphan.
func hasFinalMajority(reports []chainview.UpstreamRoot, r *chainview.UpstreamRoot, rootInUse duty.Root) bool {
	count := 0
	for index := range reports {
		other := &reports[index]
		if other.Root != rootInUse && (isDegraded(other) || other.IsLagging) {
			continue
		}
		// A lease expires if the probe that renews it takes longer than the renewal's lead.
		isSlow := other.LeaseState == chainview.Expired && !other.IsFailing
		isReachable := other.LeaseState == chainview.Leased || other.LeaseState == chainview.Pending || isSlow
		if other.Root == r.Root && other.IsFinal && isReachable {
			count++
		}
	}
	return r.IsFinal && 2*count > len(reports)
}

// extendsFinalMajority reports whether the upstream's previous root has a final majority, and no view ahead holds it.
func (e *Election) extendsFinalMajority(upstream int) bool {
	if e.EarlierReports == nil {
		return false
	}
	earlier := &e.EarlierReports[upstream]
	for index := range e.Reports {
		// A probe's two responses arrive separately, so the view ahead can have a lease on either boundary.
		other := &e.EarlierReports[index]
		if other.Root == earlier.Root && (isAhead(other, earlier) || isAhead(&e.Reports[index], &e.Reports[upstream])) {
			return false
		}
	}
	return hasFinalMajority(e.EarlierReports, earlier, e.Earlier.Root)
}
