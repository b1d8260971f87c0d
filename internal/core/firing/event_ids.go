package firing

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Events are published in the order of their IDs, and a record keeps the ID that it was saved under. A record that is
// saved ahead therefore takes a sequence number that follows everything that can be published before its due time.
const (
	// sequencesPerType is the size of each type's range. The ranges are in the order of the due times.
	sequencesPerType = 1 << 24
	// sequencesPerAheadRecord leaves numbers below each such record for the misses that are published while it waits.
	sequencesPerAheadRecord = 1 << 16
)

// allocateEventID returns the ID of an event that follows those of the cursor's slot that have been published.
func (f *Firer) allocateEventID() duty.EventID {
	f.cursor.sequence++
	return duty.EventID{Slot: f.cursor.slot, Incarnation: f.cursor.incarnation, Sequence: f.cursor.sequence}
}

// allocateAheadID returns the ID of a record that is saved ahead. slot is the cursor's slot or the next one.
func (f *Firer) allocateAheadID(dutyType duty.Type, slot duty.Slot) duty.EventID {
	id := duty.EventID{Slot: slot, Incarnation: f.cursor.incarnation, Sequence: sequencesPerAheadRecord}
	for other := range duty.TypeCount {
		if order := f.getIdealTime(other, slot).Compare(f.getIdealTime(dutyType, slot)); order < 0 || order == 0 && other < dutyType {
			id.Sequence += sequencesPerType
		}
	}
	if slot == f.cursor.slot {
		id.Sequence = max(id.Sequence, (f.cursor.sequence/sequencesPerAheadRecord+2)*sequencesPerAheadRecord)
	}
	for slices.Contains(f.cursor.aheadIDs, id) {
		id.Sequence += sequencesPerAheadRecord
	}
	f.cursor.aheadIDs = append(f.cursor.aheadIDs, id)
	return id
}
