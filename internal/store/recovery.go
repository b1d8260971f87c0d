package store

import (
	"slices"

	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/migration"
)

// The causes of a history loss.
const (
	lossWiped     = "the data directory had no store at the start: it was wiped or never initialized"
	lossCorrupt   = "the store is corrupt, or a power loss has torn its last commit"
	lossUnwritten = "the store lacks a part of a commit: it was copied while the node ran, or a power loss has torn it"
	lossReplaced  = "the rollback marker names another store: the data directory was replaced or restored"
	lossRestored  = "the store does not reach the rollback marker: it was restored from a backup or truncated"
	lossRelinked  = "the store does not reach the rollback marker of the configured path: a symbolic link has another target"
	lossUnfenced  = "an earlier process found a history loss and stopped before its fence was durable"
	lossEmptied   = "an earlier process removed validators and stopped before its list was durable"
	lossNoMarker  = "the rollback marker is missing or torn: the host rebooted, the data directory was moved, " +
		"or the runtime directory was deleted, as by a systemd unit without RuntimeDirectoryPreserve=yes"
	lossRebooted = "the host rebooted, which cannot be told from a restored host"
)

// recovery is what the newest checkpoint and the frames after it say about a data directory.
type recovery struct {
	catalog *catalog
	state   frame.State
	// referencedFiles names the lists and sets of state, and of each earlier state since the checkpoint.
	referencedFiles []stateFileID
	// checkpointSegment is the newest segment whose log starts with a valid frame, or nil.
	checkpointSegment *segment
	// invalidSegment is the newest segment from checkpointSegment on whose log holds a torn or corrupt frame, or nil.
	invalidSegment *segment
	// invalidCause is the history loss that those bytes suggest.
	invalidCause string
	// hasGap is true if a frame follows such bytes. state then lacks a commit from the middle of the history.
	hasGap bool
	// intactLengths holds the length of the valid prefix of each of those logs.
	intactLengths map[*segment]int64
	// hasOutcomesFile is true if the directory has that file of format 2.
	hasOutcomesFile bool
}

// recoverCatalog fills the empty catalog c from its directory. It writes nothing.
func recoverCatalog(c *catalog) (*recovery, error) {
	r := &recovery{catalog: c, intactLengths: map[*segment]int64{}}
	// A running node of format 2 moves outcomes from this file to the log, so the file is read first.
	outcomesContent, err := c.directory.readOutcomesFile()
	if err == nil {
		err = c.listSegments()
	}
	if err != nil {
		return nil, err
	}
	commits := map[*segment][]frame.Metadata{}
	isSummarized := map[*segment]bool{}
	for _, s := range slices.Backward(slices.Clone(c.segments)) {
		if isSummarized[s] {
			continue
		}
		hasCheckpoint := r.checkpointSegment != nil
		segmentCommits, err := r.readSegment(s)
		if err != nil {
			return nil, err
		}
		if !hasCheckpoint {
			commits[s] = segmentCommits
		}
		if r.checkpointSegment == nil || len(segmentCommits) == 0 {
			continue
		}
		for _, summary := range selectSummaries(segmentCommits[0].Checkpoint, commits[r.checkpointSegment][0].Checkpoint) {
			if earlier := c.ensureSegment(summary.Number); !isSummarized[earlier] {
				earlier.SegmentSummary, isSummarized[earlier] = summary, true
			}
		}
	}
	for _, s := range c.segments {
		for index := range commits[s] {
			commit := &commits[s][index]
			applyCommit(&r.state, commit)
			if commit.Checkpoint != nil {
				c.prunedBefore = commit.Checkpoint.PrunedBefore
				r.referencedFiles = addReferencedFiles(r.referencedFiles, &commit.Checkpoint.Changes)
			}
			r.referencedFiles = addReferencedFiles(r.referencedFiles, &commit.Changes)
		}
	}
	for slot, length := range r.state.AssignmentLengths {
		c.assignments.setDurableLength(assignmentFile(slot), length)
	}
	// Like a restored backup, a prefix of the history can use its lock. A gap can hide a fence that the lock must not
	// lift.
	for index := range r.state.Locks {
		r.state.Locks[index].IsConfirmed = r.state.Locks[index].IsConfirmed && !r.hasGap
	}
	if outcomes, storeID := frame.DecodeOutcomes(outcomesContent); storeID == r.state.StoreID {
		c.pending.records = outcomes
	}
	r.hasOutcomesFile = c.directory.isOwned(migration.OutcomesName)
	return r, nil
}

// selectSummaries returns the earlier segments of checkpoint, which can be nil. An older checkpoint than newest also
// lists segments that have been deleted since: empty ones, pruned ones, and those of a replaced chain.
func selectSummaries(checkpoint, newest *frame.Checkpoint) []frame.SegmentSummary {
	switch {
	case checkpoint == newest:
		return checkpoint.EarlierSegments
	case checkpoint == nil || checkpoint.StoreID != newest.StoreID:
		return nil
	}
	return slices.DeleteFunc(checkpoint.EarlierSegments, func(s frame.SegmentSummary) bool {
		return s.Slots.IsEmpty() || s.Slots.Last < newest.PrunedBefore
	})
}

// readSegment summarizes a segment that no checkpoint lists, and returns the valid metadata in its log.
func (r *recovery) readSegment(s *segment) (commits []frame.Metadata, err error) {
	_, index, err := r.catalog.loadIndex(s)
	if err != nil {
		return nil, err
	}
	for _, header := range slices.Concat(index[:]...) {
		s.Slots.IncludeRange(header.Slots)
		if header.Version == 1 {
			s.Contents = frame.NewUnknownContents()
		}
	}
	frames := index[logFile]
	if len(frames) > 0 {
		s.FileID = frames[0].FileID
	}
	var intactLength int64
	hasInvalidBytes, cause := false, lossCorrupt
	err = r.catalog.directory.readFile(fileID{s.Number, logFile}.getName(), func(reader *fileReader) error {
		for _, header := range frames {
			if metadata, err := reader.readMetadata(&header, logFile); err == nil && header.FileID == s.FileID {
				s.Contents.IncludeContents(metadata.Contents)
				commits = append(commits, metadata)
				if header.Offset == intactLength {
					intactLength = header.GetEndOffset()
				}
			}
		}
		hasInvalidBytes = !reader.isZeroFrom(intactLength)
		if reader.isFrameUnwritten(intactLength) {
			cause = lossUnwritten
		}
		return nil
	})
	if err != nil || r.checkpointSegment != nil {
		return commits, ignoreMissing(err)
	}
	if intactLength > 0 && commits[0].Checkpoint != nil {
		r.checkpointSegment = s
	}
	if len(frames) > 0 {
		lastFrame := frames[len(frames)-1]
		s.DurableLength = lastFrame.Offset // A frame is written only after the previous one is synced.
		r.hasGap = r.hasGap || intactLength < lastFrame.GetEndOffset()
	}
	r.intactLengths[s] = intactLength
	if hasInvalidBytes && r.invalidSegment == nil {
		r.invalidSegment, r.invalidCause = s, cause
	}
	return commits, nil
}

// findHistoryLoss returns why the store may lack a published record, or "". lastMarker can be nil.
func (r *recovery) findHistoryLoss(lastMarker *marker) string {
	hasCurrentMarker := lastMarker != nil && lastMarker.IsOfThisBoot
	isBehindMarker := lastMarker != nil && !r.reachesMarker(lastMarker)
	switch {
	// Only a marker from this boot can prove that invalid bytes are a torn commit, which was never published.
	case r.invalidSegment != nil && (isBehindMarker || !hasCurrentMarker):
		return r.invalidCause
	case r.checkpointSegment == nil:
		return lossWiped
	case lastMarker != nil && lastMarker.IsEmptied:
		return lossEmptied
	case lastMarker != nil && lastMarker.storeID != r.state.StoreID:
		return lossReplaced
	case isBehindMarker:
		return lossRestored
	case r.state.NeedsFence:
		return lossUnfenced
	case hasCurrentMarker:
		return ""
	case lastMarker == nil:
		return lossNoMarker
	default:
		return lossRebooted
	}
}

func (r *recovery) reachesMarker(lastMarker *marker) bool {
	index, isFound := r.catalog.searchSegments(lastMarker.segmentNumber)
	if !isFound {
		// A power loss can leave an old version of the marker, whose segment has been pruned since.
		return !lastMarker.IsOfThisBoot && r.checkpointSegment != nil && lastMarker.segmentNumber < r.checkpointSegment.Number
	}
	s := r.catalog.segments[index]
	length, isScanned := r.intactLengths[s]
	if !isScanned {
		length = s.DurableLength // LoadHistory compares the length from a checkpoint with the file.
	}
	return s.FileID == lastMarker.logID && length >= lastMarker.offset
}

// markDurable requires the log of published to stay readable up to that position. Later frames were never published.
func (r *recovery) markDurable(published position) {
	s := r.catalog.ensureSegment(published.segmentNumber)
	s.DurableLength = max(s.DurableLength, published.offset)
}

// unsyncedLog is a log with records that a kill may have left before the sync of its last frame.
type unsyncedLog struct {
	segment      *segment
	intactLength int64
}

func (r *recovery) listUnsyncedLogs() (logs []unsyncedLog) {
	for _, s := range r.catalog.segments {
		if r.intactLengths[s] > s.DurableLength && !s.Slots.IsEmpty() {
			logs = append(logs, unsyncedLog{s, r.intactLengths[s]})
		}
	}
	return logs
}

// removeLeftovers deletes the segments without records that no later Open
// needs. Each start creates a log, and a process in a crash loop does not live until Maintain. One log with invalid
// bytes stays, to prove a history loss. An error is left to the first commit, which reports the state of the disk.
func (r *recovery) removeLeftovers(markedNumber uint64) {
	for _, s := range slices.Clone(r.catalog.segments) {
		_, isFromCheckpointOn := r.intactLengths[s]
		hasRecoveredFrames := isFromCheckpointOn && s.FileID != 0
		isReferenced := s.Number == markedNumber || s == r.checkpointSegment || s == r.invalidSegment
		isRequired := isReferenced || hasRecoveredFrames
		if s.Slots.IsEmpty() && !isRequired && r.catalog.removeSegment(s) != nil {
			return
		}
	}
}
