package store

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// markerCase modifies a node that has fired slots 1 and 2.
type markerCase struct {
	modify       func(n *testNode)
	expectedLoss string
}

func restoreOlderBackup(n *testNode) {
	backup := n.disk.TakeSnapshot(testDataDir)
	n.fireSlots(3, 3)
	n.disk.RestoreSnapshot(testDataDir, backup)
}

func restoreDivergedBackup(n *testNode) {
	olderBackup := n.disk.TakeSnapshot(testDataDir)
	n.reopenStore()
	n.fireSlots(3, 20)
	longerBackup := n.disk.TakeSnapshot(testDataDir)
	n.disk.RestoreSnapshot(testDataDir, olderBackup)
	n.reopenStore()
	require.NoError(n.t, n.Commit(newFenceCommit(21)))
	n.fireSlots(21, 21)
	n.disk.RestoreSnapshot(testDataDir, longerBackup)
}

func revertMarkerToPrunedSegment(n *testNode) {
	oldMarker := n.disk.TakeSnapshot(testRuntimeDir)
	for range 2 {
		n.reopenStore()
		require.NoError(n.t, errors.Join(n.Commit(newCommit()), n.Maintain(10)))
	}
	n.disk.RestoreSnapshot(testRuntimeDir, oldMarker)
	n.disk.SetBootID("second boot")
}

func tearMarker(n *testNode) {
	snapshot := n.disk.TakeSnapshot(testRuntimeDir)
	clear(snapshot[filepath.Base(n.markers.files[0].path)][40:])
	n.disk.RestoreSnapshot(testRuntimeDir, snapshot)
}

func listMarkerCases() map[string]markerCase {
	return map[string]markerCase{
		"killed": {func(n *testNode) { n.disk.KillProcess() }, ""},
		"current backup": {
			func(n *testNode) { n.disk.RestoreSnapshot(testDataDir, n.disk.TakeSnapshot(testDataDir)) }, "",
		},
		"wiped":               {func(n *testNode) { n.disk.RestoreSnapshot(testDataDir, nil) }, lossWiped},
		"never initialized":   {func(n *testNode) { n.options.DataDir = "/other" }, lossWiped},
		"older backup":        {restoreOlderBackup, lossRestored},
		"diverged backup":     {restoreDivergedBackup, lossRestored},
		"backup and reboot":   {func(n *testNode) { restoreOlderBackup(n); n.disk.SetBootID("second boot") }, lossRestored},
		"rebooted":            {func(n *testNode) { n.disk.SetBootID("second boot") }, lossRebooted},
		"old marker survives": {revertMarkerToPrunedSegment, lossRebooted},
		"marker deleted":      {func(n *testNode) { n.disk.RestoreSnapshot(testRuntimeDir, nil) }, lossNoMarker},
		"marker recreated": {
			func(n *testNode) { n.disk.RestoreSnapshot(testRuntimeDir, nil); require.NoError(n.t, n.Maintain(0)) }, "",
		},
		"marker torn":    {tearMarker, lossNoMarker},
		"marker emptied": {func(n *testNode) { require.NoError(n.t, n.RecordRemovals(1, record.Fence{})) }, lossEmptied},
		"another store": {func(n *testNode) {
			n.disk.RestoreSnapshot(testDataDir, newMemoryNode(n.t, 2).disk.TakeSnapshot(testDataDir))
		}, lossReplaced},
		"moved": {func(n *testNode) {
			n.options.DataDir = "/other"
			n.disk.RestoreSnapshot("/other", n.disk.TakeSnapshot(testDataDir))
		}, lossNoMarker},
	}
}

func TestHistoryLossPersistsUntilAGlobalFenceIsDurable(t *testing.T) {
	for name, test := range listMarkerCases() {
		t.Run(name, func(t *testing.T) { checkMarkerCase(t, test.modify, test.expectedLoss) })
	}
}

func checkMarkerCase(t *testing.T, modify func(*testNode), expectedLoss string) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 2)
	modify(n)
	n.reopenStore()
	requireEqual(t, "history loss", n.historyLoss, expectedLoss)
	if expectedLoss == "" {
		return
	}
	markerFiles := n.disk.TakeSnapshot(testRuntimeDir)
	require.NoError(t,
		errors.Join(n.Maintain(0), n.Commit(newCommit()), n.Commit(newFenceCommit(30, 7)), n.RefreshMarker(time.Hour),
			n.Commit(record.Commit{Fences: []record.Fence{{IsDueOnly: true}}})))
	requireEqual(t, "error of a record before the fence", n.Commit(newCommit(newRecord(30, duty.Proposer, nil))),
		errUnfenced)
	requireEqual(t, "marker before the global fence", n.disk.TakeSnapshot(testRuntimeDir), markerFiles)

	n.disk.LosePower()
	n.disk.RestoreSnapshot(testRuntimeDir, nil)
	n.reopenStore()
	requireEqual(t, "history loss after a reboot", n.historyLoss, lossUnfenced)

	require.NoError(t, n.Commit(newFenceCommit(31)))
	n.reopenStore()
	requireEqual(t, "history loss after the global fence", n.historyLoss, "")
	_, err := n.LoadHistory(record.HistoryRequest{FromSlot: 10})
	require.NoError(t, err)
	fences := n.loadStart().Fences
	requireEqual(t, "last fence", fences[len(fences)-1:], newFenceCommit(31).Fences)
}

func TestBackupCopiedOverNewerFilesIsDetected(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 2)
	backup := n.disk.TakeSnapshot(testDataDir)
	n.fireSlots(3, 3)
	n.reopenStore()
	n.fireSlots(4, 4)
	mixed := n.disk.TakeSnapshot(testDataDir)
	maps.Copy(mixed, backup)
	n.disk.RestoreSnapshot(testDataDir, mixed)
	n.reopenStore()
	if events, err := n.loadEvents(0); !errors.Is(err, codec.ErrCorrupt) || len(events) != 3 {
		t.Fatalf("history has %d events and error %v, expected 3 and codec.ErrCorrupt", len(events), err)
	}
	require.NoError(t, n.Commit(newFenceCommit(5)))
	n.reopenStore()
	_, err := n.loadEvents(0)
	require.NoError(t, err)
}

func TestCommitFailsIfTheMarkerCannotBeWritten(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.failOperation(memfs.MakeDirectory, syscall.EROFS)
	if err := n.Commit(newCommit()); !errors.Is(err, syscall.EROFS) {
		t.Fatalf("Commit = %v, expected EROFS", err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected it to contain %q", err, expected)
	}
}

func TestInitRefusesAStoreOrAMarker(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.Close())
	requireErrorText(t, Init(n.options), "already has a store")
	n.disk.RestoreSnapshot(testDataDir, nil)
	requireErrorText(t, Init(n.options), "already has the rollback marker")
	tearMarker(n)
	requireErrorText(t, Init(n.options), "already has the rollback marker")
}

func TestFailedInitCanBeRepeated(t *testing.T) {
	for _, failingSuffix := range []string{".log", ".marker"} {
		disk := memfs.New(1)
		options := Options{DataDir: testDataDir, RuntimeDir: testRuntimeDir, FileSystem: disk}
		disk.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Write && strings.HasSuffix(path, failingSuffix) {
				return syscall.ENOSPC
			}
			return nil
		})
		requireErrorText(t, Init(options), "no space left")
		disk.SetHook(nil)
		require.NoError(t, Init(options))
	}
}

func TestRuntimeDirectoryInsideTheDataDirectoryIsRefused(t *testing.T) {
	for _, runtimeDir := range []string{testDataDir, testDataDir + "/run"} {
		requireErrorText(t, Init(Options{DataDir: testDataDir, RuntimeDir: runtimeDir, FileSystem: memfs.New(1)}),
			"inside the data directory")
	}
}

func TestEveryPathToADataDirectoryHasTheSameMarker(t *testing.T) {
	n := newDiskNode(t)
	expected := n.fireSlots(1, 1)
	t.Chdir(t.TempDir())
	require.NoError(t, os.Symlink(n.options.DataDir, "link"))
	n.options.DataDir = "./link/"
	n.reopenStore()
	n.requireCompleteHistory(expected)
}

func TestSymbolicLinkThatReturnsToAnOlderStoreIsDetected(t *testing.T) {
	for name, createSecond := range map[string]func(first, second string) error{
		"copy":            func(first, second string) error { return os.CopyFS(second, os.DirFS(first)) },
		"empty directory": func(_, second string) error { return os.Mkdir(second, 0o700) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newDiskNode(t)
			expected := n.fireSlots(1, 1)
			first, second, link := n.options.DataDir, filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "link")
			reopenTarget := func(target string) {
				require.NoError(t, errors.Join(os.RemoveAll(link), os.Symlink(target, link)))
				n.options.DataDir = link
				n.reopenStore()
			}
			reopenTarget(first)
			n.requireCompleteHistory(expected)
			require.NoError(t, createSecond(first, second))
			reopenTarget(second)
			require.NoError(t, n.Commit(newFenceCommit(2)))
			n.fireSlots(2, 2)
			reopenTarget(first)
			requireEqual(t, "history loss", n.historyLoss, lossRelinked)
			require.NoError(t, n.Commit(newFenceCommit(3)))
			reopenTarget(first)
			requireEqual(t, "history loss after the global fence", n.historyLoss, "")

			require.NoError(t, errors.Join(os.Remove(link), os.Symlink(t.TempDir(), link)))
			requireErrorText(t, Init(n.options), "already has the rollback marker")
		})
	}
}

func TestDefaultRuntimeDirectory(t *testing.T) {
	serviceDirectory, temporaryDirectory := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	t.Setenv("RUNTIME_DIRECTORY", serviceDirectory+":/unused")
	require.NoError(t, Init(Options{DataDir: t.TempDir()}))
	markers, _ := filepath.Glob(filepath.Join(serviceDirectory, "*.marker"))
	requireEqual(t, "number of markers in RUNTIME_DIRECTORY", len(markers), 1)

	t.Setenv("RUNTIME_DIRECTORY", "")
	options := Options{DataDir: t.TempDir()}
	require.NoError(t, Init(options))
	markers, _ = filepath.Glob(filepath.Join(temporaryDirectory, "dutyd-*", "*.marker"))
	requireEqual(t, "number of markers in TMPDIR", len(markers), 1)
	require.NoError(t, os.Chmod(filepath.Dir(markers[0]), 0o777))
	_, err := Open(t.Context(), options)
	requireErrorText(t, err, "expected a directory with mode 0700")
}

func TestSegmentOfTheMarkerIsNotPruned(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.failOperation(memfs.MakeDirectory, syscall.EROFS)
	for range 3 {
		requireErrorText(t, errors.Join(n.Commit(newCommit()), n.Maintain(100)), "write rollback marker")
		n.reopenStore()
		requireEqual(t, "history loss", n.historyLoss, "")
	}
}

func TestEmptiedMarkerWaitsForTheCommitOfItsGeneration(t *testing.T) {
	for generation, expectedLoss := range []string{lossEmptied, lossEmptied, ""} {
		n := newMemoryNode(t, 1)
		n.fireSlots(1, 1)
		n.failOperation(memfs.Write, syscall.ENOSPC)
		require.NoError(t, errors.Join(n.RecordRemovals(2, record.Fence{}), n.RecordRemovals(1, record.Fence{})))
		n.disk.SetHook(nil)
		require.NoError(t,
			errors.Join(n.Commit(record.Commit{MarkerGeneration: uint64(generation)}), n.RefreshMarker(time.Hour),
				n.Maintain(0)))
		n.reopenStore()
		requireEqual(t, "history loss", n.historyLoss, expectedLoss)
	}
}

func TestOnlyAnUptimeRefreshesTheMarker(t *testing.T) {
	n := newMemoryNode(t, 1)
	requireAge := func(expected time.Duration) {
		t.Helper()
		n.reopenStore()
		loaded := n.loadStart().Marker
		requireEqual(t, "marker", []any{loaded.IsOfThisBoot, loaded.GetAge(time.Hour, time.Time{})}, []any{true, expected})
	}
	require.NoError(t, n.Commit(record.Commit{Uptime: 10 * time.Minute}))
	requireAge(50 * time.Minute)
	require.NoError(t, errors.Join(n.Commit(newCommit()), n.Maintain(0)))
	requireAge(50 * time.Minute)
	require.NoError(t, n.RefreshMarker(20*time.Minute))
	requireAge(40 * time.Minute)
	require.NoError(t, errors.Join(n.RefreshMarker(30*time.Minute), n.Commit(record.Commit{Uptime: 25 * time.Minute})))
	requireAge(30 * time.Minute)
	require.NoError(t, errors.Join(n.Commit(newCommit()), n.RefreshMarker(59*time.Minute)))
	requireAge(time.Minute)
}

func TestStatusDistinguishesAMarkerOnDiskFromOneOnTmpfs(t *testing.T) {
	for _, parent := range []string{"/dev/shm", "."} {
		volume, err := vfs.OS{}.GetVolume(parent)
		if err != nil {
			continue
		}
		requireEqual(t, "/dev/shm is in memory", volume.IsInMemory || parent != "/dev/shm", true)
		runtimeDir, err := os.MkdirTemp(parent, "dutyd-test-")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(runtimeDir)) })
		var status duty.StoreStatus
		startNode(&testNode{t: t, options: Options{DataDir: t.TempDir(), RuntimeDir: runtimeDir}}).FillStatus(&status)
		requireEqual(t, "status", []bool{status.IsMarkerOnDisk, status.FreeBytes > 0}, []bool{!volume.IsInMemory, true})
	}
}
