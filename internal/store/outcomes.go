package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/migration"
)

const (
	// outcomesExtension is that of the runtime file with the outcomes of a failed commit.
	outcomesExtension = ".misses"
	// maxRuntimeOutcomesSize bounds that file, which each process of a crash loop extends.
	maxRuntimeOutcomesSize = 8 << 20
)

// pendingOutcomes holds the outcomes that an earlier process has left outside its logs, until a commit has carried
// them. It is safe for concurrent use.
type pendingOutcomes struct {
	mutex sync.Mutex
	// records is replaced, never modified.
	records []record.Record
}

// outcomeKey identifies a repeated outcome.
type outcomeKey struct {
	id     duty.EventID
	status duty.Status
}

func (p *pendingOutcomes) getRecords() []record.Record {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.records
}

// adoptRecords adds the pending outcomes that were found in a directory.
func (p *pendingOutcomes) adoptRecords(found []record.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records = slices.Concat(removeOutcomes(found, p.records), p.records)
}

// mergeWith returns the pending outcomes that outcomes does not replace, followed by outcomes.
func (p *pendingOutcomes) mergeWith(outcomes []record.Record) []record.Record {
	if retained := removeOutcomes(p.getRecords(), outcomes); len(retained) > 0 {
		return append(retained, outcomes...)
	}
	return outcomes
}

func (p *pendingOutcomes) removeCommitted(outcomes []record.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records = removeOutcomes(p.records, outcomes)
}

func listKeys(records []record.Record) map[outcomeKey]bool {
	keys := make(map[outcomeKey]bool, len(records))
	for index := range records {
		keys[outcomeKey{records[index].Header.ID, records[index].Header.Status}] = true
	}
	return keys
}

// removeOutcomes returns a copy of records without those that removed has. records is usually empty, and then it builds
// no map, which would delay a commit measurably.
func removeOutcomes(records, removed []record.Record) (retained []record.Record) {
	if len(records) == 0 {
		return nil
	}
	keys := listKeys(removed)
	for index := range records {
		if r := &records[index]; !keys[outcomeKey{r.Header.ID, r.Header.Status}] {
			retained = append(retained, *r)
		}
	}
	return retained
}

// saveRuntimeOutcomes keeps the outcomes of a failed commit for the next process. It ignores errors, because the caller
// reports that of the commit, and the slots of lost outcomes become a gap.
func (s *Store) saveRuntimeOutcomes(outcomes []record.Record) {
	if len(outcomes) == s.runtimeOutcomeCount { // They only accumulate until a commit succeeds.
		return
	}
	encoder := frameWriter{fileID: s.state.StoreID}
	encoded := encoder.encodeFrame(&frame.Metadata{}, nil, outcomes, func(rows *record.Rows) frame.EncodedRows {
		return frame.EncodeRows(rows, nil)
	})
	s.runtimeOutcomeCount, s.hasOutcomeFiles = len(outcomes), true
	if encoded.header.GetEndOffset() > maxRuntimeOutcomesSize {
		return
	}
	if writer, err := s.outcomeFiles[len(s.outcomeFiles)-1].openWriter(); err == nil {
		_ = errors.Join(writer.WriteBuffers(0, encoded.buffers...), writer.Close())
	}
}

func listRuntimeOutcomeFiles(baseFile runtimeFile) [2]*runtimeFile {
	return [...]*runtimeFile{
		baseFile.appendExtension(migration.FiredOutcomesExtension),
		baseFile.appendExtension(outcomesExtension),
	}
}

// importRuntimeOutcomes adds the outcomes in the runtime files to the next commit.
func (s *Store) importRuntimeOutcomes() error {
	// Release 0.2.0 leaves the file of misses, and reports its slot under other IDs.
	reportedUntil := cmp.Or(s.state.UnreportedSince, s.state.Earliest)
	isReported := func(r record.Record) bool {
		return r.Header.Status != duty.Fired && !r.Header.SlotEnd.After(reportedUntil)
	}
	for _, file := range s.outcomeFiles {
		content, err := file.readContent(math.MaxInt64)
		if ignoreMissing(err) != nil {
			return fmt.Errorf("read the outcomes in the runtime directory: %w", err)
		}
		s.hasOutcomeFiles = s.hasOutcomeFiles || err == nil
		if outcomes, storeID := frame.DecodeOutcomes(content); storeID == s.state.StoreID {
			s.catalog.pending.adoptRecords(slices.DeleteFunc(outcomes, isReported))
		}
	}
	return nil
}

// removeOutcomeFiles is called after a commit, which has their outcomes. After an error the next commit tries again.
func (s *Store) removeOutcomeFiles() {
	if !s.hasOutcomeFiles {
		return
	}
	err := s.directory.removeFile(migration.OutcomesName)
	for _, file := range s.outcomeFiles {
		err = errors.Join(err, ignoreMissing(file.fileSystem.RemoveFile(file.path)))
	}
	s.hasOutcomeFiles, s.runtimeOutcomeCount = err != nil, 0
}
