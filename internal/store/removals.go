package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

const removalRecordExtension = ".removed"

// removalRecord names the validators that have left the list since the last list that a commit has stored.
type removalRecord struct {
	file *runtimeFile
	// fence is nil if there is no file, and global if the file is torn.
	fence *record.Fence
	// requiredGeneration is the MarkerGeneration of the first commit that makes the file obsolete, and zero after it.
	requiredGeneration uint64
}

// readFile sets r.fence. The first change of the list, which has generation 1, must apply it.
func (r *removalRecord) readFile() error {
	content, err := r.file.readContent(math.MaxInt64)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the record of removed validators: %w", err)
	}
	d := codec.NewBlockDecoder(content)
	r.fence, r.requiredGeneration = new(frame.ReadFence(d)), 1
	if d.GetError() != nil {
		r.fence = &record.Fence{}
	}
	return nil
}

// RecordRemovals makes the next start fence the validators of removed, until a commit has a MarkerGeneration of at
// least generation, which must be positive. If their names cannot be written, it empties the marker, which fences all
// validators.
func (s *Store) RecordRemovals(generation uint64, removed record.Fence) error {
	m, r := s.markers, &s.markers.removals
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s.isClosed.Load() {
		return fs.ErrClosed
	}
	r.fence, r.requiredGeneration = record.UniteFences(r.fence, removed), max(r.requiredGeneration, generation)
	if r.fence.IsGlobal() || r.writeFile() != nil {
		return m.emptyFiles(generation)
	}
	return nil
}

func (r *removalRecord) writeFile() error { return r.file.overwriteContent(frame.EncodeFence(r.fence)) }

// restoreFile writes the file again if it is required and has been deleted.
func (r *removalRecord) restoreFile() error {
	if r.requiredGeneration == 0 {
		return nil
	}
	if _, err := r.file.readContent(1); err == nil {
		return nil
	}
	return r.writeFile()
}

// removeObsoleteFile must follow a write of the marker. After an error, the next call tries again.
func (r *removalRecord) removeObsoleteFile() {
	if r.fence != nil && r.requiredGeneration == 0 && ignoreMissing(r.file.fileSystem.RemoveFile(r.file.path)) == nil {
		r.fence = nil
	}
}
