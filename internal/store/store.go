package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// Store is an open, locked data directory.
type Store struct {
	directory               *dataDirectory
	catalog                 *catalog
	markers                 *markerSet
	clockRecord, listRecord *runtimeFile
	orphanedSetsFile        *runtimeFile
	signatures              *signatureLog
	stateContext            context.Context

	// Open sets these.
	historyLoss string
	lastMarker  stored.Marker
	// firstOwnSegment is the number after those of earlier processes, and inheritedFenceClocks identifies their fences.
	firstOwnSegment      uint64
	inheritedFenceClocks []record.FenceClock

	// writers is held for reading by each writer, so that the directory stays locked until they have returned.
	writers  sync.RWMutex
	isClosed atomic.Bool
	// directoryGeneration counts the calls of adoptDirectory and the deletions of the saved list.
	directoryGeneration atomic.Uint64
	// savedListID is saver.list.id, or zero once that file is found deleted.
	savedListID atomic.Uint64
	// lostBefore is the slot after the last one with a record that the adopted directory lacks.
	lostBefore atomic.Uint64

	// Only Commit accesses these.
	state frame.State
	// active is nil before the first commit and after a failure.
	active *logWriter
	// hasOtherWriter is true from the evidence of another process in a changed directory until a commit has reported
	// it.
	hasOtherWriter bool
	// unsyncedLogs holds the logs of earlier processes whose last frame may not be durable.
	unsyncedLogs []unsyncedLog
	// hasOutcomeFiles is true while a file outside the logs holds outcomes. outcomeFiles are those of the runtime
	// directory, and runtimeOutcomeCount counts the outcomes that this process has last written there.
	hasOutcomeFiles     bool
	outcomeFiles        [2]*runtimeFile
	runtimeOutcomeCount int

	// Only Load, SaveState and adoptDirectory access saver and orphanedSetsLength.
	saver              stateSaver
	orphanedSetsLength int64

	// pruneLimit is nil until Maintain has made one durable in the present directory.
	pruneLimit *duty.Slot
	// minPruneLimit covers the logs that an earlier process has pruned without a limit. Load sets it.
	minPruneLimit duty.Slot

	// shared is guarded by the mutex of catalog.
	shared sharedState

	// The values of FillStatus besides the size of the segments.
	stateSize, freeBytes atomic.Int64
	isMarkerOnDisk       atomic.Bool
}

// sharedState holds the fields that Commit, Maintain and SaveState share.
type sharedState struct {
	// active is the segment of Store.active, once it has a commit.
	active *segment
	// nextLog is a preallocated log that Commit takes when the active one is full, or at once if isRotationDue.
	nextLog       *logWriter
	isRotationDue bool
	// sealedLog is a log that Commit has replaced. Maintain releases its free space.
	sealedLog *logWriter
	// firstRequiredSegment is the number from which the next Open needs segments, whatever their age.
	firstRequiredSegment uint64
	// committedFiles names the list and the sets that the log refers to, or may refer to after a failed commit.
	committedFiles []stateFileID
	// hasImportedFiles is true from the first commit of a list until Maintain has deleted what that list replaces.
	hasImportedFiles bool
}

func newStore(ctx context.Context, options *Options) (*Store, error) {
	if options.DataDir == "" {
		return nil, errors.New("the path of the data directory is empty")
	}
	fileSystem := options.newFileSystem(ctx)
	configuredPath, absErr := filepath.Abs(options.DataDir)
	path, err := fileSystem.ResolvePath(options.DataDir)
	if err = cmp.Or(absErr, err); err != nil {
		return nil, fmt.Errorf("resolve data directory %s: %w", options.DataDir, err)
	}
	baseFile, err := locateRuntimeFile(fileSystem, path, options)
	if err != nil {
		return nil, err
	}
	directory := &dataDirectory{fileSystem: fileSystem, path: configuredPath} // A symbolic link can get another target.
	return &Store{
		directory:        directory,
		stateContext:     cmp.Or(options.StateContext, context.Background()),
		catalog:          &catalog{directory: directory},
		markers:          newMarkerSet(baseFile, configuredPath),
		clockRecord:      baseFile.appendExtension(clockRecordExtension),
		listRecord:       baseFile.appendExtension(listRecordExtension),
		orphanedSetsFile: baseFile.appendExtension(orphanedSetsExtension),
		signatures:       newSignatureLog(baseFile),
		outcomeFiles:     listRuntimeOutcomeFiles(baseFile),
		state:            frame.State{StoreID: fileSystem.GenerateID()},
		saver:            newStateSaver(0),
	}, nil
}

// Init creates an empty store and declares a first start. It refuses a directory that has a store or a marker.
func Init(options Options) error {
	s, err := newStore(context.Background(), &options)
	if err != nil {
		return err
	}
	if err := errors.Join(s.createEmptyStore(options.InitUptime), s.Close()); err != nil {
		return fmt.Errorf("data directory %s: %w", options.DataDir, err)
	}
	return nil
}

func (s *Store) createEmptyStore(uptime time.Duration) error {
	if err := s.directory.lockEmptyDirectory(); err != nil {
		return err
	}
	if err := s.markers.visitFiles((*markerFile).checkNotExists); err != nil {
		return err
	}
	s.state.ListOrigin = stored.ListNeverUsed
	err := s.Commit(record.Commit{Uptime: uptime})
	if err != nil && s.active != nil {
		return errors.Join(err, s.catalog.removeSegment(s.active.segment), s.markers.visitFiles((*markerFile).removeMarker))
	}
	return err
}

// Open locks the data directory, reads its newest segment and compares it with the rollback marker. It writes no
// data and never syncs, so it works on a full or stalled disk. Cancelling ctx ends injected sync delays.
func Open(ctx context.Context, options Options) (*Store, error) {
	s, err := newStore(ctx, &options)
	if err != nil {
		return nil, err
	}
	switch err = s.directory.acquireLock(); {
	case vfs.IsDiskFull(err):
		s.historyLoss, err = lossWiped, nil // The first commit creates and locks the directory.
	case err == nil:
		err = s.recoverState()
	}
	if err = cmp.Or(err, s.markers.removals.readFile()); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", options.DataDir, errors.Join(err, s.Close()))
	}
	s.state.NeedsFence = s.historyLoss != ""
	s.signatures.setStore(s.state.StoreID, s.catalog)
	s.measureVolumes()
	return s, nil
}

func (s *Store) recoverState() error {
	recovered, err := recoverCatalog(s.catalog)
	if err != nil {
		return err
	}
	// Each marker can prove a loss, but only the last, that of the resolved path, can prove a complete history.
	var lastMarker *marker
	for _, file := range s.markers.files {
		if lastMarker != nil && (lastMarker.IsEmptied || !recovered.reachesMarker(lastMarker)) {
			s.historyLoss = lossRelinked
		}
		if lastMarker, err = file.readMarker(); err != nil {
			return err
		}
	}
	s.historyLoss = cmp.Or(recovered.findHistoryLoss(lastMarker), s.historyLoss)
	if recovered.checkpointSegment != nil {
		s.state, s.shared.firstRequiredSegment = recovered.state, recovered.checkpointSegment.Number
	}
	// The last frame may be unsynced, so a power loss can bring back the list before it until this process has
	// committed.
	s.shared.committedFiles = recovered.referencedFiles
	if lastMarker != nil && (lastMarker.IsOfThisBoot || lastMarker.IsEmptied) {
		s.lastMarker, s.markers.uptime = lastMarker.Marker, lastMarker.Uptime
	}
	if s.historyLoss == "" {
		recovered.markDurable(lastMarker.position)
		s.shared.firstRequiredSegment, s.markers.durable = lastMarker.segmentNumber, &lastMarker.position
	}
	if s.historyLoss == lossRestored || s.historyLoss != "" && recovered.invalidSegment != nil {
		recovered.removeLaterAssignments()
	}
	s.unsyncedLogs = recovered.listUnsyncedLogs()
	recovered.removeLeftovers(s.shared.firstRequiredSegment)
	s.firstOwnSegment, s.hasOutcomeFiles = s.catalog.getNextNumber(), recovered.hasOutcomesFile
	for _, fence := range s.state.Fences {
		s.inheritedFenceClocks = append(s.inheritedFenceClocks, fence.Clock)
	}
	return s.importRuntimeOutcomes()
}

// runWriter runs write unless the store is closed.
func (s *Store) runWriter(write func() error) error {
	s.writers.RLock()
	defer s.writers.RUnlock()
	if s.isClosed.Load() {
		return fs.ErrClosed
	}
	return write()
}

// FillStatus sets the fields of status that describe the files. It performs no I/O.
func (s *Store) FillStatus(status *duty.StoreStatus) {
	status.SizeBytes, status.FreeBytes, status.IsMarkerOnDisk = s.catalog.getSize()+
		s.stateSize.Load(), s.freeBytes.Load(), s.isMarkerOnDisk.Load()
}

// measureVolumes keeps the earlier values of a directory that does not exist yet.
func (s *Store) measureVolumes() {
	if volume, err := s.directory.fileSystem.GetVolume(s.directory.path); err == nil {
		s.freeBytes.Store(volume.FreeBytes)
	}
	if volume, err := s.directory.fileSystem.GetVolume(filepath.Dir(s.clockRecord.path)); err == nil {
		s.isMarkerOnDisk.Store(!volume.IsInMemory)
	}
}

// Close waits for the writers, and releases the files and the lock without a sync.
func (s *Store) Close() error {
	s.writers.Lock()
	defer s.writers.Unlock()
	s.isClosed.Store(true)
	err := errors.Join(s.active.closeFile(), s.shared.nextLog.closeFile(), s.shared.sealedLog.closeFile(),
		s.markers.closeFiles(), s.directory.releaseLock())
	s.active, s.shared.nextLog, s.shared.sealedLog = nil, nil, nil
	return err
}
