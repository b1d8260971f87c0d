package chainview

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// noteCatchUp precedes a move of v to head, or a header that repeats head. The upstream did not have that block before earliestImport.
// One that imports a block slots late is catching up. An old head after a start or an outage can be the beginning of that.
func (s *Views) noteCatchUp(v *view, head *Head, earliestImport clock.Instant) {
	if head.Slot+1 >= s.slot {
		v.caughtUpAt = 0
		return
	}
	latestSlotEnd := s.now.Add(-time.Duration(min(s.slot-head.Slot-1, maxImportCount)) * s.spec.SlotDuration)
	switch {
	case v.headObservedAt != 0 && head.Slot > v.head.Slot && earliestImport > latestSlotEnd.Add(AnswerTimeout):
		v.caughtUpAt = s.now.Add(s.GetLeaseDuration())
	case v.headObservedAt <= v.probeFailedAt && (head.Slot+LagLimit <= s.slot || v.headObservedAt < min(v.streamChangedAt, v.probeFailedAt)),
		v.headObservedAt != 0 && v.headObservedAt.Add(s.GetLeaseDuration()+AnswerTimeout) < s.now:
		v.caughtUpAt = max(v.caughtUpAt, s.now.Add(AnswerTimeout))
	}
}

func (s *Views) isCatchingUp(v *view, e *evidence) bool {
	return !e.isFinal && v.head.Slot < s.spec.FirstSlot(e.boundary) && v.headObservedAt < v.caughtUpAt
}

// getCatchUpProbeTime returns when a header must show whether the view still catches up, or clock.Never.
func (s *Views) getCatchUpProbeTime(v *view, e *evidence) clock.Instant {
	if !s.isCatchingUp(v, e) {
		return clock.Never
	}
	return min(v.caughtUpAt, v.headObservedAt.Add(AnswerTimeout))
}

// SetStreamOpen records whether the upstream's stream is open. A restart can hide in a reconnect that takes over propagationTime.
func (s *Views) SetStreamOpen(upstream int, isOpen bool) {
	v := &s.views[upstream]
	if v.isStreamOpen {
		v.streamOpenUntil = s.now
	} else if s.now > v.streamOpenUntil.Add(propagationTime) {
		v.streamLostAt = s.now
	}
	v.isStreamOpen = isOpen
}

// noteMoveBack precedes a move of v to a header in headSlot. A restart behind would have closed the stream, or failed or delayed a probe.
func (s *Views) noteMoveBack(v *view, headSlot duty.Slot) {
	isSameProcess := v.isStreamOpen && max(v.streamLostAt, v.probeFailedAt, v.probeRefusedAt, s.now.Add(-s.GetLeaseDuration())) < v.headObservedAt
	for index := range v.evidence {
		e := &v.evidence[index]
		if firstSlot := s.spec.FirstSlot(e.boundary); isSameProcess && e.isFinal && headSlot < firstSlot && firstSlot <= v.head.Slot {
			e.hasMovedBack = true
		}
	}
}

// hasRegressed reports whether the head has moved back without a restart, and the responses have contradicted the root of e since.
// If they did so before the stream's last event, they come from an endpoint that lags.
func (v *view) hasRegressed(e *evidence) bool {
	return e.hasMovedBack && e.servedRoot != e.root && e.servedSince > v.announcedAt && e.agreeingCount >= minAgreeingCount
}
