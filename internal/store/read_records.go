package store

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// ReadRecords iterates in ID order over the duty events in dataDir that match filter, with their definitions and with
// their rows narrowed to the filter. It takes no lock, so it works while a node runs. An error is the last element:
// a corrupt store yields every readable event first.
func ReadRecords(dataDir string, filter Filter) iter.Seq2[duty.Event, error] {
	return ReadRecordsFrom(vfs.OS{}, dataDir, filter)
}

// ReadRecordsFrom is ReadRecords on fileSystem.
func ReadRecordsFrom(fileSystem vfs.FileSystem, dataDir string, filter Filter) iter.Seq2[duty.Event, error] {
	return func(yield func(duty.Event, error) bool) {
		reader := recordReader{catalog: &catalog{fileSystem: fileSystem, directory: dataDir}}
		defer reader.closeFile()
		isIterating := true
		err := reader.visitDirectory(filter, func(event duty.Event) bool {
			isIterating = yield(event, nil)
			return isIterating
		})
		if err != nil && isIterating {
			yield(duty.Event{}, fmt.Errorf("read the store in %s: %w", dataDir, err))
		}
	}
}

func (r *recordReader) visitDirectory(filter Filter, visit func(duty.Event) bool) error {
	_, err := recoverCatalog(r.catalog)
	if err != nil {
		return err
	}
	if len(r.catalog.segments) == 0 {
		return errors.New("the directory has no store")
	}
	if filter.Validator != nil && !filter.Validator.PublicKey.IsZero() {
		filter.Validator, err = r.findValidator(filter.Validator.PublicKey)
	}
	if err == nil {
		err = r.visitEvents(filter, visit)
	}
	return errors.Join(err, r.getCorruptionError(r.hasLog))
}

// findValidator maps publicKey to an index, because missed events have no definitions.
func (r *recordReader) findValidator(publicKey duty.PublicKey) (validator *duty.Validator, err error) {
	err = r.visitEvents(Filter{}, func(event duty.Event) bool {
		if index := slices.IndexFunc(event.Definitions, func(d duty.Definition) bool { return d.PublicKey == publicKey }); index >= 0 {
			validator = &duty.Validator{Index: event.Validators[index]}
		}
		return validator == nil
	})
	if validator == nil && err == nil {
		err = fmt.Errorf("no stored definition has public key %s; missed events store only the index, so select the validator by that", publicKey)
	}
	return validator, err
}

// visitEvents reads in windows that end at each segment's last slot, so that it holds about one segment's headers.
func (r *recordReader) visitEvents(filter Filter, visit func(duty.Event) bool) error {
	slots := filter.getSlots()
	var windowEnds []duty.Slot
	for _, s := range r.catalog.selectSegments(func(s *segment) bool { return s.slots.overlaps(slots) }) {
		windowEnds = append(windowEnds, min(s.slots.last, slots.last))
	}
	slices.Sort(windowEnds)
	for _, windowEnd := range slices.Compact(windowEnds) {
		events, err := r.readEvents(slotRange{slots.first, windowEnd})
		if err != nil {
			return err
		}
		for index := range events {
			event, isSelected, err := r.selectEvent(&events[index], &filter)
			if err != nil || (isSelected && !visit(event)) {
				return err
			}
		}
		slots.first = windowEnd + 1
	}
	return nil
}

func (r *recordReader) selectEvent(located *locatedEvent, filter *Filter) (event duty.Event, isSelected bool, err error) {
	event = located.header
	if !filter.matchesHeader(&event) {
		return event, false, nil
	}
	if !located.hasRows() {
		return event, filter.matchesAllRows() || filter.Slot != nil, nil
	}
	var rowIndexes []int
	rows, err := r.readRows(located, func(rows *record.Rows) bool {
		rowIndexes = filter.findRows(rows)
		return len(rowIndexes) > 0
	})
	if rows == nil {
		return event, false, err
	}
	if filter.matchesAllRows() {
		event.Validators, event.Definitions = rows.Validators, rows.Definitions
		return event, true, nil
	}
	for _, index := range rowIndexes {
		rows.AppendToEvent(&event, index, rows.Definitions != nil)
	}
	return event, len(rowIndexes) > 0, nil
}
