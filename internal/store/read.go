package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
)

// ReadSlot returns the records of slot in ID order, with their outcomes and without definitions.
// If a record of slot may be corrupt, it returns the readable records together with an error. If some may have been
// pruned, deleted or left out of a copy, that error is record.ErrNoRecord.
func (s *Store) ReadSlot(slot duty.Slot) ([]record.Record, error) { return s.catalog.readSlot(slot) }

func (c *catalog) readSlot(slot duty.Slot) ([]record.Record, error) {
	records, err := c.readSlots(frame.SlotRange{First: slot, Last: slot}, withClusters)
	if err != nil {
		return records, fmt.Errorf("read the records of slot %d: %w", slot, err)
	}
	return records, nil
}

func (c *catalog) readSlots(slots frame.SlotRange, detail rowDetail) ([]record.Record, error) {
	reader := recordReader{catalog: c}
	records, err := reader.readRecords(slots, func(duty.Slot) rowDetail { return detail })
	var isPruned bool
	c.runLocked(func() {
		isPruned = slots.First < c.prunedBefore
	}) // This follows the read, because pruning can overtake it.
	if errors.Is(reader.skippedErr, fs.ErrNotExist) && len(reader.listUnprunedErrors()) == 0 {
		reader.skippedErr, isPruned = nil, true
	}
	if err == nil && (isPruned || reader.lacksRecords) {
		err = record.ErrNoRecord
	}
	return records, cmp.Or(err, reader.skippedErr, errors.Join(reader.clusterListErrs...))
}

// LoadHistory returns what earlier processes stored. Commit a record again before its delivery,
// unless IsDurable is set. With record.ErrIncompleteHistory it returns what it could read.
func (s *Store) LoadHistory(request record.HistoryRequest) (history record.History, err error) {
	reader := recordReader{catalog: s.catalog}
	history.Records, err = reader.readRecords(frame.SlotRange{First: request.FromSlot, Last: math.MaxUint64},
		func(slot duty.Slot) rowDetail {
			if slot < request.DefinitionsFromSlot {
				return withValidators
			}
			return withDefinitions
		})
	if err != nil {
		return record.History{}, fmt.Errorf("load the history from slot %d: %w", request.FromSlot, err)
	}
	isUnfenced := func(segmentNumber uint64) bool { return segmentNumber >= s.state.FencedSegment }
	err = errors.Join(reader.listCorruptionErrors(isUnfenced)...)
	s.catalog.runLocked(func() {
		if err == nil && request.FromSlot < s.catalog.prunedBefore {
			err = fmt.Errorf("records up to slot %d are pruned", s.catalog.prunedBefore-1)
		}
	})
	if err != nil {
		return history, fmt.Errorf("%w from slot %d: %w", record.ErrIncompleteHistory, request.FromSlot, err)
	}
	return history, nil
}

// findLastFiring returns the header of the latest fired record in the slots of the newest log that has one, or zero.
func (c *catalog) findLastFiring() (last duty.Event, err error) {
	reader := recordReader{catalog: c}
	defer reader.closeFiles()
	for _, s := range slices.Backward(c.selectSegments(func(s *segment) bool { return !s.Slots.IsEmpty() })) {
		events, err := reader.readEvents(s.Slots)
		for _, event := range events {
			if event.Header.Status == duty.Fired && event.Header.SlotStart.After(last.SlotStart) {
				last = event.Header
			}
		}
		if err != nil || last.Status == duty.Fired {
			return last, err
		}
	}
	return last, nil
}

// HasRecords reports whether any log holds a record. It performs no I/O.
func (s *Store) HasRecords() bool {
	return len(s.catalog.selectSegments(func(candidate *segment) bool { return !candidate.Slots.IsEmpty() })) > 0
}
