package chainview

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

// recordCatchUp must be called before v moves to head, and for a header that repeats head. The upstream did not have
// that block before earliestImport. If that is over AnswerTimeout after the end of the block's slot, the upstream is
// catching up. An old head after a start or an outage can be the beginning of that.
func (s *Views) recordCatchUp(v *view, head *Head, earliestImport clock.Instant) {
	if head.Slot+1 >= s.slot {
		v.caughtUpAt = 0
		return
	}
	latestSlotEnd := s.now.Add(-time.Duration(min(s.slot-head.Slot-1, maxImportCount)) * s.spec.SlotDuration)
	switch {
	case v.headObservedAt != 0 && head.Slot > v.head.Slot && earliestImport > latestSlotEnd.Add(AnswerTimeout):
		v.caughtUpAt = s.now.Add(s.GetLeaseDuration())
	case v.headObservedAt <= v.probeFailedAt &&
		(head.Slot+OutOfSyncSlots <= s.slot || v.headObservedAt < min(v.streamChangedAt, v.probeFailedAt)),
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
