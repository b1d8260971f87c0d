package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func TestFiltersSelectEventsAndNarrowRows(t *testing.T) {
	inline, named := newMemoryNode(t, 1), newMemoryNode(t, 1)
	writeSampleStore(inline)
	named.commitState(newState(t, 4))
	writeSampleStore(named)
	require.NoError(t, named.Commit(newCommit()))
	t.Run("inline names", func(t *testing.T) { checkFilters(t, inline.disk, testDataDir) })
	t.Run("key table", func(t *testing.T) { checkFilters(t, named.disk, testDataDir) })
	t.Run("format 1", func(t *testing.T) { checkFilters(t, vfs.OS{}, "testdata/format-1") })
}

func checkFilters(t *testing.T, fileSystem vfs.FileSystem, dataDir string) {
	for message, filter := range map[string]Filter{
		`no record has cluster "od"`:     {Cluster: "od", Slot: new(duty.Slot(3))},
		"no record has public key 0x01":  {Validator: &duty.Validator{PublicKey: duty.PublicKey{1}}},
		"from-slot 2 is after to-slot 1": {FromSlot: new(duty.Slot(2)), ToSlot: new(duty.Slot(1))},
	} {
		_, err := collectEvents(ReadRecordsFrom(fileSystem, dataDir, filter))
		requireErrorText(t, err, message)
	}
	for _, test := range []struct {
		filter   Filter
		expected string
	}{
		{Filter{Slot: new(duty.Slot(4))}, "4 proposer [0]; 4 attester [0 10]"},
		{Filter{Slot: new(duty.Slot(0))}, ""},
		{Filter{FromSlot: new(duty.Slot(4)), ToSlot: new(duty.Slot(4))}, "4 proposer [0]; 4 attester [0 10]"},
		{Filter{FromSlot: new(duty.Slot(5)), Epoch: new(duty.Epoch(0))}, "5 proposer []; 5 attester [0 10 20 30]"},
		{Filter{Epoch: new(duty.Epoch(1))}, ""},
		{Filter{Status: new(duty.Unconfirmed)}, "4 proposer [0]"},
		{Filter{Status: new(duty.Missed), Type: new(duty.Attester)}, "4 attester [0 10]; 5 attester [0 10 20 30]"},
		{Filter{Type: new(duty.Proposer)}, "4 proposer [0]; 5 proposer []"},
		{Filter{Cluster: "odd"}, "3 attester [10 30]; 3 aggregator [10 30]; 4 attester [10]; 5 attester [10 30]"},
		{Filter{Cluster: "odd", Slot: new(duty.Slot(5))}, "5 proposer []; 5 attester [10 30]"},
		{Filter{Cluster: "odd", Validator: &duty.Validator{Index: 20}}, ""},
		{Filter{Validator: &duty.Validator{Index: 0}, Type: new(duty.SyncMessage)}, "3 sync_message [0]"},
		{
			Filter{Validator: &duty.Validator{PublicKey: newRows(0, 3).Definitions[2].PublicKey}},
			"3 attester [20]; 3 aggregator [20]; 5 attester [20]",
		},
	} {
		var summaries []string
		for event, err := range ReadRecordsFrom(fileSystem, dataDir, test.filter) {
			require.NoError(t, err)
			summaries = append(summaries, fmt.Sprint(event.Slot, event.Type, event.Validators))
			for index, definition := range event.Definitions {
				requireEqual(t, "validator of a definition", definition.ValidatorIndex, event.Validators[index])
			}
		}
		requireEqual(t, "events", strings.Join(summaries, "; "), test.expected)
	}
}

func TestFiltersReadOnlyTheSegmentsThatCanMatch(t *testing.T) {
	n := newMemoryNode(t, 1)
	for slot := duty.Slot(0); slot < 20*testSlotsPerEpoch; slot += testSlotsPerEpoch {
		n.commitState(newState(t, 4))
		n.fireSlots(slot, slot)
		if slot == 3*testSlotsPerEpoch {
			require.NoError(t,
				n.Commit(record.Commit{Outcomes: []record.Record{newMissedRecord(slot, duty.Proposer, newRows(slot, 1))}}))
		}
		require.NoError(t, n.Commit(newCommit()))
		n.reopenStore()
		n.loadStart()
	}
	key, missingKey := &duty.Validator{
		PublicKey: newRows(0, 1).Definitions[0].PublicKey,
	}, &duty.Validator{
		PublicKey: duty.PublicKey{1},
	}
	for _, test := range []struct {
		filter        Filter
		expectedCount int
	}{
		{Filter{Slot: new(duty.Slot(64)), Validator: key}, 1}, {Filter{Epoch: new(duty.Epoch(2)), Cluster: "odd"}, 1},
		{Filter{Type: new(duty.Proposer)}, 1}, {Filter{Status: new(duty.Missed)}, 1},
		{Filter{Validator: missingKey}, 0}, {Filter{Cluster: "absent"}, 0}, {Filter{Validator: &duty.Validator{Index: 7}}, 0},
	} {
		readLogs := map[string]bool{}
		n.disk.SetHook(func(_ memfs.Operation, path string) error {
			if strings.HasSuffix(path, ".log") {
				readLogs[path] = true
			}
			return nil
		})
		events, _ := collectEvents(ReadRecordsFrom(n.disk, testDataDir, test.filter))
		// The newest log has the checkpoint. The slots of the logs around a match overlap, because each repeats an
		// outcome.
		if len(events) != test.expectedCount || len(readLogs) > 1+4*test.expectedCount {
			t.Errorf("%+v: %d events from the logs %v, expected %d", test.filter, len(events), readLogs, test.expectedCount)
		}
	}
}

func TestReadRecordsReportsCorruptionAfterTheReadableEvents(t *testing.T) {
	n := newMemoryNode(t, 1)
	expected := n.fireSlots(1, 1)
	require.NoError(t, n.Commit(newCommit()))
	start := n.active.segment.DurableLength
	n.fireSlots(2, 2)
	end := n.active.segment.DurableLength
	expected = append(expected, n.fireSlots(3, 3)...)
	snapshot := n.disk.TakeSnapshot(testDataDir)
	for offset := start; offset < end; offset++ {
		snapshot["0000000002.log"][offset] ^= 1
		n.disk.RestoreSnapshot(testDataDir, snapshot)
		events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
		requireErrorText(t, err, "0000000002.log: corrupt")
		requireEqual(t, "events", events, expected)
		snapshot["0000000002.log"][offset] ^= 1
	}
}

func TestReadRecordsRefusesADirectoryWithoutAStore(t *testing.T) {
	_, err := collectEvents(ReadRecords(t.TempDir(), Filter{}))
	requireErrorText(t, err, "has no store")
}

func TestKeyTableOfPrunedLogsIsNoCorruption(t *testing.T) {
	n := newMemoryNode(t, 1)
	for slot := range duty.Slot(3) {
		n.reopenStore()
		n.commitState(newState(t, 4))
		n.fireSlots(slot, slot)
	}
	tables := n.listFiles(keyTableExtension)
	require.NoError(t, errors.Join(n.pruneSegments(2), n.SaveState(newState(t, 4)).Err))
	remaining := n.listFiles(keyTableExtension)
	requireEqual(t, "a key table is deleted", len(remaining) < len(tables), true)
	events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{Cluster: "odd"}))
	require.NoError(t, err)
	requireEqual(t, "number of events", len(events), 1)

	require.NoError(t, n.disk.RemoveFile(testDataDir+"/"+remaining[0]))
	_, err = collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{Cluster: "odd"}))
	requireErrorText(t, err, remaining[0])
}

func TestCorruptPublicKeyHidesNoRecord(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.commitState(newState(t, 2))
	expected := n.fireSlots(1, 1)
	expected[0].Definitions = nil
	files, name := n.disk.TakeSnapshot(testDataDir), n.listFiles(keyTableExtension)[0]
	files[name][len(files[name])-1] ^= 1
	n.disk.RestoreSnapshot(testDataDir, files)
	events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	requireErrorText(t, err, name+": corrupt")
	requireEqual(t, "events", events, expected)
}
