package store

import (
	"errors"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func TestFailedAppendKeepsTheEarlierOutcomes(t *testing.T) {
	for seed := range uint64(20) {
		n := newMemoryNode(t, seed)
		expected, missed := n.fireSlots(1, 2), newMissedRecord(2, duty.Aggregator, newRows(2, 2))
		require.NoError(t, n.AppendOutcomes([]record.Record{missed}))
		expected = append(expected, convertToEvent(missed.Header, missed.Rows))
		for range 2 { // The second process continues the first one's file.
			n.failOperationIn(testDataDir, memfs.Write, syscall.ENOSPC)
			requireErrorText(t, n.AppendOutcomes([]record.Record{newMissedRecord(3, duty.Attester, newRows(3, 5000))}), "no space left")
			n.disk.SetHook(nil)
			n.reopenStore()
			events, err := n.loadEvents(0)
			require.NoError(t, err)
			requireEqual(t, "earlier events", events[:min(len(events), len(expected))], expected)
		}
	}
}

func TestOutcomesFileHoldsEachPendingOutcomeOnce(t *testing.T) {
	n := newMemoryNode(t, 1)
	var expected []duty.Event
	for slot := range duty.Slot(200) {
		expected = append(expected, n.fireSlots(slot, slot)...)
		for _, dutyType := range []duty.Type{duty.Aggregator, duty.SyncMessage} {
			missed := []record.Record{newMissedRecord(slot, dutyType, newRows(slot, 2))}
			require.NoError(t, errors.Join(n.AppendOutcomes(missed), n.AppendOutcomes(missed)))
			expected = append(expected, convertToEvent(missed[0].Header, missed[0].Rows))
		}
	}
	outcomes, _, err := n.catalog.readOutcomesFile(pendingOutcomesName)
	require.NoError(t, err)
	requireEqual(t, "number of outcomes and file size", []int{len(outcomes), len(n.disk.TakeSnapshot(testDataDir)[pendingOutcomesName])}, []int{3 + maxRecentFiringCount, pageSize})
	n.reopenStore()
	n.requireCompleteHistory(expected)
}
