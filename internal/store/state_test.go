package store

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func newTestSpec() *duty.ChainSpec {
	return &duty.ChainSpec{GenesisTime: getSlotStart(0), GenesisValidatorsRoot: newTestChain().GenesisValidatorsRoot,
		SlotDuration:  12 * time.Second,
		SlotsPerEpoch: testSlotsPerEpoch, GloasForkEpoch: duty.FarFutureEpoch,
		Offsets: [duty.TypeCount]time.Duration{duty.Attester: 4 * time.Second}}
}

// newState returns a list of the validators of newRows, and an attester set in which they attest in turn.
func newState(t testing.TB, validatorCount int) stored.State {
	definitions := newRows(0, validatorCount).Definitions
	var validators []duty.Validator
	var lookups []dutyset.LookupRow
	for index, definition := range definitions {
		validators = append(validators,
			duty.Validator{PublicKey: definition.PublicKey, Cluster: []string{"even", "odd"}[index%2]})
		lookups = append(lookups,
			dutyset.LookupRow{Index: definition.ValidatorIndex, PublicKey: definition.PublicKey, ExitEpoch: duty.FarFutureEpoch})
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	registry = dutysettest.ApplyLookup(registry, lookups)
	builder := dutyset.NewBuilder(newTestSpec(), registry, dutyset.AttesterEndpoint, 0)
	for index := range definitions {
		definitions[index].Slot = duty.Slot(index % testSlotsPerEpoch)
		require.NoError(t, builder.AddDuty(&definitions[index]))
	}
	set, err := builder.BuildSet(duty.Root{7})
	require.NoError(t, err)
	return stored.State{Spec: newTestSpec(), IsSpecConfirmed: true, HeadSlot: 3,
		List: stored.List{Registry: registry, SourceDigest: [32]byte{9}},
		Sets: []stored.Set{{Endpoint: dutyset.AttesterEndpoint, Root: duty.Root{8}, IsFinal: true, Duties: set}}}
}

func (n *testNode) commitState(state stored.State) stored.SaveResult {
	n.t.Helper()
	result := n.SaveState(state)
	require.NoError(n.t, errors.Join(result.Err, n.Commit(record.Commit{Chain: newTestChain(), List: result.ListID})))
	return result
}

func (n *testNode) loadStart() stored.Start {
	n.t.Helper()
	start, err := n.Load(n.t.Context())
	require.NoError(n.t, err)
	return start
}

func (n *testNode) listFiles(extension string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.disk.TakeSnapshot(testDataDir))), func(name string) bool {
		return filepath.Ext(name) != extension
	})
}

func requireSameState(t *testing.T, actual, expected stored.State) {
	t.Helper()
	describeState := func(state stored.State) []any {
		indices, clusters, publicKeys := state.List.Registry.GetColumns()
		values := []any{state.Spec, state.IsSpecConfirmed, state.HeadSlot, state.List.SourceDigest, indices, clusters}
		values = append(values, slices.Concat(slices.Collect(publicKeys.ListRuns())...))
		for _, set := range state.Sets {
			values = append(values, set.Endpoint, set.Epoch, set.Root, set.IsFinal, set.IsOrphaned, set.IsOfDowntime,
				set.Duties.Encode())
		}
		return values
	}
	requireEqual(t, "state", describeState(actual), describeState(expected))
}

func TestStartLoadsWhatWasDurableAtAPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		n, state := newMemoryNode(t, seed), newState(t, 100)
		state.Sets = append(state.Sets, stored.Set{
			Epoch: 1, IsOrphaned: true, IsOfDowntime: true, Duties: state.Sets[0].Duties.ReplaceDependentRoot(duty.Root{1}),
		})
		result := n.commitState(state)
		lock := record.LockID{Set: result.Sets[0].Digest, Offset: 4 * time.Second}
		fences := []record.Fence{
			{
				DueBefore:      getSlotStart(1),
				IsDueOnly:      true,
				PermittedRoot:  duty.Root{7},
				PermitsAnyRoot: true,
				IsHandover:     true,
				Exemption:      lock,
				Clock:          record.FenceClock{BootID: 1 << 63, ClockID: -4, Counter: -5},
			},
		}
		require.NoError(t,
			n.Commit(record.Commit{Fences: fences, Locks: []record.Lock{{LockID: lock}}, Earliest: getSlotStart(2)}))
		require.NoError(t, n.Commit(record.Commit{Locks: []record.Lock{{LockID: lock, IsConfirmed: true}}}))
		for range 2 { // The second start reads the commits' content from a checkpoint.
			n.disk.LosePower()
			n.reopenStore()
			start := n.loadStart()
			requireSameState(t, start.State, state)
			requireEqual(t, "start",
				[]any{start.ListOrigin, start.ListID, start.LastEarliest, start.Fences, start.Sets[0].Digest, start.Marker},
				[]any{stored.ListLoaded, result.ListID, getSlotStart(2), fences, lock.Set, stored.Marker{}})
			requireEqual(t, "locks", start.Locks,
				[]stored.LoadedLock{{Lock: record.Lock{LockID: lock, IsConfirmed: true}, Duties: start.Sets[0].Duties}})
			require.NoError(t, n.Commit(newCommit()))
		}
	}
}

func TestSaveStateWritesOnlyWhatChanged(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.commitState(newState(t, 4))
	n.reopenStore()
	state := n.loadStart().State
	for _, test := range []struct {
		change   func()
		expected []string
	}{
		{func() {}, []string{"sync .keys", "write .0", "sync .0", "sync data"}},
		{func() {}, nil},
		{func() { state.HeadSlot += testSlotsPerEpoch }, []string{"write .1", "sync .1", "sync data"}},
		{func() { state.Sets[0].IsOrphaned = true }, []string{"write .0", "sync .0"}},
		{func() { state.Sets[0].Duties = newState(t, 4).Sets[0].Duties }, nil},
	} {
		test.change()
		calls := n.traceCalls(func() { require.NoError(t, n.SaveState(state).Err) })
		calls = slices.DeleteFunc(calls, func(call string) bool { return call[0] == 'r' })
		requireEqual(t, "calls", append([]string(nil), calls...), test.expected)
	}
}

func TestListCountsOnlyOnceItIsCommitted(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, errors.Join(n.SaveState(newState(t, 1)).Err, n.Commit(newCommit())))
	n.reopenStore()
	requireEqual(t, "origin before any record", n.loadStart().ListOrigin, stored.ListNeverUsed)
	n.fireSlots(1, 1)
	n.reopenStore()
	requireEqual(t, "origin after a record without a list", n.loadStart().ListOrigin, stored.ListUnknown)
	n.commitState(newState(t, 2))
	for count := 3; count < 8; count++ {
		require.NoError(t, n.SaveState(newState(t, count)).Err)
	}
	requireEqual(t, "number of lists", len(n.listFiles(listExtension)), 3)
	n.reopenStore()
	start := n.loadStart()
	requireEqual(t, "validators of the list and duties of the set",
		[]int{start.List.Registry.GetValidatorCount(), start.Sets[0].Duties.GetDutyCount()}, []int{2, 2})
}

func TestLockKeepsItsSetAndBindsUnlistedValidators(t *testing.T) {
	n := newMemoryNode(t, 1)
	lock := record.Lock{LockID: record.LockID{Set: n.commitState(newState(t, 3)).Sets[0].Digest}}
	require.NoError(t, n.Commit(record.Commit{Locks: []record.Lock{lock}}))
	n.commitState(newState(t, 2))
	n.reopenStore()
	start := n.loadStart()
	requireEqual(t, "lock", []any{start.Locks[0].Duties.GetDutyCount(), start.Locks[0].Unlisted},
		[]any{2, []duty.ValidatorIndex{20}})
	n.fireSlots(3*testSlotsPerEpoch, 3*testSlotsPerEpoch)
	require.NoError(t, n.SaveState(start.State).Err)
	requireEqual(t, "number of sets once the lock has expired", len(n.listFiles(setExtension)), 1)
}

func TestLockAfterACorruptCommitExemptsNothing(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.Commit(newCommit()))
	fenceOffset := n.active.length
	require.NoError(t,
		errors.Join(n.Commit(newFenceCommit(1)), n.Commit(record.Commit{Locks: []record.Lock{{IsConfirmed: true}}})))
	snapshot := n.disk.TakeSnapshot(testDataDir)
	snapshot["0000000002.log"][fenceOffset] ^= 1
	n.disk.RestoreSnapshot(testDataDir, snapshot)
	n.reopenStore()
	start := n.loadStart()
	requireEqual(t, "loss and locks", []any{start.HistoryLoss, start.Locks}, []any{lossCorrupt, []stored.LoadedLock{{}}})
}

func TestLockBeforeATornCommitExemptsAfterAReboot(t *testing.T) {
	n, lock := newMemoryNode(t, 1), record.Lock{IsConfirmed: true}
	require.NoError(t, n.Commit(record.Commit{Locks: []record.Lock{lock}}))
	require.NoError(t, n.Commit(newCommit(newRecord(2, duty.Attester, newRows(2, 2)))))
	snapshot := n.disk.TakeSnapshot(testDataDir)
	snapshot[fileID{n.active.segment.Number, logFile}.getName()][n.active.length-1] ^= 1
	n.disk.RestoreSnapshot(testDataDir, snapshot)
	n.disk.RestoreSnapshot(testRuntimeDir, nil)
	n.reopenStore()
	start := n.loadStart()
	requireEqual(t, "loss and locks", []any{start.HistoryLoss, start.Locks},
		[]any{lossCorrupt, []stored.LoadedLock{{Lock: lock}}})
}

func TestDamagedStateIsLeftOut(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 3)
	n.commitState(state)
	snapshot := n.disk.TakeSnapshot(testDataDir)
	for name, content := range snapshot {
		for offset := 0; offset < len(content) && filepath.Ext(name) != ".log"; offset++ {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1 << (offset % 8)
			for _, snapshot[name] = range [][]byte{flipped, content[:offset]} {
				n.disk.RestoreSnapshot(testDataDir, snapshot)
				n.reopenWithCurrentMarker()
				start := n.loadStart()
				extension := filepath.Ext(name)
				requireEqual(t, name+": loss, list, spec and sets",
					[]any{start.HistoryLoss, start.ListOrigin == stored.ListLoaded, start.Spec != nil, len(start.Sets) > 0},
					[]any{"", extension != listExtension, extension != ".1", extension != listExtension && extension != ".1"})
				n.commitState(state)
				expected := n.fireSlots(1, 1)
				n.reopenStore()
				n.requireCompleteHistory(expected)
				requireSameState(t, n.loadStart().State, state)
			}
		}
		snapshot[name] = content
	}
}

func TestFailedSaveReportsNothingAsDurable(t *testing.T) {
	for _, operation := range []memfs.Operation{memfs.OpenWriter, memfs.Write, memfs.Sync} {
		n, state := newMemoryNode(t, 1), newState(t, 3)
		n.failOperation(operation, syscall.ENOSPC)
		result := n.SaveState(state)
		if !errors.Is(result.Err, syscall.ENOSPC) || result.ListID != 0 || len(result.Sets) > 0 {
			t.Fatalf("SaveState = %+v, expected only ENOSPC", result)
		}
		n.disk.SetHook(nil)
		n.commitState(state)
		n.disk.LosePower()
		n.reopenStore()
		requireSameState(t, n.loadStart().State, state)
	}
}

func TestCancellationEndsLoad(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.commitState(newState(t, 3))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := n.Load(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("Load = %v, expected the context's error", err)
	}
}

func TestRecordsKeepTheirNamesAcrossListChanges(t *testing.T) {
	n := newMemoryNode(t, 1)
	var expected []duty.Event
	for index, test := range []struct{ validatorCount, expectedTableCount int }{
		{1000, 1}, {1001, 2}, {1002, 3}, {900, 3}, {1100, 4}, {10, 5},
	} {
		slot := duty.Slot(index)
		preparedEarlier := newRecord(slot, duty.Proposer, newRows(slot, test.validatorCount))
		n.PrepareRows(preparedEarlier.Rows)
		n.commitState(newState(t, test.validatorCount))
		expected = append(expected, n.fireRecord(preparedEarlier))
		length := n.active.length
		expected = append(expected, n.fireRecord(newRecord(slot, duty.Attester, newRows(slot, test.validatorCount))))
		if size := int(n.active.length - length); size > 512+3*test.validatorCount {
			t.Errorf("%d duties take %d bytes, expected at most 3 each", test.validatorCount, size)
		}
		requireEqual(t, "number of key tables", len(n.listFiles(keyTableExtension)), test.expectedTableCount)
	}
	moved := newRecord(6, duty.Attester, newRows(6, 3))
	moved.Rows.Clusters[0], moved.Rows.Definitions[1].PublicKey = record.NewClusterKey("odd"), duty.PublicKey{1}
	expected = append(expected, n.fireRecord(moved))
	n.reopenStore()
	n.requireCompleteHistory(expected)
	events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{Cluster: "odd", Slot: new(duty.Slot(6))}))
	require.NoError(t, err)
	requireEqual(t, "validators of the cluster", events[0].Validators, []duty.ValidatorIndex{0, 10})

	state := n.loadStart().State
	n.requireCompleteHistory(expected) // The loaded list now differs from most of the tables.
	for range 3 {
		require.NoError(t, errors.Join(n.Commit(newCommit()), n.Maintain(7), n.SaveState(state).Err))
	}
	requireEqual(t, "number of key tables after pruning", len(n.listFiles(keyTableExtension)), 1)
}

func TestRowsPreparedForADeletedKeyTableAreEncodedAgain(t *testing.T) {
	n, committed := newMemoryNode(t, 1), newRecord(1, duty.Attester, newRows(1, 2))
	require.NoError(t, n.SaveState(newState(t, 2)).Err)
	n.PrepareRows(committed.Rows)
	require.NoError(t, n.SaveState(newState(t, 3)).Err)
	expected := n.fireRecord(committed)
	n.reopenStore()
	n.requireCompleteHistory([]duty.Event{expected})
}

func TestStateIsSavedAgainAfterTheDirectoryWasDeleted(t *testing.T) {
	n, state := newDiskNode(t), newState(t, 2)
	n.commitState(state)
	require.NoError(t, os.RemoveAll(n.options.DataDir))
	requireErrorText(t, n.Commit(newCommit()), "deleted")
	expected := n.fireSlots(1, 1)
	n.commitState(state)
	expected = append(expected, n.fireSlots(2, 2)...)
	n.reopenStore()
	requireSameState(t, n.loadStart().State, state)
	n.requireCompleteHistory(expected)
}
