package store

import (
	"path/filepath"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func TestFailedSaveKeepsTheSetOfTheSameRoot(t *testing.T) {
	failNewFiles := func(operation memfs.Operation, path string) bool {
		return operation == memfs.Write && isStateFile(filepath.Base(path))
	}
	for name, test := range map[string]struct {
		fails            func(memfs.Operation, string) bool
		root             duty.Root
		expectedSetCount int
	}{
		"full disk":               {func(operation memfs.Operation, _ string) bool { return operation == memfs.Write }, duty.Root{8}, 1},
		"failing sync":            {func(operation memfs.Operation, _ string) bool { return operation == memfs.Sync }, duty.Root{8}, 1},
		"no space for new files":  {failNewFiles, duty.Root{8}, 1},
		"the same, after a reorg": {failNewFiles, duty.Root{9}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, expected, extended := newMemoryNode(t, 1), newState(t, 4), newState(t, 5)
			n.commitState(expected)
			n.reopenStore()
			n.loadStart()
			n.disk.SetHook(func(operation memfs.Operation, path string) error {
				if test.fails(operation, path) {
					return syscall.EIO
				}
				return nil
			})
			extended.Sets[0].Root, expected.Sets = test.root, expected.Sets[:test.expectedSetCount]
			for range 2 {
				requireErrorText(t, n.SaveState(extended).Err, syscall.EIO.Error())
			}
			n.disk.SetHook(nil)
			n.reopenStore()
			requireSameState(t, n.loadStart().State, expected)
			n.commitState(extended)
			requireEqual(t, "set files after a save", len(n.listFiles(setExtension)), 1)
		})
	}
}

func TestSetThatIsLoadedAfterARemovalAndThenLockedGetsACopy(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 4)
	state.List = newState(t, 3).List
	digest := n.commitState(state).Sets[0].Digest
	require.NoError(t, n.disk.RemoveFile(filepath.Join(testDataDir, getSetCopyName(digest)))) // Earlier releases write none.
	n.reopenStore()
	state = n.loadStart().State
	require.NoError(t, n.Commit(record.Commit{Locks: []record.Lock{{LockID: record.LockID{Set: digest}}}}))
	n.commitState(state)
	require.NoError(t, n.disk.RemoveFile(filepath.Join(testDataDir, getSetName(digest))))
	n.reopenStore()
	if n.loadStart().Locks[0].Duties == nil {
		t.Error("the lock has no set, expected that of its copy")
	}
}
