package store

import (
	"errors"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func TestReadSlotReturnsCorruptionWithTheReadableRecords(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 1)
	first := n.fireRecord(newRecord(2, duty.Proposer, newRows(2, 1)))
	start := n.active.segment.DurableLength
	n.fireSlots(2, 2)
	frames := n.active.segment.index[logFile]
	rowsOffset := frames[len(frames)-1].GetRowsOffset()
	last := n.fireRecord(newRecord(2, duty.Aggregator, newRows(2, 2)))
	n.fireSlots(3, 3)
	snapshot := n.disk.TakeSnapshot(testDataDir)
	// The offsets cover the frame header, the metadata block and the first byte of the validator block.
	for offset := start; offset <= rowsOffset; offset++ {
		require.NoError(t, n.Close())
		snapshot["0000000002.log"][offset] ^= 1
		n.disk.RestoreSnapshot(testDataDir, snapshot)
		n.openStore()
		records, err := n.ReadSlot(2)
		requireErrorText(t, err, "0000000002.log: corrupt")
		requireEqual(t, "number of readable records", len(records), 2)
		requireEqual(t, "event IDs", []duty.EventID{records[0].Header.ID, records[1].Header.ID},
			[]duty.EventID{first.ID, last.ID})
		for _, intactSlot := range []duty.Slot{1, 3} {
			records, err := n.ReadSlot(intactSlot)
			require.NoError(t, err)
			requireEqual(t, "number of records in an intact slot", len(records), 1)
		}
		snapshot["0000000002.log"][offset] ^= 1
	}
}

func TestReadSlotReportsAPrunedSlotAlsoWhileTheCheckpointListsIt(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 1)
	for slot := duty.Slot(2); slot <= 3; slot++ {
		n.reopenStore()
		n.fireSlots(slot, slot)
	}
	requireNoRecord := func() {
		records, err := n.ReadSlot(1)
		_, laterErr := n.ReadSlot(2)
		requireEqual(t, "number of records and errors", []any{len(records), errors.Is(err, record.ErrNoRecord), laterErr},
			[]any{0, true, nil})
	}
	require.NoError(t, n.pruneSegments(2))
	requireNoRecord()
	n.reopenStore()
	requireNoRecord()
}

func TestOnlyASlotThatNeedsTheDiskReadsIt(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(3, 5)
	n.reopenStore()
	var hasRead bool
	n.disk.SetHook(func(operation memfs.Operation, _ string) error {
		hasRead = hasRead || operation == memfs.Read
		return nil
	})
	for slot := range duty.Slot(8) {
		hasRead = false
		_, err := n.ReadSlot(slot)
		require.NoError(t, err)
		isStored := slot >= 3 && slot <= 5
		requireEqual(t, "NeedsDisk and read", []bool{n.NewArchive(miss.Timing{}, miss.Coverage{}).NeedsDisk(slot), hasRead},
			[]bool{isStored, isStored})
	}
}

func TestStartWithoutASpecHasTheLastFiring(t *testing.T) {
	n := newMemoryNode(t, 1)
	events := n.fireSlots(40, 42)
	n.reopenStore()
	require.NoError(t, n.Commit(newCommit(newMissedRecord(50, duty.Proposer, nil))))
	n.reopenStore()
	start, err := n.Load(t.Context())
	require.NoError(t, err)
	requireEqual(t, "LastFiring.ID", start.LastFiring.ID, events[2].ID)
	requireEqual(t, "LastFiring.SlotStart", start.LastFiring.SlotStart, getSlotStart(42))
}
