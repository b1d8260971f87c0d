package store

import (
	"errors"

	"bifrost.internal/dutyd/internal/store/vfs"
)

// logWriter is the open log of a segment that this process created.
// No process appends to the log of another, because it cannot know whether its last sync failed.
type logWriter struct {
	frameWriter
	segment *segment
	// isEntrySynced is true once the log's directory entry is durable.
	isEntrySynced bool
}

// closeFile is valid on a nil receiver.
func (w *logWriter) closeFile() error {
	if w == nil {
		return nil
	}
	return w.Close()
}

// createLog adds a segment with an empty log after all others.
func (s *Store) createLog() (*logWriter, error) {
	created := s.catalog.appendSegment()
	writer, err := s.directory.createFile(fileID{created.Number, logFile}.getName())
	if err != nil {
		s.catalog.unlistSegment(created)
		return nil, err
	}
	return &logWriter{
		frameWriter: frameWriter{Writer: writer, fileID: s.directory.fileSystem.GenerateID()}, segment: created,
	}, nil
}

// discardLog deletes a log without a durable commit, so that retries on a failing disk add no segments. w can be nil.
func (s *Store) discardLog(w *logWriter) error {
	if w == nil {
		return nil
	}
	return errors.Join(w.Close(), s.catalog.removeSegment(w.segment))
}

// syncLog makes a log and its directory entry durable.
func (s *Store) syncLog(w *logWriter) error {
	err := w.Sync()
	if err == nil && !w.isEntrySynced {
		err = s.directory.syncEntries()
		w.isEntrySynced = err == nil
	}
	return err
}

// syncInheritedLogs keeps a power loss from removing a record that replays have shown as fired. It raises DurableLength
// for the next checkpoint, so that a reader derives no miss for a record that is later pruned or corrupted. An error is
// ignored, because a record is committed again before it is delivered inside its window.
func (s *Store) syncInheritedLogs() {
	for _, inherited := range s.unsyncedLogs {
		name := fileID{inherited.segment.Number, logFile}.getName()
		if !s.directory.isOwned(name) { // It is pruned, and openWriter would create it.
			continue
		}
		if s.directory.syncFile(name) == nil {
			s.catalog.runLocked(func() { inherited.segment.DurableLength = inherited.intactLength })
		}
	}
	s.unsyncedLogs = nil
}

// ensureActiveLog takes the next log if that is due, and creates one if there is none.
func (s *Store) ensureActiveLog() (err error) {
	var isRotationDue bool
	s.catalog.runLocked(func() { isRotationDue = s.shared.isRotationDue })
	if isRotationDue || s.active == nil {
		s.takeNextLog()
	}
	if s.active == nil {
		s.active, err = s.createLog()
	}
	return err
}

// takeNextLog replaces the active log with the one that Maintain has prepared, if there is one. It performs no I/O.
func (s *Store) takeNextLog() (isTaken bool) {
	s.catalog.runLocked(func() {
		if next := s.shared.nextLog; s.isNewestLog(next) {
			if s.active != nil {
				s.shared.sealedLog, s.active.segment.index = s.active, nil
			}
			s.active, isTaken = next, true
			s.shared.active, s.shared.nextLog, s.shared.isRotationDue = nil, nil, false
		}
	})
	return isTaken
}

// isNewestLog is false for nil, and for a log that Maintain was preparing while Commit created a later one.
// It runs with the mutex of the catalog.
func (s *Store) isNewestLog(w *logWriter) bool {
	return w != nil && w.segment == s.catalog.segments[len(s.catalog.segments)-1]
}

// closeFailedLog stops using the active log after cause: the kernel may have dropped its dirty pages, and a later sync
// would succeed without them. It truncates the failed frame, whose records would read as fired until a commit aborts
// them.
func (s *Store) closeFailedLog(cause error) error {
	if errors.Is(cause, vfs.ErrDeleted) {
		s.directory.isChanged.Store(true)
	}
	durableLength := s.active.segment.DurableLength
	if s.active.Truncate(durableLength) == nil { // After an error, only the abort corrects the records.
		s.catalog.runLocked(func() { s.active.segment.fileSizes[logFile] = durableLength })
	}
	return s.closeActiveLog()
}

func (s *Store) closeActiveLog() error {
	closed, hasCommit := s.active, false
	s.catalog.runLocked(func() {
		s.active, s.shared.active = nil, nil
		if closed != nil {
			hasCommit, closed.segment.index = closed.segment.DurableLength > 0, nil
		}
	})
	if hasCommit {
		return closed.Close()
	}
	return s.discardLog(closed)
}
