package eventlog

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// recentSlotCount is the number of ended slots that stay in memory although they are stored.
	recentSlotCount = 2
	// maxEndedBytes bounds the memory of ended slots while the store accepts no writes.
	maxEndedBytes = 32 << 20

	// Approximate sizes in memory.
	slotBytes   = 24
	recordBytes = 512
	// rowBytes includes the cluster index.
	rowBytes     = 28
	clusterBytes = 8
)

// snapshot is the part of the log that is in memory. It holds duty events only: slot events follow from the chain
// spec. A stored snapshot is immutable. Its successor shares the backing arrays and writes only beyond their lengths.
type snapshot struct {
	*chain
	processGeneration uint64
	// firstSlot and headSlot are the slots of this process's first and last slot events.
	firstSlot, headSlot duty.Slot
	headRecords         []record.Record
	// endedSlots holds the slots immediately before headSlot, without definitions and without the skipped ones.
	endedSlots [][]record.Record
	endedBytes int
	// [droppedStart, droppedEnd) is the last range of slots that left memory while the store was behind.
	droppedStart, droppedEnd duty.Slot
	// [skippedStart, skippedEnd) is the last range of slots that the publisher has skipped.
	skippedStart, skippedEnd duty.Slot
	// [blockedStart, blockedEnd) is the range of HoldSlots.
	blockedStart, blockedEnd duty.Slot
	// From firstCompleteSlot on, a slot without records had no duties.
	firstCompleteSlot duty.Slot
}

func newSnapshot(started *chain, firstID duty.EventID) snapshot {
	return snapshot{
		chain: started, processGeneration: firstID.Incarnation, firstSlot: firstID.Slot, headSlot: firstID.Slot,
	}
}

// logEnd differs between any two snapshots of one log that hold different events.
type logEnd struct {
	chain       *chain
	slot        duty.Slot
	recordCount int
	blockedEnd  duty.Slot
}

// getEnd is valid on a nil receiver.
func (s *snapshot) getEnd() logEnd {
	if s == nil {
		return logEnd{}
	}
	return logEnd{s.chain, s.headSlot, len(s.headRecords), s.blockedEnd}
}

func (s *snapshot) getOldestSlot() duty.Slot {
	slot := s.headSlot - duty.Slot(len(s.endedSlots))
	if slot < s.skippedEnd {
		return slot - (s.skippedEnd - s.skippedStart)
	}
	return slot
}

func (s *snapshot) isSkipped(slot duty.Slot) bool {
	return s.skippedStart <= slot && slot < s.skippedEnd
}

// getRecords requires getOldestSlot() <= slot <= headSlot, and a slot that is not skipped.
func (s *snapshot) getRecords(slot duty.Slot) []record.Record {
	if slot == s.headSlot {
		return s.headRecords
	} else if slot >= s.skippedEnd {
		return s.endedSlots[duty.Slot(len(s.endedSlots))-(s.headSlot-slot)]
	}
	return s.endedSlots[slot-s.getOldestSlot()]
}

func (s *snapshot) appendRecord(published *record.Record) {
	switch {
	case published.Header.Kind != duty.SlotEvent:
		s.headRecords = append(s.headRecords, *published)
	case published.Header.ID.Slot > s.headSlot:
		if published.Header.ID.Slot > s.headSlot+1 {
			s.skipSlots(published.Header.ID.Slot)
		}
		ended := copyWithoutDefinitions(s.headRecords)
		for index := range ended {
			ended[index].IsOrderUnknown = published.IsOrderUnknown
		}
		s.endedSlots = append(s.endedSlots, ended)
		s.endedBytes += estimateBytes(s.headRecords)
		s.headSlot, s.headRecords = published.Header.ID.Slot, nil
	}
}

// skipSlots must be called before the slot event of endSlot. Slots before an earlier skip are in memory only if the
// store has refused them.
func (s *snapshot) skipSlots(endSlot duty.Slot) {
	if oldestSlot := s.getOldestSlot(); oldestSlot < s.skippedStart {
		s.droppedStart, s.droppedEnd = oldestSlot, s.skippedStart
	}
	for s.getOldestSlot() < s.skippedStart {
		s.removeOldestSlot()
	}
	s.skippedStart, s.skippedEnd, s.firstCompleteSlot = s.headSlot+1, endSlot, endSlot
}

func (s *snapshot) removeOldestSlot() {
	s.endedSlots, s.endedBytes = s.endedSlots[1:], s.endedBytes-estimateBytes(s.endedSlots[0])
}

// trimSlots removes old slots whose records have IDs up to storedID, and any slots beyond maxEndedBytes.
func (s *snapshot) trimSlots(storedID duty.EventID) {
	for len(s.endedSlots) > recentSlotCount {
		slot, records := s.getOldestSlot(), s.endedSlots[0]
		if len(records) > 0 && records[len(records)-1].Header.ID.Compare(storedID) > 0 {
			if s.endedBytes <= maxEndedBytes {
				return
			}
			if storedID.Slot >= s.droppedEnd {
				s.droppedStart = slot
			}
			s.droppedEnd = slot + 1
		}
		s.removeOldestSlot()
	}
}

func copyWithoutDefinitions(records []record.Record) []record.Record {
	copies := make([]record.Record, len(records))
	for index := range records {
		copies[index].Header, copies[index].UnresolvedClusters = records[index].Header, records[index].UnresolvedClusters
		if first := findRows(records, records[index].Rows); first < index {
			copies[index].Rows = copies[first].Rows
		} else {
			copies[index].Rows = records[index].Rows.StripDefinitions()
		}
	}
	return copies
}

// findRows returns the index of the first record with rows, which one of records must have.
func findRows(records []record.Record, rows *record.Rows) (index int) {
	for records[index].Rows != rows {
		index++
	}
	return index
}

// estimateBytes counts rows once if several records share them, as a slot's attester and aggregator events do.
func estimateBytes(records []record.Record) int {
	size := slotBytes + len(records)*recordBytes
	for index := range records {
		size += len(records[index].UnresolvedClusters) * clusterBytes
		if rows := records[index].Rows; findRows(records, rows) == index {
			size += rows.Len() * rowBytes
		}
	}
	return size
}
