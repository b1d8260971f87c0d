package eventlog

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
)

// Delivery is an event as one subscriber receives it.
type Delivery struct {
	Event duty.Event
	// IsReplayed is true if the event's slot has left memory, so that its delivery is not urgent.
	IsReplayed bool
	// HasSameHeader is true if Event differs from the previous delivery of this batch only in its ID, Validators and
	// Definitions.
	HasSameHeader bool
	// OmitsHeader is HasSameHeader in a compact stream.
	OmitsHeader bool
	// NoticeNumber is 0, or that of the upcoming notice with the rows that Event lacks. See package rowreference.
	NoticeNumber uint64
	// sharedRows is set if Event has all of its validators and definitions.
	sharedRows *record.Rows
	// slotRecords is set in a slot event, and holds the records that its slot has so far.
	slotRecords []record.Record
}

// GetSharedJSONSuffix returns the immutable output of Event.AppendJSONSuffix that all subscribers share, or nil if
// the event was filtered or has no definitions.
func (d *Delivery) GetSharedJSONSuffix() []byte {
	if d.sharedRows == nil {
		return nil
	}
	return getJSONSuffix(d.sharedRows)
}

func getJSONSuffix(rows *record.Rows) []byte {
	return rows.JSONEncoding.GetBytes(func() []byte {
		event := duty.Event{Kind: duty.DutyEvent, Validators: rows.Validators, Definitions: rows.Definitions}
		return event.AppendJSONSuffix(nil)
	})
}

// removeAnnouncedRows must be called for each upcoming notice.
func (c *Cursor) removeAnnouncedRows(delivery *Delivery) {
	if c.references == nil {
		return
	}
	delivery.NoticeNumber = c.references.RemoveRows(&delivery.Event)
	if delivery.NoticeNumber != 0 {
		delivery.sharedRows = nil
	}
}

// setDeliveryStatus sets the event's Deadline and Status as of reading. A slot event arrives with status Missed.
// A slot before the head slot has ended whatever the clock says, so a backward step cannot make its duties valid again.
func setDeliveryStatus(event *duty.Event, reading *clock.Reading, isHeadSlot bool) {
	event.Deadline = reading.GetDeadline(event.SlotEnd)
	isOpen := isHeadSlot && reading.Latest.Before(event.SlotEnd)
	switch {
	case event.Kind == duty.SlotEvent && isOpen:
		event.Status, event.Reason = duty.Late, ""
		if reading.Confirmed && reading.Earliest.Sub(event.SlotStart)+reading.EarliestLag <= duty.LateThreshold {
			event.Status = duty.OnTime
		}
	case event.Status == duty.Fired && !isOpen:
		event.Status = duty.Expired
	}
}

// ReadClock returns the reading by which a delivery would get its status now. It is unknown before the first Publish.
func (l *Log) ReadClock() (reading clock.Reading, isKnown bool) {
	if l.snapshot.Load() == nil {
		return reading, false
	}
	return l.readClock(), true
}
