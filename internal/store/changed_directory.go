package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/vfs"
)

var errDirectoryChanged = errors.New(
	"the data directory was deleted, replaced or mounted over; the next commit continues in the one at its path",
)

// GetDirectoryGeneration returns a number that increases whenever files of SaveState may be gone.
func (s *Store) GetDirectoryGeneration() uint64 { return s.directoryGeneration.Load() }

// checkDirectory fails if the path does not lead to the locked directory, the active log and the key tables in use.
func (s *Store) checkDirectory() error {
	var number, logID uint64
	s.catalog.runLocked(func() {
		if active := s.shared.active; active != nil {
			number, logID = active.Number, active.FileID
		}
	})
	if number != 0 {
		var header frame.Header
		err := s.directory.readFile(fileID{number, logFile}.getName(), func(reader *fileReader) (err error) {
			header, err = reader.readHeader(0)
			return err
		})
		if errors.Is(err, fs.ErrNotExist) || err == nil && header.FileID != logID {
			s.directory.isChanged.Store(true)
		}
	}
	for _, table := range s.catalog.keyTables.getCurrent() {
		err := s.directory.readFile(getKeyTableName(table.ID), func(*fileReader) error { return nil })
		if errors.Is(err, fs.ErrNotExist) &&
			slices.Contains(s.catalog.keyTables.getCurrent(), table) { // SaveState deletes a replaced one.
			s.directory.isChanged.Store(true)
		}
	}
	if err := s.directory.checkPath(); err != nil || !s.directory.isChanged.Load() {
		return err
	}
	return errDirectoryChanged
}

// checkSavedList lets the next SaveState write a deleted list again. Without it, a start counts every validator as
// added.
func (s *Store) checkSavedList() {
	id := s.savedListID.Load()
	if id == 0 {
		return
	}
	err := s.directory.readFile(getListName(record.ListID(id)), func(*fileReader) error { return nil })
	if errors.Is(err, fs.ErrNotExist) && s.savedListID.CompareAndSwap(id, 0) {
		s.directoryGeneration.Add(1)
	}
}

// ensureDirectory moves the store to the directory that is at its path, if that has changed. It then waits for the
// other writers.
func (s *Store) ensureDirectory(chain record.ChainID) error {
	err := s.runWriter(func() error {
		if s.active == nil {
			return s.directory.checkPath()
		}
		return nil
	})
	if err != nil || !s.directory.isChanged.Load() {
		return err
	}
	s.writers.Lock()
	defer s.writers.Unlock()
	if s.isClosed.Load() {
		return fs.ErrClosed
	}
	var next, sealed *logWriter
	s.catalog.runLocked(func() {
		next, sealed, s.shared.nextLog, s.shared.sealedLog = s.shared.nextLog, s.shared.sealedLog, nil, nil
	})
	if err := errors.Join(s.closeActiveLog(), s.discardLog(next), sealed.closeFile(),
		s.directory.releaseLock()); err != nil {
		return err
	}
	s.hasOtherWriter = s.markers.takeOverwritten() || s.hasOtherWriter
	if err = s.adoptDirectory(chain); s.hasOtherWriter {
		err = errors.Join(err, s.markers.removeFiles())
	}
	if err != nil {
		return errors.Join(err, s.directory.releaseLock())
	}
	s.directory.isChanged.Store(false)
	if s.hasOtherWriter {
		s.hasOtherWriter, s.state.NeedsFence = false, true
		return record.ErrOtherWriter
	}
	return nil
}

// adoptDirectory locks the directory at the path. It can be empty, or hold this store, a part of it, or another store
// of the same chain, whose records stay until they expire. The process keeps its own fences and locks. They do not
// cover another process that has held the lock or has left records or an epoch lock, so that sets hasOtherWriter.
func (s *Store) adoptDirectory(chain record.ChainID) error {
	if err := s.directory.acquireLock(); err != nil {
		s.hasOtherWriter = s.hasOtherWriter || errors.Is(err, vfs.ErrLocked)
		return err
	}
	found := &catalog{directory: s.directory}
	recovered, err := recoverCatalog(found)
	if err != nil {
		return err
	}
	bound := cmp.Or(recovered.state.Chain, s.state.Chain)
	if requested := cmp.Or(chain, s.state.Chain, bound); bound != requested && bound != s.state.Chain {
		return newOtherChainError(bound, requested)
	}
	m, err := readManifest(s.directory)
	if err != nil {
		return err
	}
	s.state.Chain, s.saver = cmp.Or(s.state.Chain, bound), newStateSaver(m.sequence)
	s.saver.manifest.syncedParity = m.getParity()
	s.catalog.keyTables.setCurrent(nil)
	s.pruneLimit = nil
	s.directoryGeneration.Add(1)
	s.catalog.pending.adoptRecords(found.pending.records)
	s.unsyncedLogs = recovered.listUnsyncedLogs()
	s.hasOutcomeFiles = s.hasOutcomeFiles || recovered.hasOutcomesFile
	s.catalog.runLocked(func() {
		s.hasOtherWriter = s.hasOtherWriter || s.catalog.lacksHistoryOf(recovered)
		s.lostBefore.Store(uint64(recovered.findLostBefore(s.catalog.segments)))
		s.catalog.adoptSegments(found)
		s.shared.committedFiles = slices.Concat(s.shared.committedFiles, recovered.referencedFiles)
		if recovered.checkpointSegment != nil {
			s.shared.firstRequiredSegment = recovered.checkpointSegment.Number
		}
	})
	return nil
}

// HasLostRecords reports whether a change of the data directory has lost a record from slot on. A start that needs it
// is fenced, whatever its lock.
func (s *Store) HasLostRecords(slot duty.Slot) bool { return uint64(slot) < s.lostBefore.Load() }

// findLostBefore returns the slot after the last one of those segments that the recovered directory does not hold
// whole.
func (r *recovery) findLostBefore(segments []*segment) (lostBefore duty.Slot) {
	lengthsByLogID := map[uint64]int64{}
	for _, s := range r.catalog.segments {
		length, isScanned := r.intactLengths[s]
		if !isScanned {
			length = min(s.DurableLength, s.fileSizes[logFile])
		}
		lengthsByLogID[s.FileID] = length
	}
	for _, s := range segments {
		if !s.Slots.IsEmpty() && lengthsByLogID[s.FileID] < s.DurableLength {
			lostBefore = max(lostBefore, s.Slots.Last+1)
		}
	}
	return lostBefore
}

// lacksHistoryOf reports whether found has records or its epoch locks in a log that c does not list. It runs with the
// mutex.
func (c *catalog) lacksHistoryOf(found *recovery) bool {
	knownLogIDs := map[uint64]bool{}
	for _, s := range c.segments {
		knownLogIDs[s.FileID] = s.FileID != 0
	}
	return slices.ContainsFunc(found.catalog.segments, func(s *segment) bool {
		hasLocks := s == found.checkpointSegment && len(found.state.Locks) > 0
		hasRecords := hasLocks || !s.Slots.IsEmpty()
		return hasRecords && s.fileSizes[logFile] > 0 && !knownLogIDs[s.FileID]
	})
}

// adoptSegments takes over the segments of found. A segment that found lacks stays as a summary, under a free number,
// so that a start that needs its records detects the gap. It runs with the mutex.
func (c *catalog) adoptSegments(found *catalog) {
	foundByLogID := map[uint64]*segment{}
	for _, s := range found.segments {
		foundByLogID[s.FileID] = s
	}
	freeNumber := max(c.getNextNumber(), found.getNextNumber())
	for _, own := range c.segments {
		summary, adopted := own.SegmentSummary, foundByLogID[own.FileID]
		_, isNumberTaken := found.searchSegments(own.Number)
		switch {
		case adopted != nil && own.FileID != 0:
		case !isNumberTaken:
			adopted = found.ensureSegment(own.Number)
		case own.Slots.IsEmpty():
			continue
		default:
			adopted = found.ensureSegment(freeNumber)
			freeNumber++
		}
		summary.Number = adopted.Number
		adopted.SegmentSummary = summary
	}
	c.segments, c.cachedSegments, c.prunedBefore = found.segments, found.cachedSegments, max(c.prunedBefore,
		found.prunedBefore)
}
