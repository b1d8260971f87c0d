package eventlog_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/test/require"
)

// runWithNoticeNode runs test in virtual time, on a node in slot 100.
func runWithNoticeNode(t *testing.T, test func(*testing.T, *eventlogtest.Node)) {
	synctest.Test(t, func(t *testing.T) {
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{})
		defer node.Log.Close()
		node.PublishSlot(100)
		test(t, node)
	})
}

func subscribeToNotices(
	t *testing.T, node *eventlogtest.Node, options duty.SubscribeOptions, kinds ...duty.EventKind,
) *eventlog.Cursor {
	options.Notices = kinds
	cursor, err := node.Log.Subscribe(options)
	require.NoError(t, err)
	t.Cleanup(cursor.Close)
	return cursor
}

// assertDelivered reads until the cursor has waited for a second.
func assertDelivered(t *testing.T, cursor *eventlog.Cursor, expected ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var delivered []string
	for event, err := cursor.Next(ctx); err == nil; event, err = cursor.Next(ctx) {
		delivered = append(delivered, fmt.Sprint(event.Kind, " ", event.Slot))
	}
	if !slices.Equal(delivered, expected) {
		t.Errorf("delivered %q, expected %q", delivered, expected)
	}
}

func setHead(node *eventlogtest.Node, slot duty.Slot) {
	node.Log.SetNotices(&node.Spec, []eventlog.Notice{{Kind: duty.HeadNotice, Slot: slot, Root: duty.Root{1}}}, nil)
}

func TestSlowSubscriberReceivesItsEventsAndThenOnlyThePresentNotice(t *testing.T) {
	runWithNoticeNode(t, func(t *testing.T, node *eventlogtest.Node) {
		selecting, other := subscribeToNotices(t, node, duty.SubscribeOptions{}, duty.HeadNotice), subscribeToNotices(t, node,
			duty.SubscribeOptions{})
		setHead(node, 100)
		node.PublishSlot(101)
		setHead(node, 101)
		node.PublishDuty(duty.Attester, eventlogtest.NewRows(101, 1, 1))
		assertDelivered(t, selecting, "slot 100", "slot 101", "duty 101", "head 101")
		assertDelivered(t, other, "slot 100", "slot 101", "duty 101")
		setHead(node, 101)
		assertDelivered(t, selecting)
	})
}

func TestNoticeWakesEveryWaitingSubscriber(t *testing.T) {
	runWithNoticeNode(t, func(t *testing.T, node *eventlogtest.Node) {
		for index := range 200 {
			cursor := subscribeToNotices(t, node, duty.SubscribeOptions{Cluster: eventlogtest.GetClusterID(index)},
				duty.HeadNotice)
			go assertDelivered(t, cursor, "slot 100", "head 100")
		}
		synctest.Wait()
		setHead(node, 100)
		time.Sleep(2 * time.Second)
	})
}

func TestUpcomingNoticeIsFilteredAndEndsWithItsSlotEvent(t *testing.T) {
	runWithNoticeNode(t, func(t *testing.T, node *eventlogtest.Node) {
		notices := []eventlog.Notice{{Kind: duty.UpcomingNotice, Slot: 101, Type: duty.Attester}}
		node.Log.SetNotices(&node.Spec, notices, func(_ duty.Type, _ duty.Slot, clusterID string) duty.SetResult {
			if clusterID == "assigned" {
				return duty.SetResult{Status: duty.Assigned}
			}
			return duty.SetResult{Status: duty.NotAssigned}
		})
		subscribe := func(clusterID string, dutyType duty.Type) *eventlog.Cursor {
			return subscribeToNotices(t, node, duty.SubscribeOptions{Cluster: clusterID, Types: []duty.Type{dutyType}},
				duty.UpcomingNotice)
		}
		assertDelivered(t, subscribe("assigned", duty.Attester), "slot 100", "upcoming 101")
		assertDelivered(t, subscribe("assigned", duty.Proposer), "slot 100")
		assertDelivered(t, subscribe("idle", duty.Attester), "slot 100")
		node.PublishSlot(101)
		assertDelivered(t, subscribe("assigned", duty.Attester), "slot 101")
	})
}

func TestBatchEndFollowsFiredEventsAlsoAcrossAReconnection(t *testing.T) {
	runWithNoticeNode(t, func(t *testing.T, node *eventlogtest.Node) {
		cursor := subscribeToNotices(t, node, duty.SubscribeOptions{}, duty.BatchEndNotice)
		node.PublishDuty(duty.Proposer, nil)
		assertDelivered(t, cursor, "slot 100", "duty 100")
		node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 1, 1))
		lastID := node.PublishDuty(duty.SyncMessage, eventlogtest.NewRows(100, 1, 1))
		assertDelivered(t, cursor, "duty 100", "duty 100", "batch_end 100")

		node.PublishSlot(101)
		assertDelivered(t, subscribeToNotices(t, node, duty.SubscribeOptions{Cursor: lastID}, duty.BatchEndNotice),
			"batch_end 100", "slot 101")
		if !subscribeToNotices(t, node, duty.SubscribeOptions{Cursor: lastID, ToSlot: new(duty.Slot(100))},
			duty.BatchEndNotice).PeekEOF(t.Context()) {
			t.Error("a range that ends with the cursor's event is not finished")
		}
	})
}
