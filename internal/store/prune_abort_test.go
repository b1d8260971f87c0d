package store

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestAbortIsNotPrunedBeforeItsRecord(t *testing.T) {
	n, aborted := newMemoryNode(t, 1), newRecord(5, duty.Proposer, newRows(5, 1))
	n.fireRecord(aborted)
	n.fireSlots(6, 6)
	n.reopenStore() // Each reopenStore starts another log.
	abort := newMissedRecord(5, duty.Proposer, aborted.Rows)
	require.NoError(t, n.Commit(record.Commit{Outcomes: []record.Record{abort}}))
	n.reopenStore()
	n.fireSlots(20, 20)

	listStatuses := func(pruneBefore duty.Slot) (statuses []duty.Status) {
		require.NoError(t, n.Maintain(pruneBefore))
		events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
		require.NoError(t, err)
		for _, event := range events {
			if event.ID == aborted.Header.ID {
				statuses = append(statuses, event.Status)
			}
		}
		return statuses
	}
	requireEqual(t, "statuses while the record's log is retained", listStatuses(6), []duty.Status{duty.Missed})
	requireEqual(t, "statuses after both logs expired", listStatuses(7), nil)
}
