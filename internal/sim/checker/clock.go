package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

const (
	// sourceUncertainty is the uncertainty of a time source's interval beyond its configured error and round trip.
	sourceUncertainty = 20 * time.Millisecond
	// maxPollInterval is the longest time for which a wrong answer stays in use: NTP's default, 2^10 s.
	maxPollInterval = 1024 * time.Second
	// keptClockRatePPM is the rate at which the interval of the last accepted clock widens.
	keptClockRatePPM = 200
	// maxClockRecordAge is the age that the record of the accepted clock can have when its process stops.
	maxClockRecordAge = time.Minute
	// minUpstreamDrift is the error that an upstream's clock may have even if max-drift is smaller.
	minUpstreamDrift = 500 * time.Millisecond
)

// timeSourceModel says which clock intervals the operators can have. With faults of time servers they can have both.
type timeSourceModel struct {
	// canBePlain stands for the wall clock ± max-drift, and canBeAligned for true time ± uncertainty.
	canBePlain, canBeAligned bool
	uncertainty              time.Duration
	// During misled, a majority of wrong sources can have moved the interval by up to maxError. No operator can tell
	// that from correct sources and another wall clock error.
	misled   intervalSet
	maxError time.Duration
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
		sources.canBePlain = sources.canBePlain || server.LossProbability > 0 || len(p.ListFaults(plan.TargetTimeServer, index)) > 0
		if server.Error.Abs() <= sourceUncertainty {
			correctCount++
			sources.uncertainty = max(sources.uncertainty, sourceUncertainty+server.Error.Abs()+server.RequestDelay+server.ResponseDelay)
		}
		for position, end := range edges[1:] {
			period, state := interval{edges[position], end + maxPollInterval}, p.GetTimeServer(index, edges[position])
			// A larger error is outside the interval of every wall clock within max-drift, so the operator can reject it.
			isWrong, isSilent := state.Error.Abs() > sourceUncertainty, state.LossProbability == 1 || state.Error.Abs() > maxStep+sourceUncertainty
			sources.silent.addIf(isSilent, period)
			wrong[index].addIf(isWrong && !isSilent || isSilent && wrong[index].contains(period.start), period)
			if isWrong && !isSilent {
				sources.maxError = min(max(sources.maxError, state.Error.Abs()+sourceUncertainty), maxStep)
			}
		}
	}
	sources.misled, sources.canBeAligned = findMajority(wrong), 2*correctCount > len(wrong)
	sources.canBePlain = sources.canBePlain || !sources.canBeAligned
	return sources
}

// getSourceError returns by how much wrong time sources can advance or delay a due time of slot.
func (m *model) getSourceError(slot duty.Slot) time.Duration {
	if !m.timeSources.misled.overlaps(m.getSlotInterval(slot)) {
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
	return m.truth.GetOffset(lastType, epoch)+2*m.scenario.Daemon.MaxDrift+minActionTime > m.scenario.Chain.SlotDuration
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
	// kept holds, after each step of over twice max-drift, the clock before it, until the wall clock is inside its interval.
	kept []clockSegment
	// beyondDrift is when its error exceeds max-drift. wrong also lasts, after a step of over twice max-drift, until a
	// current head has accepted the clock, and after a correction while most upstreams keep the former error.
	beyondDrift, wrong intervalSet
	// unaccepted runs from a boot until a current head has accepted the clock.
	unaccepted intervalSet
	// spanningDates is when slow Date headers since a boot can delay slots and duties, or make them miss their deadline.
	spanningDates intervalSet
	// maxDateLag is the greatest delay that a span of the Date headers can cause.
	maxDateLag time.Duration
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
	for index, end := range edges[1:] {
		segment := clockSegment{interval{edges[index], end}, m.plan.GetClockError(t.operator, edges[index]), m.plan.GetClockError(t.operator, end-1)}
		c.segments = append(c.segments, segment)
		// The margin covers the rounding of the rate.
		c.beyondDrift = mergeIntervals(c.beyondDrift, intervalSet{segment.interval}.subtract(intervalSet{segment.findPeriodWithin(maxDrift + baseTolerance/2)}))
	}
	evidence := t.upstreams.current.intersect(t.responsive.subtract(t.partitioned))
	var disputed intervalSet
	for _, period := range c.beyondDrift {
		// A correction against the Date of most upstreams cannot be told from a wrong step of a right clock. Duties
		// can be missed then, but must not fire outside their slot.
		// A Date fits a clock within both drifts, its truncation to seconds and the request's latency.
		maxError := max(m.plan.GetClockError(t.operator, period.start).Abs(), m.plan.GetClockError(t.operator, period.end-1).Abs()) + 2*maxDrift + time.Second + m.plan.RequestBound
		if shared := findMajority(t.upstreams.selectPeriods(func(state *upstreamState) bool {
			return state.ClockError.Abs() > maxDrift && state.ClockError.Abs() <= maxError && (state.ClockError > 0) == (m.plan.GetClockError(t.operator, period.end-1) > 0)
		})); shared.contains(period.end - 1) {
			disputed = mergeIntervals(disputed, []interval{{period.end, m.findSettledAt(t, evidence, shared.findNextEdge(period.end-1))}})
		}
	}
	c.wrong = mergeIntervals(c.beyondDrift, disputed)
	evidence = evidence.subtract(mergeIntervals(c.wrong, c.stepping))
	for index, segment := range c.segments[1:] {
		if keptError := c.segments[index].endError; (segment.startError - keptError).Abs() > 2*maxDrift {
			c.wrong = mergeIntervals(c.wrong, []interval{{segment.start, m.findSettledAt(t, evidence, segment.start)}})
			// A primary meets a step during its standby when it returns.
			for _, fault := range t.faults {
				c.wrong.addIf(fault.Kind == plan.FaultStandby && fault.IsActive(segment.start), interval{fault.End, m.findSettledAt(t, evidence, fault.End)})
			}
			var inside intervalSet
			for _, later := range c.segments[index+1:] {
				inside.extend(clockSegment{later.interval, later.startError - keptError, later.endError - keptError}.findPeriodWithin(maxDrift))
			}
			if keptError.Abs() <= maxDrift+baseTolerance {
				c.kept = append(c.kept, clockSegment{interval{segment.start, inside.findNextEdge(-infinity)}, keptError, keptError})
			}
		}
	}
	for _, boot := range boots {
		start := t.runs[min(findSpan(t.runs, boot-1)+1, len(t.runs)):]
		if len(start) > 0 {
			unaccepted := interval{start[0].start, m.findSettledAt(t, evidence, start[0].start)}
			c.unaccepted = mergeIntervals(c.unaccepted, []interval{unaccepted})
			for _, period := range m.findSlowDatePeriods(t, unaccepted.start).selectOverlapping(unaccepted) {
				c.spanningDates = mergeIntervals(c.spanningDates, []interval{{max(period.start, unaccepted.start), m.findSettledAt(t, evidence, period.end)}})
				c.maxDateLag = max(c.maxDateLag, m.getDateLag(t, period))
			}
		}
	}
}

// getDateLag returns by how much the earliest time that a Date header of period allows can precede the operator's wall clock.
func (m *model) getDateLag(t *timeline, period interval) time.Duration {
	var upstreamLag, operatorLead time.Duration
	for _, member := range t.upstreams.members {
		for _, state := range selectSpans(member.states, period) {
			upstreamLag = max(upstreamLag, -state.ClockError)
		}
	}
	for _, segment := range t.clock.selectSegments(period) {
		operatorLead = max(operatorLead, segment.startError, segment.endError)
	}
	// A Date is truncated to seconds, and as old as its request.
	return upstreamLag + operatorLead + time.Second + m.plan.RequestBound
}

// getDateDelay returns the part of window in which a span of the Date headers can hold a duty.
func (c *clockTimeline) getDateDelay(window intervalSet) intervalSet {
	if len(window) == 0 {
		return nil
	}
	return c.spanningDates.intersect(intervalSet{{window[0].start, window[0].start + c.maxDateLag}})
}

// findSlowDatePeriods returns when more upstreams have a Date that excludes the clock of a boot as fast than are fit without
// one. No operator can tell their slow clocks from a fast one of its own, whose early firings a successor would repeat.
func (m *model) findSlowDatePeriods(t *timeline, bootedAt time.Duration) intervalSet {
	limit := m.plan.GetClockError(t.operator, bootedAt) - m.scenario.Daemon.MaxDrift - max(m.scenario.Daemon.MaxDrift, minUpstreamDrift)
	// An earlier Date rejects the clock or counts as a cache's. It is truncated to seconds, and as old as its request.
	floor := limit - 2*m.scenario.Chain.SlotDuration - 3*time.Second - time.Second - m.plan.RequestBound
	// A slow Date has two votes, any other fit member none, and an unfit one has one.
	var votes []intervalSet
	for index, slow := range t.upstreams.selectPeriods(func(state *upstreamState) bool {
		return state.HasFault(beacontest.FaultWrongClock) && state.ClockError < limit && state.ClockError >= floor
	}) {
		member := t.upstreams.members[index]
		if !member.sendsDate {
			slow = nil
		}
		votes = append(votes, slow, intervalSet{{-infinity, infinity}}.subtract(member.fit.subtract(slow)))
	}
	return findMajority(votes)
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
	if m.getWallWindow(dutyType, slot).getLength() <= 0 || len(m.scenario.TimeServers) == 0 {
		return []intervalSet{plain}
	}
	aligned := interval{m.truth.GetDueTime(dutyType, slot), period.end - sources.uncertainty}
	misled := interval{aligned.start + m.getSourceError(slot), aligned.end}
	if len(plain) > 0 {
		// A clock fault that ends the plain window is no deadline: it interrupts the aligned one.
		if deadline := plain.getBounds().end; !t.clock.beyondDrift.contains(deadline) {
			aligned.end = min(aligned.end, deadline)
		}
		if misled.end = aligned.end; m.isTooShortForSources(slot) {
			aligned.start, misled.start = min(aligned.start, plain.getBounds().start), min(misled.start, plain.getBounds().start)
		}
	}
	if sources.canBeAligned {
		windows = append(windows, intervalSet{aligned})
	}
	// Until its time sources have answered and a head has accepted its clock, every process uses the plain interval.
	if recent := (interval{period.start - m.lease, period.end}); sources.canBePlain || !t.active.covers(recent) ||
		t.clock.stepping.overlaps(recent) || t.clock.unaccepted.overlaps(period) {
		windows = append(windows, plain)
	}
	if m.getSourceError(slot) > 0 {
		windows = append(windows, mergeIntervals([]interval{misled}))
	}
	return windows
}

// getDueBounds returns the earliest and the latest time at which a duty can be due on an operator's clock.
func (m *model) getDueBounds(t *timeline, dutyType duty.Type, slot duty.Slot) interval {
	bounds, period := interval{infinity, -infinity}, m.getSlotInterval(slot)
	if idealTime := m.truth.GetDueTime(dutyType, slot); len(m.scenario.TimeServers) > 0 {
		dueError := m.getSourceError(slot)
		silentSince := max(m.timeSources.silent.findStart(period.end), m.scenario.GetLaunchTime())
		dueError += m.timeSources.uncertainty + plan.Clock{RatePPM: m.scenario.Clocks.MaxRatePPM}.GetErrorAfter(max(period.end-silentSince, 0))
		bounds = interval{idealTime - dueError, idealTime + dueError}
	}
	for _, segment := range t.clock.selectSegments(interval{period.start - m.delays.start, period.end}) {
		dueTime := segment.findTime(m.getWallWindow(dutyType, slot).start)
		bounds = interval{min(bounds.start, dueTime), max(bounds.end, dueTime)}
	}
	for _, kept := range t.clock.kept {
		if dueTime := m.getWallWindow(dutyType, slot).start - kept.startError; kept.overlaps(period) {
			validAt := kept.start
			if slices.ContainsFunc(t.runs, func(run interval) bool { return kept.start < run.start && run.start < period.end }) {
				validAt -= maxClockRecordAge // A later process continues the clock from its record.
			}
			margin := plan.Clock{RatePPM: keptClockRatePPM}.GetErrorAfter(period.end - validAt)
			bounds = interval{min(bounds.start, dueTime-margin), max(bounds.end, dueTime+margin)}
		}
	}
	return bounds
}
