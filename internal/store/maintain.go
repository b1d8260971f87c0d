package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// maxSegmentSize and maxFrameCount bound the work of Open and the size of a segment's index.
	maxSegmentSize = 64 << 20
	maxFrameCount  = 2048
	// A segment spans at most 1/segmentsPerRetention of the retention, or minSegmentSlots if that is more.
	segmentsPerRetention = 8
	minSegmentSlots      = 8
	// maxPruneCount bounds the duration of one Maintain call after long downtime or a reduced retention.
	maxPruneCount = 8

	// The log is extended when its free space is less than reserveIntervals times the peak volume between two
	// Maintain calls, by extensionIntervals times that volume.
	reserveIntervals, extensionIntervals = 3, 8
	minReserveSize                       = 4 << 10
	minExtensionSize, maxExtensionSize   = 16 << 10, 4 << 20
)

// Maintain deletes the segments whose slots all precede pruneBefore, and prepares space for the next commits.
// Call it about once a slot. It syncs at most once, except that it can take the place of a first commit.
// pruneBefore must not exceed the FromSlot of a later HistoryRequest.
func (s *Store) Maintain(pruneBefore duty.Slot) error {
	if s.isClosed {
		return fs.ErrClosed
	}
	s.peakVolume, s.intervalVolume = max(s.intervalVolume, s.peakVolume-s.peakVolume/extensionIntervals), 0
	err := s.abandonDeletedLog()
	if s.lock != nil {
		err = errors.Join(err, s.pruneSegments(pruneBefore), s.markers.visitFiles((*markerFile).refreshMarker))
	}
	if err := errors.Join(err, s.prepareLog(pruneBefore)); err != nil {
		return fmt.Errorf("maintain store: %w", err)
	}
	return nil
}

// pruneSegments writes nothing, so that it can free a full disk.
func (s *Store) pruneSegments(pruneBefore duty.Slot) error {
	expiredSegments := s.catalog.selectSegments(func(candidate *segment) bool {
		return candidate.number < s.firstRequiredSegment && (candidate.slots.isEmpty() || candidate.slots.last < pruneBefore)
	})
	for _, expired := range expiredSegments[:min(len(expiredSegments), maxPruneCount)] {
		if !expired.slots.isEmpty() {
			s.state.prunedBefore = max(s.state.prunedBefore, expired.slots.last+1)
		}
		if err := s.removeSegment(expired); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeSegment(removed *segment) error {
	for kind := range fileKindCount {
		if err := s.removeFile(s.catalog.getPath(fileID{removed.number, kind})); err != nil {
			return err
		}
	}
	s.catalog.runLocked(func() {
		s.catalog.segments = slices.DeleteFunc(s.catalog.segments, func(candidate *segment) bool { return candidate == removed })
	})
	return nil
}

// abandonDeletedLog stops commits to a log that was deleted or moved while this process had it open.
func (s *Store) abandonDeletedLog() error {
	if s.active == nil || !s.active.hasCheckpoint() {
		return nil
	}
	reader, err := s.catalog.fileSystem.OpenReader(s.catalog.getPath(fileID{s.active.segment.number, logFile}))
	if errors.Is(err, fs.ErrNotExist) {
		return s.abandonDirectory()
	}
	if err != nil {
		return err
	}
	return reader.Close()
}

// prepareLog spreads a rotation over two calls, one for the directory's sync and one for the checkpoint's.
func (s *Store) prepareLog(pruneBefore duty.Slot) error {
	if s.active == nil || !s.active.hasCheckpoint() || (s.next == nil && !s.active.needsRotation(pruneBefore)) {
		return s.extendLog()
	}
	if next := s.ensureNextSegment(); !next.isLogLinked {
		if _, err := s.ensureFile(next, logFile); err != nil {
			return err
		}
		if err := s.linkLog(next); err != nil {
			return errors.Join(err, s.abandonLog(next))
		}
		return nil
	}
	return errors.Join(s.releaseFreeSpace(), s.sealActiveSegment(), s.extendLog())
}

func (w *segmentWriter) needsRotation(pruneBefore duty.Slot) bool {
	active := w.segment
	if active.durableLength+active.fileSizes[outcomeFile] >= maxSegmentSize ||
		len(active.index[logFile])+len(active.index[outcomeFile]) >= maxFrameCount {
		return true
	}
	first, last := active.slots.first, active.slots.last
	return !active.slots.isEmpty() && (first < pruneBefore || last-first >= max(minSegmentSlots, (last-pruneBefore)/segmentsPerRetention))
}

func (s *Store) releaseFreeSpace() error {
	log := s.active.files[logFile]
	if err := log.Truncate(log.length); err != nil {
		return err
	}
	s.catalog.runLocked(func() { s.active.segment.fileSizes[logFile] = log.length })
	return nil
}

// extendLog ensures that the active log has a checkpoint and enough synced free space.
func (s *Store) extendLog() error {
	log, err := s.ensureActiveFile(logFile)
	if err != nil {
		return err
	}
	reserveSize := max(minReserveSize, reserveIntervals*min(s.peakVolume, maxExtensionSize))
	if s.active.hasCheckpoint() && log.size-log.length >= reserveSize {
		return nil
	}
	err = log.preallocateSpace(reserveSize + min(max(minExtensionSize, extensionIntervals*s.peakVolume), maxExtensionSize))
	s.catalog.runLocked(func() { s.active.segment.fileSizes[logFile] = log.size })
	switch {
	case err != nil:
		return err
	case s.active.hasCheckpoint():
		return s.syncActiveLog()
	default:
		return s.Commit(record.Commit{})
	}
}
