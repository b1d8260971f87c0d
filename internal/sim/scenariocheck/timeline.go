package scenariocheck

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/scenario"
)

// noFault is the fault index of an outage that no fault of an operator caused.
const noFault = -1

// outage is a period in which an operator cannot be required to fire.
type outage struct {
	interval
	cause      cause
	faultIndex int
}

// fence is the history_unknown fence after a start without a complete store.
type fence struct {
	// The outage's interval holds the ideal times of the fenced duties.
	outage
	// attesterEnd replaces the interval's end for attestations.
	attesterEnd time.Duration
}

// timeline holds the effects of the scenario's faults on one operator.
type timeline struct {
	*upstreamView
	hasFault bool
	// outages delay a firing until their end, and slowDisks by their latency.
	outages, slowDisks []outage
	// starts holds the time of each process start, with the fault that preceded it.
	starts     []outage
	fences     []fence
	pauses     intervalSet
	clockSteps []*scenario.Fault

	// unreachable is when the process cannot answer a client, and unconfirmed when it may lack a confirmed view.
	unreachable, unconfirmed intervalSet
	// offline is when it may miss the events of every upstream, and fetchBlocked when it may be unable to fetch.
	offline, fetchBlocked intervalSet
	// external covers the faults that another tool applies, which can also stop the runner and destroy its records.
	external intervalSet
	// diskLosses covers the faults that delete records, and unlistedLosses those before which no listing is possible.
	diskLosses, unlistedLosses intervalSet
}

// buildTimelines runs after the plan's faults have been extended to the times at which the runner reverted them.
func (m *model) buildTimelines() {
	views := map[string]*upstreamView{}
	m.timelines = make([]timeline, len(m.plan.Operators))
	for index, operator := range m.plan.Operators {
		key := fmt.Sprint(operator.Upstreams)
		if views[key] == nil {
			views[key] = m.buildUpstreamView(operator.Upstreams)
		}
		m.timelines[index].upstreamView = views[key]
		// The launch of a large fleet takes most of the warmup, so nothing is required before the first checked slot.
		launchTime := max(m.scenario.GetLaunchTime(), m.scenario.GetStartTime()-m.getStartAllowance())
		m.addDowntime(&m.timelines[index], outage{interval{-infinity, launchTime}, causeStarting, noFault})
	}
	for index, fault := range m.plan.Faults {
		if fault.Kind.GetTargetClass() == scenario.TargetOperator {
			for _, operator := range fault.Targets {
				m.addFault(operator, index)
			}
		}
	}
	for index := range m.timelines {
		m.finishTimeline(&m.timelines[index])
	}
}

func (m *model) addFault(operator, faultIndex int) {
	t, fault := &m.timelines[operator], &m.plan.Faults[faultIndex]
	period := interval{fault.Start, fault.End}
	if t.hasFault = true; fault.External {
		t.external = append(t.external, period)
	}
	losesDisk := fault.Kind == scenario.FaultWipe || fault.Kind == scenario.FaultRestore
	if losesDisk {
		t.diskLosses = mergeIntervals(append(t.diskLosses, period))
	}
	if losesDisk && fault.External {
		t.unlistedLosses = mergeIntervals(append(t.unlistedLosses, period))
	}
	switch kind := fault.Kind; {
	case kind.StopsOperator():
		m.addDowntime(t, outage{period, causeDown, faultIndex})
		if losesDisk || kind == scenario.FaultReboot && !m.scenario.Daemon.TrustStore {
			t.fences = append(t.fences, m.newFence(operator, faultIndex))
		}
	case kind == scenario.FaultPause:
		period.end += signalAllowance
		t.outages = append(t.outages, outage{period, causePaused, faultIndex})
		t.pauses = mergeIntervals(append(t.pauses, period))
		t.unreachable, t.offline = append(t.unreachable, period), append(t.offline, period)
	case kind == scenario.FaultPartition:
		t.offline = append(t.offline, interval{period.start, period.end + m.lease})
	case kind == scenario.FaultClockStep:
		m.addClockStep(operator, faultIndex)
	case kind == scenario.FaultSlowDisk:
		t.slowDisks = append(t.slowDisks, outage{interval{period.start, period.end + signalAllowance + fault.Latency}, causeDisk, faultIndex})
	default:
		// The write in progress must end, or be retried, before the next one starts.
		t.outages = append(t.outages, outage{interval{period.start, period.end + signalAllowance + firingAllowance}, causeDisk, faultIndex})
	}
}

func (m *model) addDowntime(t *timeline, downtime outage) {
	start := outage{interval{downtime.end, downtime.end + m.getStartAllowance()}, causeStarting, downtime.faultIndex}
	t.starts, t.outages = append(t.starts, start), append(t.outages, downtime, start)
	t.unreachable = append(t.unreachable, interval{downtime.start, downtime.end + processAllowance})
}

func (m *model) newFence(operator, faultIndex int) fence {
	fault := &m.plan.Faults[faultIndex]
	end := fault.End + processAllowance + m.getClockError(operator, fault.End) + 2*m.scenario.Daemon.MaxDrift
	return fence{outage{interval{fault.Start, end}, causeHistoryUnknown, faultIndex}, m.getEpochStart(m.getEpochAt(end) + 1)}
}

func (m *model) addClockStep(operator, faultIndex int) {
	t, fault := &m.timelines[operator], &m.plan.Faults[faultIndex]
	t.clockSteps = append(t.clockSteps, fault)
	if !fault.External && m.isWithinDrift(m.getDriftError(operator, fault.Start)+fault.Step) {
		return
	}
	// The upstreams' current slot confirms a clock around a slot boundary, so recovery can need two of them.
	period := interval{fault.Start, t.noneHealthy.findGapEnd(fault.End, 2*m.scenario.Chain.SlotDuration)}
	t.outages = append(t.outages, outage{interval{period.start, period.end + m.fetchAllowance}, causeClock, faultIndex})
	t.fetchBlocked = append(t.fetchBlocked, period)
}

func (m *model) finishTimeline(t *timeline) {
	t.offline = mergeIntervals(slices.Concat(t.offline, t.noneHealthy))
	t.fetchBlocked = mergeIntervals(slices.Concat(t.fetchBlocked, t.offline, t.noMajority))
	for _, period := range t.fetchBlocked {
		t.unconfirmed = append(t.unconfirmed, interval{period.start, period.end + m.fetchAllowance})
	}
	t.unreachable, t.unconfirmed, t.external = mergeIntervals(t.unreachable), mergeIntervals(t.unconfirmed), mergeIntervals(t.external)
}

// getLastStart returns the start of the process that runs, or last ran, at instant.
func (t *timeline) getLastStart(instant time.Duration) outage {
	last := t.starts[0]
	for _, start := range t.starts {
		if last.start < start.start && start.start <= instant {
			last = start
		}
	}
	return last
}
