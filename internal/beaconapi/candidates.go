package beaconapi

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
)

// candidate is an upstream that can get a call.
type candidate struct {
	*Upstream
	standing standing
}

// standing says how well an upstream can answer a call. The zero value is the best.
type standing struct {
	// buildOrder is 0 for an upstream that has built the block that the call concerns, and otherwise 1.
	buildOrder int
	rank       upstreamRank
	lagSlots   duty.Slot
	// flagOrder is 1 if the upstream has last reported an optimistic head.
	flagOrder int
	// streamOrder is 1 unless the upstream has HasLiveHead.
	streamOrder int
	// feeOrder is 1 if the call builds a block and the upstream lacks a fee recipient.
	feeOrder int
}

func compareStandings(a, b standing) int {
	return cmp.Or(a.buildOrder-b.buildOrder, int(a.rank-b.rank), cmp.Compare(a.lagSlots, b.lagSlots),
		a.flagOrder-b.flagOrder, a.streamOrder-b.streamOrder, a.feeOrder-b.feeOrder)
}

func (c *candidate) isBuilder() bool { return c.standing.buildOrder == 0 }

// listCandidates returns the upstreams that can get c, by standing and then by preference.
func (h *handler) listCandidates(view *View, c *call) (candidates []candidate) {
	upstreams := view.listUpstreams(c.lastRank)
	if c.needsVotedSpec && slices.ContainsFunc(upstreams, view.hasVotedSpec) {
		upstreams = slices.DeleteFunc(upstreams, func(u *Upstream) bool { return !view.hasVotedSpec(u) })
	}
	var builders []*beaconhttp.Client
	if c.followsProduction {
		builders = h.listBuilders(view, upstreams)
	}
	for _, upstream := range upstreams {
		var s standing
		if !slices.Contains(builders, upstream.Client) {
			s.buildOrder = 1
			s.rank = view.getRank(upstream)
			s.lagSlots = view.Head.Slot - min(upstream.HeadSlot, view.Head.Slot)
			if upstream.HasOptimisticFlag {
				s.flagOrder = 1
			}
			if !upstream.HasLiveHead {
				s.streamOrder = 1
			}
		}
		if c.isProduction && h.settings.lacksFeeRecipient(upstream.Client) {
			s.feeOrder = 1
		}
		candidates = append(candidates, candidate{upstream, s})
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return compareStandings(a.standing, b.standing) })
	return candidates
}

// listBuilders returns each upstream that has built a block of the slot in progress, or else of the previous slot. A
// publication does not name its block's root, and several clients can each have received a block of one slot.
func (h *handler) listBuilders(view *View, upstreams []*Upstream) (builders []*beaconhttp.Client) {
	if view.Spec == nil {
		return nil
	}
	firstSlot, lastSlot := view.Spec.SlotAt(view.Clock.Earliest), view.Spec.SlotAt(view.Clock.Latest)
	for _, slot := range []duty.Slot{lastSlot, firstSlot, firstSlot - 1} {
		for _, upstream := range upstreams {
			if h.getLink(upstream.Client).hasBuiltBlock(slot) {
				builders = append(builders, upstream.Client)
			}
		}
		if len(builders) > 0 {
			break
		}
	}
	return builders
}

// hasVotedSpec compares the parameters on which upstreams of one chain can differ.
func (v *View) hasVotedSpec(upstream *Upstream) bool {
	own, voted := upstream.Spec, v.Spec
	if own == nil || voted == nil {
		return false
	}
	return own.FuluForkEpoch == voted.FuluForkEpoch && own.GloasForkEpoch == voted.GloasForkEpoch &&
		own.SlotSchedule == voted.SlotSchedule
}
