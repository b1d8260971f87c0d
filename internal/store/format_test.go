package store

import (
	"crypto/sha256"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/migration"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

var rewriteGolden = flag.Bool("rewrite", false, "write testdata/format-3, which must not exist")

// writeSampleStore stores every kind of content in several segments, and returns the events in ID order.
func writeSampleStore(n *testNode) (events []duty.Event, fences []record.Fence) {
	fences = slices.Concat(newFenceCommit(1).Fences, newFenceCommit(2, 4, 70000).Fences)
	fences[1].PublicKeys = []duty.PublicKey{{0xaa}}
	require.NoError(n.t, n.Commit(record.Commit{Fences: fences}))
	sharedRows, syncRows := newRows(3, 4), newRows(3, 1)
	syncRows.Definitions[0] = duty.Definition{
		PublicKey: syncRows.Definitions[0].PublicKey, SyncCommitteeIndices: []duty.SyncCommitteeIndex{5, 511},
	}
	events = append(events, n.fireRecord(newRecord(3, duty.Attester, sharedRows)),
		n.fireRecord(newRecord(3, duty.Aggregator, sharedRows)),
		n.fireRecord(newRecord(3, duty.SyncMessage, syncRows)))
	unconfirmed, aborted := newRecord(4, duty.Proposer, newRows(4, 1)), newRecord(4, duty.Attester, newRows(4, 2))
	require.NoError(n.t, n.Commit(newCommit(unconfirmed, aborted)))
	n.reopenStore()
	if start := n.loadStart(); start.List.Registry != nil {
		require.NoError(n.t, n.SaveState(start.State).Err)
	}
	aborted.Header.Status, aborted.Header.Reason, aborted.Header.Voided, aborted.Header.Late = duty.Missed, duty.ReasonReorg, true, true
	unresolved, missed := newMissedRecord(5, duty.Proposer, nil), newMissedRecord(5, duty.Attester, newRows(5, 4))
	require.NoError(n.t, n.Commit(record.Commit{Outcomes: []record.Record{{Header: aborted.Header}, unresolved, missed}}))
	for _, stored := range []record.Record{unconfirmed, aborted, unresolved, missed} {
		events = append(events, convertToEvent(stored.Header, stored.Rows))
	}
	return events, fences
}

// openGoldenStore checks that a copy of directory has the content of writeSampleStore, and returns it.
func openGoldenStore(t *testing.T, directory string) (*testNode, []duty.Event) {
	n := newDiskNode(t)
	expectedEvents, expectedFences := writeSampleStore(n)
	n.options.DataDir = t.TempDir()
	require.NoError(t, os.CopyFS(n.options.DataDir, os.DirFS(directory)))
	n.reopenWithCurrentMarker()
	n.requireCompleteHistory(expectedEvents)
	start := n.loadStart()
	requireEqual(t, "chain and fences", []any{start.Chain, start.Fences}, []any{newTestChain(), expectedFences})
	events, err := collectEvents(ReadRecords(directory, Filter{}))
	require.NoError(t, err)
	requireEqual(t, "ReadRecords", events, expectedEvents)
	return n, expectedEvents
}

func TestStoreOfFormatVersion1OpensWhole(t *testing.T) {
	n, expected := openGoldenStore(t, "testdata/format-1")
	requireEqual(t, "list origin without a list record", n.loadStart().ListOrigin, stored.ListUnknown)
	require.NoError(t, n.listRecord.overwriteContent(codec.AppendUint64s(nil, 2, 0, 10)))
	for slot := range duty.Slot(2) { // The list record counts until a list is committed.
		start := n.loadStart()
		requireEqual(t, "imported list", []any{start.ListOrigin, start.ImportedNames},
			[]any{stored.ListImported, dutyset.ListDigest{0, 10}})
		expected = append(expected, n.fireSlots(6+slot, 6+slot)...)
		n.reopenStore()
	}
	n.commitState(newState(t, 2))
	require.NoError(t, n.Maintain(0))
	n.reopenStore()
	n.requireCompleteHistory(expected)
	_, err := os.Stat(n.listRecord.path)
	requireEqual(t, "list is committed and its record deleted",
		[]any{n.loadStart().ListOrigin, errors.Is(err, fs.ErrNotExist)}, []any{stored.ListLoaded, true})
}

func TestStoreOfFormatVersion2OpensWhole(t *testing.T) {
	checkGoldenStore(t, "testdata/format-2", false)
}

func TestStoreOfFormatVersion3OpensWhole(t *testing.T) {
	checkGoldenStore(t, "testdata/format-3", *rewriteGolden)
}

// The sample store of format 2 has an abort and two misses only in its outcomes file.
func TestFirstCommitTakesOverTheOutcomeFilesOfFormatVersion2(t *testing.T) {
	for _, runtimeFileIndex := range []int{-1, 0, 1} {
		n, expected := openGoldenStore(t, "testdata/format-2")
		path := filepath.Join(n.options.DataDir, migration.OutcomesName)
		if runtimeFileIndex >= 0 {
			require.NoError(t, os.Rename(path, n.outcomeFiles[runtimeFileIndex].path))
			path = n.outcomeFiles[runtimeFileIndex].path
			n.reopenStore()
		}
		require.NoError(t, n.Commit(newCommit()))
		_, err := os.Stat(path)
		requireEqual(t, path+" is deleted", errors.Is(err, fs.ErrNotExist), true)
		n.reopenStore()
		n.requireCompleteHistory(expected)
	}
}

func checkGoldenStore(t *testing.T, directory string, isRewritten bool) {
	state := newState(t, 3)
	lock := record.Lock{
		LockID: record.LockID{Set: sha256.Sum256(state.Sets[0].Duties.Encode()), Offset: time.Second}, IsConfirmed: true,
	}
	if directory != "testdata/format-2" {
		lock.Root = state.Sets[0].Duties.DependentRoot
	}
	if isRewritten {
		n := newDiskNode(t)
		n.commitState(state)
		require.NoError(t, n.Commit(record.Commit{Locks: []record.Lock{lock}}))
		writeSampleStore(n)
		require.NoError(t, os.CopyFS(directory, os.DirFS(n.options.DataDir)))
	}
	n, _ := openGoldenStore(t, directory)
	start := n.loadStart()
	requireSameState(t, start.State, state)
	requireEqual(t, "locks", start.Locks, []stored.LoadedLock{{Lock: lock, Duties: start.Sets[0].Duties}})
}

func TestNewerFormatVersionIsRefused(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.Close())
	n.disk.RestoreSnapshot(testDataDir,
		memfs.Snapshot{"0000000001.log": frame.AppendHeader(nil, &frame.Header{Version: frame.Version + 1})})
	_, err := Open(t.Context(), n.options)
	requireErrorText(t, err, "needs a newer dutyd: its format version is 4")
	_, err = collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	requireErrorText(t, err, "needs a newer dutyd")
}

// FuzzOpenSegment checks that no content of a segment prevents a node from starting and committing.
func FuzzOpenSegment(f *testing.F) {
	paths, err := filepath.Glob("testdata/format-*/*")
	require.NoError(f, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(content, content)
	}
	f.Fuzz(func(t *testing.T, log, outcomes []byte) {
		disk := memfs.New(1)
		disk.RestoreSnapshot(testDataDir, memfs.Snapshot{
			"0000000002.log": log, "0000000002.outcomes": outcomes, migration.OutcomesName: outcomes,
			getManifestName(0): outcomes,
		})
		opened, err := Open(t.Context(), Options{DataDir: testDataDir, RuntimeDir: testRuntimeDir, FileSystem: disk})
		if errors.Is(err, frame.ErrNewerFormat) {
			return
		}
		require.NoError(t, err)
		_, err = opened.Load(t.Context())
		require.NoError(t, errors.Join(err, opened.Commit(newFenceCommit(1))))
		_, err = opened.LoadHistory(record.HistoryRequest{})
		require.NoError(t, errors.Join(err, opened.Close()))
	})
}
