package deterministic

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

// subscriber is a client that resumes by cursor after each restart. It checks P1 on what it receives.
type subscriber struct {
	*operator
	// cursor is nil while disconnected.
	cursor *eventlog.Cursor
	lastID duty.EventID
	// slotIDs holds the duty events received in the slot of lastID.
	slotIDs []duty.EventID
}

// scheduleSlowRead lets the slow subscriber fall behind by up to 1.5 times the retention.
func (o *operator) scheduleSlowRead() {
	o.scheduleAfter(o.random.drawLogDuration(100*time.Millisecond, 3*retentionSlots/2*o.getSlotDuration()), func() {
		if o.isResponsive() {
			o.slowSubscriber.readEvents()
		}
		o.scheduleSlowRead()
	})
}

func (o *operator) isResponsive() bool { return o.process != nil && !o.process.isPaused }

func (s *subscriber) readEvents() {
	var err error
	if s.cursor == nil {
		s.cursor, err = s.process.log.Subscribe(duty.SubscribeOptions{Cursor: s.lastID})
	}
	for found := true; found && err == nil && s.err == nil; {
		var event duty.Event
		if event, found, err = s.cursor.Poll(); found {
			s.checkEvent(&event)
			s.lastID = event.ID
		}
	}
	if err != nil && !errors.Is(err, duty.ErrStoreRead) { // The next poll repeats a failed read.
		s.reportViolation("P1 subscription ended", "%v", err)
	}
}

func (s *subscriber) checkEvent(event *duty.Event) {
	if event.Kind == duty.SlotEvent {
		s.checkSlotEvent(event)
		s.slotIDs = s.slotIDs[:0]
		return
	}
	if s.lastID.IsZero() || event.Slot != s.lastID.Slot || slices.Contains(s.slotIDs, event.ID) {
		s.reportViolation("P1 duty order", "event %s is repeated or out of order after %s", event.ID, s.lastID)
	}
	s.slotIDs = append(s.slotIDs, event.ID)
	s.process.checkDelivered(event, s == &s.fastSubscriber)
}

func (s *subscriber) checkSlotEvent(event *duty.Event) {
	if !s.lastID.IsZero() && event.Slot != s.lastID.Slot+1 {
		s.reportViolation("P1 slot order", "slot %d follows slot %d", event.Slot, s.lastID.Slot)
	}
	delay := s.now.Sub(s.chain.GetSlotStart(event.Slot))
	isValid := event.Status == duty.OnTime && delay <= 2*MaxDrift+duty.LateThreshold+s.process.getExcessUncertainty() ||
		event.Status == duty.Late && delay < s.getSlotDuration() ||
		event.Status == duty.Missed && event.Reason != ""
	if delay < 0 || !isValid {
		s.reportViolation("P1 slot status", "slot %d has status %q, %s after its start", event.Slot, event.Status, delay)
	}
}
