package store

import (
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// A reader that is not told of the loss derives a miss for a duty that replays have delivered as expired.
func TestLossOfARecordThatAKillLeftUnsyncedIsReported(t *testing.T) {
	for name, damageLog := range map[string]func(files memfs.Snapshot, logName string){
		"pruned":    func(files memfs.Snapshot, logName string) { delete(files, logName) },
		"corrupted": func(files memfs.Snapshot, logName string) { files[logName][0] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			n := newMemoryNode(t, 1)
			n.fireSlots(1, 1)
			n.reopenStore()
			logName := killDuringSync(t, n, 2)
			n.openStore()
			records, err := n.ReadSlot(2)
			require.NoError(t, err)
			requireEqual(t, "number of replayed records", len(records), 1)
			n.fireSlots(3, 3)

			n.disk.KillProcess()
			files := n.disk.TakeSnapshot(testDataDir)
			damageLog(files, logName)
			n.disk.RestoreSnapshot(testDataDir, files)
			n.openStore()
			if records, err := n.ReadSlot(2); err == nil {
				t.Errorf("ReadSlot(2) returned %d records and no error, expected an error", len(records))
			}
		})
	}
}

// killDuringSync kills the process between the write and the sync of a firing in slot, and returns the name of its log.
func killDuringSync(t *testing.T, n *testNode, slot duty.Slot) string {
	name := fileID{n.catalog.getNextNumber(), logFile}.getName()
	isKilled := false
	n.disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation != memfs.Sync && !isKilled {
			return nil
		}
		isKilled = true
		n.disk.KillProcess()
		return syscall.EINTR
	})
	defer n.disk.SetHook(nil)
	fired := newRecord(slot, duty.Proposer, newRows(slot, 1))
	fired.Header = newFiredOutcome(fired).Header
	requireErrorText(t, n.Commit(newCommit(fired)), "commit records")
	return name
}
