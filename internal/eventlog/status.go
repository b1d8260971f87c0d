package eventlog

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// setDeliveryStatus sets the event's Deadline and Status as of reading. A slot event arrives with status Missed.
// A slot before the head slot has ended whatever the clock says, so a backward step cannot revive its duties.
func setDeliveryStatus(event *duty.Event, reading *clock.Reading, isHeadSlot bool) {
	event.Deadline = reading.GetDeadline(event.SlotEnd)
	isOpen := isHeadSlot && reading.Latest.Before(event.SlotEnd)
	switch {
	case event.Kind == duty.SlotEvent && isOpen:
		event.Status, event.Reason = duty.Late, ""
		if reading.Confirmed && reading.Earliest.Sub(event.SlotStart) <= duty.LateThreshold {
			event.Status = duty.OnTime
		}
	case event.Status == duty.Fired && !isOpen:
		event.Status = duty.Expired
	}
}
