package store

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/frame"
)

// LimitPruneSlot lowers pruneBefore to the first slot of a log whose last record was written for a slot that started at
// retainedSince or later. A change of the slot schedule can give the slots of recent records a time in the far past.
// It reads only the logs that the next Maintain would delete, and an unreadable one sets no limit.
func (s *Store) LimitPruneSlot(pruneBefore duty.Slot, retainedSince time.Time) duty.Slot {
	reader := recordReader{catalog: s.catalog}
	defer reader.closeFiles()
	var expired []frame.SlotRange
	s.catalog.runLocked(func() {
		for _, candidate := range s.catalog.segments {
			if !candidate.Slots.IsEmpty() && candidate.Slots.Last < pruneBefore {
				expired = append(expired, candidate.Slots)
			}
		}
	})
	isRetained := func(event *locatedEvent) bool { return !event.Header.SlotStart.Before(retainedSince) }
	for _, slots := range expired[:min(len(expired), maxPruneCount)] {
		events, _ := reader.readEvents(frame.SlotRange{First: slots.Last, Last: slots.Last})
		if slices.ContainsFunc(events, isRetained) {
			return slots.First
		}
	}
	return pruneBefore
}
