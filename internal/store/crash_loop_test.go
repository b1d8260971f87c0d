package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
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
				t.Fatalf("10 more starts that end at call %d (reboots: %t) changed the files from %v to %v",
					crashIndex, reboots, before, after)
			}
			n.reopenStore()
			actual, err := n.loadEvents(0)
			requireEqual(t, "error of LoadHistory", err, nil)
			requireEqual(t, "history", actual, events)
		}
	}
}

// Each start fires once, so its segment stays for the retention.
func TestCrashLoopWithFiringsUsesLinearSpace(t *testing.T) {
	const batchCount = maxSummaryCount + 10
	n := newMemoryNode(t, 1)
	var events []duty.Event
	var sizes [3]int64
	for batch := range sizes {
		for range batchCount {
			slot := duty.Slot(len(events) + 1)
			events = append(events, n.fireSlots(slot, slot)...)
			n.reopenStore()
		}
		sizes[batch] = n.getSize()
	}
	if second, third := sizes[1]-sizes[0], sizes[2]-sizes[1]; third > second {
		t.Errorf("the second %d starts added %d bytes, and the third %d", batchCount, second, third)
	}
	n.requireCompleteHistory(events)

	const pruneBefore = 100
	for range pruneBefore/maxPruneCount + 1 {
		require.NoError(t, n.Maintain(pruneBefore))
	}
	events = append(events, n.fireSlots(3*batchCount+1, 3*batchCount+1)...)
	n.reopenStore()
	actual, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	require.NoError(t, err)
	requireEqual(t, "records after the pruning", actual, events[pruneBefore-1:])
}

// Each process fires into a log that it has preallocated.
func TestCrashLoopLeavesNoPreallocatedSpace(t *testing.T) {
	const startCount = 20
	n := newMemoryNode(t, 1)
	var events []duty.Event
	for range startCount {
		for range 2 {
			slot := duty.Slot(len(events) + 1)
			events = append(events, n.fireRecord(newRecord(slot, duty.Attester, newRows(slot, 100))))
			require.NoError(t, n.Maintain(0))
		}
		requireEqual(t, "active log is preallocated", n.active.size >= chunkSize, true)
		n.disk.KillProcess()
		n.openStore()
	}
	var zeroCount int
	for _, content := range n.disk.TakeSnapshot(testDataDir) {
		zeroCount += len(content) - len(bytes.TrimRight(content, "\x00"))
	}
	if limit := 2*chunkSize + startCount*pageSize; zeroCount > limit {
		t.Errorf("the files end in %d zeros, expected at most %d", zeroCount, limit)
	}
	n.requireCompleteHistory(events)
}

func TestCrashLoopAfterFiringsLeavesNoLogs(t *testing.T) {
	n := newMemoryNode(t, 1)
	expected := n.fireSlots(1, 30)
	var fileCounts [2]int
	for index := range fileCounts {
		for range 10 {
			n.disk.KillProcess()
			n.openStore()
			require.NoError(t, n.Commit(record.Commit{Chain: newTestChain()}))
		}
		fileCounts[index] = len(n.disk.TakeSnapshot(testDataDir))
	}
	requireEqual(t, "number of files after 10 more starts", fileCounts[1], fileCounts[0])
	n.requireCompleteHistory(expected)
}

// A start prepares the rows of its first slot before its first SaveState has loaded the key tables.
func TestFirstRowsOfAStartHaveNoInlineKeys(t *testing.T) {
	const validatorCount = 1000
	n := newMemoryNode(t, 1)
	n.commitState(newState(t, validatorCount))
	n.reopenStore()
	state, first := n.loadStart().State, newRecord(1, duty.Attester, newRows(1, validatorCount))
	n.PrepareRows(first.Rows)
	require.NoError(t, n.SaveState(state).Err)
	n.fireRecord(first)
	if limit := int64(1024 + 3*validatorCount); n.active.length > limit {
		t.Errorf("the log has %d bytes, expected at most %d", n.active.length, limit)
	}
}
