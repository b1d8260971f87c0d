package store

import (
	"cmp"
	"fmt"
	"math"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// ReadSlot returns the records of slot in ID order, with their outcomes and without definitions.
// If a record of slot may be corrupt, it returns the readable records together with an error.
func (s *Store) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	reader := recordReader{catalog: s.catalog}
	records, err := reader.readRecords(slotRange{slot, slot}, newEmptySlotRange())
	if err := cmp.Or(err, reader.skippedErr); err != nil {
		return records, fmt.Errorf("read the records of slot %d: %w", slot, err)
	}
	return records, nil
}

// LoadHistory returns what earlier processes stored. A record without an outcome may not have been synced: commit it
// again before it fires. With an error it returns what it could read, and the history is incomplete.
func (s *Store) LoadHistory(request record.HistoryRequest) (history record.History, err error) {
	for _, fence := range s.state.fences {
		if fence.LastEpoch >= max(request.FromEpoch, 1)-1 {
			history.Fences = append(history.Fences, fence)
		}
	}
	reader := recordReader{catalog: s.catalog}
	history.Records, err = reader.readRecords(slotRange{request.FromSlot, math.MaxUint64}, slotRange{request.DefinitionsFromSlot, math.MaxUint64})
	if err != nil {
		return record.History{}, fmt.Errorf("load the history from slot %d: %w", request.FromSlot, err)
	}
	err = reader.getCorruptionError(func(segmentNumber uint64) bool { return segmentNumber >= s.state.fencedSegment })
	if err == nil && request.FromSlot < s.state.prunedBefore {
		err = fmt.Errorf("records up to slot %d are pruned", s.state.prunedBefore-1)
	}
	if err != nil {
		return history, fmt.Errorf("%w from slot %d: %w", record.ErrIncompleteHistory, request.FromSlot, err)
	}
	return history, nil
}
