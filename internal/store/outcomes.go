package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/vfs"
)

const (
	// pendingOutcomesName is the file with unsynced frames of the outcomes that no commit had carried at their write.
	pendingOutcomesName = "outcomes"
	// maxPendingCount and maxPendingRowCount bound the memory of those outcomes. One call can exceed them.
	maxPendingCount, maxPendingRowCount = 1024, 1 << 20
	// maxRecentFiringCount is the number of outcomes without rows that fit in one page beside those of a slot's firings.
	maxRecentFiringCount = 20
)

var errOutcomeBacklog = errors.New("too many outcomes wait for a commit")

// pendingOutcomes holds the outcomes that the next commit carries. It is safe for concurrent use.
type pendingOutcomes struct {
	mutex sync.Mutex
	// records is replaced, never modified.
	records []record.Record
	storeID uint64
	// committed holds the outcomes of the last commit that had any. AppendOutcomes can receive them after it.
	committed []outcomeKey
}

// outcomeKey identifies a repeated outcome.
type outcomeKey struct {
	id     duty.EventID
	status duty.Status
}

// outcomesFile describes the valid frames of that file.
type outcomesFile struct {
	storeID uint64
	length  int64
	keys    []outcomeKey
}

// AppendOutcomes adds final states of records, and missed duties, to the next commit. Readers see them at once, and
// an unsynced file shows them to other processes. A record with nil Rows keeps its committed rows. After an error the
// same outcomes can be appended again.
func (s *Store) AppendOutcomes(outcomes []record.Record) error {
	err := s.runWriter(func() error {
		s.outcomesFileMutex.Lock()
		defer s.outcomesFileMutex.Unlock()
		pending, storeID, err := s.catalog.pending.addOutcomes(outcomes)
		if err != nil {
			return err
		}
		if err := s.writeOutcomes(pending, storeID); err != nil {
			return errors.Join(err, s.fallbackOutcomes.appendFirings(s, pending, storeID), s.fallbackMisses.replaceMisses(s, pending, storeID))
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("append outcomes: %w", err)
	}
	return nil
}

// writeOutcomes appends the pending outcomes that the file lacks. A failed write can tear what it overwrites, so the
// file starts again only after a commit, and with a frame that holds only firings, which needs no new space. That frame
// repeats the recent firings, because a backup can have copied the log before the commits that hold their outcomes.
func (s *Store) writeOutcomes(pending []record.Record, storeID uint64) error {
	file := &s.outcomesFile
	if file.storeID != storeID || len(file.keys) > 0 && !slices.Contains(listKeys(pending), file.keys[0]) {
		*file = outcomesFile{storeID: storeID}
	}
	openWriter := func() (vfs.Writer, error) { return s.directory.openWriter(pendingOutcomesName) }
	fired, others := partitionFirings(removeOutcomes(pending, file.keys))
	earlier := removeOutcomes(s.recentFirings, listKeys(fired))
	recent := slices.DeleteFunc(slices.Concat(earlier, fired), func(r record.Record) bool { return r.Rows != nil })
	s.recentFirings = recent[max(len(recent)-maxRecentFiringCount, 0):]
	if file.length > 0 || len(pending) == 0 {
		earlier = nil
	}
	if err := s.appendOutcomesFrame(file, openWriter, fired, earlier...); err != nil {
		return err
	}
	return s.appendOutcomesFrame(file, openWriter, others)
}

func partitionFirings(outcomes []record.Record) (fired, others []record.Record) {
	for _, outcome := range outcomes {
		if outcome.Header.Status == duty.Fired {
			fired = append(fired, outcome)
		} else {
			others = append(others, outcome)
		}
	}
	return fired, others
}

// appendOutcomesFrame writes outcomes and repeated in one frame. It adds only outcomes to file.keys.
func (s *Store) appendOutcomesFrame(file *outcomesFile, openWriter func() (vfs.Writer, error), outcomes []record.Record, repeated ...record.Record) error {
	if len(outcomes)+len(repeated) == 0 {
		return nil
	}
	writer, err := openWriter()
	if err != nil {
		return err
	}
	frames := frameWriter{Writer: writer, fileID: file.storeID, length: file.length}
	encoded := frames.encodeFrame(&frame.Metadata{}, nil, slices.Concat(outcomes, repeated), func(rows *record.Rows) frame.EncodedRows {
		s.PrepareRows(rows)
		return frame.EncodeRows(rows, nil) // No segment keeps a key table for this file.
	})
	if err := errors.Join(frames.writeFrame(encoded), writer.Close()); err != nil {
		return err
	}
	file.length, file.keys = frames.length, append(file.keys, listKeys(outcomes)...)
	return nil
}

// readOutcomesFile returns the content of the file name up to its first torn frame. A missing file is empty.
func (c *catalog) readOutcomesFile(name string) (outcomes []record.Record, content outcomesFile, err error) {
	reader := recordReader{catalog: c}
	err = c.directory.readFile(name, func(file *fileReader) error {
		file.readBytes(0, file.size) // One read gives a consistent copy while a node overwrites the file.
		for {
			header, err := file.readHeader(content.length)
			if err != nil || content.length > 0 && header.FileID != content.storeID || !file.verifyChecksums(&header, logFile) {
				return err
			}
			records, err := reader.readFrameRecords(file, &header)
			if err != nil {
				return err
			}
			outcomes = append(outcomes, records...)
			content = outcomesFile{header.FileID, header.GetEndOffset(), append(content.keys, listKeys(records)...)}
		}
	})
	return outcomes, content, ignoreCorruption(err)
}

// readFrameRecords reads a frame that needs no key table.
func (r *recordReader) readFrameRecords(file *fileReader, header *frame.Header) (records []record.Record, err error) {
	metadata, err := file.readMetadata(header, logFile)
	for _, event := range metadata.Events {
		var rows *record.Rows
		if event.Rows != (frame.RowsLocation{}) && err == nil {
			rows, err = r.decodeRows(file, event.Rows, withDefinitions, nil)
		}
		records = append(records, event.NewRecord(rows))
	}
	return records, err
}

func (p *pendingOutcomes) getRecords() []record.Record {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.records
}

// addOutcomes returns all pending outcomes.
func (p *pendingOutcomes) addOutcomes(outcomes []record.Record) (pending []record.Record, storeID uint64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kept, rowCount := removeOutcomes(p.records, listKeys(outcomes)), 0
	for index := range kept {
		rowCount += kept[index].Rows.Len()
	}
	if len(kept) >= maxPendingCount || rowCount >= maxPendingRowCount {
		return nil, 0, errOutcomeBacklog
	}
	p.records = slices.Concat(kept, removeOutcomes(outcomes, p.committed))
	return p.records, p.storeID, nil
}

// adoptRecords adds the pending outcomes that were found in a directory.
func (p *pendingOutcomes) adoptRecords(found []record.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records = slices.Concat(removeOutcomes(found, listKeys(p.records)), p.records)
}

// mergeWith returns the pending outcomes that outcomes does not replace, followed by outcomes.
func (p *pendingOutcomes) mergeWith(outcomes []record.Record) []record.Record {
	if kept := removeOutcomes(p.getRecords(), listKeys(outcomes)); len(kept) > 0 {
		return append(kept, outcomes...)
	}
	return outcomes
}

func (p *pendingOutcomes) removeCommitted(outcomes []record.Record) {
	if len(outcomes) == 0 {
		return
	}
	committed := listKeys(outcomes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records, p.committed = removeOutcomes(p.records, committed), committed
}

// listKeys returns a slice, because a commit usually has two outcomes, and a map of them delays it measurably.
func listKeys(records []record.Record) []outcomeKey {
	keys := make([]outcomeKey, len(records))
	for index := range records {
		keys[index] = outcomeKey{records[index].Header.ID, records[index].Header.Status}
	}
	return keys
}

// removeOutcomes returns a copy of records without those in keys.
func removeOutcomes(records []record.Record, keys []outcomeKey) (kept []record.Record) {
	for index := range records {
		if r := &records[index]; !slices.Contains(keys, outcomeKey{r.Header.ID, r.Header.Status}) {
			kept = append(kept, *r)
		}
	}
	return kept
}
