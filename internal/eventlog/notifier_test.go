package eventlog_test

import (
	"context"
	"errors"
	"io"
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

func readUntilError(t *testing.T, cursor *eventlog.Cursor, timeout time.Duration, eventCount *atomic.Int64, expected error) {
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

func TestBlockedArchiveReadDelaysOnlyReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		var readCount atomic.Int64
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(duty.Slot) error {
			readCount.Add(1)
			<-release
			return nil
		}})
		node.PublishSlot(100)
		for range 32 {
			cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(0))})
			go readUntilError(t, cursor, time.Hour, new(atomic.Int64), eventlog.ErrStopped)
		}
		var liveCount atomic.Int64
		go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{}), time.Hour, &liveCount, eventlog.ErrStopped)
		synctest.Wait()
		node.PublishDuty(duty.Proposer, eventlogtest.NewRows(100, 1, 1))
		synctest.Wait()
		if liveCount.Load() != 2 || readCount.Load() != 1 {
			t.Errorf("%d live events and %d concurrent archive reads, expected 2 and 1", liveCount.Load(), readCount.Load())
		}
		node.Log.Close()
		close(release)
		synctest.Wait()
	})
}

func TestReplayUsesAThirdOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(duty.Slot) error {
			time.Sleep(time.Millisecond)
			return nil
		}})
		node.PublishSlot(200)
		start := time.Now()
		cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(1)), ToSlot: new(duty.Slot(100))})
		readUntilError(t, cursor, time.Hour, new(atomic.Int64), io.EOF)
		if elapsed := time.Since(start); elapsed != 300*time.Millisecond {
			t.Errorf("100 reads of 1ms took %s, expected 300ms", elapsed)
		}
	})
}

func TestResumingSubscribersShareOneReadAndBypassReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount := 0
		archive := &eventlogtest.Archive{BeforeRead: func(slot duty.Slot) error {
			if slot == 0 {
				<-t.Context().Done()
				return io.ErrClosedPipe
			}
			readCount++
			return nil
		}}
		publishSlots(eventlogtest.NewNode(1, archive), 99, 99)
		node := eventlogtest.NewNode(2, archive)
		node.Log.StopOn(t.Context().Done())
		node.PublishSlot(100)
		go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(0))}), time.Hour, new(atomic.Int64), eventlog.ErrStopped)
		synctest.Wait()
		for range 100 {
			cursor := openCursor(t, node, duty.SubscribeOptions{Cursor: duty.EventID{Slot: 99, Incarnation: 1, Sequence: 1}})
			if event, err := cursor.Next(t.Context()); err != nil || event.Slot != 100 || readCount != 1 {
				t.Fatalf("Next() = %s, %v after %d archive reads; expected slot 100 after 1", event.ID, err, readCount)
			}
		}
	})
}
