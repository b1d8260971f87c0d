package store

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

// Each start saves a changed list, commits it and prepares a log. In one loop, every start is killed at the same file
// system call.
func TestCrashLoopDoesNotGrowTheDataDirectory(t *testing.T) {
	errKilled := errors.New("the process is killed")
	for _, reboots := range []bool{false, true} {
		for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
			n := newMemoryNode(t, 1)
			n.commitState(newState(t, 4))
			events := n.fireSlots(1, 2)
			runStarts := func(startCount int) []string {
				for range startCount {
					if n.disk.KillProcess(); reboots {
						n.disk.RestoreSnapshot(testRuntimeDir, nil)
					}
					n.openStore()
					n.loadStart()
					callCount := 0
					n.disk.SetHook(func(memfs.Operation, string) error {
						if callCount++; callCount > crashIndex {
							return errKilled
						}
						return nil
					})
					result := n.SaveState(newState(t, 40))
					_ = errors.Join(n.Commit(record.Commit{Chain: newTestChain(), List: result.ListID}), n.prepareNextLog(0))
					n.disk.SetHook(nil)
					hasCrashed = callCount > crashIndex
				}
				return slices.Sorted(maps.Keys(n.disk.TakeSnapshot(testDataDir)))
			}
			if before, after := runStarts(10), runStarts(10); len(after) > len(before) {
				t.Fatalf("10 more starts that end at call %d (reboots: %t) changed the files from %v to %v", crashIndex, reboots, before, after)
			}
			n.reopenStore()
			actual, err := n.loadEvents(0)
			requireEqual(t, "error of LoadHistory", err, nil)
			requireEqual(t, "history", actual, events)
		}
	}
}
