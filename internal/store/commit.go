package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/keytable"
)

// maxSummaryCount bounds the segments with records that a checkpoint lists. Each start adds a segment, so a crash loop
// would otherwise use quadratic space. A start finds the older ones in the checkpoint of the newest that is not listed.
const maxSummaryCount = 256

// ErrOtherChain means that a commit names another chain than the one that the store is bound to.
var ErrOtherChain = errors.New("the store belongs to another chain")

// After a history loss the marker is not written until a global fence is durable, so a restart could not detect the
// loss of records that were committed before that.
var errUnfenced = errors.New("records cannot be committed before the global fence of a history loss")

// Commit makes commit and the appended outcomes durable with one write and one sync, and then updates the marker.
// After an error the content may or may not be stored, and can be committed again. With record.ErrNotMarked the
// outcomes are stored.
//
// The first commit after Open or after an error also creates a log and syncs the directory, unless Maintain has
// prepared one. After a history loss, records are refused until a global fence is committed with them or before them.
func (s *Store) Commit(commit record.Commit) error {
	if err := s.ensureDirectory(commit.Chain); err != nil {
		return fmt.Errorf("data directory %s: %w", s.directory.path, err)
	}
	return s.runWriter(func() error {
		if err := s.bindChain(&commit); err != nil {
			return err
		}
		if s.state.NeedsFence && len(commit.Records) > 0 && !coversHistoryLoss(commit.Fences) {
			return errUnfenced
		}
		if markerErr := s.markers.retryFailedWrite(); markerErr != nil {
			return cmp.Or(s.commitOutcomes(&commit), markerErr)
		}
		if err := s.writeCommit(&commit); err != nil {
			return fmt.Errorf("commit records: %w", err)
		}
		number, isMarked := s.active.segment.Number, true
		var err error
		if !s.state.NeedsFence {
			isMarked, err = s.markers.advancePosition(position{s.state.StoreID, number, s.active.fileID, s.active.length},
				commit.MarkerGeneration, commit.Uptime)
		}
		if errors.Is(err, errDirectoryChanged) {
			s.directory.isChanged.Store(true)
		}
		if isMarked {
			s.catalog.runLocked(func() { s.shared.firstRequiredSegment = number })
		}
		// Another process can lock a directory that replaces this one. Unless the commit fails here, it reads the new
		// marker.
		if err == nil && s.directory.checkPath() == nil && s.directory.isChanged.Load() {
			return errDirectoryChanged
		}
		return err
	})
}

// commitOutcomes stores only the outcomes of commit. While the marker cannot be written, the caller repeats the rest,
// and each copy would stay in the log.
func (s *Store) commitOutcomes(commit *record.Commit) error {
	if len(s.catalog.pending.mergeWith(commit.Outcomes)) == 0 {
		return nil
	}
	if err := s.writeCommit(&record.Commit{Chain: commit.Chain, Earliest: commit.Earliest,
		UnreportedSince: commit.UnreportedSince,
		CompleteSince:   commit.CompleteSince, CompleteRanges: commit.CompleteRanges,
		Outcomes: commit.Outcomes}); err != nil {
		return fmt.Errorf("commit outcomes: %w", err)
	}
	return nil
}

// bindChain sets commit.Chain to the chain that the store has after the commit.
func (s *Store) bindChain(commit *record.Commit) error {
	commit.Chain = cmp.Or(commit.Chain, s.state.Chain)
	if bound := cmp.Or(s.state.Chain, commit.Chain); bound != commit.Chain && !commit.Rebinds {
		return newOtherChainError(bound, commit.Chain)
	}
	return nil
}

func newOtherChainError(bound, requested record.ChainID) error {
	return fmt.Errorf("%w: it has genesis validators root %s and genesis time %d, not %s and %d", ErrOtherChain,
		bound.GenesisValidatorsRoot, bound.GenesisUnixSeconds, requested.GenesisValidatorsRoot, requested.GenesisUnixSeconds)
}

func (s *Store) writeCommit(commit *record.Commit) error {
	records, outcomes := commit.Records, s.saveClusterLists(s.catalog.pending.mergeWith(commit.Outcomes))
	s.syncInheritedLogs()
	if err := s.ensureActiveLog(); err != nil {
		s.saveRuntimeOutcomes(outcomes)
		return err
	}
	metadata, encoded := s.encodeCommit(commit, records, outcomes)
	if encoded.header.GetEndOffset() > s.active.size && s.active.length > 0 && s.takeNextLog() {
		metadata, encoded = s.encodeCommit(commit, records, outcomes)
	}
	active := s.active.segment
	s.signatures.signedLogs.addLogID(s.active.fileID)
	// The frame can be read from the file even if its write or its sync fails.
	s.catalog.runLocked(func() {
		active.Slots.IncludeRange(encoded.header.Slots)
		active.Contents.IncludeContents(metadata.Contents)
		s.shared.committedFiles = addReferencedFiles(s.shared.committedFiles, &metadata.Changes)
	})
	err := s.active.writeFrame(encoded)
	if err == nil {
		err = s.syncLog(s.active)
	}
	if err != nil {
		s.saveRuntimeOutcomes(outcomes)
		return errors.Join(err, s.closeFailedLog(err))
	}
	s.signatures.signedLogs.confirmLogID()
	replacesImport := commit.List != 0 && s.state.ListOrigin != stored.ListLoaded
	applyCommit(&s.state, metadata)
	s.catalog.runLocked(func() {
		active.index[logFile] = append(active.index[logFile], encoded.header)
		active.FileID, active.DurableLength, active.fileSizes[logFile] = s.active.fileID, s.active.length, s.active.size
		s.shared.active, s.shared.committedFiles = active, addReferencedFiles(s.shared.committedFiles[:0], &s.state.Changes)
		s.shared.hasImportedFiles = s.shared.hasImportedFiles || replacesImport
	})
	s.catalog.pending.removeCommitted(outcomes)
	s.removeOutcomeFiles()
	return nil
}

// encodeCommit encodes a frame for the active log.
func (s *Store) encodeCommit(
	commit *record.Commit, records, outcomes []record.Record,
) (*frame.Metadata, *encodedFrame) {
	metadata := &frame.Metadata{
		Changes: frame.Changes{
			Fences:          commit.Fences,
			Locks:           commit.Locks,
			List:            commit.List,
			Earliest:        commit.Earliest,
			UnreportedSince: commit.UnreportedSince,
		},
	}
	if !commit.CompleteSince.Equal(s.state.CompleteSince) {
		metadata.CompleteSince = commit.CompleteSince
	}
	if !slices.EqualFunc(commit.CompleteRanges, s.state.CompleteRanges, record.TimeRange.Equal) {
		metadata.CompleteRanges = commit.CompleteRanges
	}
	metadata.AssignmentLengths = s.catalog.assignments.listChangedLengths(s.state.AssignmentLengths)
	if s.coversEarlierSegments(commit.Fences) {
		metadata.FencedSegment = s.firstOwnSegment
	}
	var tables keytable.Stack
	var pinnedIDs []uint64
	s.catalog.runLocked(func() {
		// SaveState deletes no key table that a segment lists, so these outlive their replacement.
		tables = s.catalog.keyTables.getCurrent()
		s.active.segment.Contents.IncludeContents(frame.Contents{KeyTables: tables.ListIDs()})
		pinnedIDs = s.active.segment.Contents.KeyTables
		if s.active.length == 0 || commit.Chain != s.state.Chain {
			metadata.Checkpoint = s.newCheckpoint(commit.Chain)
		}
	})
	return metadata, s.active.encodeFrame(metadata, records, outcomes, func(rows *record.Rows) frame.EncodedRows {
		prepared := getPreparedRows(rows, tables)
		if slices.ContainsFunc(prepared.GetContents().KeyTables, func(id uint64) bool {
			return !slices.Contains(pinnedIDs, id)
		}) {
			return frame.EncodeRows(rows, tables)
		}
		return prepared
	})
}

// newCheckpoint runs with the mutex of the catalog.
func (s *Store) newCheckpoint(chain record.ChainID) *frame.Checkpoint {
	c := &frame.Checkpoint{State: s.state, PrunedBefore: s.catalog.prunedBefore}
	c.Chain = chain
	for index, earlier := range s.catalog.segments {
		// Only its summary shows that a segment is empty, which an earlier release declared of a replaced chain's.
		isListed := index+maxSummaryCount >= len(s.catalog.segments) || earlier.Slots.IsEmpty()
		if isListed && earlier.Number < s.active.segment.Number {
			c.EarlierSegments = append(c.EarlierSegments, earlier.SegmentSummary)
		}
	}
	return c
}

// PrepareRows encodes rows ahead of time, so that Commit only writes them. rows can be nil. It does nothing until
// SaveState has loaded the key tables, because rows with inline public keys take 20 times the space.
func (s *Store) PrepareRows(rows *record.Rows) {
	if tables := s.catalog.keyTables.getCurrent(); rows != nil && len(tables) > 0 {
		getPreparedRows(rows, tables)
	}
}

func getPreparedRows(rows *record.Rows, tables keytable.Stack) frame.EncodedRows {
	return rows.StoreEncoding.GetBytes(func() []byte { return frame.EncodeRows(rows, tables) })
}
