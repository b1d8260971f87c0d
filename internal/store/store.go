// Package store keeps the durable duty records of one node in a preallocated segment log, and detects a data
// directory that has lost history. docs/store.md describes the format.
//
// It starts no goroutine and reads no clock. ReadSlot and GetSize are safe for concurrent use and never wait for a
// write or a sync. One goroutine at a time accesses the clock record, and one at a time calls the other methods.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// Store is an open, locked data directory.
type Store struct {
	catalog                 *catalog
	markers                 markerFiles
	clockRecord, listRecord *runtimeFile
	// lock is nil while the data directory cannot be created.
	lock     io.Closer
	isClosed bool
	// unsyncedParents holds the parent of each directory that this process created, until it is synced.
	unsyncedParents []string

	state       storeState
	historyLoss string
	// carriedRecords joins the first commit. Without a marker, recovery cannot tell whether these records were
	// published, so that they must not be lost, or were never synced, so that they still can be.
	carriedRecords []record.Record

	// active receives frames, and next replaces it at the following Maintain. Both can be nil.
	active, next *segmentWriter
	// firstRequiredSegment is the number from which the next Open needs segments, whatever their age.
	firstRequiredSegment uint64
	// intervalVolume is the bytes committed since the last Maintain, and peakVolume its decaying maximum.
	intervalVolume, peakVolume int64
}

func newStore(ctx context.Context, options *Options) (*Store, error) {
	if options.DataDir == "" {
		return nil, errors.New("the path of the data directory is empty")
	}
	fileSystem := options.newFileSystem(ctx)
	configuredDirectory, absErr := filepath.Abs(options.DataDir)
	directory, err := fileSystem.ResolvePath(options.DataDir)
	if err = cmp.Or(absErr, err); err != nil {
		return nil, fmt.Errorf("resolve data directory %s: %w", options.DataDir, err)
	}
	baseFile, err := locateRuntimeFile(fileSystem, directory, options)
	if err != nil {
		return nil, err
	}
	return &Store{
		catalog:     &catalog{fileSystem: fileSystem, directory: directory},
		markers:     newMarkerFiles(baseFile, configuredDirectory),
		clockRecord: baseFile.appendExtension(clockRecordExtension),
		listRecord:  baseFile.appendExtension(listRecordExtension),
		state:       storeState{storeID: fileSystem.GenerateID()},
	}, nil
}

// Init creates an empty store and declares a first start. It refuses a directory that has a store or a marker.
func Init(options Options) error {
	s, err := newStore(context.Background(), &options)
	if err != nil {
		return err
	}
	if err := errors.Join(s.createEmptyStore(), s.Close()); err != nil {
		return fmt.Errorf("data directory %s: %w", options.DataDir, err)
	}
	return nil
}

func (s *Store) createEmptyStore() error {
	if err := s.lockEmptyDirectory(); err != nil {
		return err
	}
	if err := s.markers.visitFiles((*markerFile).checkAbsent); err != nil {
		return err
	}
	err := s.Commit(record.Commit{})
	if err != nil && s.active != nil {
		return errors.Join(err, s.removeSegment(s.active.segment), s.markers.visitFiles(func(file *markerFile) error { return s.removeFile(file.path) }))
	}
	return err
}

// Open locks the data directory, reads its newest segment and compares it with the rollback marker. It writes no
// file and never syncs, so it works on a full or stalled disk. Cancelling ctx ends injected sync delays.
func Open(ctx context.Context, options Options) (*Store, error) {
	s, err := newStore(ctx, &options)
	if err != nil {
		return nil, err
	}
	switch err = s.lockDirectory(); {
	case vfs.IsDiskFull(err):
		s.historyLoss, err = lossWiped, nil // The first write creates and locks the directory.
	case err == nil:
		err = s.recoverState(options.TrustStore)
	}
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", options.DataDir, errors.Join(err, s.Close()))
	}
	s.state.needsFence = s.historyLoss != ""
	return s, nil
}

func (s *Store) recoverState(trustStore bool) error {
	recovered, err := recoverCatalog(s.catalog)
	if err != nil {
		return err
	}
	// Each marker can prove a loss, but only the last, that of the resolved path, can prove a complete history.
	var lastMarker *marker
	for _, file := range s.markers {
		if lastMarker != nil && !recovered.reachesMarker(lastMarker) {
			s.historyLoss = lossRelinked
		}
		if lastMarker, err = file.readMarker(); err != nil {
			return err
		}
	}
	s.historyLoss = cmp.Or(recovered.findHistoryLoss(lastMarker, trustStore), s.historyLoss)
	if recovered.checkpointSegment != nil {
		s.state, s.firstRequiredSegment = recovered.state, recovered.checkpointSegment.number
	}
	switch {
	case s.historyLoss != "":
	case lastMarker != nil && lastMarker.isFromThisBoot:
		recovered.markDurable(lastMarker.position)
		s.firstRequiredSegment = lastMarker.segmentNumber
	default:
		s.carriedRecords, err = recovered.readLastRecords()
	}
	return err
}

// lockDirectory locks the data directory, and creates it if it is missing.
func (s *Store) lockDirectory() (err error) {
	fileSystem, directory := s.catalog.fileSystem, s.catalog.directory
	if s.lock, err = fileSystem.LockDirectory(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for parent := directory; errors.Is(err, fs.ErrNotExist); _, err = fileSystem.ListDirectory(parent) {
		if parent = filepath.Dir(parent); !slices.Contains(s.unsyncedParents, parent) {
			s.unsyncedParents = append(s.unsyncedParents, parent)
		}
	}
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	s.lock, err = fileSystem.LockDirectory(directory)
	return err
}

// lockEmptyDirectory locks a data directory that was not recovered, and which therefore must have no store.
func (s *Store) lockEmptyDirectory() error {
	if err := errors.Join(s.unlockDirectory(), s.lockDirectory()); err != nil {
		return err
	}
	entries, err := s.catalog.fileSystem.ListDirectory(s.catalog.directory)
	if slices.ContainsFunc(entries, func(entry vfs.FileInfo) bool { _, isStoreFile := parseFileName(entry.Name); return isStoreFile }) {
		err = duty.ErrStoreExists
	}
	if err != nil {
		return errors.Join(err, s.unlockDirectory())
	}
	return nil
}

func (s *Store) unlockDirectory() (err error) {
	if s.lock != nil {
		err, s.lock = s.lock.Close(), nil
	}
	return err
}

// GetChain returns the chain that the store is bound to, or the zero value.
func (s *Store) GetChain() record.ChainID { return s.state.chain }

// GetHistoryLoss returns why the history was incomplete at Open, or "" if it was complete.
func (s *Store) GetHistoryLoss() string { return s.historyLoss }

// GetSize returns the size of the store's files in bytes, preallocated space included.
func (s *Store) GetSize() int64 { return s.catalog.getSize() }

// Close releases the files and the lock without a sync.
func (s *Store) Close() error {
	err := errors.Join(s.active.closeFiles(), s.next.closeFiles(), s.markers.visitFiles((*markerFile).closeFile), s.unlockDirectory())
	s.active, s.next, s.isClosed = nil, nil, true
	return err
}
