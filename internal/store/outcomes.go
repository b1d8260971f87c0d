package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
)

const (
	// pendingOutcomesName is the file with one unsynced frame of the outcomes that no commit had carried at its write.
	pendingOutcomesName = "outcomes"
	// maxPendingCount and maxPendingRowCount bound the memory of those outcomes. One call can exceed them.
	maxPendingCount, maxPendingRowCount = 1024, 1 << 20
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

// AppendOutcomes adds final states of records, and missed duties, to the next commit. Readers see them at once, and
// an unsynced file shows them to other processes. A record with nil Rows keeps its committed rows. After an error the
// same outcomes can be appended again.
func (s *Store) AppendOutcomes(outcomes []record.Record) error {
	err := s.runWriter(func() error {
		s.outcomesFileMutex.Lock()
		defer s.outcomesFileMutex.Unlock()
		pending, storeID, err := s.catalog.pending.addOutcomes(outcomes)
		if err != nil || len(pending) == 0 {
			return err
		}
		writer, err := s.directory.openWriter(pendingOutcomesName)
		if err != nil {
			return err
		}
		file := frameWriter{Writer: writer, fileID: storeID}
		encoded := file.encodeFrame(&frame.Metadata{}, nil, pending, func(rows *record.Rows) frame.EncodedRows {
			s.PrepareRows(rows)
			return frame.EncodeRows(rows, nil) // No segment keeps a key table for this file.
		})
		return errors.Join(file.writeFrame(encoded), writer.Close())
	})
	if err != nil {
		return fmt.Errorf("append outcomes: %w", err)
	}
	return nil
}

// readPendingOutcomes returns the content of the file. It is empty if the file is missing or torn.
func (c *catalog) readPendingOutcomes() (outcomes []record.Record, storeID uint64, err error) {
	reader := recordReader{catalog: c}
	err = c.directory.readFile(pendingOutcomesName, func(file *fileReader) error {
		header, err := file.readHeader(0)
		if err != nil {
			return err
		}
		// One read gives a consistent copy while a node overwrites the file.
		file.readBytes(0, header.GetEndOffset())
		if !file.verifyChecksums(&header, logFile) {
			return nil
		}
		metadata, err := file.readMetadata(&header, logFile)
		for _, event := range metadata.Events {
			var rows *record.Rows
			if event.Rows != (frame.RowsLocation{}) && err == nil {
				rows, err = reader.decodeRows(file, event.Rows, withDefinitions, nil)
			}
			outcomes = append(outcomes, event.NewRecord(rows))
		}
		storeID = header.FileID
		return err
	})
	if err != nil {
		return nil, 0, ignoreCorruption(err)
	}
	return outcomes, storeID, nil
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

func (p *pendingOutcomes) dropAll(storeID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records, p.storeID, p.committed = nil, storeID, nil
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
