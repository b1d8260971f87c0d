package eventlog_test

import (
	"context"
	"errors"
	"io"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
)

func newNode() *eventlogtest.Node { return eventlogtest.NewNode(1, &eventlogtest.Archive{}) }

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func openCursor(t failer, node *eventlogtest.Node, options duty.SubscribeOptions) *eventlog.Cursor {
	t.Helper()
	cursor, err := node.Log.Subscribe(options)
	if err != nil {
		t.Fatalf("Subscribe(%+v): %v", options, err)
	}
	return cursor
}

func expectEvent(
	t *testing.T, cursor *eventlog.Cursor, kind duty.EventKind, slot duty.Slot, status duty.Status, reason duty.Reason,
) duty.Event {
	t.Helper()
	event, found, err := cursor.Poll()
	if !found || event.Kind != kind || event.Slot != slot || event.Status != status || event.Reason != reason {
		t.Fatalf("Poll() = %s %d %s %q, %t, %v; expected %s %d %s %q",
			event.Kind, event.Slot, event.Status, event.Reason, found, err, kind, slot, status, reason)
	}
	return event
}

func expectNoEvent(t *testing.T, cursor *eventlog.Cursor, expectedErr error) {
	t.Helper()
	if event, found, err := cursor.Poll(); found || !errors.Is(err, expectedErr) {
		t.Fatalf("Poll() = %s, %t, %v; expected no event and error %v", event.ID, found, err, expectedErr)
	}
}

func publishSlots(node *eventlogtest.Node, firstSlot, lastSlot duty.Slot) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		node.PublishSlot(slot)
		node.PublishDuty(duty.Attester, eventlogtest.NewRows(slot, 4, 2))
	}
}

func TestSubscriber150SlotsBehindReceivesEverySlotOnce(t *testing.T) {
	node := newNode()
	cursor := openCursor(t, node, duty.SubscribeOptions{Name: "slow"})
	node.PublishSlot(100)
	expectEvent(t, cursor, duty.SlotEvent, 100, duty.OnTime, "")
	node.PublishDuty(duty.Proposer, eventlogtest.NewRows(100, 1, 1))
	publishSlots(node, 101, 250)

	expectedStatus := []duty.SubscriberStatus{{Name: "slow", Slot: 100, LagSlots: 150}}
	if actual := node.Log.GetSubscribers(); !slices.Equal(actual, expectedStatus) {
		t.Fatalf("GetSubscribers() = %v, expected %v", actual, expectedStatus)
	}
	expectEvent(t, cursor, duty.DutyEvent, 100, duty.Expired, "")
	for slot := duty.Slot(101); slot < 250; slot++ {
		expectEvent(t, cursor, duty.SlotEvent, slot, duty.Missed, duty.ReasonDeadline)
		if event := expectEvent(t, cursor, duty.DutyEvent, slot, duty.Expired, ""); len(event.Validators) != 4 {
			t.Fatalf("slot %d has validators %v, expected 4", slot, event.Validators)
		}
	}
	expectEvent(t, cursor, duty.SlotEvent, 250, duty.OnTime, "")
	expectEvent(t, cursor, duty.DutyEvent, 250, duty.Fired, "")
	expectNoEvent(t, cursor, nil)
}

func TestReplayOfPastSlotsHasNoLag(t *testing.T) {
	node := newNode()
	publishSlots(node, 100, 110)
	for toSlot, expectedLag := range map[duty.Slot]uint64{109: 0, 110: 0, 111: 10} {
		cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(100)), ToSlot: &toSlot})
		if actual := cursor.GetStatus().LagSlots; actual != expectedLag {
			t.Errorf("LagSlots with ToSlot %d is %d, expected %d", toSlot, actual, expectedLag)
		}
	}
}

func TestStatusIsComputedAtDelivery(t *testing.T) {
	const window = 12*time.Second - 2*eventlogtest.MaxDrift
	for _, test := range []struct {
		offset                 time.Duration
		slotStatus, dutyStatus duty.Status
		slotReason             duty.Reason
		definitionCount        int
	}{
		{duty.LateThreshold, duty.OnTime, duty.Fired, "", 4},
		{duty.LateThreshold + 1, duty.Late, duty.Fired, "", 4},
		{window - 1, duty.Late, duty.Fired, "", 4},
		{window, duty.Missed, duty.Expired, duty.ReasonDeadline, 0},
	} {
		t.Run(test.offset.String(), func(t *testing.T) {
			node := newNode()
			cursor := openCursor(t, node, duty.SubscribeOptions{})
			publishSlots(node, 7, 7)
			node.SetClock(test.offset, true)
			expectEvent(t, cursor, duty.SlotEvent, 7, test.slotStatus, test.slotReason)
			event := expectEvent(t, cursor, duty.DutyEvent, 7, test.dutyStatus, "")
			deadline := node.Spec.SlotStart(8).Add(-eventlogtest.MaxDrift)
			if !event.Deadline.Equal(deadline) || len(event.Definitions) != test.definitionCount {
				t.Errorf("deadline %s with %d definitions, expected %s with %d",
					event.Deadline, len(event.Definitions), deadline, test.definitionCount)
			}
		})
	}
}

func TestBackwardClockStepDoesNotFireEndedSlot(t *testing.T) {
	node := newNode()
	cursor := openCursor(t, node, duty.SubscribeOptions{})
	publishSlots(node, 7, 8)
	node.SetClock(-node.Spec.SlotDuration, true)
	expectEvent(t, cursor, duty.SlotEvent, 7, duty.Missed, duty.ReasonDeadline)
	expectEvent(t, cursor, duty.DutyEvent, 7, duty.Expired, "")
}

func TestFiredDutyWaitsForConfirmedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newNode()
		defer node.Log.Close()
		cursor := openCursor(t, node, duty.SubscribeOptions{})
		publishSlots(node, 7, 7)
		node.SetClock(0, false)
		expectEvent(t, cursor, duty.SlotEvent, 7, duty.Late, "")
		expectNoEvent(t, cursor, nil)
		time.AfterFunc(time.Second, func() { node.SetClock(time.Second, true) })
		if event, err := cursor.Next(t.Context()); err != nil || event.Status != duty.Fired {
			t.Fatalf("Next() = %s, %v; expected fired", event.Status, err)
		}
	})
}

func TestDefaultCursorStartsWithSlotInProgress(t *testing.T) {
	node := newNode()
	publishSlots(node, 5, 7)
	expectEvent(t, openCursor(t, node, duty.SubscribeOptions{}), duty.SlotEvent, 7, duty.OnTime, "")

	node.SetClock(4*time.Hour, false)
	expectEvent(t, openCursor(t, node, duty.SubscribeOptions{}), duty.SlotEvent, 7, duty.Missed, duty.ReasonDeadline)

	node.SetClock(node.Spec.SlotDuration-eventlogtest.MaxDrift, true)
	cursor := openCursor(t, node, duty.SubscribeOptions{})
	expectNoEvent(t, cursor, nil)
	node.PublishSlot(8)
	expectEvent(t, cursor, duty.SlotEvent, 8, duty.OnTime, "")
}

// The subscriber received the events of process generations 1 and 3. Process generation 2 runs last, on a backup of 1
// and with a clock that is behind.
func TestRestoredBackupRepeatsNoFiredEvent(t *testing.T) {
	backup := &eventlogtest.Archive{}
	publishSlots(eventlogtest.NewNode(1, backup), 7, 7)
	node := eventlogtest.NewNode(2, backup)
	publishSlots(node, 7, 7)
	cursor := openCursor(t, node, duty.SubscribeOptions{Cursor: duty.EventID{Slot: 7, Incarnation: 3, Sequence: 1}})
	if event := expectEvent(t, cursor, duty.DutyEvent, 7, duty.Fired, ""); event.ID.Incarnation != 2 {
		t.Errorf("received event %s, expected that of process generation 2", event.ID)
	}
	expectNoEvent(t, cursor, nil)
}

func TestAdoptedRecordsOfALaterProcessAreReplayedOnce(t *testing.T) {
	archive := &eventlogtest.Archive{}
	publishSlots(eventlogtest.NewNode(1, archive), 7, 7)
	publishSlots(eventlogtest.NewNode(2, archive), 7, 7)
	node := eventlogtest.NewNode(1, archive)
	node.PublishSlot(20)
	cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(7)), ToSlot: new(duty.Slot(7))})
	expectEvent(t, cursor, duty.SlotEvent, 7, duty.Missed, duty.ReasonDeadline)
	expectEvent(t, cursor, duty.DutyEvent, 7, duty.Expired, "")
	last := expectEvent(t, cursor, duty.DutyEvent, 7, duty.Expired, "")
	if last.ID.Incarnation != 2 {
		t.Errorf("received event %s, expected that of process generation 2", last.ID)
	}
	expectNoEvent(t, cursor, io.EOF)
	expectNoEvent(t, openCursor(t, node, duty.SubscribeOptions{Cursor: last.ID, ToSlot: new(duty.Slot(7))}), io.EOF)
}

func TestUnreadableArchiveDoesNotEndSubscription(t *testing.T) {
	node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(slot duty.Slot) error {
		if slot == 10 {
			return io.ErrUnexpectedEOF
		}
		return nil
	}})
	publishSlots(node, 10, 20)
	cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(9)), ToSlot: new(duty.Slot(11))})
	expectEvent(t, cursor, duty.SlotEvent, 9, duty.Missed, duty.ReasonNoRecord)
	expectEvent(t, cursor, duty.SlotEvent, 10, duty.Missed, duty.ReasonStoreError)
	expectEvent(t, cursor, duty.SlotEvent, 11, duty.Missed, duty.ReasonDeadline)
	expectEvent(t, cursor, duty.DutyEvent, 11, duty.Expired, "")
	expectNoEvent(t, cursor, io.EOF)
}

func TestUnstoredSlotsStayInBoundedMemory(t *testing.T) {
	node := newNode()
	node.DiskFull = true
	rows := eventlogtest.NewRows(0, 17_857, 1) // 0.5 MB per slot without definitions
	for slot := range duty.Slot(100) {
		node.PublishSlot(slot)
		node.PublishDuty(duty.Attester, rows)
	}
	dropped := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(0))})
	for slot := range duty.Slot(30) {
		expectEvent(t, dropped, duty.SlotEvent, slot, duty.Missed, duty.ReasonStoreError)
	}
	interrupted := openCursor(t, node, duty.SubscribeOptions{Cursor: duty.EventID{Slot: 5, Incarnation: 1}})
	expectNoEvent(t, interrupted, duty.ErrStoreRead)
	expectEvent(t, interrupted, duty.SlotEvent, 6, duty.Missed, duty.ReasonStoreError)
	retained := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(40))})
	expectEvent(t, retained, duty.SlotEvent, 40, duty.Missed, duty.ReasonDeadline)
	expectEvent(t, retained, duty.DutyEvent, 40, duty.Expired, "")
}

func TestEndedSlotReleasesDefinitions(t *testing.T) {
	node := newNode()
	cursor := openCursor(t, node, duty.SubscribeOptions{})
	defer cursor.Close()
	rows := eventlogtest.NewRows(1, 100, 1)
	definitions := weak.Make(&rows.Definitions[0])
	node.PublishSlot(1)
	node.PublishDuty(duty.Attester, rows)
	expectEvent(t, cursor, duty.SlotEvent, 1, duty.OnTime, "")
	expectEvent(t, cursor, duty.DutyEvent, 1, duty.Fired, "")
	node.PublishSlot(2)
	runtime.GC()
	if definitions.Value() != nil {
		t.Error("the definitions of slot 1 are reachable in slot 2")
	}
}

func TestReplayFromGenesisAllocatesNothingPerSlot(t *testing.T) {
	node := newNode()
	node.PublishSlot(16_000_000)
	cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(0))})
	var slot duty.Slot
	allocations := testing.AllocsPerRun(10_000, func() {
		if event, err := cursor.Next(t.Context()); err != nil || event.Slot != slot || event.Reason != duty.ReasonNoRecord {
			t.Fatalf("Next() = %+v, %v; expected slot %d without a record", event, err, slot)
		}
		slot++
	})
	if allocations != 0 {
		t.Errorf("%v allocations per slot, expected 0", allocations)
	}
}

func TestMaximumSlotDoesNotOverflow(t *testing.T) {
	node := newNode()
	publishSlots(node, 0, 3)
	maximum := duty.Slot(math.MaxUint64)
	for _, options := range []duty.SubscribeOptions{
		{FromSlot: &maximum, ToSlot: &maximum},
		{Cursor: duty.EventID{Slot: maximum, Incarnation: math.MaxUint64, Sequence: math.MaxUint32}},
	} {
		expectNoEvent(t, openCursor(t, node, options), nil)
	}
	for _, status := range node.Log.GetSubscribers() {
		if expected := (duty.SubscriberStatus{Slot: maximum, AheadSlots: math.MaxUint64 - 3}); status != expected {
			t.Errorf("status of a cursor ahead of the node is %+v, expected %+v", status, expected)
		}
	}
}

func TestSubscribeRejectsInvalidOptions(t *testing.T) {
	for _, options := range []duty.SubscribeOptions{
		{FromSlot: new(duty.Slot(2)), ToSlot: new(duty.Slot(1))},
		{Types: []duty.Type{duty.TypeCount}},
	} {
		if _, err := newNode().Log.Subscribe(options); err == nil {
			t.Errorf("Subscribe(%+v) succeeded, expected an error", options)
		}
	}
}

func TestNoEventIsDeliveredAfterStop(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(duty.Slot) error {
		cancel()
		return nil
	}})
	node.Log.StopOn(ctx.Done())
	publishSlots(node, 1, 9)
	live := openCursor(t, node, duty.SubscribeOptions{})
	expectNoEvent(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(1))}), eventlog.ErrStopped)
	expectNoEvent(t, live, eventlog.ErrStopped)
	if _, err := node.Log.Subscribe(duty.SubscribeOptions{}); !errors.Is(err, eventlog.ErrStopped) {
		t.Errorf("Subscribe() error = %v, expected ErrStopped", err)
	}
}

func TestSubscribersShareOneEncoding(t *testing.T) {
	node := newNode()
	isPrepared := func() bool {
		rows := eventlogtest.NewRows(1, 4, 1)
		node.Log.PrepareRows(rows)
		return rows.JSONEncoding.GetBytes(func() []byte { return nil }) != nil
	}
	cursors := []*eventlog.Cursor{
		openCursor(t, node, duty.SubscribeOptions{}), openCursor(t, node, duty.SubscribeOptions{}),
	}
	publishSlots(node, 1, 1)
	var suffixes [2][]byte
	for index, cursor := range cursors {
		if isPrepared() {
			t.Fatal("PrepareRows encoded without an encoded subscriber")
		}
		cursor.EnableEncoding()
		err := cursor.NextBatch(t.Context(), func(delivery *eventlog.Delivery) bool {
			suffixes[index] = delivery.GetSharedJSONSuffix()
			return true
		})
		if err != nil || !isPrepared() {
			t.Fatalf("NextBatch() = %v, prepared = %t; expected nil, true", err, isPrepared())
		}
		cursor.Close()
	}
	if &suffixes[0][0] != &suffixes[1][0] {
		t.Error("the subscribers received separate encodings")
	}
}

func TestFilteredEventsDoNotAliasTheSelectionBuffer(t *testing.T) {
	node := newNode()
	rows := eventlogtest.NewRows(1, 4, 2)
	node.PublishSlot(1)
	node.PublishDuty(duty.Attester, rows)
	events := make([]duty.Event, 32)
	for index := range events {
		cursor := openCursor(t, node,
			duty.SubscribeOptions{FromSlot: new(duty.Slot(1)), Cluster: eventlogtest.GetClusterID(index % 2)})
		expectEvent(t, cursor, duty.SlotEvent, 1, duty.OnTime, "")
		var err error
		if index%4 < 2 {
			events[index], _, err = cursor.Poll()
		} else {
			events[index], err = cursor.Next(t.Context())
		}
		if err != nil {
			t.Fatalf("read event %d: %v", index, err)
		}
	}
	for index, event := range events {
		expected := rows.SelectRows(func(rowIndex int) bool { return rowIndex%2 == index%2 }, true)
		if !slices.Equal(event.Validators, expected.Validators) ||
			!reflect.DeepEqual(event.Definitions, expected.Definitions) {
			t.Errorf("event %d has rows %v %v, expected %v %v",
				index, event.Validators, event.Definitions, expected.Validators, expected.Definitions)
		}
	}
}

func TestCursorsKeepTheirPositionsInACorrectedChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newNode()
		defer node.Log.Close()
		publishSlots(node, 5000, 5000)
		live, ranged := openCursor(t, node, duty.SubscribeOptions{}), openCursor(t, node,
			duty.SubscribeOptions{FromSlot: new(duty.Slot(6))})
		expectEvent(t, live, duty.SlotEvent, 5000, duty.OnTime, "")
		expectEvent(t, live, duty.DutyEvent, 5000, duty.Fired, "")
		expectEvent(t, ranged, duty.SlotEvent, 6, duty.Missed, duty.ReasonNoRecord)
		sameTimes, otherTimes := node.Spec, node.Spec
		sameTimes.GenesisValidatorsRoot, otherTimes.SlotDuration = duty.Root{1}, 2*node.Spec.SlotDuration
		node.Log.Start(&sameTimes, &eventlogtest.Archive{})
		node.PublishSlot(5001)
		expectEvent(t, live, duty.SlotEvent, 5001, duty.OnTime, "")
		expectEvent(t, ranged, duty.SlotEvent, 7, duty.Missed, duty.ReasonNoRecord)
		node.PublishDuty(duty.Proposer, eventlogtest.NewRows(5001, 1, 1))
		node.Log.Start(&otherTimes, &eventlogtest.Archive{})
		publishSlots(node, 5002, 5003)
		expectEvent(t, live, duty.DutyEvent, 5001, duty.Expired, "")
		expectEvent(t, live, duty.SlotEvent, 5002, duty.Missed, duty.ReasonDeadline)
		expectEvent(t, ranged, duty.SlotEvent, 8, duty.Missed, duty.ReasonNoRecord)
	})
}

func TestCursorWithAnEndedRangeWaitsAtBlockedSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newNode()
		defer node.Log.Close()
		node.Log.HoldSlots(98, 100)
		node.PublishSlot(100)
		cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(97)), ToSlot: new(duty.Slot(98))})
		expectEvent(t, cursor, duty.SlotEvent, 97, duty.Missed, duty.ReasonNoRecord)
		expectNoEvent(t, cursor, nil)
		time.AfterFunc(time.Second, node.Log.ReleaseSlots)
		if event, err := cursor.Next(t.Context()); err != nil || event.Slot != 98 {
			t.Errorf("Next() = slot %d, %v; expected slot 98", event.Slot, err)
		}
		expectNoEvent(t, cursor, io.EOF)
	})
}
