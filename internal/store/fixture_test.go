package store

import (
	"cmp"
	"crypto/sha512"
	"encoding/binary"
	"iter"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

const (
	testDataDir, testRuntimeDir = "/data", "/run"
	testSlotsPerEpoch           = 32
	testGenesisSeconds          = 1606824023
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func newTestChain() record.ChainID {
	return record.ChainID{GenesisValidatorsRoot: duty.Root{0x4b, 0x36}, GenesisUnixSeconds: testGenesisSeconds}
}

func getSlotStart(slot duty.Slot) time.Time {
	return time.Unix(testGenesisSeconds+12*int64(slot), 0).UTC()
}

// newRows returns attester duties of the validators 0, 10, 20, ..., which alternate between two clusters.
func newRows(slot duty.Slot, rowCount int) *record.Rows {
	rows := &record.Rows{}
	for index := range uint64(rowCount) {
		validator := duty.ValidatorIndex(10 * index)
		rows.Validators = append(rows.Validators, validator)
		rows.Clusters = append(rows.Clusters, record.NewClusterKey([]string{"even", "odd"}[index%2]))
		rows.Definitions = append(rows.Definitions, duty.Definition{
			PublicKey: sha512.Sum384(binary.AppendUvarint(nil, index)), ValidatorIndex: validator, Slot: slot,
			CommitteeIndex: index % 64, CommitteeLength: 500, CommitteesAtSlot: 64,
			ValidatorCommitteeIndex: (index + uint64(slot)) % 500,
		})
	}
	return rows
}

func newRecord(slot duty.Slot, dutyType duty.Type, rows *record.Rows) record.Record {
	return record.Record{Rows: rows, Header: duty.Event{
		ID: duty.EventID{Slot: slot, Incarnation: 1 << 60, Sequence: uint32(dutyType) + 1}, Kind: duty.DutyEvent,
		Slot: slot, Epoch: duty.Epoch(slot / testSlotsPerEpoch), Type: dutyType, Status: duty.Unconfirmed, Verified: true,
		SlotStart: getSlotStart(slot), SlotEnd: getSlotStart(slot + 1),
		Deadline: getSlotStart(slot + 1).Add(-500 * time.Millisecond),
		DueAt:    getSlotStart(slot).Add(4 * time.Second), DependentRoot: duty.Root{1, 2, 3},
	}}
}

func newFiredOutcome(committed record.Record) record.Record {
	header := committed.Header
	header.Status, header.FiredAt, header.SyncDuration = duty.Fired, header.DueAt.Add(987654), 765432
	header.ClockEarliest, header.ClockLatest = header.FiredAt.Add(
		-500*time.Millisecond,
	), header.FiredAt.Add(
		500*time.Millisecond,
	)
	return record.Record{Header: header}
}

func newMissedRecord(slot duty.Slot, dutyType duty.Type, rows *record.Rows) record.Record {
	missed := newRecord(slot, dutyType, nil)
	missed.Header.Status, missed.Header.Reason = duty.Missed, duty.ReasonUnresolved
	if rows != nil {
		missed.Header.Reason, missed.Rows = duty.ReasonDeadline, &record.Rows{
			Validators: rows.Validators, Clusters: rows.Clusters,
		}
	}
	return missed
}

func newCommit(records ...record.Record) record.Commit {
	return record.Commit{Chain: newTestChain(), Records: records}
}

func newFenceCommit(slot duty.Slot, validators ...duty.ValidatorIndex) record.Commit {
	return record.Commit{
		Fences: []record.Fence{
			{DueBefore: getSlotStart(slot), LastEpoch: duty.Epoch(slot / testSlotsPerEpoch), Indices: validators},
		},
	}
}

func convertToEvent(header duty.Event, rows *record.Rows) duty.Event {
	if rows != nil {
		header.Validators, header.Definitions = rows.Validators, rows.Definitions
	}
	return header
}

func collectEvents(sequence iter.Seq2[duty.Event, error]) (events []duty.Event, err error) {
	for event, err := range sequence {
		if err != nil {
			return events, err
		}
		events = append(events, event)
	}
	return events, nil
}

// testNode is an initialized, open store.
type testNode struct {
	*Store
	t       testing.TB
	options Options
	// disk is nil if the store is on the host's file system.
	disk *memfs.FileSystem
}

func newMemoryNode(t testing.TB, seed uint64) *testNode {
	disk := memfs.New(seed)
	return startNode(&testNode{
		t: t, disk: disk, options: Options{DataDir: testDataDir, RuntimeDir: testRuntimeDir, FileSystem: disk},
	})
}

func newDiskNode(t testing.TB) *testNode {
	return startNode(&testNode{t: t, options: Options{DataDir: t.TempDir(), RuntimeDir: t.TempDir()}})
}

func startNode(n *testNode) *testNode {
	require.NoError(n.t, Init(n.options))
	n.openStore()
	n.t.Cleanup(func() { require.NoError(n.t, n.Close()) })
	return n
}

func (n *testNode) openStore() {
	n.t.Helper()
	opened, err := Open(n.t.Context(), n.options)
	require.NoError(n.t, err)
	n.Store = opened
}

func (n *testNode) reopenStore() {
	n.t.Helper()
	require.NoError(n.t, n.Close())
	n.openStore()
}

// reopenWithCurrentMarker makes the marker name the end of the newest log's valid frames, whatever has happened to
// either.
func (n *testNode) reopenWithCurrentMarker() {
	n.t.Helper()
	n.reopenStore()
	recovered, err := recoverCatalog(&catalog{directory: n.directory})
	require.NoError(n.t, err)
	newest := recovered.checkpointSegment
	_, err = n.markers.advancePosition(position{
		recovered.state.StoreID, newest.Number, newest.FileID, recovered.intactLengths[newest],
	}, 0, 0)
	require.NoError(n.t, err)
	n.reopenStore()
}

// fireRecord commits a record as fired, and returns the event that the store must hold.
func (n *testNode) fireRecord(committed record.Record) duty.Event {
	n.t.Helper()
	committed.Header = newFiredOutcome(committed).Header
	require.NoError(n.t, n.Commit(newCommit(committed)))
	return convertToEvent(committed.Header, committed.Rows)
}

func (n *testNode) fireSlots(first, last duty.Slot) (events []duty.Event) {
	n.t.Helper()
	for slot := first; slot <= last; slot++ {
		events = append(events, n.fireRecord(newRecord(slot, duty.Attester, newRows(slot, 2))))
	}
	return events
}

func (n *testNode) loadEvents(fromSlot duty.Slot) (events []duty.Event, err error) {
	history, err := n.LoadHistory(record.HistoryRequest{FromSlot: fromSlot})
	for _, stored := range history.Records {
		events = append(events, convertToEvent(stored.Header, stored.Rows))
	}
	return events, err
}

func (n *testNode) requireCompleteHistory(expected []duty.Event) {
	n.t.Helper()
	events, err := n.loadEvents(0)
	require.NoError(n.t, err)
	requireEqual(n.t, "history loss", n.historyLoss, "")
	requireEqual(n.t, "history", events, expected)
}

func (n *testNode) failOperation(failing memfs.Operation, err error) {
	n.failOperationIn("/", failing, err)
}

func (n *testNode) failOperationIn(directory string, failing memfs.Operation, err error) {
	n.disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == failing && strings.HasPrefix(path, directory) {
			return err
		}
		return nil
	})
}

func (n *testNode) getSize() int64 {
	var status duty.StoreStatus
	n.FillStatus(&status)
	return status.SizeBytes
}

// traceCalls returns the writes and syncs of run, each with the extension or the name of its file.
func (n *testNode) traceCalls(run func()) (calls []string) {
	n.disk.SetHook(func(operation memfs.Operation, path string) error {
		name, isTraced := map[memfs.Operation]string{
			memfs.Write: "write ", memfs.Sync: "sync ", memfs.Read: "read ",
		}[operation]
		if isTraced {
			calls = append(calls, name+cmp.Or(filepath.Ext(path), filepath.Base(path)))
		}
		return nil
	})
	defer n.disk.SetHook(nil)
	run()
	return slices.Compact(calls)
}
