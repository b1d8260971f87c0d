package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// setKey identifies the duties of one type in one epoch.
type setKey struct {
	dutyType duty.Type
	epoch    duty.Epoch
}

func (k setKey) hasRoot() bool {
	return k.dutyType != duty.SyncMessage && k.dutyType != duty.SyncContribution
}

// rootPeriod is a period in which one root is canonical.
type rootPeriod struct {
	interval
	root duty.Root
}

// headPeriod is a period in which one head is canonical.
type headPeriod struct {
	interval
	head beacontest.Block
}

// groundTruth answers which roots were canonical when, which duties follow from them, and what each upstream served.
// The boundary of a set is the epoch k for which R(k), the root of the last block before k, determines its duties.
type groundTruth struct {
	*beacontest.Chain
	period      interval
	heads       []*headPeriod
	upstreams   []*upstreamTimeline
	rootPeriods map[duty.Epoch][]rootPeriod
}

func newGroundTruth(p *plan.Plan, nodes []*beacontest.Node, period interval) *groundTruth {
	chain := nodes[0].GetChain()
	truth := &groundTruth{Chain: chain, period: period, rootPeriods: map[duty.Epoch][]rootPeriod{}}
	for at := period.start; at <= period.end; at = chain.GetNextHeadTime(at) {
		head := &headPeriod{interval{at, min(chain.GetNextHeadTime(at), infinity)}, chain.GetHead(at)}
		truth.heads = append(truth.heads, head)
	}
	for index, node := range nodes {
		truth.upstreams = append(truth.upstreams, newUpstreamTimeline(p, index, node, truth))
	}
	return truth
}

// findCanonicalEnd returns the earliest time until which one of heads has been the canonical head, as of instant. It
// returns -infinity if one of them was not within the last slot.
func (g *groundTruth) findCanonicalEnd(heads []beacontest.Block, instant time.Duration) time.Duration {
	slotDuration := g.GetSlotStart(1)
	recent, end := selectTimedValues(g.heads, interval{instant - slotDuration, instant}), infinity
	for _, head := range heads {
		headEnd := -infinity
		for _, period := range recent {
			if period.head.Root == head.Root {
				headEnd = period.end
			}
		}
		if instant < g.period.start+slotDuration && head.Slot < g.heads[0].head.Slot {
			headEnd = g.period.start // g.heads has no earlier head.
		}
		end = min(end, headEnd)
	}
	return end
}

func (g *groundTruth) getSetKey(dutyType duty.Type, slot duty.Slot) setKey {
	return setKey{dutyType, g.GetEpoch(slot)}
}

func (g *groundTruth) getBoundary(key setKey) duty.Epoch {
	return g.GetDependentEpoch(key.dutyType, key.epoch)
}

// listBoundaryRoots returns consecutive periods of R(boundary) that cover all time.
func (g *groundTruth) listBoundaryRoots(boundary duty.Epoch) []rootPeriod {
	periods, isCached := g.rootPeriods[boundary]
	if isCached {
		return periods
	}
	periods = []rootPeriod{{interval{-infinity, infinity}, g.GetBoundaryRoot(g.heads[0].head, boundary)}}
	for _, change := range g.heads {
		if last, root := &periods[len(periods)-1], g.GetBoundaryRoot(change.head, boundary); root != last.root {
			last.end = change.start
			periods = append(periods, rootPeriod{interval{change.start, infinity}, root})
		}
	}
	g.rootPeriods[boundary] = periods
	return periods
}

// listRootPeriods returns the periods of a set's dependent root that overlap period.
func (g *groundTruth) listRootPeriods(key setKey, period interval) []rootPeriod {
	if !key.hasRoot() {
		return []rootPeriod{{interval: interval{-infinity, infinity}}}
	}
	return selectTimedValues(g.listBoundaryRoots(g.getBoundary(key)), period)
}

func (g *groundTruth) getRootPeriod(key setKey, instant time.Duration) rootPeriod {
	return g.listRootPeriods(key, interval{instant, instant})[0]
}

// isCanonicalDuring reports whether root is the set's canonical root at any time in period.
func (g *groundTruth) isCanonicalDuring(key setKey, root duty.Root, period interval) bool {
	return slices.ContainsFunc(g.listRootPeriods(key, period), func(candidate rootPeriod) bool {
		return candidate.root == root
	})
}

// computeDigest returns the digest of a validator's definition in slot, and reports whether it has that duty.
func computeDigest(duties beacontest.Duties, slot duty.Slot, validator duty.ValidatorIndex) (history.Digest, bool) {
	if !duties.IsAssigned(slot, validator) {
		return 0, false
	}
	return history.ComputeDigest(duties.GetDefinition(slot, validator)), true
}
