package eventlog_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
)

// A replay hangs in an old file. The subscribers that resume after a restart still need the duties of the slot in
// progress.
func TestResumingSubscribersBypassAHungArchiveRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount, release := 0, make(chan struct{})
		archive := &eventlogtest.Archive{BeforeRead: func(slot duty.Slot) error {
			if slot == 0 {
				<-release
				return io.ErrClosedPipe
			}
			readCount++
			return nil
		}}
		publishSlots(eventlogtest.NewNode(1, archive), 99, 99)
		node := eventlogtest.NewNode(2, archive)
		defer synctest.Wait()
		defer close(release)
		defer node.Log.Close()
		node.PublishSlot(100)
		go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(0))}), time.Hour,
			new(atomic.Int64), eventlog.ErrStopped)
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 100 {
			cursor := openCursor(t, node, duty.SubscribeOptions{Cursor: duty.EventID{Slot: 99, Incarnation: 1, Sequence: 1}})
			if event, err := cursor.Next(ctx); err != nil || event.Slot != 100 || readCount != 1 {
				t.Fatalf("Next() = %s, %v after %d archive reads; expected slot 100 after 1", event.ID, err, readCount)
			}
		}
	})
}

// startWithHungRead returns a node in slot 100 whose reads of slot 1 hang until release is closed, and count in
// hungCount.
func startWithHungRead(release chan struct{}, hungCount *atomic.Int64) *eventlogtest.Node {
	archive := &eventlogtest.Archive{BeforeRead: func(slot duty.Slot) error {
		if slot == 1 {
			hungCount.Add(1)
			<-release
		}
		return nil
	}}
	publishSlots(eventlogtest.NewNode(1, archive), 0, 99)
	node := eventlogtest.NewNode(2, archive)
	node.PublishSlot(100)
	return node
}

func TestHungArchiveReadDelaysOnlyTheReplaysOfItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hungCursorCount = 100
		var hungCount, hungEventCount, otherEventCount atomic.Int64
		release := make(chan struct{})
		node := startWithHungRead(release, &hungCount)
		defer synctest.Wait()
		defer node.Log.Close()
		for range hungCursorCount {
			go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(0))}), time.Hour,
				&hungEventCount, eventlog.ErrStopped)
		}
		synctest.Wait()
		go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(2))}), time.Hour,
			&otherEventCount, eventlog.ErrStopped)
		time.Sleep(time.Second)
		// Each ended slot has two events, and slot 100 has one.
		if count := otherEventCount.Load(); count != 2*98+1 {
			t.Errorf("the replay from slot 2 has received %d events after 1 s, expected %d", count, 2*98+1)
		}
		close(release)
		synctest.Wait()
		if count := hungEventCount.Load(); count != hungCursorCount*(2*100+1) || hungCount.Load() != 1 {
			t.Errorf("the replays from slot 0 have received %d events with %d reads of slot 1, expected %d with 1",
				count, hungCount.Load(), hungCursorCount*(2*100+1))
		}
	})
}

func TestHungArchiveReadDoesNotBlockTheEndOfNext(t *testing.T) {
	for expected, endNext := range map[error]func(*eventlog.Cursor, context.CancelFunc){
		context.Canceled:    func(_ *eventlog.Cursor, cancel context.CancelFunc) { cancel() },
		eventlog.ErrClosed:  func(cursor *eventlog.Cursor, _ context.CancelFunc) { cursor.Close() },
		eventlog.ErrStopped: func(cursor *eventlog.Cursor, _ context.CancelFunc) { cursor.GetLog().Close() },
	} {
		for _, delay := range []time.Duration{time.Millisecond, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				release := make(chan struct{})
				node := startWithHungRead(release, new(atomic.Int64))
				defer node.Log.Close()
				defer close(release)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				cursor, result := openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(1))}), make(chan error, 1)
				go func() {
					_, err := cursor.Next(ctx)
					result <- err
				}()
				time.Sleep(delay)
				endNext(cursor, cancel)
				if synctest.Wait(); len(result) == 0 || !errors.Is(<-result, expected) {
					t.Errorf("Next() has not returned %q after a read that has hung for %s", expected, delay)
				}
			})
		}
	}
}

func TestReadThatOverlapsDropCachedSlotsIsNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		release := make(chan struct{})
		node := startWithHungRead(release, &readCount)
		defer node.Log.Close()
		options := duty.SubscribeOptions{FromSlot: new(duty.Slot(1)), ToSlot: new(duty.Slot(1))}
		go readUntilError(t, openCursor(t, node, options), time.Hour, new(atomic.Int64), io.EOF)
		synctest.Wait()
		node.Log.DropCachedSlots()
		close(release)
		synctest.Wait()
		if readUntilError(t, openCursor(t, node, options), time.Hour, new(atomic.Int64), io.EOF); readCount.Load() != 2 {
			t.Errorf("slot 1 was read %d times, expected 2", readCount.Load())
		}
	})
}

func TestHungDiskOccupiesABoundedNumberOfThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount, oldReadCount atomic.Int64
		release := make(chan struct{})
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{BeforeRead: func(slot duty.Slot) error {
			readCount.Add(1)
			if slot < 1000-8 {
				oldReadCount.Add(1)
			}
			<-release
			return nil
		}})
		node.PublishSlot(1000)
		defer synctest.Wait()
		defer close(release)
		defer node.Log.Close()
		for slot := range duty.Slot(100) {
			go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: &slot}), time.Hour, new(atomic.Int64),
				eventlog.ErrStopped)
		}
		time.Sleep(100 * time.Millisecond)
		earlyCount := readCount.Load()
		// A refused replay that passes the hung slots reaches the last 8, and reads in the resuming subscribers' queue.
		if time.Sleep(time.Minute); earlyCount != 1 || oldReadCount.Load() != 16 || readCount.Load() > 16+1 {
			t.Errorf("%d reads are in progress after 100 ms, and %d after a minute, %d of them of old slots; expected 1, "+
				"at most 17, and 16", earlyCount, readCount.Load(), oldReadCount.Load())
		}
	})
}

// The reads of the slots 0 to 15 hang. No thread can be spared for a further slot of their log.
func TestReplayBypassesManyHungSlots(t *testing.T) {
	for name, test := range map[string]struct {
		slotsPerLog uint64
		firstSlot   duty.Slot
		expected    duty.Reason
	}{
		"the same log":       {0, 16, duty.ReasonStoreError},
		"the next log":       {16, 16, duty.ReasonNoRecord},
		"the 16th log later": {16, 256, duty.ReasonNoRecord},
	} {
		t.Run(name, func(t *testing.T) { runReplayBesideHungSlots(t, test.slotsPerLog, test.firstSlot, test.expected) })
	}
}

func runReplayBesideHungSlots(t *testing.T, slotsPerLog uint64, firstSlot duty.Slot, expected duty.Reason) {
	synctest.Test(t, func(t *testing.T) {
		const hungSlotCount, headSlot duty.Slot = 16, 300
		release := make(chan struct{})
		node := eventlogtest.NewNode(1, &eventlogtest.Archive{SlotsPerLog: slotsPerLog,
			BeforeRead: func(slot duty.Slot) error {
				if slot < hungSlotCount {
					<-release
				}
				return nil
			}})
		node.PublishSlot(headSlot)
		defer synctest.Wait()
		defer close(release)
		defer node.Log.Close()
		for slot := range hungSlotCount {
			go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: &slot}), time.Hour, new(atomic.Int64),
				eventlog.ErrStopped)
			time.Sleep(time.Second)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		cursor := openCursor(t, node, duty.SubscribeOptions{FromSlot: &firstSlot})
		for slot := firstSlot; slot <= headSlot; slot++ {
			event, err := cursor.Next(ctx)
			if err != nil || event.Slot != slot || slot < headSlot-8 && event.Reason != expected {
				t.Fatalf("Next() = slot %d with reason %q, %v; expected slot %d with %q", event.Slot, event.Reason, err, slot,
					expected)
			}
		}
	})
}
