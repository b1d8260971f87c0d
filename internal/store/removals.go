package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

const removalRecordExtension = ".removed"

// removalRecord names the validators that have left the list since the last list that a commit has stored.
type removalRecord struct {
	file *runtimeFile

	mutex sync.Mutex
	// fence is nil if there is no file, and global if the file is torn.
	fence *record.Fence
	// requiredGeneration is the MarkerGeneration of the first commit that makes the file unnecessary.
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
	if r.fence, r.requiredGeneration = new(frame.ReadFence(d)), 1; d.GetError() != nil {
		r.fence = &record.Fence{}
	}
	return nil
}

// RecordRemovals makes the next start fence the validators of removed, until a commit has a MarkerGeneration of at least
// generation. If their names cannot be written, it calls EmptyMarker, which fences all validators.
func (s *Store) RecordRemovals(generation uint64, removed record.Fence) error {
	r := &s.removals
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.isClosed.Load() {
		return fs.ErrClosed
	}
	r.fence, r.requiredGeneration = record.UniteFences(r.fence, removed), max(r.requiredGeneration, generation)
	if r.fence.IsGlobal() || r.file.overwriteContent(frame.EncodeFence(r.fence)) != nil {
		return s.EmptyMarker(generation)
	}
	return nil
}

// removeStoredFile deletes the file once the marker names a commit of generation. After an error, the next commit tries again.
// It does not wait for RecordRemovals, whose generation is later.
func (r *removalRecord) removeStoredFile(generation uint64) {
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	if r.fence != nil && generation >= r.requiredGeneration && ignoreMissing(r.file.fileSystem.RemoveFile(r.file.path)) == nil {
		r.fence = nil
	}
}
