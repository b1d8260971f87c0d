package quorum

import (
	"slices"

	"bifrost.internal/dutyd/internal/core/chainview"
)

// isImpaired reports whether the upstream is optimistic, has contradicted itself, or is below a head that it has shown.
func isImpaired(r *chainview.UpstreamRoot) bool {
	return r.Optimism == chainview.Optimistic || r.IsInconsistent || r.MayBeReplayed
}

// lacksMandate reports whether a healthy view holds another root than next, and the unimpaired voters for next are
// neither a majority of all upstreams nor include the first one. Either root can then be that of a fork.
func (e *Election) lacksMandate(ballots []ballot, next *Choice) bool {
	var voters, opponents UpstreamSet
	for index, b := range ballots {
		r := &e.Reports[index]
		switch {
		case b.rank == rankAbsent || isImpaired(r):
		case e.isHealthyOpponent(index, next):
			opponents |= 1 << index
		case b.isCounted && b.root == next.Root:
			voters |= 1 << index
		}
	}
	if opponents == 0 || next.Supporters == 0 {
		return false
	}
	isMajority := 2*voters.countUpstreams() > len(e.Reports)
	return !isMajority && !voters.Contains(0)
}

// isHealthyOpponent reports whether the upstream keeps up on another branch than that of next.
func (e *Election) isHealthyOpponent(upstream int, next *Choice) bool {
	r := &e.Reports[upstream]
	if r.IsStalled || r.IsWithdrawn || r.Rival.Root == next.Root {
		return false
	}
	if r.Optimism == chainview.Flagged && r.Root != e.Previous.Root && !r.WasValidated {
		return false // Probes will show whether the flag lasts.
	}
	return isDissenting(r, next, next.supportedSlot) && e.getRank(upstream) == rankCurrent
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
