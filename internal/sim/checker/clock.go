package checker

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

const (
	// sourceUncertainty is the uncertainty of a time source's interval beyond its configured error and round trip.
	sourceUncertainty = 20 * time.Millisecond
	// maxPollInterval is the longest time for which a wrong answer stays in use: NTP's default, 2^10 s.
	maxPollInterval = 1024 * time.Second
)

// timeSourceModel says which clock intervals the operators can have. With faults of time servers they can have both.
type timeSourceModel struct {
	// canBePlain stands for the wall clock ± max-drift, and canBeAligned for true time ± uncertainty.
	canBePlain, canBeAligned bool
	uncertainty              time.Duration
	// During wrongSourcePeriods, a majority of wrong sources can have moved the interval by up to maxError. No operator
	// can tell that from correct sources and another wall clock error.
	wrongSourcePeriods intervalSet
	maxError           time.Duration
	// During silent, an estimate can lack answers, and then drifts at the oscillator's rate.
	silent intervalSet
}

func newTimeSourceModel(p *plan.Plan) (sources timeSourceModel) {
	correctCount, maxStep, edges := 0, 2*p.Scenario.Daemon.MaxDrift, []time.Duration{-infinity, infinity}
	for _, fault := range p.Faults {
		edges = append(edges, fault.Start, fault.End)
	}
	slices.Sort(edges)
	wrong := make([]intervalSet, len(p.Scenario.TimeServers))
	for index, server := range p.Scenario.TimeServers {
		sources.canBePlain = sources.canBePlain || server.LossProbability > 0 ||
			len(p.ListFaults(plan.TargetTimeServer, index)) > 0
		if server.Error.Abs() <= sourceUncertainty {
			correctCount++
			sources.uncertainty = max(sources.uncertainty,
				sourceUncertainty+server.Error.Abs()+server.RequestDelay+server.ResponseDelay)
		}
		for position, end := range edges[1:] {
			period, state := interval{edges[position], end + maxPollInterval}, p.GetTimeServer(index, edges[position])
			// A larger error is outside the interval of every wall clock within max-drift, so the operator can reject
			// it.
			isWrong, isSilent := state.Error.Abs() > sourceUncertainty, state.LossProbability == 1 ||
				state.Error.Abs() > maxStep+sourceUncertainty
			sources.silent.addIf(isSilent, period)
			wrong[index].addIf(isWrong && !isSilent || isSilent && wrong[index].contains(period.start), period)
			if isWrong && !isSilent {
				sources.maxError = min(max(sources.maxError, state.Error.Abs()+sourceUncertainty), maxStep)
			}
		}
	}
	sources.wrongSourcePeriods, sources.canBeAligned = findMajority(wrong), 2*correctCount > len(wrong)
	sources.canBePlain = sources.canBePlain || !sources.canBeAligned
	return sources
}

// getSourceError returns by how much wrong time sources can advance or delay a due time of slot.
func (m *model) getSourceError(slot duty.Slot) time.Duration {
	if !m.timeSources.wrongSourcePeriods.overlaps(m.getSlotInterval(slot)) {
		return 0
	}
	return m.timeSources.maxError
}

// getPermittedPeriod returns when a duty of slot may fire: in the slot, or before it if time sources are wrong.
func (m *model) getPermittedPeriod(slot duty.Slot) interval {
	return interval{m.getSlotInterval(slot).start - m.getSourceError(slot), m.getSlotInterval(slot).end}
}

// isTooShortForSources reports whether a fast wall clock's deadline can precede the true due time of slot's last duty.
func (m *model) isTooShortForSources(slot duty.Slot) bool {
	lastType, epoch := duty.Aggregator, m.truth.GetEpoch(slot)
	if m.truth.IsEnabled(duty.PayloadAttester, epoch) {
		lastType = duty.PayloadAttester
	}
	return m.truth.GetOffset(lastType,
		epoch)+2*m.scenario.Daemon.MaxDrift+minActionTime > m.scenario.Chain.GetSlotDuration(slot)
}

// clockSegment is a period in which a wall clock's error is linear.
type clockSegment struct {
	interval
	startError, endError time.Duration
}

// findTime returns the true time at which the segment's clock, extrapolated, shows wallTime.
func (s clockSegment) findTime(wallTime time.Duration) time.Duration {
	rate := float64(s.endError-s.startError) / float64(s.getLength())
	elapsed := wallTime - s.startError - s.start
	return s.start + elapsed - time.Duration(float64(elapsed)*rate/(1+rate))
}

// findPeriodWithin returns the part of the segment in which the error is at most limit in either direction.
func (s clockSegment) findPeriodWithin(limit time.Duration) interval {
	if max(s.startError.Abs(), s.endError.Abs()) <= limit {
		return s.interval
	} else if min(s.startError, s.endError) > limit || max(s.startError, s.endError) < -limit {
		return interval{}
	}
	findCrossing := func(clockError time.Duration) time.Duration {
		fraction := float64(clockError-s.startError) / float64(s.endError-s.startError)
		return s.start + time.Duration(min(max(fraction, 0), 1)*float64(s.getLength()))
	}
	return interval{min(findCrossing(-limit), findCrossing(limit)), max(findCrossing(-limit), findCrossing(limit))}
}

// clockTimeline describes an operator's wall clock.
type clockTimeline struct {
	segments []clockSegment
	// beyondDrift is when its error exceeds max-drift. wrong also covers the recovery from a step of over twice that.
	beyondDrift, wrong intervalSet
	// cursorAhead is when a fast clock can have moved the slot cursor ahead of true time.
	cursorAhead intervalSet
	// unconfirmed runs from a boot until a healthy upstream with a right clock has been there for the recovery time.
	unconfirmed intervalSet
	// contradicted is the part of unconfirmed that follows a wrong clock of an upstream by at most the recovery time.
	contradicted intervalSet
	// unbounded is the part of unconfirmed in which a right clock gives the input of one that is too fast to be used.
	unbounded intervalSet
	// stepping is when a step may have been applied.
	stepping intervalSet
}

func (m *model) buildClockTimeline(t *timeline) {
	c, maxDrift := &t.clock, m.scenario.Daemon.MaxDrift
	edges := []time.Duration{min(m.scenario.GetLaunchTime(), m.truth.period.start), m.truth.period.end}
	for _, fault := range t.faults {
		if fault.Kind == plan.FaultClockStep && fault.External {
			c.beyondDrift = append(c.beyondDrift, interval{fault.Start, fault.End})
		} else if fault.Kind == plan.FaultClockStep {
			c.stepping = mergeIntervals(c.stepping,
				[]interval{{fault.Start, fault.startedBy + 1}, {fault.End, fault.endedBy + 1}})
		}
		if fault.Kind == plan.FaultClockStep || fault.Kind == plan.FaultClockSlew {
			edges = append(edges, min(max(fault.Start, edges[0]), edges[1]), min(max(fault.End, edges[0]), edges[1]))
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for index, end := range edges[1:] {
		start := edges[index]
		segment := clockSegment{interval{start, end}, m.plan.GetClockError(t.operator, start),
			m.plan.GetClockError(t.operator, end-1)}
		c.segments = append(c.segments, segment)
		// The margin covers the rounding of the rate.
		within := intervalSet{segment.findPeriodWithin(maxDrift + baseTolerance/2)}
		c.beyondDrift = mergeIntervals(c.beyondDrift, intervalSet{segment.interval}.subtract(within))
		lead := min(max(segment.startError, segment.endError), m.getEpochStart(maxCursorLead))
		c.cursorAhead.addIf(lead > 2*maxDrift, interval{start, end + lead + maxDrift})
	}
	reachable := t.responsive.subtract(mergeIntervals(t.partitioned, c.beyondDrift, c.stepping))
	m.addClockRecoveries(t, t.upstreams.confirmsClock.intersect(reachable))
	m.addBoots(t, reachable)
}

// addClockRecoveries sets wrong. The correction of a wrong clock gives the input of a wrong step of a right one, until
// evidence tells them apart.
func (m *model) addClockRecoveries(t *timeline, evidence intervalSet) {
	c := &t.clock
	c.wrong = slices.Clone(c.beyondDrift)
	for _, period := range c.beyondDrift {
		var maxError time.Duration
		for _, segment := range c.selectSegments(period) {
			maxError = max(maxError, segment.startError.Abs(), segment.endError.Abs())
		}
		hasLargeStep := maxError > 2*m.scenario.Daemon.MaxDrift ||
			slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
				return fault.Kind == plan.FaultClockStep && fault.Step.Abs() > 2*m.scenario.Daemon.MaxDrift &&
					period.overlaps(interval{fault.Start, fault.End})
			})
		c.wrong.addIf(hasLargeStep, interval{period.end, m.findRecoveryEnd(t, evidence, period.end)})
		// A primary meets a step during its standby when it returns.
		for _, fault := range t.faults {
			isMetLater := hasLargeStep && fault.Kind == plan.FaultStandby && fault.IsActive(period.end)
			c.wrong.addIf(isMetLater, interval{fault.End, m.findRecoveryEnd(t, evidence, fault.End)})
		}
	}
}

// addBoots sets unconfirmed, contradicted and unbounded. A clock that has not run since the last commit can be wrong
// by any amount, and must not move the cursor by over maxCursorLead epochs.
func (m *model) addBoots(t *timeline, reachable intervalSet) {
	c, maxLead := &t.clock, m.getEpochStart(maxCursorLead)
	// unseen runs from a boot until the process has seen a recent head.
	var recentHeads, wrongUpstreamClocks, unseen intervalSet
	for _, u := range t.upstreams.members {
		for _, state := range u.states {
			limit := m.truth.GetSlotStart(state.lowestSlot+1) + maxLead
			recentHeads.addIf(state.isAvailable && limit > state.start, interval{state.start, min(state.end, limit)})
		}
	}
	for _, period := range t.upstreams.wrongClock {
		wrongUpstreamClocks.extend(interval{period.start, period.end + m.longRecoveryTime})
	}
	// The disk of each boot has no commit after retainedUntil.
	boots := append([]loss{{at: -infinity, retainedUntil: -infinity}}, t.historyLosses...)
	for _, fault := range t.faults {
		if fault.Kind == plan.FaultStandby {
			boots = append(boots, loss{at: fault.End, retainedUntil: fault.Start})
		}
	}
	slices.SortFunc(boots, func(a, b loss) int { return cmp.Compare(a.at, b.at) })
	for _, boot := range boots {
		run, _ := t.responsive.findFirstFit(boot.at, 0)
		unconfirmed := interval{run.start, m.findRecoveryEnd(t, t.upstreams.confirmsClock.intersect(reachable), run.start)}
		c.unconfirmed.addIf(true, unconfirmed)
		// The head must be seen, which takes an available upstream for the recovery time, and must still be recent
		// then.
		seenAt := infinity
		for _, period := range recentHeads.intersect(reachable).selectAfter(run.start) {
			start := max(period.start, run.start)
			end := m.findRecoveryEnd(t, t.upstreams.available.intersect(reachable), start)
			if recentHeads.contains(end) {
				seenAt = end
				break
			}
		}
		committing := reachable.subtract(mergeIntervals(t.diskBlocked, c.wrong, unseen, c.contradicted))
		committedAt := committing.findLastEnd(min(boot.at, boot.retainedUntil) - 1)
		// The lead is counted in whole epochs, from a commit in the last slot.
		bounded := m.getEpochStart(m.getEpochAt(committedAt-m.scenario.Chain.SlotDuration)+
			maxCursorLead) - 2*m.scenario.Daemon.MaxDrift
		if committedAt == -infinity {
			bounded = -infinity
		}
		c.unbounded.addIf(max(bounded, run.start) < seenAt, interval{max(bounded, run.start), seenAt})
		unseen.addIf(true, interval{run.start, seenAt})
		c.contradicted = c.unconfirmed.intersect(wrongUpstreamClocks)
	}
}

// selectSegments includes a segment that ends at the start of period.
func (c *clockTimeline) selectSegments(period interval) []clockSegment {
	return selectTimedValues(c.segments, interval{period.start - 1, period.end})
}

// convertWallTime returns bounds on the true time at which the clock showed wallTime, which was read for a duty of
// slot. Around a step it prefers the results that are inside the slot.
func (m *model) convertWallTime(t *timeline, slot duty.Slot, wallTime time.Duration) interval {
	period, bounds := m.getPermittedPeriod(slot), interval{infinity, -infinity}
	segments := t.clock.selectSegments(interval{min(period.start, t.clock.stepping.findStart(period.start)), period.end})
	for _, segment := range segments {
		instant := segment.findTime(wallTime)
		isInSegment := segment.overlaps(interval{instant, instant}) || t.clock.stepping.contains(instant)
		if isInSegment && period.overlaps(interval{instant, instant}) {
			bounds = interval{min(bounds.start, instant), max(bounds.end, instant)}
		}
	}
	if bounds.start != infinity {
		return bounds
	}
	instant := segments[len(segments)-1].findTime(wallTime)
	return interval{instant, instant}
}

// getWallWindow returns a duty's due time and deadline on a wall clock without time sources.
func (m *model) getWallWindow(dutyType duty.Type, slot duty.Slot) interval {
	period, maxDrift := m.getSlotInterval(slot), m.scenario.Daemon.MaxDrift
	return interval{max(m.truth.GetDueTime(dutyType, slot), period.start+maxDrift), period.end - maxDrift}
}

// getPlainWindow returns the true times at which the wall clock is inside a duty's window, until it first passes the
// deadline.
func (m *model) getPlainWindow(t *timeline, dutyType duty.Type, slot duty.Slot) (window intervalSet) {
	wall, period := m.getWallWindow(dutyType, slot), m.getSlotInterval(slot)
	for _, segment := range t.clock.selectSegments(period) {
		if max(segment.startError, segment.endError) > m.scenario.Daemon.MaxDrift &&
			t.clock.beyondDrift.covers(segment.interval) {
			continue
		}
		deadline := segment.findTime(wall.end)
		window.extend(interval{
			max(segment.findTime(wall.start), segment.start, period.start), min(deadline, segment.end, period.end),
		})
		if deadline <= segment.end {
			break
		}
	}
	if m.delays.signal > 0 {
		return window.subtract(t.clock.stepping)
	}
	return window
}

// listWindows returns the windows that an operator can have. The first is that of a zero-latency scheduler.
func (m *model) listWindows(t *timeline, dutyType duty.Type, slot duty.Slot) (windows []intervalSet) {
	plain, period, sources := m.getPlainWindow(t, dutyType, slot), m.getSlotInterval(slot), m.timeSources
	if m.getWallWindow(dutyType, slot).getLength() <= 0 || len(m.scenario.TimeServers) == 0 {
		return []intervalSet{plain}
	}
	aligned := interval{m.truth.GetDueTime(dutyType, slot), period.end - sources.uncertainty}
	wrongSourcePeriods := interval{aligned.start + m.getSourceError(slot), aligned.end}
	if len(plain) > 0 {
		// A clock fault that ends the plain window is no deadline: it interrupts the aligned one.
		if deadline := plain.getBounds().end; !t.clock.beyondDrift.contains(deadline) {
			aligned.end = min(aligned.end, deadline)
		}
		wrongSourcePeriods.end = aligned.end
		if m.isTooShortForSources(slot) {
			aligned.start, wrongSourcePeriods.start = min(aligned.start, plain.getBounds().start), min(wrongSourcePeriods.start,
				plain.getBounds().start)
		}
	}
	if sources.canBeAligned {
		windows = append(windows, intervalSet{aligned})
	}
	// Until its time sources have answered and a head has accepted its clock, every process uses the plain interval.
	if recent := (interval{period.start - m.lease, period.end}); sources.canBePlain || !t.active.covers(recent) ||
		t.clock.stepping.overlaps(recent) || t.clock.unconfirmed.overlaps(period) {
		windows = append(windows, plain)
	}
	if m.getSourceError(slot) > 0 {
		windows = append(windows, mergeIntervals([]interval{wrongSourcePeriods}))
	}
	return windows
}

// getDueBounds returns the earliest and the latest time at which a duty can be due on an operator's clock.
func (m *model) getDueBounds(t *timeline, dutyType duty.Type, slot duty.Slot) interval {
	bounds, period := interval{infinity, -infinity}, m.getSlotInterval(slot)
	if idealTime := m.truth.GetDueTime(dutyType, slot); len(m.scenario.TimeServers) > 0 {
		dueError := m.getSourceError(slot)
		silentSince := max(m.timeSources.silent.findStart(period.end), m.scenario.GetLaunchTime())
		dueError += m.timeSources.uncertainty +
			plan.Clock{RatePPM: m.scenario.Clocks.MaxRatePPM}.GetErrorAfter(max(period.end-silentSince, 0))
		bounds = interval{idealTime - dueError, idealTime + dueError}
	}
	for _, segment := range t.clock.selectSegments(interval{period.start - m.delays.start, period.end}) {
		dueTime := segment.findTime(m.getWallWindow(dutyType, slot).start)
		bounds = interval{min(bounds.start, dueTime), max(bounds.end, dueTime)}
	}
	return bounds
}
