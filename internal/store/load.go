package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
)

// listHeaderSize holds the source digest, the chain and the list's ID.
const listHeaderSize = 2*sha256.Size + 2*8 + codec.ChecksumSize

// Load returns what a start needs besides records. A damaged list or set is left out, and a failed read is an error.
// It writes no data.
func (s *Store) Load(ctx context.Context) (stored.Start, error) {
	start := stored.Start{
		Chain: s.state.Chain, LastEarliest: s.state.Earliest, HistoryLoss: s.historyLoss, ListOrigin: s.state.ListOrigin,
		BootID: binary.LittleEndian.Uint64(s.clockRecord.bootDigest[:]), Marker: s.lastMarker,
		Fences:          slices.Clone(s.state.Fences),
		UnreportedSince: cmp.Or(s.state.UnreportedSince, s.state.Earliest), CompleteSince: s.state.CompleteSince,
		CompleteRanges:   s.state.CompleteRanges,
		UnstoredRemovals: s.markers.removals.fence,
	}
	if err := s.loadFiles(ctx, &start); err != nil {
		return stored.Start{}, fmt.Errorf("load the stored state: %w", err)
	}
	return start, nil
}

func (s *Store) loadFiles(ctx context.Context, start *stored.Start) error {
	m, err := readManifest(s.directory)
	if err != nil {
		return err
	}
	s.loadPruneLimit(&m)
	s.saver.manifest.syncedSequence, s.saver.inheritedTableIDs = m.sequence, m.KeyTables
	chain := start.Chain
	if m.Spec != nil {
		if chain = cmp.Or(chain, record.NewChainID(m.Spec)); chain != record.NewChainID(m.Spec) {
			m = manifest{}
		}
	}
	s.saver.manifest.syncedSets = m.Sets
	start.Spec, start.IsSpecConfirmed, start.HeadSlot, start.LaggingBranches = m.Spec, m.IsSpecConfirmed, m.headSlot, m.StalledBranches
	start.HasRefutedClaim = m.HasRefutedClaim
	start.SlotTime = m.SlotTime
	start.HasScheduleConflict, start.ProvenChangeEpoch = m.HasScheduleConflict, m.ProvenChangeEpoch
	// After a history loss, the logs can lack a commit that the manifest has followed.
	if start.HistoryLoss == "" && m.ClosedRange.Start.Equal(start.UnreportedSince) {
		start.UnreportedSince = m.ClosedRange.End
	}
	if start.Spec == nil {
		start.LastFiring, err = s.catalog.findLastFiring()
		if err != nil {
			return err
		}
	}
	switch start.ListOrigin {
	case stored.ListImported:
		err = errors.Join(s.importListRecord(start), s.importLookupCache(start))
	case stored.ListLoaded:
		err = s.loadList(ctx, start, chain)
	}
	if err != nil {
		return err
	}
	if start.ListID != 0 && start.ListID == m.Lookup.List {
		start.LookupTimestamp = stored.LookupTimestamp{
			IsKnown: true, Epoch: m.Lookup.Epoch, SourceEpoch: m.Lookup.SourceEpoch,
		}
	}
	return s.loadSets(ctx, start, s.applyOrphanedSets(&m))
}

func (d *dataDirectory) readList(ctx context.Context, id record.ListID) (savedList, error) {
	list := savedList{id: id}
	err := d.readFile(getListName(id), func(reader *fileReader) error {
		header := codec.NewBlockDecoder(reader.readBytes(0, listHeaderSize))
		header.ReadBytes(list.SourceDigest[:])
		header.ReadBytes(list.chain.GenesisValidatorsRoot[:])
		list.chain.GenesisUnixSeconds = int64(header.ReadUint64())
		header.RequireCondition(header.ReadUint64() == uint64(id))
		stream := &codec.Stream{Reader: cancellableReader{ctx, reader.newStream(listHeaderSize)}, Err: header.GetError()}
		list.Registry = dutyset.ReadRegistry(stream)
		return stream.Err
	})
	return list, err
}

func (s *Store) loadList(ctx context.Context, start *stored.Start, chain record.ChainID) error {
	list, err := s.directory.readList(ctx, s.state.List)
	if err != nil || cmp.Or(list.chain, chain) != chain {
		start.ListOrigin = stored.ListUnknown
		return ignoreCorruption(err)
	}
	s.catalog.keyTables.setListedNames(list.Registry)
	start.List, start.ListID, s.saver.list = list.List, list.id, list
	s.savedListID.Store(uint64(list.id))
	return nil
}

// loadSets decodes each set once, with the public keys of start.List.
func (s *Store) loadSets(ctx context.Context, start *stored.Start, sets []manifestSet) (err error) {
	type loadedSet struct {
		duties   *dutyset.Set
		unlisted []duty.ValidatorIndex
	}
	loadedSets := map[record.SetDigest]loadedSet{}
	loadSet := func(digest record.SetDigest) loadedSet {
		loaded, isLoaded := loadedSets[digest]
		if err = cmp.Or(err, ctx.Err()); isLoaded || err != nil || start.List.Registry == nil {
			return loaded
		}
		content, readErr := s.directory.readSetFile(getSetName(digest), digest)
		if errors.Is(readErr, codec.ErrCorrupt) {
			content, readErr = s.directory.readSetFile(getSetCopyName(digest), digest)
		}
		if err = ignoreCorruption(readErr); readErr == nil {
			duties, unlisted, decodeErr := dutyset.DecodeSet(content, start.List.Registry)
			if err = ignoreCorruption(decodeErr); decodeErr == nil {
				loaded, s.saver.setDigests[duties] = loadedSet{duties, unlisted}, digest
			}
		}
		loadedSets[digest] = loaded
		return loaded
	}
	for _, set := range sets {
		if duties := loadSet(record.SetDigest(set.Digest)).duties; duties != nil {
			start.Sets = append(start.Sets, stored.Set{Endpoint: set.Endpoint, Epoch: set.Epoch, Root: set.Root,
				IsFinal: set.IsFinal, IsOrphaned: set.IsOrphaned, IsOfDowntime: set.IsOfDowntime,
				Duties: duties, Digest: record.SetDigest(set.Digest)})
		}
	}
	for _, lock := range s.state.Locks {
		loaded := loadSet(lock.Set)
		start.Locks = append(start.Locks, stored.LoadedLock{Lock: lock, Duties: loaded.duties, Unlisted: loaded.unlisted})
	}
	return err
}

// cancellableReader fails once ctx is cancelled.
type cancellableReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r cancellableReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}
