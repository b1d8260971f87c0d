package firing

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Events are published in the order of their IDs, and only under the ID that they were last saved with. A record that
// is saved ahead therefore takes a sequence number that follows everything that can be published before its due time.
const (
	// sequencesPerType is the size of each type's range. The ranges are in the order of the due times.
	sequencesPerType = 1 << 24
	// sequencesPerAheadRecord leaves numbers below each such record for the misses that are published while it waits.
	sequencesPerAheadRecord = 1 << 16
	// ticksPerSlot is the resolution of the time in the other IDs, which stay below sequencesPerAheadRecord.
	ticksPerSlot = 1 << 10
)

// allocateEventID returns the ID of an event that follows those of the cursor's slot that have been published. The
// number follows from the time and the type. A count would show the subscriber of one cluster that others had duties.
func (f *Firer) allocateEventID(header *duty.Event) duty.EventID {
	slotDuration := header.SlotEnd.Sub(header.SlotStart)
	tick := uint32(min(max(f.now.Wall.Sub(header.SlotStart), 0), slotDuration) * ticksPerSlot / slotDuration)
	f.cursor.sequence = 1 + max(f.cursor.sequence, tick*uint32(duty.TypeCount)+f.getTypeRank(header.Type, header.Slot))
	return duty.EventID{Slot: f.cursor.slot, Incarnation: f.cursor.processGeneration, Sequence: f.cursor.sequence}
}

// getTypeRank returns the number of types that are published before dutyType in slot.
func (f *Firer) getTypeRank(dutyType duty.Type, slot duty.Slot) (rank uint32) {
	for other := range duty.TypeCount {
		order := f.getIdealTime(other, slot).Compare(f.getIdealTime(dutyType, slot))
		if order < 0 || order == 0 && other < dutyType {
			rank++
		}
	}
	return rank
}

// allocateAheadID returns the ID of a record that is saved ahead. slot is the cursor's slot or the next one.
func (f *Firer) allocateAheadID(dutyType duty.Type, slot duty.Slot) duty.EventID {
	id := duty.EventID{Slot: slot, Incarnation: f.cursor.processGeneration, Sequence: sequencesPerAheadRecord}
	id.Sequence += f.getTypeRank(dutyType, slot) * sequencesPerType
	if slot == f.cursor.slot {
		id.Sequence = max(id.Sequence, (f.cursor.sequence/sequencesPerAheadRecord+2)*sequencesPerAheadRecord)
	}
	return f.allocateFreeAheadID(id)
}

// allocateFreeAheadID returns the first unused ID for a record that is saved ahead, from id on.
func (f *Firer) allocateFreeAheadID(id duty.EventID) duty.EventID {
	for slices.Contains(f.cursor.aheadIDs, id) {
		id.Sequence += sequencesPerAheadRecord
	}
	f.cursor.aheadIDs = append(f.cursor.aheadIDs, id)
	return id
}

// renumberBlockingRecords moves the records that wait for a vote behind a later one that can fire. All of them are
// committed again before any is published, so that no crash leaves a record under an ID that a subscriber has passed.
func (f *Firer) renumberBlockingRecords() {
	lastIndex := -1
	for index := range f.pending {
		p := &f.pending[index]
		if p.Header.Slot != f.cursor.slot || !p.isAhead() || !f.isDurable(p.commit) {
			break
		}
		if f.canPublishRecord(p) {
			lastIndex = index
		}
	}
	if lastIndex < 0 {
		return
	}
	for index := range f.pending[:lastIndex+1] {
		p := &f.pending[index]
		if !f.canPublishRecord(p) {
			p.SavedAs, p.Header.ID = cmp.Or(p.SavedAs, p.Header.ID), f.allocateFreeAheadID(f.pending[lastIndex].Header.ID)
		}
		p.commit, p.reservedAt = f.commits.getNextCommit(), f.now.Elapsed
	}
	slices.SortFunc(f.pending, func(a, b pendingRecord) int { return a.Header.ID.Compare(b.Header.ID) })
	f.storage.retryAt = 0
}
