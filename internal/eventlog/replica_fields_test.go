package eventlog_test

import (
	"fmt"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func readDutyEvents(t *testing.T, node *eventlogtest.Node, options duty.SubscribeOptions) (events []duty.Event) {
	options.FromSlot = new(duty.Slot(5))
	for cursor := openCursor(t, node, options); ; {
		event, isFound, err := cursor.Poll()
		require.NoError(t, err)
		if !isFound {
			return events
		} else if event.Kind == duty.DutyEvent {
			events = append(events, event)
		}
	}
}

func TestOnlyAValidFiringOfTheHeadSlotExpiresWithACauseAndDefinitions(t *testing.T) {
	node := eventlogtest.NewNode(1, &eventlogtest.Archive{})
	defer node.Log.Close()
	node.PublishSlot(5)
	id := node.PublishDuty(duty.Proposer, eventlogtest.NewRows(5, 1, 1))
	id.Sequence++
	invalidated := record.Record{Header: record.NewHeader(&node.Spec, duty.DutyEvent, id), IsExpired: true}
	invalidated.Header.Status = duty.Fired
	invalidated.Rows = eventlogtest.NewRows(5, 1, 1)
	node.Log.Publish([]record.Record{invalidated})
	node.SetClock(node.Spec.SlotDuration, true)
	expectEvents := func(hasClusterKeys bool, expected ...string) {
		t.Helper()
		var actual []string
		for _, event := range readDutyEvents(t, node, duty.SubscribeOptions{ClusterKeys: hasClusterKeys}) {
			actual = append(actual, fmt.Sprintf("%s/%s/%d", event.Status, event.Reason, len(event.Definitions)))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("with cluster keys %t the events are %q, expected %q", hasClusterKeys, actual, expected)
		}
	}
	expectEvents(true, "expired/deadline/1", "expired//0")
	expectEvents(false, "expired//0", "expired//0")
	node.PublishSlot(6)
	expectEvents(true, "expired//0", "expired//0")
}

func TestUnresolvedClusterKeysAreThoseOfTheFilter(t *testing.T) {
	node := eventlogtest.NewNode(1, &eventlogtest.Archive{})
	defer node.Log.Close()
	node.PublishSlot(5)
	keys := []record.ClusterKey{record.NewClusterKey("a"), record.NewClusterKey("b")}
	slices.Sort(keys)
	header := record.NewHeader(&node.Spec, duty.DutyEvent, duty.EventID{Slot: 5, Incarnation: 1, Sequence: 1})
	header.Status = duty.Missed
	node.Log.Publish([]record.Record{{Header: header, UnresolvedClusters: keys}})
	for cluster, expected := range map[string][]record.ClusterKey{"": keys, "a": {record.NewClusterKey("a")}} {
		events := readDutyEvents(t, node, duty.SubscribeOptions{ClusterKeys: true, Cluster: cluster})
		if len(events) != 1 || !slices.Equal(events[0].UnresolvedClusterKeys, expected) {
			t.Errorf("the events of cluster %q are %+v, expected one with the keys %v", cluster, events, expected)
		}
	}
}
