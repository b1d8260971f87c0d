package quorum

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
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

// lacksMandate reports whether the root of next can be that of a fork. Against views on another branch it needs
// the unimpaired votes of a majority of all upstreams, or as many as any other root including the first upstream's. A
// stalled or restarted view opposes too, because it can be behind on the canonical branch. Against any other unimpaired
// view the root needs one unimpaired vote.
func (e *Election) lacksMandate(ballots []ballot, next *Choice) bool {
	var voters, opponents UpstreamSet
	isOpposed := false
	for index, b := range ballots {
		switch r := &e.Reports[index]; {
		case r.Optimism == chainview.Optimistic, r.IsInconsistent, e.silentVoters.Contains(index):
		case (b.rank != rankAbsent || r.IsAnswering) && e.isOpponent(index, next):
			opponents |= 1 << index
		case r.MayBeReplayed:
		case b.isCounted && b.root == next.Root:
			if r.WasValidated || !HasLeftRootOptimistically(r, e.Previous.Root) {
				voters |= 1 << index
			}
		case r.LeaseState != chainview.Absent && cmp.Or(r.Root, next.Root) != next.Root: // Empty slots explain its old head.
			isOpposed = true
		case r.IsRivalRecent && !r.IsFailing && !r.Rival.IsProvisional:
			isOpposed = isOpposed || r.Rival.Root != next.Root
		}
	}
	switch {
	case next.Supporters == 0:
		return false
	case voters == 0:
		return isOpposed || opponents != 0
	case voters.Contains(0):
		return voters.countUpstreams() < e.countLargestGroup(opponents)
	default:
		return opponents != 0 && 2*voters.countUpstreams() <= len(e.Reports)
	}
}

// mayBeInvalid reports whether root is held, but only by upstreams that are optimistic and have not reached it from a
// validated head. An invalid fork and a reorg beside a syncing execution client give that same input.
func (e *Election) mayBeInvalid(root duty.Root) (isHeld bool) {
	for index := range e.Reports {
		if r := &e.Reports[index]; r.Root == root {
			if !r.MayBeInvalid {
				return false
			}
			isHeld = true
		}
	}
	return isHeld
}

// countLargestGroup returns the greatest number of upstreams that hold one root. An optimistic view outside that set
// counts beside one in it, because its flag can be brief.
func (e *Election) countLargestGroup(upstreams UpstreamSet) (largestCount int) {
	for index := range e.Reports {
		count := 0
		for other := range e.Reports {
			r := &e.Reports[other]
			isCounted := upstreams.Contains(other) || (r.LeaseState == chainview.Leased && r.Optimism == chainview.Optimistic)
			if isCounted && upstreams.Contains(index) && r.Root == e.Reports[index].Root {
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
		holdsFinalRoot := isOnRootInUse && e.Previous.IsFinal // Its own head can precede the boundary.
		return (holdsFinalRoot || isDissenting(r, next, next.supportedSlot)) && e.getRank(upstream) == rankCurrent
	}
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
