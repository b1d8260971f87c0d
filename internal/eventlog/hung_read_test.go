package eventlog_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
)

// A replay hangs in an old file. The subscribers that resume after a restart still need the duties of the slot in progress.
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
		go readUntilError(t, openCursor(t, node, duty.SubscribeOptions{FromSlot: new(duty.Slot(0))}), time.Hour, new(atomic.Int64), eventlog.ErrStopped)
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
