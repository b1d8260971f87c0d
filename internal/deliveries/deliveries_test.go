package deliveries

import (
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/record"
)

const processGeneration = 7

var nodeProcess = Process{FirstSlot: 1, Incarnation: processGeneration}

func getSlotStart(slot duty.Slot) time.Time { return time.Unix(12*int64(slot), 0) }

// newEvent returns a slot event if sequence is 0, and otherwise an attester event.
func newEvent(slot duty.Slot, sequence uint32, status duty.Status) duty.Event {
	event := duty.Event{Kind: duty.DutyEvent, Type: duty.Attester, Slot: slot, Status: status}
	event.SlotEnd = getSlotStart(slot + 1)
	event.ID = duty.EventID{Slot: slot, Incarnation: processGeneration, Sequence: sequence}
	if sequence == 0 {
		event.Kind = duty.SlotEvent
	}
	return event
}

// writeEvents completes one write during completionSlot.
func writeEvents(tracker *Tracker, completionSlot duty.Slot, events ...duty.Event) {
	for index := range events {
		tracker.StageEvent(&events[index])
	}
	tracker.ConfirmWrite(func() clock.Reading { return clock.Reading{Latest: getSlotStart(completionSlot)} })
}

// writeSlots delivers two firings per slot in time.
func writeSlots(tracker *Tracker, firstSlot, lastSlot duty.Slot) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		writeEvents(tracker, slot, newEvent(slot, 0, duty.OnTime))
		writeEvents(tracker, slot, newEvent(slot, 1, duty.Fired), newEvent(slot, 2, duty.Fired))
	}
}

func openTracker(h *History, name string, clusterIDs ...string) *Tracker {
	return h.OpenTracker(&duty.SubscribeOptions{Name: name}, clusterset.New(clusterIDs))
}

// expectDelivery checks the delivery of validator 5, of cluster "a", in the event with slot and sequence.
func expectDelivery(t *testing.T, h *History, process Process, slot duty.Slot, sequence uint32, expected string) {
	t.Helper()
	rows := &record.Rows{Validators: []duty.ValidatorIndex{5}, Clusters: []record.ClusterKey{record.NewClusterKey("a")}}
	stored := &record.Record{Header: newEvent(slot, sequence, duty.Fired), Rows: rows}
	if actual := fmt.Sprint(h.ReadSlot(slot, process).GetOutcome(stored, 0)); actual != expected {
		t.Errorf("the delivery of event %d of slot %d is %s, expected %s", sequence, slot, actual, expected)
	}
}

func TestRunsFollowTheTimelinessOfEachWrite(t *testing.T) {
	var h History
	tracker := openTracker(&h, "signer")
	writeSlots(tracker, 2, 4)
	writeEvents(tracker, 5, newEvent(5, 0, duty.OnTime), newEvent(5, 1, duty.Fired))
	writeEvents(tracker, 7, newEvent(5, 2, duty.Fired)) // This write blocks until slot 7.
	writeEvents(tracker, 7, newEvent(6, 0, duty.Missed), newEvent(6, 1, duty.Expired), newEvent(6, 2, duty.Expired),
		newEvent(7, 0, duty.Late), newEvent(7, 1, duty.Fired))
	tracker.StageEvent(new(newEvent(7, 2, duty.Fired))) // This write fails.
	tracker.Close()
	const inTime, late, none = "{in_time  [{signer in_time}] 0}", "{late  [{signer late}] 0}", "{not_delivered  [] 0}"
	for slot, expected := range map[duty.Slot][2]string{
		1: {none, none}, 2: {inTime, inTime}, 4: {inTime, inTime}, 5: {inTime, late}, 6: {late, late}, 7: {inTime, none},
	} {
		expectDelivery(t, &h, nodeProcess, slot, 1, expected[0])
		expectDelivery(t, &h, nodeProcess, slot, 2, expected[1])
	}
	if len(h.endedRuns) != 3 {
		t.Errorf("the history has %d runs, expected 3", len(h.endedRuns))
	}
}

func TestOnlySubscribersThatSelectTheDutyCount(t *testing.T) {
	var h History
	for _, tracker := range []*Tracker{
		openTracker(&h, "all"), openTracker(&h, "own", "a", "b"), openTracker(&h, "other", "b"),
		openTracker(&h, "dutyd watch"), openTracker(&h, duty.GatewaySubscriber),
		h.OpenTracker(&duty.SubscribeOptions{Name: "proposals", Types: []duty.Type{duty.Proposer}}, nil),
	} {
		writeSlots(tracker, 2, 4)
	}
	replay := h.OpenTracker(&duty.SubscribeOptions{Name: "replay", ToSlot: new(duty.Slot(9))}, nil)
	writeSlots(replay, 2, 2)
	writeEvents(replay, 4, newEvent(3, 0, duty.Missed), newEvent(3, 1, duty.Expired))
	writeSlots(replay, 4, 4)
	expectDelivery(t, &h, nodeProcess, 3, 1, "{in_time  [{all in_time} {dutyd gateway in_time} {own in_time}] 0}")
}

func TestWriteThatCloseOvertakesIsRetained(t *testing.T) {
	var h History
	tracker := openTracker(&h, "signer")
	tracker.StageEvent(new(newEvent(2, 1, duty.Fired)))
	tracker.Close()
	writeEvents(tracker, 2)
	expectDelivery(t, &h, nodeProcess, 2, 1, "{in_time  [{signer in_time}] 0}")
}

func TestIncompleteHistoryClaimsNoAbsence(t *testing.T) {
	var h History
	expectDelivery(t, &h, Process{FirstSlot: 3, Incarnation: processGeneration + 1}, 3, 1, "{unknown restart [] 0}")
	expectDelivery(t, &h, Process{FirstSlot: 3, Incarnation: processGeneration}, 3, 1, "{not_delivered  [] 0}")
	for index := range maxEndedRunCount + 1 {
		tracker := openTracker(&h, fmt.Sprint("signer", index))
		writeSlots(tracker, duty.Slot(2+min(index, 1)), duty.Slot(2+min(index, 1)))
		tracker.Close()
	}
	expectDelivery(t, &h, nodeProcess, 2, 1, "{unknown pruned [] 0}")
	stored := &record.Record{Header: newEvent(3, 1, duty.Fired), Rows: &record.Rows{
		Validators: []duty.ValidatorIndex{5}, Clusters: []record.ClusterKey{0},
	}}
	outcome := h.ReadSlot(3, nodeProcess).GetOutcome(stored, 0)
	if len(outcome.Subscribers) != maxListedSubscribers || outcome.OmittedCount != maxEndedRunCount-maxListedSubscribers {
		t.Errorf("the delivery to %d subscribers is %v", maxEndedRunCount, outcome)
	}
}

func TestGatewayClaimsOnlyWholeSlots(t *testing.T) {
	var h History
	writeSlots(openTracker(&h, "signer"), 2, 3)
	process := Process{FirstSlot: 1, HasUnorderedIDs: true}
	expectDelivery(t, &h, process, 1, 1, "{unknown restart [] 0}")
	expectDelivery(t, &h, process, 2, 0, "{in_time  [{signer in_time}] 0}")
	expectDelivery(t, &h, process, 3, 0, "{unknown disconnected [{signer unknown}] 0}")
}

func TestGateRequestsCountForTheirClustersUntilEviction(t *testing.T) {
	var h History
	h.RecordGateRequest(duty.Attester, 2, []duty.ClusterKey{record.NewClusterKey("b")}, duty.Released)
	expectDelivery(t, &h, nodeProcess, 2, 1, "{not_delivered  [] 0}")
	h.RecordGateRequest(duty.Attester, 2, []duty.ClusterKey{AllClusters}, duty.Late)
	expectDelivery(t, &h, nodeProcess, 2, 1, "{late  [{beacon-api-gate late}] 0}")
	h.RecordGateRequest(duty.Attester, 2, []duty.ClusterKey{record.NewClusterKey("a")}, duty.Released)
	h.RecordGateAttestation(2, 6)
	expectDelivery(t, &h, nodeProcess, 2, 1, "{released  [{beacon-api-gate released}] 0}")
	h.RecordGateAttestation(2, 5)
	expectDelivery(t, &h, nodeProcess, 2, 1, "{in_time  [{beacon-api-gate in_time}] 0}")
	for slot := range duty.Slot(maxGateBytes / gateSlotBytes) {
		h.RecordGateRequest(duty.Proposer, 3+slot, nil, duty.Released)
	}
	expectDelivery(t, &h, nodeProcess, 2, 1, "{unknown pruned [] 0}")
}

func BenchmarkWrite(b *testing.B) {
	var h History
	tracker, event := openTracker(&h, "signer"), newEvent(2, 1, duty.Fired)
	readClock := func() clock.Reading { return clock.Reading{} }
	b.ReportAllocs()
	for b.Loop() {
		tracker.StageEvent(&event)
		tracker.ConfirmWrite(readClock)
	}
}

func TestClusterThatATokenGainsIsDeliveredFromThenOn(t *testing.T) {
	var h History
	tracker := openTracker(&h, "signer", "b")
	writeSlots(tracker, 2, 3)
	tracker.SetClusters(clusterset.New([]string{"a", "b"}))
	writeSlots(tracker, 4, 5)
	expectDelivery(t, &h, nodeProcess, 3, 1, "{not_delivered  [] 0}")
	expectDelivery(t, &h, nodeProcess, 4, 1, "{in_time  [{signer in_time}] 0}")
}

func TestGatewayHasDeliveredOnlyWhatItHasFired(t *testing.T) {
	var h History
	gateway := Process{FirstSlot: 1, HasUnorderedIDs: true}
	publishSlot := func(slot duty.Slot, statusOfValidator5 duty.Status, otherCount int) {
		h.AddGatewayRecords([]record.Record{
			{Header: newEvent(slot, 0, duty.OnTime)},
			{Header: newEvent(slot, 1, duty.Fired), Rows: &record.Rows{Validators: make([]duty.ValidatorIndex, otherCount)}},
			{Header: newEvent(slot, 2, statusOfValidator5), Rows: &record.Rows{Validators: []duty.ValidatorIndex{5}}},
		})
	}
	writeSlots(openTracker(&h, "signer"), 2, 7)
	publishSlot(2, duty.Fired, 1)
	publishSlot(3, duty.Missed, 1)
	publishSlot(4, duty.Fired, 1)
	expectDelivery(t, &h, gateway, 2, 1, "{in_time  [{signer in_time}] 0}")
	expectDelivery(t, &h, gateway, 3, 1, "{not_delivered  [] 0}")
	rebuilt := &record.Record{
		Header: newEvent(3, 1, duty.Expired),
		Rows:   &record.Rows{Validators: []duty.ValidatorIndex{0, 5}},
	}
	if slot := h.ReadSlot(3, gateway); slot.IsMissedByGateway(rebuilt, 0) || !slot.IsMissedByGateway(rebuilt, 1) {
		t.Error("the gateway has missed another duty than that of validator 5")
	}
	publishSlot(5, duty.Missed, maxRetainedFiringCount-1)
	publishSlot(6, duty.Fired, 1)
	expectDelivery(t, &h, gateway, 3, 1, "{unknown pruned [] 0}")
}
