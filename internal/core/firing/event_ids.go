package firing

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Events are published in the order of their IDs, and only under the ID that they were last saved with. A record that is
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
		p.commit, p.reservedAt = f.storage.getNextCommit(), f.now.Elapsed
	}
	slices.SortFunc(f.pending, func(a, b pendingRecord) int { return a.Header.ID.Compare(b.Header.ID) })
	f.storage.retryAt = 0
}
