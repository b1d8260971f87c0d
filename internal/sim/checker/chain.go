package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// listNewDisks returns the times from which the next process can lack a stored chain.
func (t *timeline) listNewDisks() []time.Duration {
	times := []time.Duration{-infinity}
	for _, event := range t.historyLosses {
		if event.isNewDisk {
			times = append(times, event.at)
		}
	}
	return times
}

// findChainPeriods sets chainUnknown and otherChain. A process without a stored chain must learn it from an available
// upstream. Beside an upstream on another chain it has the same input as with the roles exchanged, until a majority
// or a healthy first upstream decides.
func (m *model) findChainPeriods(t *timeline) {
	isForeign := func(state *upstreamState) bool {
		return state.IsOtherChain && (!m.scenario.Daemon.KnowsNetwork || state.HasFault(beacontest.FaultWrongSpec))
	}
	foreignPeriods := t.upstreams.selectPeriods(isForeign)
	foreign := mergeIntervals(slices.Concat(foreignPeriods...))
	reachable := t.responsive.subtract(mergeIntervals(t.partitioned, t.diskBlocked))
	majority := findMajority(t.upstreams.selectPeriods(func(state *upstreamState) bool { return state.isAvailable }))
	for _, lostAt := range t.listNewDisks() {
		start, _ := t.responsive.findFirstFit(lostAt, 0)
		evidence, selection := t.upstreams.available, interval{start.start, start.start + m.longRecoveryTime}
		learning := interval{start.start, m.findRecoveryEnd(t, evidence.intersect(reachable), start.start)}
		if foreign.overlaps(learning) && !majority.intersect(reachable).covers(learning) {
			evidence = majority
			isOutvoted := findMajority(foreignPeriods).overlaps(interval{start.start, infinity})
			if t.upstreams.members[0].available.covers(selection) && !isOutvoted {
				evidence = mergeIntervals(evidence, []interval{selection})
			}
			learning.end = m.findRecoveryEnd(t, evidence.intersect(reachable), start.start)
			otherGenesis := findMajority(t.upstreams.selectPeriods(func(state *upstreamState) bool {
				return state.hasOtherGenesis && isForeign(state)
			}))
			if otherGenesis.overlaps(learning) {
				learning.end = t.findDiskEnd(lostAt)
			}
			t.otherChain.addIf(true, interval{lostAt, learning.end})
		}
		t.chainUnknown.addIf(true, interval{lostAt, learning.end})
	}
	// A primary that returns has not learned what its standby has.
	for _, fault := range t.faults {
		if fault.Kind == plan.FaultStandby && t.chainUnknown.overlaps(interval{fault.Start - 1, fault.Start - 1}) {
			t.chainUnknown.addIf(true, interval{fault.End,
				m.findRecoveryEnd(t, t.upstreams.available.intersect(reachable), fault.End)})
		}
	}
}

// findDiskEnd returns when the disk that was new at createdAt is replaced, or infinity.
func (t *timeline) findDiskEnd(createdAt time.Duration) time.Duration {
	end := infinity
	for _, fault := range t.faults {
		restoresEarlierCopy := fault.Kind == plan.FaultRestore && fault.Start-fault.BackupAge <= createdAt
		if fault.Start > createdAt && (fault.Kind == plan.FaultWipe || restoresEarlierCopy) {
			end = min(end, fault.Start)
		} else if fault.Kind == plan.FaultStandby && fault.IsActive(createdAt) {
			end = min(end, fault.End)
		}
	}
	return end
}

// isRefusedStart reports whether a process that exits at instant has the input of a wrong configuration: none of its
// upstreams has the genesis of its settings or its disk, and the disk can lack the chain's parameters.
func (t *timeline) isRefusedStart(instant time.Duration) bool {
	run := interval{t.getRunStart(instant), instant}
	hasNoUpstream := !slices.ContainsFunc(t.upstreams.members, func(u *upstreamTimeline) bool {
		return !u.otherGenesis.overlaps(run)
	})
	return t.chainUnknown.contains(run.start) && (hasNoUpstream || t.otherChain.contains(run.start))
}
