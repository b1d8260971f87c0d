package clock

import (
	"cmp"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// GetStatus describes the clock as of the last Read. Its texts are constant while a fault lasts, so that callers can
// log their changes.
func (e *Estimator) GetStatus() duty.ClockStatus {
	r := &e.reading
	agreed := e.getAgreedBounds(e.clockBounds)
	status := duty.ClockStatus{
		Wall: r.Wall, Estimate: r.Estimate, Earliest: r.Earliest, Latest: r.Latest,
		OffsetSeconds:      r.Estimate.Sub(r.Wall).Seconds(),
		UncertaintySeconds: max(r.Estimate.Sub(r.Earliest), r.Latest.Sub(r.Estimate)).Seconds(),
		MarginSeconds:      r.Estimate.Sub(r.Earliest).Seconds(),
		State:              string(e.state), Confirmed: r.Confirmed, Synchronized: !agreed.isEmpty(),
		Suspect: e.describeSuspicion(e.clockBounds),
	}
	if status.Synchronized {
		status.UncertaintySeconds = max(r.Estimate.Sub(r.Earliest), min(r.Latest.Sub(r.Estimate), e.getTime(agreed.upper).Sub(r.Estimate))).Seconds()
	}
	for index := range e.sources.members {
		status.Sources = append(status.Sources, e.getSourceStatus(&e.sources.members[index], agreed))
	}
	isPending := func(source duty.TimeSourceStatus) bool { return source.State == duty.TimeSourcePending }
	if len(status.Sources) > 0 && !status.Synchronized && !slices.ContainsFunc(status.Sources, isPending) {
		status.Problem = fmt.Sprintf("no majority of the %d time sources answers and agrees; using the wall clock with max-drift %s", len(status.Sources), e.config.MaxDrift)
	}
	status.Problem = cmp.Or(status.Suspect, status.Problem)
	return status
}

func (e *Estimator) getSourceStatus(s *source, agreed interval) duty.TimeSourceStatus {
	status := duty.TimeSourceStatus{Name: s.name, State: duty.TimeSourcePending}
	if s.lastError != nil {
		status.State, status.Error = duty.TimeSourceUnavailable, s.lastError.Error()
	}
	bounds := s.getBounds(e.reading.Counter)
	if bounds.isEmpty() {
		return status
	}
	if status.State = duty.TimeSourceRejected; bounds.overlaps(agreed) {
		status.State = duty.TimeSourceSelected
	}
	status.OffsetSeconds, status.UncertaintySeconds = (bounds.getMidpoint() - e.wallOffset).Seconds(), bounds.getWidth().Seconds()/2
	if status.AgeSeconds = e.reading.Counter.Sub(s.combined.measuredAt).Seconds(); s.update.Kernel != nil {
		status.AgeSeconds = e.reading.Counter.Sub(s.update.Counter).Seconds()
	}
	return status
}

func (e *Estimator) describeSuspicion(clockBounds interval) string {
	now := e.reading.Counter
	majority := e.sources.getMajorityBounds(now)
	switch {
	case e.heads.spec != nil && e.isProvenSlow():
		return "the clock is slow: the heads of most beacon nodes arrived over 1s before their slots; nothing fires until that ends"
	case e.state == spanning || e.state == wallSelected && e.isAmbiguous():
		return "the wall clock moved by over twice max-drift; the interval spans both clocks until a beacon node's current head selects one"
	case e.isAmbiguous():
		return "the Date headers contradict a step of the wall clock, but no head does; the interval spans both clocks, and duties outside the window of either are missed, until the wall clock or the beacon nodes' clocks are corrected"
	case e.state == keptSelected:
		return "the beacon nodes contradict a step of the wall clock; running on the clock from before it until the wall clock is corrected"
	case e.state == provisional && e.heads.countAnswering() > 0 && !e.isPlausible():
		return "no head is current on the wall clock, and the last commit, the newest head or the Date headers do not fit it; nothing fires until the clock is corrected or a beacon node has synced"
	case e.isSpanningDates():
		return "the Date headers of most beacon nodes have been behind the wall clock since the boot; the interval spans both clocks, and duties outside the window of either are missed, until the wall clock or the beacon nodes' clocks are corrected"
	case e.heads.areMostDatesOff(clockBounds, now):
		return fmt.Sprintf("the Date headers of most beacon nodes differ from the clock by over %s: their clocks or this host's are wrong", e.config.MaxDrift+e.heads.upstreamDrift)
	case !majority.isEmpty() && !majority.overlaps(clockBounds):
		return fmt.Sprintf("the time sources differ from the wall clock by more than max-drift %s and are ignored", e.config.MaxDrift)
	}
	return ""
}
