package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

// maxOpenFileCount holds a segment's files, the next log and the key tables of both.
const maxOpenFileCount = 8

// recordReader serves one read of a catalog. It skips what is corrupt, and fails at a read error.
type recordReader struct {
	catalog *catalog
	// corruptions holds the distinct errors of each segment in which a durable commit was unreadable.
	corruptions []corruption
	// skippedErr names the last corrupt file in which an event of the requested slots may have been skipped.
	skippedErr error
	// clusterListErrs has an error for each corrupt or deleted cluster list. Such a list hides no record.
	clusterListErrs []error
	// lacksRecords is true if a segment of the requested slots has no log, or a partial copy lacks one of their
	// records.
	lacksRecords bool

	openFiles map[string]*fileReader
}

type corruption struct {
	segmentNumber uint64
	err           error
}

// locatedEvent is an event with the location of its rows: a file of a format version, or pendingRows.
type locatedEvent struct {
	*frame.Event
	file        fileID
	version     uint32
	pendingRows *record.Rows
	// hasInlineNames is false if key tables name every row of the event's frame.
	hasInlineNames bool
	// isDurable is true if the sync of the event's frame has certainly returned.
	isDurable bool
}

func (e *locatedEvent) hasRows() bool { return e.Rows != frame.RowsLocation{} || e.pendingRows != nil }

func (r *recordReader) ensureOpen(name string) (*fileReader, error) {
	if reader := r.openFiles[name]; reader != nil {
		return reader, nil
	}
	if r.openFiles == nil || len(r.openFiles) == maxOpenFileCount {
		r.closeFiles()
	}
	reader, err := r.catalog.directory.openReader(name)
	if err == nil {
		r.openFiles[name] = reader
	}
	return reader, err
}

func (r *recordReader) closeFiles() {
	for _, reader := range r.openFiles {
		_ = reader.Close() // Closing a read-only file loses nothing.
	}
	r.openFiles = map[string]*fileReader{}
}

// skipCorruption notes codec.ErrCorrupt and returns nil for it. It returns any other error.
func (r *recordReader) skipCorruption(file fileID, err error) error {
	if !errors.Is(err, codec.ErrCorrupt) {
		return err
	}
	r.addCorruption(file, err)
	if errors.Is(err, ErrPartialCopy) {
		r.lacksRecords = true
	} else {
		r.skippedErr = err
	}
	return nil
}

func (r *recordReader) addCorruption(file fileID, err error) {
	isListed := slices.ContainsFunc(r.corruptions, func(c corruption) bool {
		return c.segmentNumber == file.segmentNumber && c.err.Error() == err.Error()
	})
	if file.kind == logFile && !isListed {
		r.corruptions = append(r.corruptions, corruption{file.segmentNumber, err})
	}
}

// probeLogExists reports whether a segment's log exists. The newest checkpoint also lists the segments that were pruned
// after it.
func (r *recordReader) probeLogExists(segmentNumber uint64) bool {
	_, err := r.ensureOpen(fileID{segmentNumber, logFile}.getName())
	return !errors.Is(err, fs.ErrNotExist)
}

// probeLogUnpruned reports whether a segment's log exists, or has records that something else than pruning has deleted.
func (r *recordReader) probeLogUnpruned(segmentNumber uint64) bool {
	if r.probeLogExists(segmentNumber) {
		return true
	}
	missing := r.catalog.selectSegments(func(s *segment) bool {
		return s.Number == segmentNumber && !s.Slots.IsEmpty() && s.DurableLength > 0
	})
	return len(missing) > 0 && !r.catalog.directory.mayBePruned(missing[0].Slots.Last+1)
}

// listUnprunedErrors returns the errors of the segments that are not pruned, and closes the files. A log that is still
// open can have been pruned together with its key tables.
func (r *recordReader) listUnprunedErrors() []error {
	r.closeFiles()
	defer r.closeFiles()
	return r.listCorruptionErrors(r.probeLogUnpruned)
}

// listCorruptionErrors returns the errors of the corruptions for whose segment number isRelevant is true.
func (r *recordReader) listCorruptionErrors(isRelevant func(segmentNumber uint64) bool) (errs []error) {
	for _, c := range r.corruptions {
		if isRelevant(c.segmentNumber) {
			errs = append(errs, c.err)
		}
	}
	return errs
}

// readEvents returns the events of slots in ID order, each record once, with its outcome merged.
func (r *recordReader) readEvents(slots frame.SlotRange) (events []*locatedEvent, err error) {
	pending := r.catalog.pending.getRecords() // A commit moves these to the log, so they are taken first.
	for _, s := range r.catalog.selectSegments(func(s *segment) bool { return s.Slots.Overlaps(slots) }) {
		summary, index, err := r.catalog.loadIndex(s)
		if err == nil && index.getIntactLength(summary.FileID) < summary.DurableLength {
			r.addGap(&summary, &index, slots)
		}
		for kind := logFile; err == nil && kind < fileKindCount; kind++ {
			events, err = r.appendFileEvents(events, &summary, kind, index[kind], slots)
		}
		if err != nil {
			return nil, err
		}
	}
	for index := range pending {
		if outcome := &pending[index]; slots.Contains(outcome.Header.ID.Slot) {
			events = append(events,
				&locatedEvent{Event: new(frame.NewEvent(outcome, true)), pendingRows: outcome.Rows, hasInlineNames: true})
		}
	}
	events = mergeEvents(events)
	return events, r.loadClusterLists(events)
}

// addGap notes that a segment's log lacks a durable frame.
func (r *recordReader) addGap(summary *frame.SegmentSummary, index *segmentIndex, slots frame.SlotRange) {
	log, cause := fileID{summary.Number, logFile}, codec.ErrCorrupt
	reader, err := r.ensureOpen(log.getName())
	if err == nil {
		cause = reader.findGapError(index[logFile], summary.FileID)
	}
	if errors.Is(err, fs.ErrNotExist) {
		r.addCorruption(log, err)
		r.lacksRecords = true
		return
	}
	gapErr := fmt.Errorf("%s: %w", r.catalog.directory.getPath(log.getName()), cause)
	r.addCorruption(log, gapErr)
	if index.mayLackCommit(summary, slots) {
		_ = r.skipCorruption(log, gapErr) // It returns only other errors.
	}
}

func (r *recordReader) appendFileEvents(events []*locatedEvent, summary *frame.SegmentSummary, kind fileKind,
	frames []frame.Header, slots frame.SlotRange,
) ([]*locatedEvent, error) {
	file := fileID{summary.Number, kind}
	name := file.getName()
	for index := range frames {
		if !frames[index].Slots.Overlaps(slots) {
			continue
		}
		var metadata frame.Metadata
		reader, err := r.ensureOpen(name)
		if err == nil {
			metadata, err = reader.readMetadata(&frames[index], file.kind)
			err = reader.resolveError(err)
		}
		if err != nil {
			if err := r.skipCorruption(file, err); err != nil {
				return nil, err
			}
			continue
		}
		for eventIndex := range metadata.Events {
			if event := &metadata.Events[eventIndex]; slots.Contains(event.Header.Slot) {
				events = append(events, &locatedEvent{
					Event: event, file: file, version: frames[index].Version, hasInlineNames: metadata.Contents.HasInlineNames,
					isDurable: kind == logFile && frames[index].GetEndOffset() <= summary.DurableLength,
				})
			}
		}
	}
	return events, nil
}

// mergeEvents reduces events, which are in write order, to one per record. An outcome replaces a commit, and a later
// event replaces an earlier one of its kind, except that an event without rows keeps the earlier rows.
func mergeEvents(events []*locatedEvent) []*locatedEvent {
	slices.SortStableFunc(events, func(a, b *locatedEvent) int {
		return cmp.Or(a.GetSavedID().Compare(b.GetSavedID()),
			cmp.Compare(codec.PackFlags(a.IsOutcome), codec.PackFlags(b.IsOutcome)))
	})
	merged := events[:0]
	for _, event := range events {
		lastIndex := len(merged) - 1
		isRepeated := lastIndex >= 0 && merged[lastIndex].GetSavedID() == event.GetSavedID()
		switch {
		case isRepeated && event.hasRows():
			merged[lastIndex] = event
		case isRepeated:
			event.Rows = merged[lastIndex].Rows
			merged[lastIndex].Event = event.Event
		case event.IsOutcome && event.Header.Status == duty.Fired && !event.hasRows():
			// The commit of this outcome is pruned or corrupt.
		default:
			merged = append(merged, event)
		}
	}
	slices.SortStableFunc(merged, func(a, b *locatedEvent) int { return a.Header.ID.Compare(b.Header.ID) })
	return merged
}

// readRecords returns the readable records of slots. Events whose rows are stored once share them.
func (r *recordReader) readRecords(
	slots frame.SlotRange, getDetail func(duty.Slot) rowDetail,
) (records []record.Record, err error) {
	defer r.closeFiles()
	events, err := r.readEvents(slots)
	type rowsKey struct {
		file        fileID
		offset      int64
		pendingRows *record.Rows
		detail      rowDetail
	}
	sharedRows := map[rowsKey]*record.Rows{}
	for _, event := range events {
		key := rowsKey{event.file, event.Rows.Offset, event.pendingRows, getDetail(event.Header.Slot)}
		if event.hasRows() && sharedRows[key] == nil {
			if sharedRows[key], err = r.readRows(event, key.detail, nil); err != nil {
				return nil, err
			}
		}
		if rows := sharedRows[key]; rows != nil || !event.hasRows() {
			stored := event.NewRecord(rows)
			stored.IsDurable = event.isDurable
			records = append(records, stored)
		}
	}
	return records, err
}
