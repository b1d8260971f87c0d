package store

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// attachFaultFile gives n a fault file for its next Open, and returns a function that replaces the file's content.
func attachFaultFile(n *testNode) (setFaults func(content string)) {
	path := filepath.Join(n.t.TempDir(), "faults.json")
	require.NoError(n.t, os.WriteFile(path, []byte("{}"), 0o600))
	injector, err := fault.Load(path)
	require.NoError(n.t, err)
	n.options.Faults = injector
	return func(content string) {
		require.NoError(n.t, errors.Join(os.WriteFile(path, []byte(content), 0o600), injector.Reload()))
	}
}

func TestStalledSyncBlocksOnlyCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMemoryNode(t, 1)
		expected := n.fireSlots(1, 1)
		setFaults := attachFaultFile(n)
		setFaults(`{"sync_stalled":true}`)
		n.reopenStore()
		n.requireCompleteHistory(expected)
		result := make(chan error, 1)
		go func() { result <- n.Commit(newCommit(newRecord(2, duty.Attester, newRows(2, 1)))) }()
		time.Sleep(time.Hour)
		requireEqual(t, "number of finished commits", len(result), 0)
		for slot, expectedCount := range []int{0, 1, 0} {
			records, err := n.ReadSlot(duty.Slot(slot))
			require.NoError(t, err)
			requireEqual(t, "number of records", len(records), expectedCount)
		}
		setFaults(`{"sync_latency_ms":250}`)
		require.NoError(t, <-result)
		start := time.Now()
		n.fireSlots(3, 3)
		requireEqual(t, "commit duration", time.Since(start), 250*time.Millisecond)
	})
}

func TestCancellationEndsAnInjectedDelay(t *testing.T) {
	for _, faults := range []string{`{"sync_stalled":true}`, `{"sync_latency_ms":5000}`} {
		synctest.Test(t, func(t *testing.T) {
			n := newMemoryNode(t, 1)
			require.NoError(t, n.Close())
			attachFaultFile(n)(faults)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			opened, err := Open(ctx, n.options)
			require.NoError(t, err)
			defer opened.Close()
			if err := opened.Commit(newCommit()); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("Commit with %s = %v, expected the context's error", faults, err)
			}
		})
	}
}

func TestStoreOpensOnAFullDiskAndResumes(t *testing.T) {
	n := newDiskNode(t)
	expected := n.fireSlots(1, 1)
	setFaults := attachFaultFile(n)
	setFaults(`{"disk_full":true}`)
	n.reopenStore()
	n.requireCompleteHistory(expected)
	retried := newRecord(2, duty.Attester, newRows(2, 2))
	for range 20 {
		if err := n.Commit(newCommit(retried)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("error = %v, expected ENOSPC", err)
		}
	}
	setFaults(`{}`)
	expected = append(expected, n.fireRecord(retried))
	requireEqual(t, "segment number of the third process", n.active.segment.Number, 3)
	n.reopenStore()
	n.requireCompleteHistory(expected)
}

func TestPruningFreesAFullDisk(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 150)
	n.reopenStore()
	n.fireSlots(151, 151)
	n.failOperationIn(testDataDir, memfs.OpenWriter, syscall.ENOSPC)
	n.reopenStore()
	size := n.getSize()
	if err := n.Maintain(151); err != nil || n.getSize() > size/10 {
		t.Fatalf("Maintain = %v and changed the size from %d to %d", err, size, n.getSize())
	}
}

func TestOpenDefersCreatingTheDirectoryOnAFullDisk(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.options.DataDir = "/other"
	n.failOperation(memfs.MakeDirectory, syscall.ENOSPC)
	n.reopenStore()
	requireEqual(t, "history loss", n.historyLoss, lossWiped)
	requireErrorText(t, n.Commit(newFenceCommit(1)), "no space left")
	n.disk.SetHook(nil)
	require.NoError(t, n.Commit(newFenceCommit(1)))
	requireErrorText(t, Init(n.options), "locked")
}

func TestCommitsAfterAFailedSyncSurvivePowerLoss(t *testing.T) {
	for seed := range uint64(50) {
		n := newMemoryNode(t, seed)
		n.fireSlots(1, 1)
		n.failOperation(memfs.Sync, syscall.EIO)
		for range 3 {
			requireErrorText(t, n.Commit(newCommit(newRecord(2, duty.Attester, newRows(2, 2)))), "input/output error")
		}
		n.disk.SetHook(nil)
		n.fireSlots(2, 3)
		n.disk.LosePower()
		n.reopenWithCurrentMarker()
		if events, err := n.loadEvents(0); err != nil || len(events) != 3 || n.historyLoss != "" {
			t.Fatalf("seed %d: %d events, error %v, history loss %q; expected 3 events", seed, len(events), err, n.historyLoss)
		}
	}
}

func TestDirectoryDeletedWhileRunningIsCreatedAgain(t *testing.T) {
	n := newDiskNode(t)
	n.fireSlots(1, 2)
	require.NoError(t, os.RemoveAll(n.options.DataDir))
	requireErrorText(t, n.Maintain(0), errDirectoryChanged.Error())
	requireRecreatedDirectory(t, n)
}

// requireRecreatedDirectory checks that a node whose data directory was deleted after slot 2 locks a new one, stores
// slot 3 in it, and reports the earlier slots as lost.
func requireRecreatedDirectory(t *testing.T, n *testNode) {
	t.Helper()
	expected := n.fireSlots(3, 3)
	requireErrorText(t, Init(n.options), "locked")
	n.reopenStore()
	events, err := n.loadEvents(0)
	requireErrorText(t, err, codec.ErrCorrupt.Error())
	requireEqual(t, "history", events, expected)
}

func TestCorruptionAtEveryPositionIsDetected(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(content []byte, offset int) []byte{
		"bit flip":  func(content []byte, offset int) []byte { content[offset] ^= 1 << (offset % 8); return content },
		"truncated": func(content []byte, offset int) []byte { return content[:offset] },
		"zeroed":    func(content []byte, offset int) []byte { clear(content[offset:]); return content },
	} {
		t.Run(name, func(t *testing.T) {
			n := newMemoryNode(t, 1)
			expected := n.fireSlots(1, 3)
			n.reopenStore()
			expected = append(expected, n.fireSlots(4, 6)...)
			snapshot := n.disk.TakeSnapshot(testDataDir)
			for fileName, content := range snapshot {
				for offset := range len(bytes.TrimRight(content, "\x00")) {
					snapshot[fileName] = corrupt(slices.Clone(content), offset)
					n.disk.RestoreSnapshot(testDataDir, snapshot)
					n.reopenStore()
					events, err := n.loadEvents(0)
					if len(events) < len(expected) && err == nil && n.historyLoss == "" {
						t.Fatalf("%s at %d: %d of %d events count as complete", fileName, offset, len(events), len(expected))
					}
					if name == "bit flip" && len(events) < len(expected)-1 {
						t.Fatalf("%s at %d: one bit lost %d events", fileName, offset, len(expected)-len(events))
					}
					requireOriginalContent(t, events, expected)
				}
				snapshot[fileName] = content
			}
		})
	}
}

// requireOriginalContent checks that each event equals its element of fired, or that element before its outcome.
func requireOriginalContent(t *testing.T, events, fired []duty.Event) {
	t.Helper()
	for _, event := range events {
		expected := fired[event.Slot-fired[0].Slot]
		if event.Status == duty.Unconfirmed {
			expected = convertToEvent(newRecord(event.Slot, duty.Attester, nil).Header,
				newRows(event.Slot, len(expected.Validators)))
		}
		requireEqual(t, "event", event, expected)
	}
}

func TestTornCommitIsNoLossOnlyIfTheMarkerProvesIt(t *testing.T) {
	n := newMemoryNode(t, 1)
	expected := n.fireSlots(1, 1)
	require.NoError(t, n.Commit(newCommit()))
	markerFiles, start := n.disk.TakeSnapshot(testRuntimeDir), int(n.active.segment.DurableLength)
	require.NoError(t,
		n.Commit(newCommit(newRecord(2, duty.Proposer, newRows(2, 1)), newRecord(2, duty.Attester, newRows(2, 2)))))
	snapshot, logName := n.disk.TakeSnapshot(testDataDir), fileID{n.active.segment.Number, logFile}.getName()
	for length := int(n.active.length) - 1; length > start; length-- {
		snapshot[logName] = snapshot[logName][:length]
		n.disk.RestoreSnapshot(testDataDir, snapshot)
		n.disk.RestoreSnapshot(testRuntimeDir, markerFiles)
		n.reopenStore()
		n.requireCompleteHistory(expected)
		n.disk.RestoreSnapshot(testRuntimeDir, nil)
		n.reopenStore()
		requireEqual(t, "history loss without a marker", n.historyLoss, lossCorrupt)
	}
}

func TestRecordWhoseSyncHasFailedDoesNotReadAsFired(t *testing.T) {
	n := newMemoryNode(t, 1)
	expected := n.fireSlots(1, 2)
	failed := newRecord(3, duty.Attester, newRows(3, 2))
	failed.Header.Status = duty.Fired
	n.failOperation(memfs.Sync, syscall.EIO)
	requireErrorText(t, n.Commit(newCommit(failed)), "input/output error")
	n.disk.SetHook(nil)
	n.reopenStore()
	n.requireCompleteHistory(expected)
}

func TestRecordThatAKillLeftUnsyncedIsDurableAfterTheNextCommit(t *testing.T) {
	for seed := range uint64(20) {
		n := newMemoryNode(t, seed)
		expected, interrupted := n.fireSlots(1, 1), newRecord(2, duty.Attester, newRows(2, 2))
		n.disk.SetHook(func(operation memfs.Operation, _ string) error {
			if operation != memfs.Sync {
				return nil
			}
			n.disk.KillProcess()
			return syscall.EINTR
		})
		requireErrorText(t, n.Commit(newCommit(interrupted)), "commit records")
		n.disk.SetHook(nil)
		n.openStore()
		require.NoError(t, n.Commit(newCommit()))
		n.disk.LosePower()
		n.openStore()
		events, err := n.loadEvents(0)
		require.NoError(t, err)
		requireEqual(t, "history", events, append(expected, convertToEvent(interrupted.Header, interrupted.Rows)))
	}
}
