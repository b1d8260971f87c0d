package store

import (
	"cmp"
	"path/filepath"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/knownbug"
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
		"full disk": {
			func(operation memfs.Operation, _ string) bool { return operation == memfs.Write }, duty.Root{8}, 1,
		},
		"failing sync": {
			func(operation memfs.Operation, _ string) bool { return operation == memfs.Sync }, duty.Root{8}, 1,
		},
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

func refuseAllWrites(operation memfs.Operation, _ string) error {
	if operation == memfs.Write {
		return syscall.ENOSPC
	}
	return nil
}

func TestSetThatAFailedSaveOrphansIsLoadedAsOrphaned(t *testing.T) {
	for name, test := range map[string]struct {
		// roots holds the root in use in epoch 1 at each save. Zero stands for one with an evidence conflict.
		roots      []byte
		recovers   bool
		isOrphaned bool
	}{
		"a reorg":                  {roots: []byte{9}, isOrphaned: true},
		"a suspension":             {roots: []byte{0}, isOrphaned: true},
		"a refuted suspension":     {roots: []byte{0, 8}},
		"no change":                {roots: []byte{8}},
		"a reorg that is saved":    {roots: []byte{9}, recovers: true},
		"a reorg back, then saved": {roots: []byte{9, 8}, recovers: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, state := newMemoryNode(t, 1), newState(t, 4)
			orphan, next := state.Sets[0], state.Sets[0]
			orphan.Root, orphan.IsOrphaned, next.Epoch = duty.Root{1}, true, 1
			state.Sets = append(state.Sets, orphan, next)
			n.commitState(state)
			n.disk.SetHook(refuseAllWrites)
			for _, root := range test.roots {
				state.HeadSlot++
				state.Sets[2].Root, state.Sets[2].IsOrphaned = duty.Root{cmp.Or(root, 8)}, root == 0
				requireErrorText(t, n.SaveState(state).Err, syscall.ENOSPC.Error())
			}
			if n.disk.SetHook(nil); test.recovers {
				require.NoError(t, n.SaveState(state).Err)
			}
			n.reopenStore()
			sets := n.loadStart().Sets
			requireEqual(t, "IsOrphaned of each set", [3]bool{sets[0].IsOrphaned, sets[1].IsOrphaned, sets[2].IsOrphaned},
				[3]bool{false, true, test.isOrphaned})
		})
	}
}

func TestOrphanedSetsFileThatCannotBeClearedMatchesNoLaterManifest(t *testing.T) {
	for saveCount := 1; saveCount <= 4; saveCount++ {
		n, state := newMemoryNode(t, 1), newState(t, 4)
		n.commitState(state)
		n.disk.SetHook(refuseAllWrites)
		state.Sets[0].Root = duty.Root{9}
		requireErrorText(t, n.SaveState(state).Err, syscall.ENOSPC.Error())
		n.failOperationIn(n.orphanedSetsFile.path, memfs.OpenWriter, syscall.EACCES)
		for range saveCount {
			state.HeadSlot++
			requireEqual(t, "number of saved sets", len(n.SaveState(state).Sets), 1)
		}
		n.disk.SetHook(nil)
		n.reopenStore()
		requireEqual(t, "IsOrphaned after the saves", n.loadStart().Sets[0].IsOrphaned, false)

		n.disk.SetHook(refuseAllWrites)
		state.Sets[0].Root = duty.Root{10}
		requireErrorText(t, n.SaveState(state).Err, syscall.ENOSPC.Error())
		n.disk.SetHook(nil)
		n.reopenStore()
		requireEqual(t, "IsOrphaned after another reorg", n.loadStart().Sets[0].IsOrphaned, true)
	}
}

func TestSetThatAFailedSaveOrphansStaysOutOfUseAfterAReboot(t *testing.T) {
	knownbug.ExpectFailure(t, "reorg-unsaved-at-a-stop", "the orphan's set is loaded as in use")
	n, state := newMemoryNode(t, 1), newState(t, 4)
	n.commitState(state)
	n.disk.SetHook(refuseAllWrites)
	state.Sets[0].IsOrphaned = true
	requireErrorText(t, n.SaveState(state).Err, syscall.ENOSPC.Error())
	n.disk.SetHook(nil)
	n.disk.RestoreSnapshot(filepath.Dir(n.orphanedSetsFile.path), nil)
	n.disk.SetBootID("second boot")
	n.reopenStore()
	if sets := n.loadStart().Sets; len(sets) > 0 && !sets[0].IsOrphaned {
		t.Error("the orphan's set is loaded as in use, expected it to be orphaned or absent")
	}
}

func TestSetThatIsLoadedAfterARemovalAndThenLockedGetsACopy(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 4)
	state.List = newState(t, 3).List
	digest := n.commitState(state).Sets[0].Digest
	require.NoError(t,
		n.disk.RemoveFile(filepath.Join(testDataDir, getSetCopyName(digest)))) // Earlier releases write none.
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
