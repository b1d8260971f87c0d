package inspect

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/test/require"
)

// readNodeWithAMiss returns a node that has read a slot of the process of processGeneration, which ends in a miss.
func readNodeWithAMiss(t *testing.T, processGeneration uint64) *nodeState {
	slotEvent := duty.Event{
		ID: duty.EventID{Slot: 5, Incarnation: processGeneration}, Kind: duty.SlotEvent, Slot: 5, Status: duty.Missed,
	}
	missed := duty.Event{Kind: duty.DutyEvent, Slot: 5, Status: duty.Missed, Reason: duty.ReasonEpochLocked}
	missed.ID = miss.NewID(&missed, true)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		for _, event := range []duty.Event{slotEvent, missed} {
			data, _ := json.Marshal(event)
			fmt.Fprintf(writer, "id: %s\nevent: %s\ndata: %s\n\n", event.ID, event.Kind, data)
		}
		fmt.Fprint(writer, ": end\n\n")
	}))
	defer server.Close()
	nodeClient, err := client.New(server.URL, client.Options{})
	require.NoError(t, err)
	node := &nodeState{client: nodeClient, timeout: time.Minute}
	require.NoError(t, node.fetchEvents(t.Context(), nil, 5, 5))
	if len(node.events) != 1 {
		t.Fatalf("the node has %d duty events, expected 1", len(node.events))
	}
	return node
}

func TestOperatorsWithTheSameMissAreDistinct(t *testing.T) {
	for processGeneration, isDistinct := range map[uint64]bool{1: false, 2: true} {
		err := checkNodesAreDistinct([]*nodeState{readNodeWithAMiss(t, 1), readNodeWithAMiss(t, processGeneration)})
		if (err == nil) != isDistinct {
			t.Errorf("processes 1 and %d yield the error %v, expected one only for the same process", processGeneration, err)
		}
	}
}

func TestGatewaysOfOneReplicaAreNotDistinct(t *testing.T) {
	newGateway := func(replicaIDs ...string) *nodeState {
		gateway := &nodeState{}
		for _, id := range replicaIDs {
			gateway.status.Replicas = append(gateway.status.Replicas, duty.ReplicaStatus{ID: id})
		}
		return gateway
	}
	for secondID, isDistinct := range map[string]bool{"b": false, "c": true} {
		err := checkNodesAreDistinct([]*nodeState{newGateway("a", "b", ""), newGateway("", secondID, secondID)})
		if (err == nil) != isDistinct {
			t.Errorf("a second gateway of replica %s yields the error %v", secondID, err)
		}
	}
}
