package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func TestDirectoryIsLockedUntilClose(t *testing.T) {
	n := newDiskNode(t)
	if _, err := Open(t.Context(), n.options); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("second Open = %v, expected ErrLocked", err)
	}
	closed := n.Store
	n.reopenStore()
	if err := closed.Commit(newCommit()); !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("Commit after Close = %v, expected ErrClosed", err)
	}
}

func TestStoreIsBoundToOneChain(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.Maintain(0))
	requireEqual(t, "chain of a new store", n.loadStart().Chain, record.ChainID{})
	require.NoError(t, n.Commit(newCommit()))
	require.NoError(t, n.Commit(record.Commit{}))
	n.reopenStore()
	requireEqual(t, "chain", n.loadStart().Chain, newTestChain())
	if err := n.Commit(record.Commit{Chain: record.ChainID{GenesisUnixSeconds: 5}}); !errors.Is(err, ErrOtherChain) {
		t.Fatalf("Commit = %v, expected ErrOtherChain", err)
	}
}

func TestCommitIsOneWriteAndOneSyncIntoPreallocatedSpace(t *testing.T) {
	n := newMemoryNode(t, 1)
	expected := []duty.Event{n.fireRecord(newRecord(0, duty.Attester, newRows(0, 1250)))}
	for slot := duty.Slot(1); slot < 60; slot++ {
		require.NoError(t, n.Maintain(0))
		size, committed := n.getSize(), newRecord(slot, duty.Attester, newRows(slot, 1250))
		calls := n.traceCalls(func() { require.NoError(t, n.Commit(newCommit(committed))) })
		requireEqual(t, "calls", calls, []string{"write .log", "sync .log", "write .marker"})
		requireEqual(t, "size after Commit", n.getSize(), size)
		requireEqual(t, "file size modulo the page size", n.active.size%pageSize, 0)
		expected = append(expected, convertToEvent(committed.Header, committed.Rows))
	}
	requireEqual(t, "the log has rotated", n.active.segment.Number > 4, true)
	n.reopenStore()
	n.requireCompleteHistory(expected)
}

func TestCommitDoesNotWaitForAnotherWriter(t *testing.T) {
	for name, write := range map[string]func(*testNode) error{
		"Maintain":  func(n *testNode) error { return n.Maintain(0) },
		"SaveState": func(n *testNode) error { return n.SaveState(newState(n.t, 4)).Err },
	} {
		// The commit runs inside the hook of each call of the other writer, so it deadlocks if it needs that writer's
		// lock.
		t.Run(name, func(t *testing.T) {
			n := newMemoryNode(t, 1)
			expected, isNested := n.fireSlots(1, 1), false
			n.disk.SetHook(func(_ memfs.Operation, path string) error {
				if !isNested && strings.HasPrefix(path, testDataDir) {
					isNested = true
					committed := newRecord(duty.Slot(len(expected)+1), duty.Attester, newRows(1, 2))
					require.NoError(t, n.Commit(newCommit(committed)))
					expected, isNested = append(expected, convertToEvent(committed.Header, committed.Rows)), false
				}
				return nil
			})
			require.NoError(t, write(n))
			n.disk.SetHook(nil)
			requireEqual(t, "commits ran", len(expected) > 1, true)
			n.reopenStore()
			events, err := n.loadEvents(0)
			require.NoError(t, err)
			requireEqual(t, "history",
				slices.DeleteFunc(events, func(event duty.Event) bool { return event.Status == duty.Missed }), expected)
		})
	}
}

func TestPowerLossLeavesOnlyTheLastCommitUnconfirmed(t *testing.T) {
	for seed := range uint64(20) {
		n := newMemoryNode(t, seed)
		expected := n.fireSlots(1, 5)
		last := newRecord(6, duty.Attester, newRows(6, 2))
		require.NoError(t, n.Commit(newCommit(last)))
		n.disk.LosePower()
		n.reopenWithCurrentMarker()
		n.requireCompleteHistory(append(expected, convertToEvent(last.Header, last.Rows)))
	}
}

func TestOutcomeOfARecordSavedAheadGivesItsIDAndRows(t *testing.T) {
	n, ahead := newMemoryNode(t, 1), newRecord(5, duty.Attester, newRows(5, 3))
	fired, staleNextLog := newFiredOutcome(ahead), newRecord(5, duty.Proposer, newRows(5, 1))
	ahead.Header.ID.Sequence, staleNextLog.Header.ID.Sequence, ahead.IsAhead, staleNextLog.IsAhead = 1<<31+
		1, 1<<31, true, true
	fired.SavedAs, fired.Rows = ahead.Header.ID, newRows(5, 2)
	require.NoError(t,
		errors.Join(n.Commit(newCommit(staleNextLog, ahead)), n.Commit(record.Commit{Outcomes: []record.Record{fired}})))
	n.reopenStore()
	n.requireCompleteHistory([]duty.Event{
		convertToEvent(fired.Header, fired.Rows), convertToEvent(staleNextLog.Header, staleNextLog.Rows),
	})
	records, err := n.ReadSlot(5)
	require.NoError(t, err)
	requireEqual(t, "IsAhead", []bool{records[0].IsAhead, records[1].IsAhead}, []bool{false, true})
}

func TestRebindKeepsTheHistory(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 4)
	n.commitState(state)
	earlier := n.fireSlots(1, 3)
	rebind, retained := newFenceCommit(5), newRecord(5, duty.Proposer, newRows(5, 1))
	rebind.Chain, rebind.Rebinds, rebind.Records = record.ChainID{GenesisUnixSeconds: 5}, true, []record.Record{retained}
	n.failOperation(memfs.Sync, syscall.EIO)
	requireErrorText(t, n.Commit(rebind), "input/output error")
	n.disk.SetHook(nil)
	require.NoError(t, n.Commit(rebind))
	for range 2 {
		n.reopenStore()
		n.requireCompleteHistory(append(earlier, convertToEvent(retained.Header, retained.Rows)))
		start := n.loadStart()
		requireEqual(t, "start", []any{start.Chain, start.Spec == nil, start.ListOrigin, len(start.Sets)},
			[]any{rebind.Chain, true, stored.ListUnknown, 0})
		require.NoError(t, n.Maintain(0))
	}
}

func TestSharedRowsAreStoredOnce(t *testing.T) {
	n, rows := newMemoryNode(t, 1), newRows(5, 1000)
	attester := n.fireRecord(newRecord(5, duty.Attester, rows))
	size := n.active.length
	aggregator := n.fireRecord(newRecord(5, duty.Aggregator, rows))
	if growth := n.active.length - size; growth > 512 {
		t.Fatalf("the aggregator event added %d bytes, expected at most 512", growth)
	}
	n.reopenStore()
	n.requireCompleteHistory([]duty.Event{attester, aggregator})
}

func TestOutcomesMergeAcrossRestartsAndRetries(t *testing.T) {
	n := newMemoryNode(t, 1)
	attester, aggregator := newRecord(5, duty.Attester, newRows(5, 3)), newRecord(5, duty.Aggregator, newRows(5, 2))
	require.NoError(t, n.Commit(newCommit(aggregator, attester)))
	n.reopenStore()
	require.NoError(t, n.Commit(newCommit(attester)))
	n.reopenStore()
	missed, fired := newMissedRecord(5, duty.Proposer, nil), newFiredOutcome(attester)
	for range 2 {
		require.NoError(t, n.Commit(record.Commit{Outcomes: []record.Record{fired, missed}}))
	}
	missed.IsDurable = true
	expected := []record.Record{missed,
		{
			Header: fired.Header, IsDurable: true,
			Rows: &record.Rows{Validators: attester.Rows.Validators, Clusters: attester.Rows.Clusters},
		},
		{
			Header: aggregator.Header, IsDurable: true,
			Rows: &record.Rows{Validators: aggregator.Rows.Validators, Clusters: aggregator.Rows.Clusters},
		}}
	for range 2 {
		records, err := n.ReadSlot(5)
		require.NoError(t, err)
		requireEqual(t, "ReadSlot", records, expected)
		history, err := n.LoadHistory(record.HistoryRequest{DefinitionsFromSlot: 6})
		require.NoError(t, err)
		requireEqual(t, "history with only validators", history.Records, []record.Record{missed,
			{Header: fired.Header, IsDurable: true, Rows: &record.Rows{Validators: attester.Rows.Validators}},
			{Header: aggregator.Header, IsDurable: true, Rows: &record.Rows{Validators: aggregator.Rows.Validators}}})
		n.reopenStore()
	}
}

func TestFencesSurviveTheirSegmentUntilTheyBlockNothing(t *testing.T) {
	n, commit := newMemoryNode(t, 1), newFenceCommit(40, 3, 9)
	commit.Fences[0].PublicKeys = []duty.PublicKey{{1}, {2}}
	require.NoError(t, n.Commit(commit))
	for epoch := duty.Epoch(1); epoch <= 4; epoch++ {
		request := record.HistoryRequest{FromSlot: duty.Slot(epoch-1) * testSlotsPerEpoch}
		n.fireSlots(request.FromSlot+63, request.FromSlot+63)
		n.reopenStore()
		require.NoError(t, errors.Join(n.Maintain(request.FromSlot), n.Maintain(request.FromSlot)))
		if epoch < 4 {
			requireEqual(t, "fences", n.loadStart().Fences, commit.Fences)
		}
	}
	requireEqual(t, "number of fences that checkpoints still carry", len(n.state.Fences), 0)
}

func TestRetentionBoundsDiskUse(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		retentionSlots, slotCount duty.Slot
		rowCount                  int
		maxSize                   int64
	}{{64, 2000, 1, 160 << 10}, {64, 300, 1250, 8 << 20}, {10000, 25000, 1, 5 << 20}} {
		n := newMemoryNode(t, 1)
		for slot := range test.slotCount {
			n.fireRecord(newRecord(slot, duty.Attester, newRows(slot, test.rowCount)))
			pruneBefore := slot - min(slot, test.retentionSlots)
			require.NoError(t, n.Maintain(pruneBefore))
			if size := n.getSize(); size > test.maxSize {
				t.Fatalf("%+v: size at slot %d = %d", test, slot, size)
			}
			if records, err := n.ReadSlot(pruneBefore); err != nil || len(records) != 1 {
				t.Fatalf("%+v: oldest retained slot %d has records %v, error %v", test, pruneBefore, records, err)
			}
		}
		var size int64
		for _, content := range n.disk.TakeSnapshot(testDataDir) {
			size += int64(len(content))
		}
		requireEqual(t, "GetSize", n.getSize(), size)
		events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
		require.NoError(t, err)
		if count := duty.Slot(len(events)); count < test.retentionSlots || count > test.retentionSlots*5/4 {
			t.Fatalf("%+v: the store holds %d slots", test, count)
		}
	}
}

func TestIdleStoreIsPrunedAndReportsPrunedHistory(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 3)
	require.NoError(t, n.Commit(newCommit()))
	for range 4 {
		require.NoError(t, errors.Join(n.Maintain(100), n.Commit(newCommit())))
	}
	for range 3 {
		n.reopenStore()
		requireEqual(t, "history loss", n.historyLoss, "")
		if events, err := n.loadEvents(3); err == nil || len(events) > 0 {
			t.Fatalf("history from a pruned slot = %v, %v; expected only an error", events, err)
		}
		_, err := n.loadEvents(100)
		require.NoError(t, errors.Join(err, n.Maintain(100)))
	}
}

func TestReplayKeepsABoundedNumberOfIndexes(t *testing.T) {
	n := newMemoryNode(t, 1)
	var expected []duty.Event
	for slot := range duty.Slot(3 * maxCachedIndexCount) {
		expected = append(expected, n.fireSlots(slot, slot)...)
		n.reopenStore()
	}
	n.requireCompleteHistory(expected)
	indexed := n.catalog.selectSegments(func(s *segment) bool { return s.index != nil })
	requireEqual(t, "number of indexes", len(indexed), maxCachedIndexCount)
}

func TestReadersSeeEveryCommitWhileTheWriterRotates(t *testing.T) {
	const slotCount = 60
	n := newDiskNode(t)
	firedSlots := make(chan duty.Slot)
	var group sync.WaitGroup
	defer group.Wait()
	defer close(firedSlots)
	for range 3 {
		group.Go(func() {
			for slot := range firedSlots {
				if records, err := n.ReadSlot(slot); err != nil || len(records) != 1 || records[0].Header.Status != duty.Fired {
					t.Errorf("ReadSlot(%d) = %v, %v; expected one fired record", slot, records, err)
				}
				events, err := collectEvents(ReadRecords(n.options.DataDir, Filter{}))
				if err != nil || len(events) <= int(slot) || events[slot].Slot != slot || events[slot].Status != duty.Fired {
					t.Errorf("ReadRecords after slot %d returned %d events, error %v", slot, len(events), err)
				}
			}
		})
	}
	for slot := range duty.Slot(slotCount) {
		n.fireSlots(slot, slot)
		firedSlots <- slot
		require.NoError(t, n.Maintain(0))
	}
}
