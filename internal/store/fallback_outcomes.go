package store

import (
	"fmt"
	"path/filepath"
	"slices"

	"bifrost.internal/dutyd/internal/record"
)

const fallbackOutcomesExtension = ".outcomes"

// fallbackOutcomes is an outcomes file in the runtime directory. It holds the fired outcomes that the data directory has
// refused, until a commit has them. Store.outcomesFileMutex guards it.
type fallbackOutcomes struct {
	file    *runtimeFile
	content outcomesFile
}

// readFile returns the outcomes in the file, if they are of the store storeID.
func (f *fallbackOutcomes) readFile(storeID uint64) (outcomes []record.Record, err error) {
	runtime := catalog{directory: &dataDirectory{fileSystem: f.file.fileSystem, path: filepath.Dir(f.file.path)}}
	if outcomes, f.content, err = runtime.readOutcomesFile(filepath.Base(f.file.path)); err != nil {
		return nil, fmt.Errorf("read the outcomes in the runtime directory: %w", err)
	}
	if f.content.storeID != storeID {
		return nil, nil
	}
	return outcomes, nil
}

// appendFirings appends the fired outcomes of pending that the file lacks.
func (f *fallbackOutcomes) appendFirings(s *Store, pending []record.Record, storeID uint64) error {
	if f.content.storeID != storeID {
		f.content = outcomesFile{storeID: storeID}
	}
	fired, _ := partitionFirings(removeOutcomes(pending, f.content.keys))
	return s.appendOutcomesFrame(&f.content, f.file.openWriter, fired)
}

// removeCommittedFallback deletes the file unless one of its outcomes is pending. It does not wait for AppendOutcomes, and
// after an error the next commit tries again.
func (s *Store) removeCommittedFallback() {
	if !s.outcomesFileMutex.TryLock() {
		return
	}
	defer s.outcomesFileMutex.Unlock()
	f := &s.fallbackOutcomes
	isInFile := func(key outcomeKey) bool { return slices.Contains(f.content.keys, key) }
	if len(f.content.keys) == 0 || slices.ContainsFunc(listKeys(s.catalog.pending.getRecords()), isInFile) {
		return
	}
	if ignoreMissing(f.file.fileSystem.RemoveFile(f.file.path)) == nil {
		f.content = outcomesFile{}
	}
}
