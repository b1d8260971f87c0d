package store

import (
	"errors"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/internal/record"
)

// The causes that GetHistoryLoss returns.
const (
	lossWiped    = "the data directory has no store: it was wiped or never initialized"
	lossCorrupt  = "the store is corrupt"
	lossReplaced = "the rollback marker names another store: the data directory was replaced or restored"
	lossRestored = "the store does not reach the rollback marker: it was restored from a backup or truncated"
	lossRelinked = "the store does not reach the rollback marker of the configured path: a symbolic link has another target"
	lossUnfenced = "an earlier process found a history loss and stopped before its fence was durable"
	lossNoMarker = "the rollback marker is missing or torn: the host rebooted, the data directory was moved, or the runtime directory was deleted, as by a systemd unit without RuntimeDirectoryPreserve=yes"
	lossRebooted = "the host rebooted, which cannot be told from a restored host"
)

// recovery is what the newest checkpoint and the frames after it say about a data directory.
type recovery struct {
	catalog *catalog
	state   storeState
	// checkpointSegment is the newest segment whose log starts with a valid frame, or nil.
	checkpointSegment *segment
	// hasInvalidBytes is true if the logs from checkpointSegment on hold a torn or corrupt frame.
	hasInvalidBytes bool
	// intactLengths holds the length of the valid prefix of each of those logs.
	intactLengths map[*segment]int64
	// lastFrameSlots covers the last frame of each of those logs, which a killed process may not have synced.
	lastFrameSlots slotRange
}

// recoverCatalog fills the empty catalog c from its directory. It writes nothing.
func recoverCatalog(c *catalog) (*recovery, error) {
	if err := c.listFiles(); err != nil {
		return nil, err
	}
	r := &recovery{catalog: c, intactLengths: map[*segment]int64{}, lastFrameSlots: newEmptySlotRange()}
	commits := map[*segment][]frameMetadata{}
	isSummarized := map[*segment]bool{}
	for _, s := range slices.Backward(slices.Clone(c.segments)) {
		if isSummarized[s] {
			continue
		}
		frames, err := r.summarizeSegment(s)
		if err == nil && r.checkpointSegment == nil {
			commits[s], err = r.readCommits(s, frames)
		}
		if err != nil {
			return nil, err
		}
		if s == r.checkpointSegment {
			for _, summary := range commits[s][0].checkpoint.earlierSegments {
				earlier := c.ensureSegment(summary.number)
				earlier.segmentSummary, isSummarized[earlier] = summary, true
			}
		}
	}
	for _, s := range c.segments {
		for _, commit := range commits[s] {
			r.state.applyCommit(s.number, &commit)
		}
	}
	return r, nil
}

// summarizeSegment sets the ID and slots of a segment that no checkpoint lists, and returns the frames of its log.
func (r *recovery) summarizeSegment(s *segment) ([]frameHeader, error) {
	_, index, err := r.catalog.loadIndex(s)
	for _, header := range slices.Concat(index[:]...) {
		s.slots.includeRange(header.slots)
	}
	if len(index[logFile]) > 0 {
		s.id = index[logFile][0].segmentID
	}
	return index[logFile], err
}

// readCommits returns the valid metadata in the log of s, and sets its intact and durable lengths.
func (r *recovery) readCommits(s *segment, frames []frameHeader) (commits []frameMetadata, err error) {
	reader, err := openFrameReader(r.catalog.fileSystem, r.catalog.getPath(fileID{s.number, logFile}))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var intactLength int64
	for _, header := range frames {
		metadata, err := reader.readMetadata(&header)
		if err != nil || header.segmentID != s.id {
			continue
		}
		commits = append(commits, metadata)
		if header.offset == intactLength {
			intactLength = header.getEndOffset()
		}
		if header.offset == 0 && metadata.checkpoint != nil {
			r.checkpointSegment = s
		}
	}
	if len(frames) > 0 {
		lastFrame := frames[len(frames)-1]
		s.durableLength = lastFrame.offset // A frame is written only after the previous one is synced.
		r.lastFrameSlots.includeRange(lastFrame.slots)
	}
	r.intactLengths[s] = intactLength
	r.hasInvalidBytes = r.hasInvalidBytes || !reader.isZeroFrom(intactLength)
	return commits, reader.readErr
}

// findHistoryLoss returns why the store may lack a published record, or "". lastMarker can be nil.
func (r *recovery) findHistoryLoss(lastMarker *marker, trustStore bool) string {
	hasCurrentMarker := lastMarker != nil && lastMarker.isFromThisBoot
	isBehindMarker := lastMarker != nil && !r.reachesMarker(lastMarker)
	switch {
	// Only a marker from this boot can prove that invalid bytes are a torn commit, which was never published.
	case r.hasInvalidBytes && (isBehindMarker || !hasCurrentMarker):
		return lossCorrupt
	case r.checkpointSegment == nil:
		return lossWiped
	case lastMarker != nil && lastMarker.storeID != r.state.storeID:
		return lossReplaced
	case isBehindMarker:
		return lossRestored
	case r.state.needsFence:
		return lossUnfenced
	case hasCurrentMarker || trustStore:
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
		return !lastMarker.isFromThisBoot && r.checkpointSegment != nil && lastMarker.segmentNumber < r.checkpointSegment.number
	}
	s := r.catalog.segments[index]
	length, isScanned := r.intactLengths[s]
	if !isScanned {
		length = s.durableLength // LoadHistory compares the length from a checkpoint with the file.
	}
	return s.id == lastMarker.segmentID && length >= lastMarker.offset
}

// markDurable requires the log of published to stay readable up to that position. Later frames were never published.
func (r *recovery) markDurable(published position) {
	s := r.catalog.ensureSegment(published.segmentNumber)
	s.durableLength = max(s.durableLength, published.offset)
}

// readLastRecords returns the records in the slots of each scanned log's last frame.
func (r *recovery) readLastRecords() ([]record.Record, error) {
	reader := recordReader{catalog: r.catalog}
	return reader.readRecords(r.lastFrameSlots, r.lastFrameSlots)
}
