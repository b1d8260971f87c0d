package store

import (
	"errors"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// A power loss keeps or loses each unsynced change at random.
const powerLossSeedCount = 20

func TestRecordsAfterARestoreSurviveAPowerLoss(t *testing.T) {
	for seed := range uint64(powerLossSeedCount) {
		n := newMemoryNode(t, seed)
		n.commitState(newState(t, 4))
		name := n.listFiles(keyTableExtension)[0]
		require.NoError(t, n.Close())
		files := n.disk.TakeSnapshot(testDataDir)
		content := files[name]
		files[name] = nil
		n.disk.RestoreSnapshot(testDataDir, files)
		writer, err := n.disk.OpenWriter(testDataDir + "/" + name)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writer.WriteBuffers(0, content), writer.Close()))
		n.openStore()
		n.loadStart()
		n.commitState(newState(t, 4))
		expected := n.fireSlots(1, 2)
		n.disk.LosePower()
		n.openStore()
		events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
		require.NoError(t, err)
		requireEqual(t, "records", events, expected)
	}
}

func TestPowerLossAfterPruningLeavesNoLogWithoutItsKeyTable(t *testing.T) {
	for seed := range uint64(powerLossSeedCount) {
		n, state := newMemoryNode(t, seed), newState(t, 4)
		for slot := range duty.Slot(3) {
			n.reopenStore()
			n.commitState(state)
			n.fireSlots(slot, slot)
		}
		require.NoError(t, errors.Join(n.pruneSegments(2), n.SaveState(state).Err))
		n.disk.LosePower()
		n.openStore()
		_, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
		require.NoError(t, err)
	}
}
