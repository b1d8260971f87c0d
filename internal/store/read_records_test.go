package store

import (
	"fmt"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestFiltersSelectEventsAndNarrowRows(t *testing.T) {
	n := newMemoryNode(t, 1)
	writeSampleStore(n)
	for _, test := range []struct {
		filter   Filter
		expected string
	}{
		{Filter{Slot: new(duty.Slot(4))}, "4 proposer [0]; 4 attester [0 10]"},
		{Filter{Slot: new(duty.Slot(0))}, ""},
		{Filter{Type: new(duty.Proposer)}, "4 proposer [0]; 5 proposer []"},
		{Filter{Cluster: "odd"}, "3 attester [10 30]; 3 aggregator [10 30]; 4 attester [10]; 5 attester [10 30]"},
		{Filter{Cluster: "odd", Slot: new(duty.Slot(5))}, "5 proposer []; 5 attester [10 30]"},
		{Filter{Cluster: "odd", Validator: &duty.Validator{Index: 20}}, ""},
		{Filter{Validator: &duty.Validator{Index: 0}, Type: new(duty.SyncMessage)}, "3 sync_message [0]"},
		{Filter{Validator: &duty.Validator{PublicKey: newRows(0, 3).Definitions[2].PublicKey}}, "3 attester [20]; 3 aggregator [20]; 5 attester [20]"},
	} {
		var summaries []string
		for event, err := range ReadRecordsFrom(n.disk, testDataDir, test.filter) {
			require.NoError(t, err)
			summaries = append(summaries, fmt.Sprint(event.Slot, event.Type, event.Validators))
			for index, definition := range event.Definitions {
				requireEqual(t, "validator of a definition", definition.ValidatorIndex, event.Validators[index])
			}
		}
		requireEqual(t, "events", strings.Join(summaries, "; "), test.expected)
	}
}

func TestPublicKeyWithoutADefinitionIsAnError(t *testing.T) {
	n := newMemoryNode(t, 1)
	writeSampleStore(n)
	_, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{Validator: &duty.Validator{PublicKey: duty.PublicKey{1}}}))
	requireErrorText(t, err, "no stored definition has public key 0x01")
}

func TestReadRecordsReportsCorruptionAfterTheReadableEvents(t *testing.T) {
	n := newMemoryNode(t, 1)
	expected := n.fireSlots(1, 1)
	start := n.active.segment.durableLength
	n.fireSlots(2, 2)
	end := n.active.segment.durableLength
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
