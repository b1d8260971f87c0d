package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// recordReader serves one read of a catalog. It skips what is corrupt, and has at most one file open.
type recordReader struct {
	catalog *catalog
	// corruptSegments holds the number of each segment in which a durable commit was unreadable.
	corruptSegments []uint64
	// skippedErr names the last corrupt file in which an event of the requested slots may have been skipped.
	skippedErr error

	openFileID fileID
	openFile   *frameReader
}

// locatedEvent is a storedEvent with the file that holds its rows.
type locatedEvent struct {
	storedEvent
	file fileID
}

func (r *recordReader) ensureOpen(file fileID) (reader *frameReader, err error) {
	if r.openFile == nil || r.openFileID != file {
		r.closeFile()
		r.openFileID = file
		r.openFile, err = openFrameReader(r.catalog.fileSystem, r.catalog.getPath(file))
	}
	return r.openFile, err
}

func (r *recordReader) closeFile() {
	if r.openFile != nil {
		_ = r.openFile.Close() // Closing a read-only file loses nothing.
		r.openFile = nil
	}
}

// skipCorruption notes errCorrupt and returns nil for it. It returns any other error.
func (r *recordReader) skipCorruption(file fileID, err error) error {
	if r.openFile != nil && r.openFile.readErr != nil {
		return r.openFile.readErr
	}
	if !errors.Is(err, errCorrupt) {
		return err
	}
	r.recordCorruption(file, true)
	return nil
}

func (r *recordReader) recordCorruption(file fileID, affectsRequestedSlots bool) {
	if affectsRequestedSlots {
		r.skippedErr = r.newCorruptionError(file)
	}
	if file.kind == logFile && !slices.Contains(r.corruptSegments, file.segmentNumber) {
		r.corruptSegments = append(r.corruptSegments, file.segmentNumber)
	}
}

func (r *recordReader) newCorruptionError(file fileID) error {
	return fmt.Errorf("%s: %w", r.catalog.getPath(file), errCorrupt)
}

// hasLog reports whether a segment's log exists. The newest checkpoint also lists the segments that were pruned after it.
func (r *recordReader) hasLog(segmentNumber uint64) bool {
	_, err := r.ensureOpen(fileID{segmentNumber, logFile})
	return !errors.Is(err, fs.ErrNotExist)
}

// getCorruptionError names the corrupt logs for whose segment number isRelevant is true. It is nil if there are none.
func (r *recordReader) getCorruptionError(isRelevant func(segmentNumber uint64) bool) (err error) {
	for _, number := range r.corruptSegments {
		if isRelevant(number) {
			err = errors.Join(err, r.newCorruptionError(fileID{number, logFile}))
		}
	}
	return err
}

// readEvents returns the events of slots in ID order, each ID once, with its outcome merged.
func (r *recordReader) readEvents(slots slotRange) (events []locatedEvent, err error) {
	for _, s := range r.catalog.selectSegments(func(s *segment) bool { return s.slots.overlaps(slots) }) {
		summary, index, err := r.catalog.loadIndex(s)
		if err == nil && index.getIntactLength(summary.id) < summary.durableLength {
			r.recordCorruption(fileID{summary.number, logFile}, index.mayLackCommit(&summary, slots) && r.hasLog(summary.number))
		}
		for kind := logFile; err == nil && kind < fileKindCount; kind++ {
			events, err = r.appendFileEvents(events, fileID{summary.number, kind}, index[kind], slots)
		}
		if err != nil {
			return nil, err
		}
	}
	return mergeEvents(events), nil
}

func (r *recordReader) appendFileEvents(events []locatedEvent, file fileID, frames []frameHeader, slots slotRange) ([]locatedEvent, error) {
	for index := range frames {
		if !frames[index].slots.overlaps(slots) {
			continue
		}
		frameEvents, err := r.readFrameEvents(file, &frames[index])
		if err := r.skipCorruption(file, err); err != nil {
			return nil, err
		}
		for _, event := range frameEvents {
			if slots.overlaps(slotRange{event.header.Slot, event.header.Slot}) {
				events = append(events, locatedEvent{event, file})
			}
		}
	}
	return events, nil
}

func (r *recordReader) readFrameEvents(file fileID, header *frameHeader) ([]storedEvent, error) {
	reader, err := r.ensureOpen(file)
	if err != nil {
		return nil, err
	}
	metadata, err := reader.readMetadata(header)
	if err != nil {
		return nil, err
	}
	return metadata.events, nil
}

// mergeEvents reduces events, which are in write order per file kind, to one per ID. An outcome replaces a commit,
// and a later event replaces an earlier one of its kind, except that an event without rows keeps the earlier rows.
func mergeEvents(events []locatedEvent) []locatedEvent {
	slices.SortStableFunc(events, func(a, b locatedEvent) int {
		return cmp.Or(a.header.ID.Compare(b.header.ID), cmp.Compare(a.file.kind, b.file.kind))
	})
	merged := events[:0]
	for _, event := range events {
		lastIndex := len(merged) - 1
		isRepeated := lastIndex >= 0 && merged[lastIndex].header.ID == event.header.ID
		switch {
		case isRepeated && event.hasRows():
			merged[lastIndex] = event
		case isRepeated:
			merged[lastIndex].header = event.header
		case event.file.kind == outcomeFile && event.header.Status == duty.Fired && !event.hasRows():
			// The commit of this outcome is pruned or corrupt.
		default:
			merged = append(merged, event)
		}
	}
	return merged
}

// readRows returns the rows of event, with their definitions if needsDefinitions is true for their validators.
// It returns nil if they are corrupt.
func (r *recordReader) readRows(event *locatedEvent, needsDefinitions func(*record.Rows) bool) (rows *record.Rows, err error) {
	reader, err := r.ensureOpen(event.file)
	if err == nil {
		rows, err = reader.readValidators(event.rows)
	}
	if err == nil && needsDefinitions(rows) {
		rows.Definitions, err = reader.readDefinitions(event.rows, rows.Validators)
	}
	if err != nil {
		return nil, r.skipCorruption(event.file, err)
	}
	return rows, nil
}

// readRecords returns the readable records of slots. Events whose rows are stored once share them.
func (r *recordReader) readRecords(slots slotRange, definitionSlots slotRange) (records []record.Record, err error) {
	defer r.closeFile()
	events, err := r.readEvents(slots)
	type rowsKey struct {
		file           fileID
		offset         int64
		hasDefinitions bool
	}
	sharedRows := map[rowsKey]*record.Rows{}
	for _, event := range events {
		key := rowsKey{event.file, event.rows.offset, definitionSlots.overlaps(slotRange{event.header.Slot, event.header.Slot})}
		if event.hasRows() && sharedRows[key] == nil {
			if sharedRows[key], err = r.readRows(&event, func(*record.Rows) bool { return key.hasDefinitions }); err != nil {
				return nil, err
			}
		}
		if rows := sharedRows[key]; rows != nil || !event.hasRows() {
			records = append(records, record.Record{Header: event.header, Rows: rows})
		}
	}
	return records, err
}
