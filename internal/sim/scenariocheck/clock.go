package scenariocheck

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// sourceAllowance is the uncertainty of a time source's interval beyond its configured error and round trip.
const sourceAllowance = 20 * time.Millisecond

// timeSourceModel says which clock intervals the operators can have. With faults of time servers they can have both.
type timeSourceModel struct {
	// canBePlain stands for the wall clock ± max-drift, and canBeAligned for true time ± uncertainty.
	canBePlain, canBeAligned bool
	uncertainty              time.Duration
}

func newTimeSourceModel(plan *scenario.Plan) (sources timeSourceModel) {
	correctCount, hasFault := 0, false
	for index, server := range plan.Scenario.TimeServers {
		hasFault = hasFault || server.LossProbability > 0 || len(plan.ListFaults(scenario.TargetTimeServer, index)) > 0
		if server.Error.Abs() <= sourceAllowance {
			correctCount++
			sources.uncertainty = max(sources.uncertainty, sourceAllowance+server.Error.Abs()+server.RequestDelay+server.ResponseDelay)
		}
	}
	sources.canBeAligned = 2*correctCount > len(plan.Scenario.TimeServers)
	sources.canBePlain = !sources.canBeAligned || hasFault
	return sources
}

// getDriftError returns an operator's clock error without steps.
func (m *model) getDriftError(operator int, instant time.Duration) time.Duration {
	return m.plan.Operators[operator].Clock.GetErrorAfter(instant - m.scenario.GetLaunchTime())
}

func (m *model) isWithinDrift(clockError time.Duration) bool {
	return clockError.Abs() <= m.scenario.Daemon.MaxDrift
}

// getClockError returns an operator's clock error, without the steps that take it beyond max-drift.
func (m *model) getClockError(operator int, instant time.Duration) time.Duration {
	clockError := m.getDriftError(operator, instant)
	for _, step := range m.timelines[operator].clockSteps {
		if step.IsActive(instant) && m.isWithinDrift(clockError+step.Step) {
			clockError += step.Step
		}
	}
	return clockError
}

// listClockErrors returns the errors that an operator's clock can have had in slot.
func (m *model) listClockErrors(operator int, slot duty.Slot) []time.Duration {
	period := m.getSlotInterval(slot)
	clockErrors := []time.Duration{m.getDriftError(operator, (period.start+period.end)/2)}
	for _, step := range m.timelines[operator].clockSteps {
		if period.overlaps(interval{step.Start, step.End + processAllowance}) {
			clockErrors = append(clockErrors, clockErrors[0]+step.Step)
		}
	}
	return clockErrors
}

// convertNodeTime returns bounds on the true time at which an operator's wall clock showed nodeTime, which was read
// for a duty of slot. Around a clock step it prefers the errors that put the reading inside the slot.
func (m *model) convertNodeTime(operator int, slot duty.Slot, nodeTime time.Duration) interval {
	bounds, clockErrors := interval{infinity, -infinity}, m.listClockErrors(operator, slot)
	for _, clockError := range clockErrors {
		if instant := nodeTime - clockError; m.getSlotInterval(slot).overlaps(interval{instant, instant}) {
			bounds = interval{min(bounds.start, instant), max(bounds.end, instant)}
		}
	}
	if bounds.start == infinity {
		return interval{nodeTime - clockErrors[0], nodeTime - clockErrors[0]}
	}
	return bounds
}

func (m *model) getIdealTime(dutyType duty.Type, slot duty.Slot) time.Duration {
	return m.scenario.GetSlotStart(slot) + m.truth.GetOffset(dutyType, m.truth.GetEpoch(slot))
}

// getPlainWindow returns the period from due time to deadline for a clock without time sources.
func (m *model) getPlainWindow(dutyType duty.Type, slot duty.Slot, clockError time.Duration) interval {
	period, maxDrift := m.getSlotInterval(slot), m.scenario.Daemon.MaxDrift
	return interval{max(m.getIdealTime(dutyType, slot), period.start+maxDrift) - clockError, period.end - maxDrift - clockError}
}

// listWindows returns the firing windows that an operator can have. The first starts at the time at which a
// zero-latency scheduler fires.
func (m *model) listWindows(operator int, dutyType duty.Type, slot duty.Slot) (windows []interval) {
	idealTime := m.getIdealTime(dutyType, slot)
	if m.timeSources.canBeAligned {
		windows = append(windows, interval{idealTime, m.getSlotInterval(slot).end - m.timeSources.uncertainty})
	}
	if m.timeSources.canBePlain {
		windows = append(windows, m.getSteppedWindow(operator, dutyType, slot))
	}
	return windows
}

// getSteppedWindow returns the plain window after the clock steps that precede it. True time is within max-drift of the
// clock both before and after such a step, so the later of the two deadlines applies.
func (m *model) getSteppedWindow(operator int, dutyType duty.Type, slot duty.Slot) interval {
	slotStart := m.scenario.GetSlotStart(slot)
	getWindow := func(stepTime time.Duration) interval {
		stepSum := m.getClockError(operator, stepTime) - m.getDriftError(operator, stepTime)
		return m.getPlainWindow(dutyType, slot, m.getDriftError(operator, m.getIdealTime(dutyType, slot))+stepSum)
	}
	window := getWindow(slotStart)
	for _, step := range m.timelines[operator].clockSteps {
		for _, instant := range []time.Duration{step.Start, step.End} {
			if slotStart < instant && instant <= window.start {
				stepped := getWindow(instant)
				window = interval{max(stepped.start, instant), max(stepped.end, window.end)}
			}
		}
	}
	return window
}

// getDueBounds returns the earliest and the latest time at which a duty can be due on an operator's clock.
func (m *model) getDueBounds(operator int, dutyType duty.Type, slot duty.Slot) interval {
	bounds := interval{infinity, -infinity}
	if idealTime := m.getIdealTime(dutyType, slot); m.timeSources.canBeAligned {
		bounds = interval{idealTime - m.timeSources.uncertainty, idealTime + m.timeSources.uncertainty}
	}
	// Until its time sources answer, every process uses the plain interval.
	for _, clockError := range m.listClockErrors(operator, slot) {
		dueTime := m.getPlainWindow(dutyType, slot, clockError).start
		bounds = interval{min(bounds.start, dueTime), max(bounds.end, dueTime)}
	}
	return bounds
}
