package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// sourceUncertainty is the uncertainty of a time source's interval beyond its configured error and round trip.
const sourceUncertainty = 20 * time.Millisecond

// timeSourceModel says which clock intervals the operators can have. With faults of time servers they can have both.
type timeSourceModel struct {
	// canBePlain stands for the wall clock ± max-drift, and canBeAligned for true time ± uncertainty.
	canBePlain, canBeAligned   bool
	uncertainty, holdoverError time.Duration
	// From misledAt on, a majority of wrong sources can have moved the interval by up to maxError.
	misledAt, maxError time.Duration
}

func newTimeSourceModel(p *plan.Plan) (sources timeSourceModel) {
	correctCount, hasFault := 0, false
	for index, server := range p.Scenario.TimeServers {
		hasFault = hasFault || server.LossProbability > 0 || len(p.ListFaults(plan.TargetTimeServer, index)) > 0
		if server.Error.Abs() <= sourceUncertainty {
			correctCount++
			sources.uncertainty = max(sources.uncertainty, sourceUncertainty+server.Error.Abs()+server.RequestDelay+server.ResponseDelay)
		}
	}
	if hasFault {
		// Without answers, an estimate drifts at the oscillator's rate.
		sources.holdoverError = plan.Clock{RatePPM: p.Scenario.Clocks.MaxRatePPM}.GetErrorAfter(p.Scenario.GetEndTime() - p.Scenario.GetLaunchTime())
	}
	sources.misledAt, sources.maxError = findMisleadingSources(p)
	sources.canBeAligned = 2*correctCount > len(p.Scenario.TimeServers)
	sources.canBePlain = !sources.canBeAligned || hasFault
	return sources
}

// findMisleadingSources returns when most time servers are first wrong, and their largest error that an interval of the
// wall clock can contain. No operator can tell that from correct servers and another wall clock error.
func findMisleadingSources(p *plan.Plan) (misledAt, maxError time.Duration) {
	instants := []time.Duration{-infinity}
	for _, fault := range p.Faults {
		instants = append(instants, fault.Start, fault.End)
	}
	misledAt = infinity
	for _, instant := range instants {
		wrongCount := 0
		for index := range p.Scenario.TimeServers {
			server := p.GetTimeServer(index, instant)
			// A larger error is outside the interval of every wall clock within max-drift, so the operator can reject it.
			if server.Error.Abs() > sourceUncertainty && server.Error.Abs() <= 2*p.Scenario.Daemon.MaxDrift+sourceUncertainty {
				wrongCount, maxError = wrongCount+1, max(maxError, server.Error.Abs()+sourceUncertainty)
			}
		}
		if 2*wrongCount > len(p.Scenario.TimeServers) {
			misledAt = min(misledAt, instant)
		}
	}
	return misledAt, min(maxError, 2*p.Scenario.Daemon.MaxDrift)
}

// getSourceErrors returns by how much wrong time sources can advance or delay a due time and the deadline of slot.
func (m *model) getSourceErrors(slot duty.Slot) (dueError, deadlineError time.Duration) {
	if m.getSlotInterval(slot).end < m.timeSources.misledAt {
		return 0, 0
	} else if m.canSourcesMoveDeadline(slot) {
		return m.timeSources.maxError, m.timeSources.maxError
	}
	return m.timeSources.maxError, 0
}

// getPermittedPeriod returns when a duty of slot may fire: in the slot, unless time sources are wrong.
func (m *model) getPermittedPeriod(slot duty.Slot) interval {
	dueError, deadlineError := m.getSourceErrors(slot)
	return interval{m.getSlotInterval(slot).start - dueError, m.getSlotInterval(slot).end + deadlineError}
}

// canSourcesMoveDeadline reports whether slot is too short for its last duty without time sources.
func (m *model) canSourcesMoveDeadline(slot duty.Slot) bool {
	lastOffset := m.truth.GetOffset(duty.Aggregator, m.truth.GetEpoch(slot))
	if m.truth.IsEnabled(duty.PayloadAttester, m.truth.GetEpoch(slot)) {
		lastOffset = m.truth.GetOffset(duty.PayloadAttester, m.truth.GetEpoch(slot))
	}
	return lastOffset+2*m.scenario.Daemon.MaxDrift+minActionTime > m.scenario.Chain.SlotDuration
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
	// beyondDrift is when its error exceeds max-drift. wrong also lasts, after a step of over twice max-drift, until a
	// current head has accepted the clock.
	beyondDrift, wrong intervalSet
	// unaccepted runs from a boot until a current head has accepted the clock.
	unaccepted intervalSet
	// stepping is when a step may have been applied.
	stepping intervalSet
}

func (m *model) buildClockTimeline(t *timeline) {
	c, maxDrift := &t.clock, m.scenario.Daemon.MaxDrift
	edges := []time.Duration{min(m.scenario.GetLaunchTime(), m.truth.period.start), m.truth.period.end}
	boots := []time.Duration{-infinity}
	for _, fault := range t.faults {
		switch {
		case fault.Kind == plan.FaultClockStep && fault.External:
			c.beyondDrift = append(c.beyondDrift, interval{fault.Start, fault.End})
		case fault.Kind == plan.FaultClockStep:
			c.stepping = mergeIntervals(c.stepping, []interval{{fault.Start, fault.startedBy + 1}, {fault.End, fault.endedBy + 1}})
		case fault.Kind.GetTraits().LosesMarker || fault.Kind == plan.FaultStandby:
			boots = append(boots, fault.Start)
		}
		if fault.Kind == plan.FaultClockStep || fault.Kind == plan.FaultClockSlew {
			edges = append(edges, min(max(fault.Start, edges[0]), edges[1]), min(max(fault.End, edges[0]), edges[1]))
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	evidence := t.upstreams.current.intersect(t.responsive.subtract(t.partitioned))
	var largeSteps []time.Duration
	for index, end := range edges[1:] {
		segment := clockSegment{interval{edges[index], end}, m.plan.GetClockError(t.operator, edges[index]), m.plan.GetClockError(t.operator, end-1)}
		if index > 0 && (segment.startError-c.segments[index-1].endError).Abs() > 2*maxDrift {
			largeSteps = append(largeSteps, segment.start)
		}
		c.segments = append(c.segments, segment)
		// The margin covers the rounding of the rate.
		c.beyondDrift = mergeIntervals(c.beyondDrift, intervalSet{segment.interval}.subtract(intervalSet{segment.findPeriodWithin(maxDrift + time.Millisecond)}))
	}
	evidence = evidence.subtract(mergeIntervals(c.beyondDrift, c.stepping))
	c.wrong = c.beyondDrift
	for _, step := range largeSteps {
		c.wrong = mergeIntervals(c.wrong, []interval{{step, m.findSettledAt(t, evidence, step)}})
	}
	for _, boot := range boots {
		start := t.runs[min(findSpan(t.runs, boot-1)+1, len(t.runs)):]
		if len(start) > 0 {
			c.unaccepted = mergeIntervals(c.unaccepted, []interval{{start[0].start, m.findSettledAt(t, evidence, start[0].start)}})
		}
	}
}

// selectSegments includes a segment that ends at the start of period.
func (c *clockTimeline) selectSegments(period interval) []clockSegment {
	return selectSpans(c.segments, interval{period.start - 1, period.end})
}

// convertWallTime returns bounds on the true time at which the clock showed wallTime, which was read for a duty of slot.
// Around a step it prefers the results that are inside the slot.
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

// getPlainWindow returns the true times at which the wall clock is inside a duty's window, until it first passes the deadline.
func (m *model) getPlainWindow(t *timeline, dutyType duty.Type, slot duty.Slot) (window intervalSet) {
	wall, period := m.getWallWindow(dutyType, slot), m.getSlotInterval(slot)
	for _, segment := range t.clock.selectSegments(period) {
		if max(segment.startError, segment.endError) > m.scenario.Daemon.MaxDrift && t.clock.beyondDrift.covers(segment.interval) {
			continue
		}
		deadline := segment.findTime(wall.end)
		window.extend(interval{max(segment.findTime(wall.start), segment.start, period.start), min(deadline, segment.end, period.end)})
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
	dueError, deadlineError := m.getSourceErrors(slot)
	if m.getWallWindow(dutyType, slot).getLength() <= 0 || len(m.scenario.TimeServers) == 0 {
		return []intervalSet{plain}
	}
	aligned := interval{m.truth.GetDueTime(dutyType, slot), period.end - sources.uncertainty}
	if len(plain) > 0 && !m.canSourcesMoveDeadline(slot) {
		aligned.end = min(aligned.end, plain.getBounds().end)
	}
	if sources.canBeAligned {
		windows = append(windows, intervalSet{aligned})
	}
	// Until its time sources have answered and a head has accepted its clock, every process uses the plain interval.
	if recent := (interval{period.start - m.lease, period.end}); sources.canBePlain || !t.active.covers(recent) ||
		t.clock.stepping.overlaps(recent) || t.clock.unaccepted.overlaps(period) {
		windows = append(windows, plain)
	}
	if dueError > 0 {
		windows = append(windows, mergeIntervals([]interval{{aligned.start + dueError, aligned.end - deadlineError}}))
	}
	return windows
}

// getDueBounds returns the earliest and the latest time at which a duty can be due on an operator's clock.
func (m *model) getDueBounds(t *timeline, dutyType duty.Type, slot duty.Slot) interval {
	bounds, period := interval{infinity, -infinity}, m.getSlotInterval(slot)
	if idealTime := m.truth.GetDueTime(dutyType, slot); len(m.scenario.TimeServers) > 0 {
		dueError, _ := m.getSourceErrors(slot)
		dueError += m.timeSources.uncertainty + m.timeSources.holdoverError
		bounds = interval{idealTime - dueError, idealTime + dueError}
	}
	for _, segment := range t.clock.selectSegments(interval{period.start - m.delays.start, period.end}) {
		dueTime := segment.findTime(m.getWallWindow(dutyType, slot).start)
		bounds = interval{min(bounds.start, dueTime), max(bounds.end, dueTime)}
	}
	return bounds
}
