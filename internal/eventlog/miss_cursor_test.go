package eventlog_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func newMissID(dutyType duty.Type, reason duty.Reason) duty.EventID {
	return miss.NewID(&duty.Event{Slot: 5, Type: dutyType, Reason: reason}, false)
}

func TestCursorOfAMissSkipsNoFiringAndRepeatsNoMiss(t *testing.T) {
	node := eventlogtest.NewNode(1, &eventlogtest.Archive{})
	defer node.Log.Close()
	node.PublishSlot(5)
	firedID := node.PublishDuty(duty.Proposer, eventlogtest.NewRows(5, 1, 1))
	attesterID, aggregatorID := newMissID(duty.Attester, duty.ReasonDowntime), newMissID(duty.Aggregator,
		duty.ReasonDowntime)
	for _, id := range []duty.EventID{attesterID, aggregatorID} {
		node.Log.Publish([]record.Record{{Header: duty.Event{ID: id, Kind: duty.DutyEvent, Slot: 5, Status: duty.Missed}}})
	}
	for cursorID, expected := range map[duty.EventID][]duty.EventID{
		firedID:      {attesterID, aggregatorID},
		attesterID:   {aggregatorID},
		aggregatorID: nil,
		{Slot: 5, Incarnation: attesterID.Incarnation, Sequence: 2}: {firedID, aggregatorID},
		newMissID(duty.Attester, duty.ReasonStoreError):             {firedID, aggregatorID},
		newMissID(duty.Attester, duty.ReasonNoRecord):               {firedID, attesterID, aggregatorID},
	} {
		cursor := openCursor(t, node, duty.SubscribeOptions{Cursor: cursorID})
		var received []duty.EventID
		for range 4 {
			event, isFound, err := cursor.Poll()
			if require.NoError(t, err); isFound {
				received = append(received, event.ID)
			}
		}
		if !slices.Equal(received, expected) {
			t.Errorf("cursor %s received %v, expected %v", cursorID, received, expected)
		}
	}
}
