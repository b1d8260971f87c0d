package eventlog_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
)

// Timeouts and Close calls coincide with each publication, so they race with the wake-ups.
func TestNoWakeupIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subscriberCount, dutyClusterCount, slotCount = 200, 70, 30
		node := newNode()
		var group sync.WaitGroup
		defer group.Wait()
		defer node.Log.Close()
		var eventCount atomic.Int64
		for index := range subscriberCount {
			options := duty.SubscribeOptions{Cluster: eventlogtest.GetClusterID(index)}
			counted, interrupted := openCursor(t, node, options), openCursor(t, node, options)
			openCursor(t, node, options) // This cursor is never read.
			time.AfterFunc(time.Duration(index%slotCount)*time.Second, interrupted.Close)
			group.Go(func() { readUntilError(t, interrupted, time.Second, new(atomic.Int64), eventlog.ErrClosed) })
			group.Go(func() { readUntilError(t, counted, time.Hour, &eventCount, eventlog.ErrStopped) })
		}
		expectDeliveries := func(expected int64) {
			t.Helper()
			synctest.Wait()
			if actual := eventCount.Swap(0); actual != expected {
				t.Errorf("slot %d: %d deliveries, expected %d", node.HeadSlot, actual, expected)
			}
			time.Sleep(time.Second)
		}
		for slot := range duty.Slot(slotCount) {
			node.PublishSlot(slot)
			expectDeliveries(subscriberCount)
			node.PublishDuty(duty.Attester, eventlogtest.NewRows(slot, 100, dutyClusterCount))
			expectDeliveries(dutyClusterCount)
			node.PublishDuty(duty.Proposer, nil)
			expectDeliveries(subscriberCount)
		}
	})
}

func readUntilError(
	t *testing.T, cursor *eventlog.Cursor, timeout time.Duration, eventCount *atomic.Int64, expected error,
) {
	for {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err := cursor.Next(ctx)
		cancel()
		switch {
		case err == nil:
			eventCount.Add(1)
		case errors.Is(err, expected):
			return
		case !errors.Is(err, context.DeadlineExceeded):
			t.Errorf("Next() error = %v, expected %v", err, expected)
			return
		}
	}
}

func TestCloseUnblocksNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newNode()
		first, second := openCursor(t, node, duty.SubscribeOptions{}), openCursor(t, node, duty.SubscribeOptions{})
		time.AfterFunc(time.Second, first.Close)
		if _, err := first.Next(t.Context()); !errors.Is(err, eventlog.ErrClosed) || len(node.Log.GetSubscribers()) != 1 {
			t.Errorf("Next() error = %v with subscribers %v, expected ErrClosed with one", err, node.Log.GetSubscribers())
		}
		first.Close()
		time.AfterFunc(time.Second, node.Log.Close)
		if _, err := second.Next(t.Context()); !errors.Is(err, eventlog.ErrStopped) {
			t.Errorf("Next() error = %v, expected ErrStopped", err)
		}
	})
}
