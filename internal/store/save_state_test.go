package store

import (
	"path/filepath"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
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
