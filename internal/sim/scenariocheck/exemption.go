package scenariocheck

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// cause is a reason for which an operator is exempt from P5.
type cause string

const (
	causeDown             cause = "operator_down"
	causeStarting         cause = "operator_starting"
	causePaused           cause = "operator_paused"
	causeHistoryUnknown   cause = "history_unknown"
	causeDisk             cause = "disk_fault"
	causeClock            cause = "clock_fault"
	causeReorg            cause = "reorg"
	causeMovedAttestation cause = "moved_attestation"
	causeNoLookahead      cause = "no_lookahead"
	causeFetchBlocked     cause = "fetch_blocked"
	causeWrongMajority    cause = "wrong_upstream_majority"
	causeNoWindow         cause = "no_window"
)

// getRank orders the causes that certainly prevent a firing before those that are allowances.
func (c cause) getRank() int {
	if c == causeDown || c == causePaused || c == causeHistoryUnknown || c == causeDisk {
		return 0
	}
	return 1
}

// obligation says whether an operator must fire the duties of one type and slot.
type obligation struct {
	// exemption has an empty cause if the operator must fire.
	exemption outage
	// isDisturbed is true if a fault or a fetch can delay the firing.
	isDisturbed bool
	// dueTime is when a zero-latency scheduler with this operator's clock fires.
	dueTime time.Duration
}

func (m *model) getObligation(operator int, dutyType duty.Type, slot duty.Slot) obligation {
	windows := m.listWindows(operator, dutyType, slot)
	result := obligation{dueTime: windows[0].start}
	for _, step := range m.timelines[operator].clockSteps {
		result.isDisturbed = result.isDisturbed || windows[0].overlaps(interval{step.Start, step.End + m.lease})
	}
	for _, window := range windows {
		outages := m.listOutages(operator, dutyType, slot, window)
		result.isDisturbed = result.isDisturbed || len(outages) > 0 && outages[0].start < window.start+firingAllowance
		if len(outages) > 0 && !hasFiringGap(outages, window) {
			result.exemption = outages[0]
			break
		}
	}
	return result
}

// hasFiringGap reports whether firingAllowance fits into window between the outages.
func hasFiringGap(outages []outage, window interval) bool {
	periods := make([]interval, len(outages))
	for index := range outages {
		periods[index] = outages[index].interval
	}
	return mergeIntervals(periods).findGapEnd(window.start, firingAllowance) <= window.end
}

// listOutages returns the outages that overlap window, by their start inside it, their rank and their recency.
func (m *model) listOutages(operator int, dutyType duty.Type, slot duty.Slot, window interval) []outage {
	// The configuration disables a type, whatever the time sources currently achieve.
	if m.getPlainWindow(dutyType, slot, 0).getLength() <= 0 {
		return []outage{{window, causeNoWindow, noFault}}
	}
	if !m.isWithinDrift(m.getDriftError(operator, window.start)) {
		return []outage{{window, causeClock, noFault}}
	}
	t, key, idealTime := &m.timelines[operator], m.truth.getSetKey(dutyType, slot), m.getIdealTime(dutyType, slot)
	var outages []outage
	add := func(candidate outage) {
		if candidate.overlaps(window) {
			candidate.start = max(candidate.start, window.start)
			outages = append(outages, candidate)
		}
	}
	for _, candidate := range t.outages {
		add(candidate)
	}
	for _, candidate := range t.fences {
		if idealTime >= candidate.start && (idealTime <= candidate.end || dutyType == duty.Attester && idealTime <= candidate.attesterEnd) {
			add(outage{interval{candidate.start, infinity}, candidate.cause, candidate.faultIndex})
		}
	}
	for _, candidate := range t.slowDisks {
		// A batch waits for the sync in progress and for its own.
		if start := max(candidate.start, window.start); candidate.overlaps(window) {
			add(outage{interval{start, start + 2*m.plan.Faults[candidate.faultIndex].Latency}, candidate.cause, candidate.faultIndex})
		}
	}
	root := m.truth.getRootPeriod(key, idealTime)
	add(outage{interval{root.end, infinity}, causeReorg, noFault})
	add(m.getFetchOutage(operator, key, root, window.start))
	if period, ok := m.findWrongMajority(operator, window.end); ok && !root.root.IsZero() {
		add(outage{period, causeWrongMajority, noFault})
	}
	slices.SortStableFunc(outages, func(a, b outage) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.cause.getRank(), b.cause.getRank()), cmp.Compare(b.faultIndex, a.faultIndex))
	})
	return outages
}

// getFetchOutage returns the period until the process that runs at instant must hold the duty set of root.
func (m *model) getFetchOutage(operator int, key setKey, root rootPeriod, instant time.Duration) outage {
	t := &m.timelines[operator]
	lookaheadTime := m.getLookaheadTime(key)
	latest := outage{interval: interval{-infinity, -infinity}}
	for _, fetch := range []outage{
		t.getLastStart(instant),
		{interval{lookaheadTime, lookaheadTime + m.fetchAllowance}, causeNoLookahead, noFault},
		{interval{root.start, root.start + m.fetchAllowance}, causeReorg, noFault},
	} {
		if end := t.fetchBlocked.findGapEnd(fetch.start, fetch.getLength()); end > latest.end {
			latest = outage{interval{-infinity, end}, fetch.cause, fetch.faultIndex}
			if instant > fetch.end {
				latest.cause, latest.faultIndex = causeFetchBlocked, noFault
			}
		}
	}
	return latest
}

// getLookaheadTime returns the latest time at which an operator must start to fetch a duty set: the middle of the
// previous epoch or, for a set without lookahead, the start of its own, on the slowest clock.
func (m *model) getLookaheadTime(key setKey) time.Duration {
	start := m.getEpochStart(key.epoch) + 2*m.scenario.Daemon.MaxDrift
	if m.truth.GetDependentEpoch(key.dutyType, key.epoch) == key.epoch {
		return start
	}
	return start - m.getEpochStart(1)/2
}
