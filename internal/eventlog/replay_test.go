package eventlog_test

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/internal/store/codec"
)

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

// replayBatches reads a cursor to its end in batches of any size, as the HTTP server does. It returns the event count.
func replayBatches(t *testing.T, cursor *eventlog.Cursor) (eventCount int) {
	defer cursor.Close()
	var err error
	for err == nil {
		err = cursor.NextBatch(t.Context(), func(*eventlog.Delivery) bool { eventCount++; return true })
	}
	if err != io.EOF { //nolint:errorlint // The API returns io.EOF itself.
		t.Errorf("NextBatch() = %v, expected io.EOF", err)
	}
	return eventCount
}

// The 200 slots take 100 MB, twelve times the cache. The first subscriber is one group ahead of the others.
func TestSubscribersShareTheReadsOfARangeLargerThanTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, subscriberCount = 200, 50
		readCount := 0
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(duty.Slot) error {
			readCount++
			time.Sleep(time.Millisecond)
			return nil
		}})
		rows := eventlogtest.NewRows(0, 17_857, subscriberCount)
		for slot := range duty.Slot(slotCount + 20) {
			node.PublishSlot(slot)
			node.PublishDuty(duty.Attester, rows)
		}
		var group sync.WaitGroup
		for index := range subscriberCount {
			cursor := openCursor(t, node, duty.SubscribeOptions{
				FromSlot: new(duty.Slot(0)), ToSlot: new(duty.Slot(slotCount - 1)), Cluster: eventlogtest.GetClusterID(index),
			})
			group.Go(func() {
				if count := replayBatches(t, cursor); count != 2*slotCount {
					t.Errorf("subscriber %d received %d events, expected %d", index, count, 2*slotCount)
				}
			})
		}
		if group.Wait(); readCount > 2*slotCount {
			t.Errorf("%d reads of %d slots for %d subscribers, expected at most two per slot",
				readCount, slotCount, subscriberCount)
		}
	})
}

func TestResumingSubscribersShareOneReadAndPrecedeReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration = time.Second
		resumeReadCount := 0
		archive := &eventlogtest.Archive{BeforeRead: func(slot duty.Slot) error {
			if slot == 9999 {
				resumeReadCount++
			} else {
				time.Sleep(readDuration)
			}
			return nil
		}}
		publishSlots(eventlogtest.NewNode(1, archive), 9999, 9999)
		node := eventlogtest.NewNode(2, archive)
		node.PublishSlot(10_000)
		var replays, resumptions sync.WaitGroup
		defer time.Sleep(readDuration) // The reads in progress outlast their cursors.
		defer replays.Wait()
		defer node.Log.Close()
		for index := range duty.Slot(50) {
			cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(index * 100)})
			replays.Go(func() { readUntilError(t, cursor, time.Hour, new(atomic.Int64), eventlog.ErrStopped) })
		}
		synctest.Wait()
		start := time.Now()
		for range 100 {
			cursor := openCursor(t, node, duty.SubscribeOptions{Cursor: duty.EventID{Slot: 9999, Incarnation: 1, Sequence: 1}})
			resumptions.Go(func() {
				if event, err := cursor.Next(t.Context()); err != nil || event.Slot != 10_000 || time.Since(start) > readDuration {
					t.Errorf("Next() = %s, %v after %s; expected slot 10000 after the read in progress",
						event.ID, err, time.Since(start))
				}
			})
		}
		if resumptions.Wait(); resumeReadCount != 1 {
			t.Errorf("slot 9999 was read %d times, expected once", resumeReadCount)
		}
	})
}

func TestFailingReadInsideASlotIsRepeatedUntilTheNextSlot(t *testing.T) {
	node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(slot duty.Slot) error {
		if slot == 10 {
			return syscall.EIO
		}
		return nil
	}})
	publishSlots(node, 10, 20)
	cursor := openCursor(t, node, duty.SubscribeOptions{Cursor: duty.EventID{Slot: 10, Incarnation: 1}})
	for range 10 {
		expectNoEvent(t, cursor, syscall.EIO)
	}
	node.PublishSlot(21)
	expectNoEvent(t, cursor, duty.ErrStoreRead)
	expectEvent(t, cursor, duty.SlotEvent, 11, duty.Missed, duty.ReasonDeadline)
}

func TestCorruptionInsideASlotIsReportedOnce(t *testing.T) {
	node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(duty.Slot) error { return codec.ErrCorrupt }})
	publishSlots(node, 10, 20)
	cursor := openCursor(t, node, duty.SubscribeOptions{Cursor: duty.EventID{Slot: 10, Incarnation: 1}})
	expectNoEvent(t, cursor, duty.ErrStoreRead)
	expectEvent(t, cursor, duty.SlotEvent, 11, duty.Missed, duty.ReasonStoreError)
}

// Subscribers read 1 to 12 events per turn, as those of large clusters do. Three ranges in progress exceed the cache.
func TestSubscriberFinishesARangeWhileItIsCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, subscriberCount = 192, 36
		readCount := 0
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(duty.Slot) error {
			readCount++
			return nil
		}})
		rows := eventlogtest.NewRows(0, 17_857, 1)
		for slot := range duty.Slot(slotCount + 20) {
			node.PublishSlot(slot)
			node.PublishDuty(duty.Attester, rows)
		}
		var group sync.WaitGroup
		for index := range subscriberCount {
			firstSlot, eventCount := duty.Slot(index%3*64), 0
			cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: &firstSlot, ToSlot: new(firstSlot + 63)})
			consume := func(*eventlog.Delivery) bool {
				time.Sleep(time.Millisecond)
				eventCount++
				return eventCount%(index/3+1) != 0
			}
			readEvents := func() {
				var err error
				for ; err == nil; time.Sleep(time.Microsecond) {
					if err = cursor.NextBatch(t.Context(), consume); errors.Is(err, eventlog.ErrParked) {
						return
					}
				}
				if !errors.Is(err, io.EOF) || eventCount != 128 {
					t.Errorf("subscriber %d received %d events and %v, expected 128 and io.EOF", index, eventCount, err)
				}
				group.Done()
			}
			cursor.SetResumeFuncs(func() bool { return false }, readEvents)
			group.Add(1)
			go readEvents()
		}
		if group.Wait(); readCount > 3*slotCount {
			t.Errorf("%d reads of %d slots, expected at most three per slot", readCount, slotCount)
		}
	})
}

func TestRepeatedReadOfAFailingDiskIsDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(duty.Slot) error { return syscall.EIO }})
		defer node.Log.Close()
		publishSlots(node, 10, 20)
		cursor, start := openCursor(t, node,
			duty.SubscribeOptions{Cursor: duty.EventID{Slot: 10, Incarnation: 1}}), time.Now()
		for range 21 {
			if _, err := cursor.Next(t.Context()); !errors.Is(err, duty.ErrStoreRead) {
				t.Fatalf("Next = %v, expected ErrStoreRead", err)
			}
		}
		if elapsed := time.Since(start); elapsed != time.Second {
			t.Errorf("20 retries took %s, expected 1s", elapsed)
		}
	})
}
