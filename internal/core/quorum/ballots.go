package quorum

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
)

// rank orders the views. Only those of the highest rank that occurs vote.
type rank uint8

const (
	rankAbsent rank = iota
	rankLagging
	rankOptimistic
	rankCurrent
)

// ballot is one view's vote.
type ballot struct {
	root duty.Root
	rank rank
	// isLeased is false if the view is pending, and so votes for the root in use.
	isLeased bool
	// isCounted is true if no view has a higher rank.
	isCounted bool
	// isStalled is true if the view loses ties. Only a confirmed stall counts against the root in use.
	isStalled bool
}

// HasLeftRootOptimistically reports whether an upstream has left rootInUse under the optimistic flag. It is pending
// until probes show whether the flag lasts.
func HasLeftRootOptimistically(r *chainview.UpstreamRoot, rootInUse duty.Root) bool {
	return r.LeaseState == chainview.Leased && r.Optimism == chainview.Flagged && r.Root != rootInUse
}

func isPending(r *chainview.UpstreamRoot) bool {
	return r.LeaseState == chainview.Awaited || r.LeaseState == chainview.Lapsed
}

// RetainAbsentVotes precedes ChooseRoot. An outage is no evidence for a fork that has been outvoted, so it changes the
// reports of absent views on the final root in use to Lapsed, for LagLimit slots after their last block. That block
// must follow every other view's departure, and they must not have come from another branch themselves. They must be
// most upstreams, or still announce heads that seem early.
func (e *Election) RetainAbsentVotes() {
	var departureSlot duty.Slot
	for index := range e.Reports {
		r := &e.Reports[index]
		if r.LeaseState != chainview.Absent && (r.Root != e.Previous.Root || r.IsWithdrawn) && (r.IsFinal || r.IsReorged) {
			departureSlot = max(departureSlot, r.AdoptedSlot)
		}
	}
	var holders UpstreamSet
	for index := 0; index < len(e.Reports) && departureSlot != 0 && e.Previous.IsFinal; index++ {
		r := &e.Reports[index]
		isHolding := r.Root == e.Previous.Root && r.IsFinal && !r.IsReplacement && !r.IsWithdrawn &&
			r.AbandonedRoot != r.Root && r.Rival.Root.IsZero() && r.Optimism != chainview.Optimistic
		if slot := max(r.HeadSlot, r.EarlyEventSlot); isHolding && departureSlot < slot && e.Slot < slot+LagLimit {
			holders |= 1 << index
		}
	}
	for index := range e.Reports {
		r := &e.Reports[index]
		if holders.Contains(index) && r.LeaseState == chainview.Absent &&
			(2*holders.countUpstreams() > len(e.Reports) || r.EarlyEventSlot >= r.HeadSlot) {
			r.LeaseState = chainview.Lapsed
			if r.EarlyEventSlot < r.HeadSlot {
				e.silentVoters |= 1 << index
			}
		}
	}
}

// castBallots appends a ballot for each report.
func (e *Election) castBallots(ballots []ballot) []ballot {
	// If every view is suspect, the root in use loses whether or not the flags last, and waiting would fire its duties.
	topRank, hasUnsuspected := rankLagging, false
	for index := range e.Reports {
		hasUnsuspected = hasUnsuspected ||
			(e.Reports[index].LeaseState != chainview.Absent && !HasLeftRootOptimistically(&e.Reports[index], e.Previous.Root))
	}
	for index := range e.Reports {
		var b ballot
		r := &e.Reports[index]
		isSuspect := hasUnsuspected && HasLeftRootOptimistically(r, e.Previous.Root) && !e.isValidated(r.Root)
		switch {
		case e.holdsReplacedAncestor(index), r.IsMisnamed, isSuspect && r.IsFlagUnchecked:
		case isPending(r) || isSuspect:
			b = ballot{
				root: e.Previous.Root, rank: rankCurrent, isStalled: r.IsStallConfirmed ||
					(r.IsStalled && e.Previous.Root.IsZero()),
			}
			if !isSuspect && !e.Previous.Root.IsZero() && cmp.Or(r.Root, e.Previous.Root) != e.Previous.Root {
				b.rank = e.getRank(index) // It was last seen on another root, so its answer can only matter at that rank.
			}
		case r.LeaseState == chainview.Leased:
			b = ballot{root: r.Root, rank: e.getRank(index), isLeased: true}
			b.isStalled = r.IsStallConfirmed || (r.IsStalled && r.Root != e.Previous.Root)
		}
		ballots, topRank = append(ballots, b), max(topRank, b.rank)
	}
	for index := range ballots {
		ballots[index].isCounted = ballots[index].rank == topRank
	}
	return ballots
}

// isValidated reports whether a leased view holds root without the optimistic flag, and most views that are not absent
// hold it.
func (e *Election) isValidated(root duty.Root) bool {
	balance, isValidated := 0, false
	for index := range e.Reports {
		if r := &e.Reports[index]; r.LeaseState == chainview.Leased && r.Root == root {
			balance, isValidated = balance+1, isValidated || r.Optimism == chainview.Validated
		} else if r.LeaseState != chainview.Absent {
			balance--
		}
	}
	return isValidated && balance > 0
}

// holdsReplacedAncestor reports whether the upstream holds another root of the previous boundary than the one in use.
// Its root of this boundary then does not descend from that, whether it follows a fork or has restarted behind.
func (e *Election) holdsReplacedAncestor(upstream int) bool {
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
		return rankLagging
	case r.Optimism == chainview.Optimistic:
		return rankOptimistic
	default:
		return rankCurrent
	}
}

// isBehind reports whether another view is LagLimit slots ahead of r. A pending view can be at the current slot,
// but one whose lease on the same root has expired, as a fallback's does in empty slots, does not count as ahead.
// So can a view without a stream, which counts if it has kept the root in use by a block since r left it.
func (e *Election) isBehind(r *chainview.UpstreamRoot) bool {
	for index := range e.Reports {
		other := &e.Reports[index]
		hasExpired := other.LeaseEnd != 0 && other.Root == r.Root && other.HeadSlot < r.HeadSlot+LagLimit
		hasOutlasted := other.LeaseState == chainview.Leased && other.Root == e.Previous.Root && r.Root != other.Root &&
			max(r.HeadSlot, r.AdoptedSlot) < other.HeadSlot
		if isAhead(other, r) ||
			(((isPending(other) && !hasExpired) || (hasOutlasted && other.Optimism == chainview.Validated)) &&
				r.HeadSlot+LagLimit <= e.Slot) {
			return true
		}
	}
	return false
}

// isAhead excludes the blocks of an optimistic view that contradict a validated root, because they can be invalid. They
// do not contradict the provisional root of a view that has stalled on their branch.
func isAhead(other, r *chainview.UpstreamRoot) bool {
	isOptimisticFork := other.Optimism == chainview.Optimistic && r.Optimism != chainview.Optimistic &&
		other.Root != r.Root
	isOptimisticFork = isOptimisticFork && (r.IsFinal || !r.IsStalled)
	return other.LeaseState == chainview.Leased && r.HeadSlot+LagLimit <= other.HeadSlot && !isOptimisticFork
}

// hasFinalMajority reports whether most configured upstreams hold the root of r as final. Their old heads then do not
// count against them, because the canonical chain can be sparse beside a dense fork. An impaired or stalled view counts
// only for rootInUse, because it can be replaying an orphan.
func hasFinalMajority(reports []chainview.UpstreamRoot, r *chainview.UpstreamRoot, rootInUse duty.Root) bool {
	count := 0
	for index := range reports {
		other := &reports[index]
		if other.Root != rootInUse && (isImpaired(other) || other.IsStalled) {
			continue
		}
		isSlow := other.LeaseState == chainview.Lapsed &&
			!other.IsFailing // Its probe can take longer than the lead of the renewal.
		if other.Root == r.Root && other.IsFinal &&
			(other.LeaseState == chainview.Leased || other.LeaseState == chainview.Awaited || isSlow) {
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
