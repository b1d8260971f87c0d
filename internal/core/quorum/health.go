package quorum

import (
	"slices"

	"bifrost.internal/dutyd/internal/core/chainview"
)

// isImpaired reports whether the upstream is optimistic, has contradicted itself, or is below a head that it has shown.
func isImpaired(r *chainview.UpstreamRoot) bool {
	return r.Optimism == chainview.Optimistic || r.IsInconsistent || r.MayBeReplayed
}

// isTrusted reports whether the upstream has no optimistic flag, and has not contradicted itself.
func isTrusted(r *chainview.UpstreamRoot) bool {
	return r.Optimism == chainview.Validated && !r.IsInconsistent
}

// lacksMandate reports whether the root of next can be that of a fork. Against healthy views it needs the unimpaired
// votes of a majority of all upstreams, or as many as any other root including the first upstream's. Against any other
// unimpaired view it needs one unimpaired vote.
func (e *Election) lacksMandate(ballots []ballot, next *Choice) bool {
	var voters, healthyOpponents UpstreamSet
	isOpposed := false
	for index, b := range ballots {
		switch r := &e.Reports[index]; {
		case isImpaired(r):
		case b.rank != rankAbsent && e.isOpponent(index, next):
			isOpposed = true
			if !e.hasStoppedImporting(r) {
				healthyOpponents |= 1 << index
			}
		case b.isCounted && b.root == next.Root:
			voters |= 1 << index
		case r.IsRivalRecent && !r.IsFailing && !r.Rival.IsProvisional:
			isOpposed = isOpposed || r.Rival.Root != next.Root
		}
	}
	switch {
	case next.Supporters == 0:
		return false
	case voters == 0:
		return isOpposed
	case voters.Contains(0):
		return voters.countUpstreams() < e.countLargestGroup(healthyOpponents)
	default:
		return healthyOpponents != 0 && 2*voters.countUpstreams() <= len(e.Reports)
	}
}

// countLargestGroup returns the greatest number of upstreams that hold one root.
func (e *Election) countLargestGroup(upstreams UpstreamSet) (largestCount int) {
	for index := range e.Reports {
		count := 0
		for other := range e.Reports {
			if upstreams.Contains(other) && e.Reports[other].Root == e.Reports[index].Root {
				count++
			}
		}
		largestCount = max(largestCount, count)
	}
	return largestCount
}

// isOpponent reports whether the upstream is on another branch than that of next, and is not LagLimit slots behind.
func (e *Election) isOpponent(upstream int, next *Choice) bool {
	r := &e.Reports[upstream]
	switch isOnRootInUse := r.Root == e.Previous.Root; {
	case r.Root == next.Root:
		return false
	case isOnRootInUse && (r.IsWithdrawn || r.Rival.Root == next.Root):
		return false // It is following the same reorg.
	case !isOnRootInUse && r.Optimism == chainview.Flagged && !r.WasValidated:
		return false // Probes will show whether the flag lasts.
	default:
		return isDissenting(r, next, next.supportedSlot) && e.getRank(upstream) == rankCurrent
	}
}

// hasStoppedImporting excludes a view that may still import its missed block in time.
func (e *Election) hasStoppedImporting(r *chainview.UpstreamRoot) bool {
	return r.IsStallConfirmed || (r.IsStalled && r.HeadSlot+1 < e.Slot)
}

// replacesAbsentHealthyView reports whether next would replace a final root only because a view that held it has
// stopped answering, and the supporters of next are optimistic, or a minority that is LagLimit slots behind that view.
func (e *Election) replacesAbsentHealthyView(next *Choice) bool {
	if !e.Previous.IsFinal || next.Root == e.Previous.Root {
		return false
	}
	isMinority := next.IsFinal && 2*next.Supporters.countUpstreams() <= len(e.Reports)
	isOptimistic := e.matchesAll(next.Supporters, func(r *chainview.UpstreamRoot) bool {
		return r.Optimism != chainview.Validated
	})
	return slices.ContainsFunc(e.Reports, func(r chainview.UpstreamRoot) bool {
		if r.LeaseState != chainview.Absent || r.Root != e.Previous.Root {
			return false
		}
		isAhead := isMinority && next.supportedSlot+LagLimit <= r.HeadSlot
		return isAhead || (isOptimistic && r.Optimism != chainview.Optimistic)
	})
}
