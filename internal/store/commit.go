package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/internal/record"
)

// ErrOtherChain means that a commit names another chain than the one that the store is bound to.
var ErrOtherChain = errors.New("the store belongs to another chain")

// errUnfenced protects the marker: it cannot advance before the fence, so it would not cover the records.
var errUnfenced = errors.New("records cannot be committed before the global fence of a history loss")

// Commit makes commit durable with one write and one sync, and then updates the marker. It binds the store to
// commit.Chain unless that is zero. After an error the content may or may not be stored, and can be committed again.
//
// The first commit after Open or after an error also syncs the directory, unless Maintain ran in between.
// After a history loss, records are refused until a global fence is committed with them or before them.
func (s *Store) Commit(commit record.Commit) error {
	chain := cmp.Or(commit.Chain, s.state.chain)
	if bound := cmp.Or(s.state.chain, chain); bound != chain {
		return fmt.Errorf("%w: it has genesis validators root %s and genesis time %d, not %s and %d", ErrOtherChain,
			bound.GenesisValidatorsRoot, bound.GenesisUnixSeconds, chain.GenesisValidatorsRoot, chain.GenesisUnixSeconds)
	}
	if s.state.needsFence && len(commit.Records) > 0 && !hasGlobalFence(commit.Fences) {
		return errUnfenced
	}
	commit.Chain = chain
	header, err := s.writeCommit(&commit)
	if err != nil {
		return fmt.Errorf("commit records: %w", err)
	}
	number := s.active.segment.number
	if !s.state.needsFence {
		durable := position{s.state.storeID, number, header.segmentID, header.getEndOffset()}
		if err := s.markers.visitFiles(func(file *markerFile) error { return file.writeMarker(durable) }); err != nil {
			return err
		}
	}
	s.firstRequiredSegment = number
	return nil
}

func (s *Store) writeCommit(commit *record.Commit) (frameHeader, error) {
	log, err := s.ensureActiveFile(logFile)
	if err != nil {
		return frameHeader{}, err
	}
	active := s.active.segment
	metadata := frameMetadata{fences: commit.Fences}
	if !s.active.hasCheckpoint() || commit.Chain != s.state.chain {
		metadata.checkpoint = s.newCheckpoint(commit.Chain)
	}
	header, err := log.writeFrame(&metadata, slices.Concat(s.carriedRecords, commit.Records))
	if err != nil {
		return header, errors.Join(err, s.abandonLog(s.active))
	}
	// The frame can be read from the file even if its sync fails.
	s.catalog.runLocked(func() { active.slots.includeRange(header.slots) })
	if err := s.syncActiveLog(); err != nil {
		return header, err
	}
	s.indexFrame(logFile, header)
	s.carriedRecords = nil
	s.state.applyCommit(active.number, &metadata)
	if len(commit.Records) > 0 {
		s.intervalVolume += header.getEndOffset() - header.offset
	}
	return header, nil
}

func (s *Store) newCheckpoint(chain record.ChainID) *checkpoint {
	c := &checkpoint{storeState: s.state}
	c.chain = chain
	for _, earlier := range s.catalog.segments {
		if earlier.number < s.active.segment.number {
			c.earlierSegments = append(c.earlierSegments, earlier.segmentSummary)
		}
	}
	return c
}

// AppendOutcomes stores final headers without a sync, in a file that no commit syncs. A record with nil Rows keeps
// its committed rows. After an error the same outcomes can be appended again.
func (s *Store) AppendOutcomes(outcomes []record.Record) error {
	if len(outcomes) == 0 {
		return nil
	}
	file, err := s.ensureActiveFile(outcomeFile)
	if err != nil {
		return fmt.Errorf("create outcome file: %w", err)
	}
	header, err := file.writeFrame(&frameMetadata{}, outcomes)
	if err != nil {
		return fmt.Errorf("append outcomes: %w", err)
	}
	s.indexFrame(outcomeFile, header)
	return nil
}

// indexFrame makes a frame of the active segment visible to readers.
func (s *Store) indexFrame(kind fileKind, header frameHeader) {
	active := s.active.segment
	s.catalog.runLocked(func() {
		active.index[kind] = append(active.index[kind], header)
		active.slots.includeRange(header.slots)
		active.fileSizes[kind] = s.active.files[kind].size
		if kind == logFile {
			active.id, active.durableLength = header.segmentID, header.getEndOffset()
		}
	})
}
