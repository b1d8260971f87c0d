package store

import (
	"errors"
	"io/fs"

	"bifrost.internal/dutyd/internal/store/vfs"
)

// segmentWriter holds the open files of a segment that this process created.
// No process appends to the files of another, because it cannot know whether their last sync failed.
type segmentWriter struct {
	segment *segment
	// files has a nil element until that file is first needed.
	files [fileKindCount]*frameWriter
	// isLogLinked is true once the log's directory entry is durable.
	isLogLinked bool
}

func (w *segmentWriter) hasCheckpoint() bool { return w.segment.durableLength > 0 }

func (w *segmentWriter) closeFile(kind fileKind) (err error) {
	if w.files[kind] != nil {
		err, w.files[kind] = w.files[kind].Close(), nil
	}
	return err
}

// closeFiles is valid on a nil receiver.
func (w *segmentWriter) closeFiles() error {
	if w == nil {
		return nil
	}
	return errors.Join(w.closeFile(logFile), w.closeFile(outcomeFile))
}

// ensureNextSegment adds a segment without files after all others, unless s.next is set.
func (s *Store) ensureNextSegment() *segmentWriter {
	if s.next == nil {
		number := uint64(1)
		if count := len(s.catalog.segments); count > 0 {
			number += s.catalog.segments[count-1].number
		}
		s.next = &segmentWriter{segment: s.catalog.ensureSegment(number)}
		s.catalog.runLocked(func() { s.next.segment.index = &segmentIndex{} })
	}
	return s.next
}

// ensureActiveFile returns a file of the active segment, and creates the segment and the file if necessary.
func (s *Store) ensureActiveFile(kind fileKind) (*frameWriter, error) {
	if s.isClosed {
		return nil, fs.ErrClosed
	}
	if s.active == nil {
		s.active = s.ensureNextSegment()
		s.next = nil
	}
	return s.ensureFile(s.active, kind)
}

func (s *Store) ensureFile(w *segmentWriter, kind fileKind) (*frameWriter, error) {
	if w.files[kind] != nil {
		return w.files[kind], nil
	}
	err := fs.ErrNotExist
	if s.lock != nil {
		err = s.createFile(w, kind)
	}
	if errors.Is(err, fs.ErrNotExist) { // The disk was full at Open, or the directory has been deleted since.
		if err = s.lockEmptyDirectory(); err == nil {
			err = s.createFile(w, kind)
		}
	}
	return w.files[kind], err
}

// createFile creates a new inode, in place of any file that a failed attempt left.
func (s *Store) createFile(w *segmentWriter, kind fileKind) error {
	path := s.catalog.getPath(fileID{w.segment.number, kind})
	if err := s.removeFile(path); err != nil {
		return err
	}
	writer, err := s.catalog.fileSystem.OpenWriter(path)
	if err == nil {
		w.files[kind] = &frameWriter{Writer: writer, segmentID: s.catalog.fileSystem.GenerateID()}
	}
	return err
}

// removeFile succeeds if path is missing.
func (s *Store) removeFile(path string) error {
	if err := s.catalog.fileSystem.RemoveFile(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// linkLog makes the directory entry of the log of w durable.
func (s *Store) linkLog(w *segmentWriter) error {
	if w.isLogLinked {
		return nil
	}
	for ; len(s.unsyncedParents) > 0; s.unsyncedParents = s.unsyncedParents[1:] {
		if err := s.catalog.fileSystem.SyncDirectory(s.unsyncedParents[0]); err != nil {
			return err
		}
	}
	err := s.catalog.fileSystem.SyncDirectory(s.catalog.directory)
	w.isLogLinked = err == nil
	return err
}

// syncActiveLog makes the active log durable, or abandons it.
func (s *Store) syncActiveLog() error {
	err := s.active.files[logFile].Sync()
	if err == nil {
		err = s.linkLog(s.active)
	}
	switch {
	case errors.Is(err, vfs.ErrDeleted):
		return errors.Join(err, s.abandonDirectory())
	case err != nil:
		return errors.Join(err, s.abandonLog(s.active))
	}
	return nil
}

// abandonDirectory follows the deletion of the active log. The next log and the locked directory may be deleted too.
func (s *Store) abandonDirectory() error {
	return errors.Join(s.abandonLog(s.active), s.abandonLog(s.next), s.unlockDirectory(), s.lockDirectory())
}

// abandonLog stops using a log after a failure: the kernel may have dropped its dirty pages, and a later sync would
// succeed without them. A log without a commit is replaced, so that retries on a failing disk add no segments.
// w can be nil.
func (s *Store) abandonLog(w *segmentWriter) error {
	if w == nil {
		return nil
	}
	if w.hasCheckpoint() {
		return s.sealActiveSegment()
	}
	w.isLogLinked = false
	return w.closeFile(logFile)
}

func (s *Store) sealActiveSegment() error {
	sealed := s.active
	s.active = nil
	s.catalog.runLocked(func() { sealed.segment.index = nil })
	return sealed.closeFiles()
}
