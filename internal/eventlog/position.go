package eventlog

import (
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/record"
)

// position is a cursor's progress through one slot.
type position struct {
	slot duty.Slot
	// waitsForFirstSlot is true if the cursor starts with this process's first slot, which is not known yet.
	waitsForFirstSlot bool
	// startsAtHead is true if the cursor starts with the head slot, once that is at least slot.
	startsAtHead bool
	// lastID is the last event that was delivered or filtered out. It is zero before the slot event.
	lastID duty.EventID
	// lastRow is where a per-validator log has last found lastID.
	lastRow rowPosition
	// The slot's first passedRecordCount records in memory have no further event of passedClusters.
	passedRecordCount int
	passedClusters    *clusterset.Set
	// fromMemory is the progress through the slot's records in memory. The archive can order them differently.
	fromMemory progress
	// rebuilt is nil unless a per-validator log has read the slot from the archive. Another read can have other
	// records before lastID, which the cursor would skip. If it has only some clusters, one that SetClusters
	// adds starts with the next slot.
	rebuilt *slotEvents
	// isRequested is true until the subscriber's own cursor, which is lastID, has been compared with the slot's
	// records.
	isRequested bool
	// lastMissID is zero, or that cursor if it is a miss. The misses up to it are not delivered, whatever their
	// sequence.
	lastMissID duty.EventID
	// retryUntilSlot is the head slot from which a failed read of this slot is not repeated. It is 0 if none has
	// failed.
	retryUntilSlot duty.Slot
	// isLossReported is true once the subscriber has been told that the slot is incomplete.
	isLossReported bool
	// isBatchOpen is true if a fired event may have been delivered since the last batch_end notice.
	isBatchOpen bool
	// reachedEnd is zero, or the end of the log at which a read has last found no further event.
	reachedEnd logEnd
}

func getRequestedPosition(options *duty.SubscribeOptions) position {
	switch {
	case options.Cursor == newEndID(options.Cursor.Slot) && options.Cursor.Slot < math.MaxUint64:
		return position{slot: options.Cursor.Slot + 1}
	case !options.Cursor.IsZero():
		return position{
			slot: options.Cursor.Slot, lastID: options.Cursor, isRequested: true, isBatchOpen: options.Cursor.Sequence > 0,
		}
	case options.FromSlot != nil:
		return position{slot: *options.FromSlot}
	}
	return position{slot: math.MaxUint64, waitsForFirstSlot: true}
}

// getDefaultPosition returns the start of a subscription without a cursor or a slot. If a gateway has withheld slots,
// its clock can be wrong, so the subscription starts with the next slot that it publishes.
func (l *Log) getDefaultPosition(current *snapshot) position {
	slot := l.getSlotInProgress(current)
	if l.isPerValidator && slot > current.headSlot+1 {
		return position{slot: current.headSlot + 1, startsAtHead: true}
	}
	return position{slot: slot}
}

// getSlotInProgress can be after the head slot: by this clock, the next slot may have started before it is due.
func (l *Log) getSlotInProgress(current *snapshot) duty.Slot {
	if reading := l.readClock(); reading.Confirmed {
		return max(current.headSlot, current.spec.SlotAt(reading.Estimate))
	}
	return current.headSlot
}

// checkRequestedID returns to the slot's first duty event if the requested cursor is from another history: that of a
// standby, or a miss that this store lacks. Such an ID does not say which of records the subscriber has received.
// The head slot can still gain the records of an earlier process.
func (p *position) checkRequestedID(records []record.Record, isHeadSlot bool) {
	id := p.lastID
	if !p.isRequested || id.Sequence == 0 {
		return
	}
	p.isRequested = false
	isMiss := miss.IsDerivedID(id)
	isKnown := slices.ContainsFunc(records, func(r record.Record) bool {
		return r.Header.ID == id || !isMiss && r.Header.ID.Incarnation == id.Incarnation
	})
	if isMiss {
		p.lastMissID = id
	}
	if !isKnown && (isMiss || !isHeadSlot) {
		p.lastID.Sequence = 0
	}
}

// precedesEvent reports whether the duty event id, of the same slot, is still to be delivered. An ID from another
// process never hides this process's events: a lost disk and a wrong clock can make an earlier process generation
// higher.
func (p *position) precedesEvent(id duty.EventID, ownProcessGeneration uint64) bool {
	if miss.IsDerivedID(id) && id.Incarnation <= p.lastMissID.Incarnation {
		return false
	}
	return p.lastID.Compare(id) < 0 ||
		(id.Incarnation == ownProcessGeneration && p.lastID.Incarnation != ownProcessGeneration)
}

// skipPassedRecords returns the records after that of lastID, or all if they lack it. In an adopted directory a later
// process's records follow this one's, so precedesEvent alone would return to those.
func (p *position) skipPassedRecords(records []record.Record) []record.Record {
	for index := len(records) - 1; index >= 0 && p.lastID.Sequence > 0; index-- {
		if records[index].Header.ID == p.lastID {
			return records[index+1:]
		}
	}
	return records
}
