package store

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// listLogNames returns the logs of files that have records, oldest first.
func listLogNames(t *testing.T, files memfs.Snapshot) (names []string) {
	for _, s := range restoreNode(t, files).catalog.segments {
		if !s.Slots.IsEmpty() {
			names = append(names, fileID{s.Number, logFile}.getName())
		}
	}
	return names
}

// Release 0.4.0 neither creates nor raises a prune limit, and its manifest lacks RaisesPruneLimit.
func TestLogThatAnEarlierReleaseHasPrunedIsNoDamage(t *testing.T) {
	for name, hasStaleLimit := range map[string]bool{"an upgrade": false, "a rollback": true} {
		t.Run(name, func(t *testing.T) {
			files, _, _ := newStoreWithEachKindOfFile(t)
			logNames := listLogNames(t, files)
			maps.DeleteFunc(files, func(name string, _ []byte) bool {
				return name == logNames[0] || !hasStaleLimit && filepath.Ext(name) == ".pruned"
			})
			n := restoreNode(t, files)
			m, err := readManifest(n.directory)
			require.NoError(t, err)
			m.RaisesPruneLimit = false
			require.NoError(t, (&manifestWriter{syncedSequence: m.sequence}).writeManifest(n.directory, &m, 0))
			require.NoError(t, Backup(n.disk, testDataDir, testOutputDir))

			n.reopenStore()
			n.loadStart()
			require.NoError(t, n.SaveState(newState(t, 10)).Err)
			require.NoError(t, n.Maintain(0)) // The retention is now longer.
			_, err = collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
			require.NoError(t, err)

			lastName := logNames[len(logNames)-1]
			require.NoError(t, n.directory.removeFile(lastName))
			_, err = collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
			requireErrorText(t, err, lastName)
		})
	}
}

func TestFilesThatArePrunedDuringAReadAreNoDamage(t *testing.T) {
	files, _, _ := newStoreWithEachKindOfFile(t)
	expected, err := collectEvents(ReadRecordsFrom(restoreNode(t, files).disk, testDataDir, Filter{}))
	require.NoError(t, err)
	for pruneIndex := range expected {
		n, index := restoreNode(t, files), 0
		require.NoError(t, n.Commit(newFenceCommit(damageTestSlotCount)))
		for _, err := range ReadRecordsFrom(n.disk, testDataDir, Filter{}) {
			require.NoError(t, err)
			if index++; index == pruneIndex+1 {
				require.NoError(t, errors.Join(n.Maintain(damageTestSlotCount), n.SaveState(newState(t, 10)).Err))
			}
		}
	}
}

func TestSlotThatIsPrunedAfterAReadersIndexHasNoRecord(t *testing.T) {
	files, _, _ := newStoreWithEachKindOfFile(t)
	n := restoreNode(t, files)
	readerCatalog := &catalog{directory: &dataDirectory{fileSystem: n.disk, path: testDataDir}}
	_, err := recoverCatalog(readerCatalog)
	require.NoError(t, err)
	_, err = readerCatalog.readSlot(1)
	require.NoError(t, errors.Join(err, n.Commit(newFenceCommit(damageTestSlotCount)), n.Maintain(17)))
	if _, err = readerCatalog.readSlot(1); !errors.Is(err, record.ErrNoRecord) {
		t.Errorf("readSlot(1) returns %v, expected %v", err, record.ErrNoRecord)
	}
}

func TestFileWithTheContentOfAnotherIsDamage(t *testing.T) {
	files, _, _ := newStoreWithEachKindOfFile(t)
	n, assignment := restoreNode(t, files), newProposerAssignment(assignmentFileSlots+4)
	for range 100 { // The other file must not be shorter.
		n.AddAssignment(assignment)
	}
	require.NoError(t, n.SaveAssignments())
	contentsByExtension := map[string][]byte{
		".assignments": n.disk.TakeSnapshot(testDataDir)[getAssignmentFile(assignment.GapEndSlot).getName()],
		".clusters":    codec.AppendChecksum(codec.AppendDeltas(nil, []record.ClusterKey{1, 2}), 0),
	}
	for name := range files {
		if content := contentsByExtension[filepath.Ext(name)]; content != nil {
			damaged := maps.Clone(files)
			damaged[name] = content
			requireErrorText(t, Backup(restoreNode(t, damaged).disk, testDataDir, testOutputDir), name)
		}
	}
}

func TestRestoredPlainCopyIsNotTrimmedIntoACorruptLog(t *testing.T) {
	files, _, _ := newStoreWithEachKindOfFile(t)
	intact := restoreNode(t, files)
	s := intact.catalog.selectSegments(func(s *segment) bool { return s.Slots.Contains(10) })[0]
	_, index, err := intact.catalog.loadIndex(s)
	require.NoError(t, err)
	name, lastFrame := fileID{s.Number, logFile}.getName(), index[logFile][len(index[logFile])-1]
	files[name] = slices.Concat(files[name][:lastFrame.Offset], make([]byte, 16*chunkSize-lastFrame.Offset))
	n := restoreNode(t, files)
	require.NoError(t, errors.Join(n.Commit(newFenceCommit(damageTestSlotCount)), n.Maintain(0)))
	_, err = n.ReadSlot(s.Slots.Last)
	if !errors.Is(err, record.ErrNoRecord) {
		t.Errorf("slot %d has the error %v, expected %v", s.Slots.Last, err, record.ErrNoRecord)
	}
}
