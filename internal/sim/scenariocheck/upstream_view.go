package scenariocheck

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/scenario"
)

// upstreamView holds the periods in which faults limit what one list of upstreams can tell an operator.
type upstreamView struct {
	// noneHealthy is when every upstream has a fault.
	noneHealthy intervalSet
	// noMajority is when the healthy upstreams do not outnumber those that can hold a vote for a wrong root.
	noMajority intervalSet
	// wrongMajority is when they do not outnumber those that also confirm a wrong root to a probe.
	wrongMajority intervalSet
	// contested is when one upstream has just left the root in use, which is unverified until the others confirm it.
	contested intervalSet
}

// upstreamHealth orders the conditions of an upstream from the best to the worst.
type upstreamHealth int

const (
	upstreamHealthy upstreamHealth = iota
	upstreamFailing
	upstreamLosingEvents
	upstreamWrong
	upstreamHealthCount
)

const (
	modeMinorityFork = "minority_fork"
	modeOtherChain   = "other_chain"
)

func classifyMode(mode string) upstreamHealth {
	switch mode {
	case modeMinorityFork, "frozen", "old_branch":
		return upstreamWrong
	case "hang", "syncing", "stream_stalled", "stream_lossy", "reorg_without_head":
		return upstreamLosingEvents
	default:
		return upstreamFailing
	}
}

// canInterruptStream reports whether a fault can close an event stream, or keep an operator from opening one.
func canInterruptStream(mode string) bool {
	return classifyMode(mode) != upstreamWrong && !slices.Contains([]string{"syncing", "reorg_without_head", "inconsistent_body"}, mode)
}

// getUpstreamFaultPeriod adds one slot to the fault, the interval at which an operator probes a silent upstream.
func (m *model) getUpstreamFaultPeriod(fault scenario.Fault) interval {
	return interval{fault.Start, fault.End + m.scenario.Chain.SlotDuration}
}

func (m *model) buildUpstreamView(upstreams []int) *upstreamView {
	var view upstreamView
	var faultLists [][]scenario.Fault
	var boundaries []time.Duration
	for _, upstream := range upstreams {
		faults := m.plan.ListFaults(scenario.TargetUpstream, upstream)
		faultLists = append(faultLists, faults)
		for _, fault := range faults {
			period := m.getUpstreamFaultPeriod(fault)
			boundaries = append(boundaries, period.start, period.end)
			if fault.Mode == modeMinorityFork || fault.Mode == modeOtherChain && m.mayLackStream(faults, fault.Start) {
				view.contested = append(view.contested, interval{fault.Start, fault.Start + m.fetchAllowance})
			}
		}
	}
	slices.Sort(boundaries)
	for index := 1; index < len(boundaries); index++ {
		period := interval{boundaries[index-1], boundaries[index]}
		var counts [upstreamHealthCount]int
		for _, faults := range faultLists {
			counts[m.getUpstreamHealth(faults, period.start)]++
		}
		if counts[upstreamHealthy] == 0 {
			view.noneHealthy = append(view.noneHealthy, period)
		}
		if counts[upstreamHealthy] <= counts[upstreamLosingEvents]+counts[upstreamWrong] {
			view.noMajority = append(view.noMajority, period)
		}
		if counts[upstreamWrong] >= max(counts[upstreamHealthy], 1) {
			view.wrongMajority = append(view.wrongMajority, period)
		}
	}
	return &upstreamView{mergeIntervals(view.noneHealthy), mergeIntervals(view.noMajority), mergeIntervals(view.wrongMajority), mergeIntervals(view.contested)}
}

// mayLackStream reports whether an operator may still be reconnecting after an earlier one of an upstream's faults.
// No stream then closes when the upstream switches chains, so its answer looks like a minority fork's.
func (m *model) mayLackStream(faults []scenario.Fault, instant time.Duration) bool {
	return slices.ContainsFunc(faults, func(fault scenario.Fault) bool {
		return canInterruptStream(fault.Mode) && fault.End <= instant && instant < m.getUpstreamFaultPeriod(fault).end+m.fetchAllowance
	})
}

func (m *model) getUpstreamHealth(faults []scenario.Fault, instant time.Duration) (health upstreamHealth) {
	for _, fault := range faults {
		if period := m.getUpstreamFaultPeriod(fault); period.start <= instant && instant < period.end {
			health = max(health, classifyMode(fault.Mode))
		}
	}
	return health
}

// findWrongMajority returns the last period before instant in which an operator may follow a root that is not
// canonical. The period ends when the operator has had the time to fetch the canonical duties.
func (m *model) findWrongMajority(operator int, instant time.Duration) (interval, bool) {
	t := &m.timelines[operator]
	periods := t.wrongMajority.selectOverlapping(interval{-infinity, instant})
	if len(periods) == 0 {
		return interval{}, false
	}
	last := periods[len(periods)-1]
	return interval{last.start, t.fetchBlocked.findGapEnd(last.end, m.fetchAllowance)}, true
}
