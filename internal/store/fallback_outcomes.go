package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

const fallbackOutcomesExtension, fallbackMissesExtension = ".outcomes", ".misses"

// fallbackOutcomes is an outcomes file in the runtime directory. It holds outcomes that the data directory has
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

// replaceMisses overwrites the file with the published misses of the newest slot in pending. A subscriber's cursor can be
// in that slot, so the next start must not report them under other IDs. One slot bounds the space in the runtime directory.
func (f *fallbackOutcomes) replaceMisses(s *Store, pending []record.Record, storeID uint64) error {
	_, missed := partitionFirings(pending)
	missed = slices.DeleteFunc(missed, func(r record.Record) bool { return r.IsAhead || r.Header.Reason == duty.ReasonCancelled })
	var newestSlot duty.Slot
	for index := range missed {
		newestSlot = max(newestSlot, missed[index].Header.Slot)
	}
	missed = slices.DeleteFunc(missed, func(r record.Record) bool { return r.Header.Slot < newestSlot })
	if f.content.storeID == storeID && len(removeOutcomes(missed, f.content.keys)) == 0 {
		return nil
	}
	f.content = outcomesFile{storeID: storeID}
	if err := s.appendOutcomesFrame(&f.content, f.file.openWriter, missed); err != nil {
		// A partial write must not keep the space that a record of removals needs.
		return errors.Join(err, ignoreMissing(f.file.fileSystem.RemoveFile(f.file.path)))
	}
	return nil
}

// removeCommittedFallback deletes each file unless one of its outcomes is pending. It does not wait for AppendOutcomes, and
// after an error the next commit tries again.
func (s *Store) removeCommittedFallback() {
	if !s.outcomesFileMutex.TryLock() {
		return
	}
	defer s.outcomesFileMutex.Unlock()
	s.fallbackOutcomes.removeUnlessPending(&s.catalog.pending)
	s.fallbackMisses.removeUnlessPending(&s.catalog.pending)
}

func (f *fallbackOutcomes) removeUnlessPending(pending *pendingOutcomes) {
	isInFile := func(key outcomeKey) bool { return slices.Contains(f.content.keys, key) }
	if len(f.content.keys) == 0 || slices.ContainsFunc(listKeys(pending.getRecords()), isInFile) {
		return
	}
	if ignoreMissing(f.file.fileSystem.RemoveFile(f.file.path)) == nil {
		f.content = outcomesFile{}
	}
}
