package store

import (
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs"
)

const (
	// maxFrameCount bounds the work of Open and the size of a segment's index.
	maxFrameCount = 2048
	// A segment spans at most 1/segmentsPerRetention of the retention, or minSegmentSlots if that is more.
	segmentsPerRetention = 8
	minSegmentSlots      = 8
	// maxPruneCount bounds the duration of one Maintain call after long downtime or a reduced retention.
	maxPruneCount = 8
	// maxAbortSlotDistance bounds how long a segment delays the pruning of later ones, since a fast clock can give it
	// any slot.
	maxAbortSlotDistance = 1024

	// getNextLogSize explains these.
	typicalLogSize, maxLogSize = 4 << 20, 16 << 20
	minFramesPerLog            = 16
)

// Maintain deletes the segments whose slots all precede pruneBefore, and prepares the next log. Call it about once a
// slot. It never writes to the log that Commit uses, and Commit works after its errors.
// pruneBefore must not exceed the FromSlot of a later HistoryRequest.
func (s *Store) Maintain(pruneBefore duty.Slot) error {
	err := s.runWriter(func() error {
		defer s.measureVolumes()
		if err := s.checkDirectory(); err != nil {
			return err
		}
		s.checkSavedList()
		pruneErr := s.raisePruneLimit(pruneBefore)
		if pruneErr == nil {
			pruneErr = errors.Join(s.pruneSegments(pruneBefore), s.pruneClusterLists(pruneBefore),
				s.maintainAssignments(pruneBefore))
		}
		return errors.Join(pruneErr, s.trimAbandonedLogs(), s.removeImportedFiles(), s.RefreshMarker(0),
			s.prepareNextLog(pruneBefore))
	})
	if err != nil {
		return fmt.Errorf("maintain store: %w", err)
	}
	return nil
}

// pruneSegments writes nothing, so that it can free a full disk.
func (s *Store) pruneSegments(pruneBefore duty.Slot) error {
	var expiredSegments, retainedSegments []*segment
	s.catalog.runLocked(func() {
		for _, candidate := range s.catalog.segments {
			if len(expiredSegments) == maxPruneCount || !s.isExpired(candidate, pruneBefore) ||
				slices.ContainsFunc(retainedSegments, candidate.mayAbortRecordOf) {
				retainedSegments = append(retainedSegments, candidate)
				continue
			}
			expiredSegments = append(expiredSegments, candidate)
			if !candidate.Slots.IsEmpty() {
				s.catalog.prunedBefore = max(s.catalog.prunedBefore, candidate.Slots.Last+1)
			}
		}
	})
	for _, expired := range expiredSegments {
		if err := s.catalog.removeSegment(expired); err != nil {
			return err
		}
	}
	return nil
}

// mayAbortRecordOf reports whether s can hold the abort of a record in earlier, which would read as fired without s.
func (s *segment) mayAbortRecordOf(earlier *segment) bool {
	return !s.Slots.IsEmpty() && s.Slots.Overlaps(earlier.Slots) && earlier.Slots.Last <= s.Slots.Last+maxAbortSlotDistance
}

// isExpired runs with the mutex of the catalog.
func (s *Store) isExpired(candidate *segment, pruneBefore duty.Slot) bool {
	isNext := s.shared.nextLog != nil && candidate == s.shared.nextLog.segment
	hasRetainedSlot := !candidate.Slots.IsEmpty() && candidate.Slots.Last >= pruneBefore
	return candidate.Number < s.shared.firstRequiredSegment && !isNext && !hasRetainedSlot
}

// prepareNextLog releases the space of a sealed log, and preallocates another once the active one is nearly done.
func (s *Store) prepareNextLog(pruneBefore duty.Slot) error {
	var sealed, staleNextLog *logWriter
	var size int64
	s.catalog.runLocked(func() {
		shared := &s.shared
		if !s.isNewestLog(shared.nextLog) {
			staleNextLog, shared.nextLog = shared.nextLog, nil
		}
		sealed, shared.sealedLog = shared.sealedLog, nil
		active := shared.active
		shared.isRotationDue = active != nil && active.getUsedFraction(pruneBefore) >= 1
		canPrepareLog := active != nil && shared.nextLog == nil
		if canPrepareLog && (shared.isRotationDue || active.isNearlyFull()) {
			size = active.getNextLogSize(pruneBefore)
		}
	})
	err := errors.Join(s.releaseFreeSpace(sealed), s.discardLog(staleNextLog))
	if err != nil || size == 0 {
		return err
	}
	next, err := s.createLog()
	if err != nil {
		return err
	}
	if err = next.preallocateSpace(size); err == nil {
		err = s.syncLog(next)
	}
	if err != nil {
		return errors.Join(err, s.discardLog(next))
	}
	s.catalog.runLocked(func() { s.shared.nextLog, next.segment.fileSizes[logFile] = next, next.size })
	return nil
}

// isNearlyFull is also true for a log that was not preallocated.
func (s *segment) isNearlyFull() bool {
	return s.DurableLength > s.fileSizes[logFile]/4*3 || s.fileSizes[logFile] < chunkSize
}

// getUsedFraction returns how much of its limits of frames and slots a segment has used.
func (s *segment) getUsedFraction(pruneBefore duty.Slot) float64 {
	fraction, first, last := float64(len(s.index[logFile]))/maxFrameCount, s.Slots.First, s.Slots.Last
	switch {
	case s.Slots.IsEmpty():
		return fraction
	case first < pruneBefore:
		return 1
	default:
		return max(fraction, float64(last-first)/float64(max(minSegmentSlots, (last-pruneBefore)/segmentsPerRetention)))
	}
}

// getNextLogSize returns DurableLength / getUsedFraction, the length that this log would have at its limits, but at
// most twice DurableLength and typicalLogSize. The new log's last quarter must last longer than one Maintain interval,
// so it also holds minFramesPerLog times this log's largest frame, up to maxLogSize.
func (s *segment) getNextLogSize(pruneBefore duty.Slot) int64 {
	size := min(int64(float64(s.DurableLength)/min(max(s.getUsedFraction(pruneBefore), 0.5), 1)), typicalLogSize)
	for _, header := range s.index[logFile] {
		size = max(size, min(minFramesPerLog*(header.GetEndOffset()-header.Offset), maxLogSize))
	}
	return size
}

// releaseFreeSpace truncates and closes a sealed log, which can be nil.
func (s *Store) releaseFreeSpace(sealed *logWriter) error {
	if sealed == nil {
		return nil
	}
	err := sealed.Truncate(sealed.length)
	if err == nil {
		s.catalog.runLocked(func() { sealed.segment.fileSizes[logFile] = sealed.length })
	}
	return errors.Join(err, sealed.Close())
}

// trimAbandonedLogs releases the preallocated space of logs that a killed process or a failed commit has left.
func (s *Store) trimAbandonedLogs() error {
	// A preallocated log has a multiple of chunkSize, and Commit has left each one below firstRequiredSegment.
	abandoned := s.catalog.selectSegments(func(candidate *segment) bool {
		size := candidate.fileSizes[logFile]
		isSealed := s.shared.sealedLog != nil && candidate == s.shared.sealedLog.segment
		hasPreallocatedSpace := size%chunkSize == 0 && size > candidate.DurableLength
		isAbandoned := candidate.Number < s.shared.firstRequiredSegment && !isSealed
		return isAbandoned && hasPreallocatedSpace && !candidate.isTrimChecked
	})
	for _, trimmed := range abandoned[:min(len(abandoned), maxPruneCount)] {
		if err := s.trimLog(trimmed); err != nil {
			return err
		}
	}
	return nil
}

// trimLog removes the zeros after the last frame of a log, unless other bytes follow.
func (s *Store) trimLog(trimmed *segment) error {
	summary, index, err := s.catalog.loadIndex(trimmed)
	name, length, hasOnlyZeros := fileID{summary.Number, logFile}.getName(), summary.DurableLength, false
	// The free space tells a partial copy from a corrupt log.
	if frames := index[logFile]; len(frames) > 0 && err == nil && frames[len(frames)-1].GetEndOffset() >= length {
		length = frames[len(frames)-1].GetEndOffset()
		err = s.directory.readFile(name, func(reader *fileReader) error {
			hasOnlyZeros = length < reader.size && reader.isZeroFrom(length)
			return nil
		})
	}
	if hasOnlyZeros && err == nil {
		var writer vfs.Writer
		if writer, err = s.directory.openWriter(name); err == nil {
			err = errors.Join(writer.Truncate(length), writer.Close())
		}
	}
	s.catalog.runLocked(func() {
		trimmed.isTrimChecked = true
		if hasOnlyZeros && err == nil {
			trimmed.fileSizes[logFile] = length
		}
	})
	return ignoreMissing(err)
}
