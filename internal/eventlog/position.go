package eventlog

import (
	"math"

	"bifrost.internal/dutyd/duty"
)

// position is a cursor's progress through one slot.
type position struct {
	slot duty.Slot
	// awaitsFirstSlot is true if the cursor starts with this process's first slot, which is not known yet.
	awaitsFirstSlot bool
	// lastID is the last event that was delivered or filtered out. It is zero before the slot event.
	lastID duty.EventID
	// retryEnd is the head slot from which a failed read of this slot is not repeated. It is 0 if none has failed.
	retryEnd duty.Slot
	// isLossReported is true once the subscriber has been told that the slot is incomplete.
	isLossReported bool
}

func (l *Log) getStartPosition(options *duty.SubscribeOptions) position {
	current := l.snapshot.Load()
	switch {
	case !options.Cursor.IsZero():
		return position{slot: options.Cursor.Slot, lastID: options.Cursor}
	case options.FromSlot != nil:
		return position{slot: *options.FromSlot}
	case current == nil:
		return position{slot: math.MaxUint64, awaitsFirstSlot: true}
	}
	if reading := l.readClock(); reading.Confirmed {
		return position{slot: max(current.headSlot, l.spec.SlotAt(reading.Estimate))}
	}
	return position{slot: current.headSlot}
}

// precedesEvent reports whether the duty event id, of the same slot, is still to be delivered. An ID from another
// process never hides this process's events: a lost disk and a wrong clock can make an earlier incarnation higher.
func (p *position) precedesEvent(id duty.EventID, ownIncarnation uint64) bool {
	return p.lastID.Compare(id) < 0 || id.Incarnation == ownIncarnation && p.lastID.Incarnation != ownIncarnation
}
