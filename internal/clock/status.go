package clock

import (
	"cmp"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// These are the reasons why nothing may fire. All but pendingReason make the wall clock suspect.
const (
	pendingReason    = "the first answers are pending"
	earlyHeadsReason = "the clock is slow: the heads of most beacon nodes arrived over 1s before their slots; " +
		"nothing fires until that ends"
	datesFarBehindReason = "no head is current on the wall clock, and the Date headers of most beacon nodes are over " +
		"two slots behind it; nothing fires until the wall clock or the beacon nodes' clocks are corrected"
	unprovenTimeReason = "no head is current on the wall clock, which precedes the last commit or is over two epochs " +
		"after it and the newest head; nothing fires until it is corrected, a block arrives or time-sources confirm it"
	wideIntervalReason = laggingDatesCause + unionConsequence

	laggingDatesCause = "the Date headers of most beacon nodes have been behind the wall clock since the boot; "
	unionConsequence  = "the interval spans both clocks, and duties outside the window of either are missed, " +
		"until the wall clock or the beacon nodes' clocks are corrected"
)

// GetStatus describes the clock as of the last Read. Its texts are constant while a fault lasts, so that callers can
// log their changes.
func (e *Estimator) GetStatus() duty.ClockStatus {
	r := &e.reading
	agreed := e.getAgreedBounds()
	status := duty.ClockStatus{
		Wall: r.Wall, Estimate: r.Estimate, Earliest: r.Earliest, Latest: r.Latest,
		OffsetSeconds:      r.Estimate.Sub(r.Wall).Seconds(),
		UncertaintySeconds: max(r.Estimate.Sub(r.Earliest), r.Latest.Sub(r.Estimate)).Seconds(),
		MarginSeconds:      r.Estimate.Sub(r.Earliest).Seconds(),
		State:              e.getStateName(), Confirmed: r.CanFire(), Synchronized: !agreed.isEmpty(),
		Suspect: e.describeClockFault(),
	}
	if status.Synchronized {
		status.UncertaintySeconds = max(r.Estimate.Sub(r.Earliest),
			min(r.Latest.Sub(r.Estimate), e.getTime(agreed.upper).Sub(r.Estimate))).Seconds()
	}
	for index := range e.sources.members {
		status.Sources = append(status.Sources, e.getSourceStatus(&e.sources.members[index], agreed))
	}
	isPending := func(source duty.TimeSourceStatus) bool { return source.State == duty.TimeSourcePending }
	if len(status.Sources) > 0 && !status.Synchronized && !slices.ContainsFunc(status.Sources, isPending) {
		status.Problem = fmt.Sprintf(
			"no majority of the %d time sources answers and agrees; using the wall clock with max-drift %s",
			len(status.Sources),
			e.config.MaxDrift,
		)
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
	status.State = duty.TimeSourceRejected
	if bounds.overlaps(agreed) {
		status.State = duty.TimeSourceSelected
	}
	status.OffsetSeconds = (bounds.getMidpoint() - e.wallOffset).Seconds()
	status.UncertaintySeconds = bounds.getWidth().Seconds() / 2
	status.AgeSeconds = e.reading.Counter.Sub(s.combined.measuredAt).Seconds()
	if s.update.Kernel != nil {
		status.AgeSeconds = e.reading.Counter.Sub(s.update.Counter).Seconds()
	}
	return status
}

func (e *Estimator) getStateName() string {
	switch {
	case e.isInHoldover:
		return "spanning"
	case e.record.State == Accepted:
		return "accepted"
	}
	return "provisional"
}

func (e *Estimator) describeClockFault() string {
	s, wall, now := &e.upstreams, e.getWallBounds(), e.reading.Counter
	dateCount := s.countMembers(func(u *upstream) bool { return !u.date.isEmpty() })
	fittingCount := s.countMembers(func(u *upstream) bool { return s.getDateBounds(u, now).overlaps(wall) })
	majority := e.sources.getMajorityBounds(now)
	switch {
	case e.isInHoldover && e.unconfirmedReason != earlyHeadsReason:
		return "the wall clock moved by over twice max-drift; " + unionConsequence
	case e.unconfirmedReason != "" && e.unconfirmedReason != pendingReason:
		return e.unconfirmedReason
	case e.coversDateHeaders():
		return wideIntervalReason
	case isMajority(dateCount-fittingCount, dateCount):
		return fmt.Sprintf("the Date headers of most beacon nodes differ from the clock by over %s: "+
			"their clocks or this host's are wrong", e.config.MaxDrift+s.maxDrift)
	case !majority.isEmpty() && !majority.overlaps(wall):
		return fmt.Sprintf("the time sources differ from the wall clock by more than max-drift %s and are ignored",
			e.config.MaxDrift)
	}
	return ""
}
