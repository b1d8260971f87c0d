package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/keytable"
)

// stateSaver remembers which files hold which values, so that SaveState writes only what has changed.
type stateSaver struct {
	manifest manifestWriter
	list     savedList
	// previousListID is kept because its commit can still be on its way when the next list is saved.
	previousListID record.ListID
	setDigests     map[*dutyset.Set]record.SetDigest
	// copiedSets holds the lockable sets whose two files were verified or written.
	copiedSets []record.SetDigest

	// inheritedTableIDs names the key tables of the previous process until they are verified.
	inheritedTableIDs []uint64
	// keyTables names the confirmed validators of keyTableSource.
	keyTables      keytable.Stack
	keyTableSource *dutyset.Registry

	// hasUnsyncedEntries is true if a file was written after the last sync of the directory.
	hasUnsyncedEntries bool
	// retainedFiles is the argument of the last successful removeUnusedFiles.
	retainedFiles []string
}

func newStateSaver(manifestSequence uint64) stateSaver {
	return stateSaver{
		manifest: manifestWriter{syncedSequence: manifestSequence}, setDigests: map[*dutyset.Set]record.SetDigest{},
	}
}

// savedList is the content of a list file and its ID.
type savedList struct {
	stored.List
	// chain is the chain of the lookup results. It is zero if there are none.
	chain record.ChainID
	id    record.ListID
}

// SaveState replaces the state that the next start loads. It writes each list and set once, and deletes those that
// neither state nor a commit names. A crash leaves this state or the previous one.
func (s *Store) SaveState(state stored.State) (result stored.SaveResult) {
	if err := s.runWriter(func() (err error) { result, err = s.saveState(&state); return err }); err != nil {
		result.Err = fmt.Errorf("save state: %w", err)
	}
	return result
}

func (s *Store) saveState(state *stored.State) (result stored.SaveResult, err error) {
	saver := &s.saver
	err = s.saveOrphanedSets(state.Sets)
	if saver.retainedFiles == nil { // A crash loop can end each process inside this call, so its files are deleted first.
		err = errors.Join(err, s.removeUnusedFiles(state.Sets))
	}
	err = errors.Join(err, s.saveList(state))
	m := manifest{
		headSlot: state.HeadSlot, Spec: state.Spec, IsSpecConfirmed: state.IsSpecConfirmed,
		StalledBranches: state.LaggingBranches,
	}
	m.RaisesPruneLimit = true
	m.MaxDrift = state.MaxDrift
	m.ClosedRange = state.ClosedRange
	m.HasRefutedClaim = state.HasRefutedClaim
	m.SlotTime = state.SlotTime
	m.HasScheduleConflict, m.ProvenChangeEpoch = state.HasScheduleConflict, state.ProvenChangeEpoch
	var sets []stored.Set
	for _, set := range state.Sets {
		var setErr error
		var hasFile bool
		set.Digest, setErr = s.saveSet(set.Duties)
		if setErr == nil {
			sets, hasFile = append(sets, set), true
		} else { // The set from before an addition still serves the other validators.
			err = errors.Join(err, setErr)
			set.Digest, hasFile = saver.manifest.findSyncedDigest(&set)
		}
		if hasFile {
			m.Sets = append(m.Sets, manifestSet{
				set.Endpoint, set.Epoch, set.Root, set.IsFinal, set.IsOrphaned, set.IsOfDowntime, duty.Root(set.Digest),
			})
		}
	}
	err = errors.Join(err, s.saveKeyTables(state.List.Registry), s.copyLockableSets(sets))
	if saver.hasUnsyncedEntries {
		if syncErr := s.directory.syncEntries(); syncErr != nil {
			return result, errors.Join(err, syncErr, s.removeUnusedFiles(sets))
		}
		saver.hasUnsyncedEntries = false
	}
	s.catalog.keyTables.setCurrent(saver.keyTables)
	result.Sets = sets
	if saver.list.List == state.List && saver.list.chain == getLookupChain(state) {
		result.List, result.ListID = state.List, saver.list.id
		if date := state.LookupTimestamp; date.IsKnown {
			m.Lookup = manifestLookup{result.ListID, date.Epoch, date.SourceEpoch}
		}
	}
	m.KeyTables = append(saver.keyTables.ListIDs(), saver.inheritedTableIDs...)
	return result, errors.Join(err, saver.manifest.writeManifest(s.directory, &m, s.orphanedSetsLength),
		s.removeUnusedFiles(sets))
}

func (s *Store) writeStateFile(name string, write func(io.Writer) error) error {
	err := s.directory.writeFile(
		name,
		func(writer io.Writer) error { return write(pacing.NewWriter(s.stateContext, writer)) },
	)
	s.saver.hasUnsyncedEntries = s.saver.hasUnsyncedEntries || err == nil
	return err
}

func getLookupChain(state *stored.State) record.ChainID {
	if state.Spec == nil || state.List.Registry == nil || len(state.List.Registry.GetIndices()) == 0 {
		return record.ChainID{}
	}
	return record.NewChainID(state.Spec)
}

func (s *Store) saveList(state *stored.State) error {
	list := savedList{state.List, getLookupChain(state), s.saver.list.id}
	if list.Registry == nil || list == s.saver.list && s.savedListID.Load() != 0 {
		return nil
	}
	list.id = record.ListID(s.directory.fileSystem.GenerateID() | 1)
	err := s.writeStateFile(getListName(list.id), func(writer io.Writer) error {
		header := codec.AppendUint64s(slices.Concat(list.SourceDigest[:], list.chain.GenesisValidatorsRoot[:]),
			uint64(list.chain.GenesisUnixSeconds), uint64(list.id))
		stream := &codec.Stream{Writer: writer}
		_, stream.Err = writer.Write(codec.AppendChecksum(header, 0))
		dutyset.WriteRegistry(stream, list.Registry)
		return stream.Err
	})
	if err == nil {
		s.saver.previousListID, s.saver.list = s.saver.list.id, list
		s.savedListID.Store(uint64(list.id))
	}
	return err
}

func (s *Store) saveSet(set *dutyset.Set) (record.SetDigest, error) {
	digest, isSaved := s.saver.setDigests[set]
	if isSaved {
		return digest, nil
	}
	content, err := set.EncodePaced(s.stateContext)
	if err != nil {
		return digest, err
	}
	// A lock may name the file of an equal set, so that is never written again.
	if digest = sha256.Sum256(content); !slices.Contains(slices.Collect(maps.Values(s.saver.setDigests)), digest) {
		if err := s.writeSetFile(getSetName(digest), content); err != nil {
			return digest, err
		}
	}
	s.saver.setDigests[set] = digest
	return digest, nil
}

func (s *Store) writeSetFile(name string, content []byte) error {
	return s.writeStateFile(name, func(writer io.Writer) error { _, err := writer.Write(content); return err })
}

// removeUnusedFiles deletes the lists, sets and key tables that neither the saver, the manifest, sets nor the log
// refers to.
func (s *Store) removeUnusedFiles(sets []stored.Set) error {
	saver := &s.saver
	retained := []string{getListName(saver.list.id), getListName(saver.previousListID)}
	for _, digest := range s.listLockableSets(sets) {
		retained = append(retained, getSetCopyName(digest))
	}
	for _, set := range saver.manifest.syncedSets {
		retained = append(retained, getSetName(record.SetDigest(set.Digest)))
	}
	s.catalog.runLocked(func() {
		for _, file := range s.shared.committedFiles {
			retained = append(retained, file.getName())
		}
		tables := frame.Contents{
			KeyTables: slices.Concat(
				saver.keyTables.ListIDs(),
				saver.inheritedTableIDs,
				s.catalog.keyTables.getCurrent().ListIDs(),
			),
		}
		for _, segment := range s.catalog.segments {
			tables.IncludeContents(segment.Contents)
		}
		for _, id := range tables.KeyTables {
			retained = append(retained, getKeyTableName(id))
		}
	})
	var setNames []string
	for _, set := range sets {
		setNames = append(setNames, getSetName(saver.setDigests[set.Duties]))
	}
	maps.DeleteFunc(saver.setDigests, func(set *dutyset.Set, digest record.SetDigest) bool {
		isLockedOnly := slices.Contains(retained, getSetName(digest)) && !slices.Contains(setNames, getSetName(digest))
		return !isLockedOnly && !slices.ContainsFunc(sets, func(s stored.Set) bool { return s.Duties == set })
	})
	retained = append(retained, setNames...)
	slices.Sort(retained)
	if slices.Equal(retained, saver.retainedFiles) {
		return nil
	}
	entries, err := s.directory.listFiles()
	var size int64
	for _, entry := range entries {
		switch _, isRetained := slices.BinarySearch(retained, entry.Name); {
		case !isStateFile(entry.Name):
		case isRetained:
			size += entry.Size
		// A power loss must not bring back a pruned log without its key table.
		case strings.HasSuffix(entry.Name, keyTableExtension) && s.directory.syncEntries() != nil:
			err = errors.Join(err, fmt.Errorf("%s is kept, because the sync of its directory has failed", entry.Name))
		default:
			err = errors.Join(err, s.directory.removeFile(entry.Name))
		}
	}
	if err == nil {
		saver.retainedFiles = retained
		s.stateSize.Store(size)
	}
	return err
}

// isStateFile reports whether name has the form of a list, a set or a key table. Other files are not the store's.
func isStateFile(name string) bool {
	extension := strings.TrimLeft(name, "0123456789abcdef")
	return len(name)-len(extension) >= 16 &&
		slices.Contains([]string{listExtension, setExtension, copyExtension, keyTableExtension}, extension)
}
