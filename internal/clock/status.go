package clock

import (
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// GetStatus describes the clock as of the last Read.
func (e *Estimator) GetStatus() duty.ClockStatus {
	reading := e.reading
	status := duty.ClockStatus{
		Wall:               reading.Wall,
		Estimate:           reading.Estimate,
		Earliest:           reading.Earliest,
		Latest:             reading.Latest,
		OffsetSeconds:      reading.Estimate.Sub(reading.Wall).Seconds(),
		UncertaintySeconds: max(reading.Estimate.Sub(reading.Earliest), reading.Latest.Sub(reading.Estimate)).Seconds(),
		Confirmed:          reading.Confirmed,
		Synchronized:       e.synchronized,
		Problem:            e.describeClockProblem(),
	}
	majority := e.sources.intersectBounds(reading.Monotonic, (*source).getBounds)
	for index := range e.sources.members {
		status.Sources = append(status.Sources, e.getSourceStatus(&e.sources.members[index], majority))
	}
	if status.Problem == "" {
		status.Problem = e.describeSourceProblem(status.Sources, majority)
	}
	return status
}

func (e *Estimator) getSourceStatus(s *source, majority interval) duty.TimeSourceStatus {
	status := duty.TimeSourceStatus{Name: s.name, State: duty.TimeSourcePending}
	if s.lastError != nil {
		status.State, status.Error = duty.TimeSourceUnavailable, s.lastError.Error()
	}
	now := e.reading.Monotonic
	bounds := s.getNominalBounds(now)
	if bounds.isEmpty() {
		return status
	}
	status.State = duty.TimeSourceRejected
	if e.synchronized && s.getBounds(now).overlaps(majority) {
		status.State = duty.TimeSourceSelected
	}
	status.OffsetSeconds = (bounds.getMidpoint() - e.set.getWall().offset).Seconds()
	status.UncertaintySeconds = bounds.getWidth().Seconds() / 2
	status.AgeSeconds = (now - s.combined.measuredAt).Seconds()
	return status
}

// describeClockProblem returns a text that is constant while the fault lasts, so that callers can log its changes.
func (e *Estimator) describeClockProblem() string {
	acceptedCount, wall := e.set.countAccepted(), e.set.getWall()
	step := (wall.offset - e.set.getReference().offset).Round(stepTolerance)
	now := e.reading.Monotonic
	switch {
	case e.reading.Contradicted:
		return fmt.Sprintf("the upstreams' current slot contradicts the wall clock by more than max-drift %s; nothing fires until they agree", e.set.maxDrift)
	case acceptedCount > 1:
		return fmt.Sprintf("the wall clock stepped by %s; the interval spans both clocks until slot checks reject one", step)
	case acceptedCount == 1 && !wall.accepted:
		return fmt.Sprintf("slot checks rejected a wall clock step of %s; running on the monotonic clock until the wall clock is corrected", step)
	case acceptedCount == 1 && e.votes.isDisputed(&e.set, now, (*upstreamClock).getCorroboratedBounds):
		return "most responding upstreams report a slot that contradicts the wall clock"
	}
	return ""
}

func (e *Estimator) describeSourceProblem(sources []duty.TimeSourceStatus, majority interval) string {
	isPending := func(status duty.TimeSourceStatus) bool { return status.State == duty.TimeSourcePending }
	switch {
	case len(sources) == 0 || e.synchronized || slices.ContainsFunc(sources, isPending):
		return ""
	case majority.isEmpty():
		return fmt.Sprintf("no majority of the %d time sources agrees; using the wall clock with max-drift %s", len(sources), e.set.maxDrift)
	}
	return fmt.Sprintf("the time sources differ from the wall clock by more than max-drift %s and are ignored", e.set.maxDrift)
}
