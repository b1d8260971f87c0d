package workload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFrameQueueDelaysDecodingButNotReading(t *testing.T) {
	for _, frameCount := range []int{1, 100 * decodeQueueSize} {
		synctest.Test(t, func(t *testing.T) {
			startTime, queue := time.Now(), newFrameQueue(decodeQueueSize)
			now := func() time.Duration { return time.Since(startTime) }
			go func() {
				defer queue.close()
				for range frameCount {
					queue.pushFrame(frame{receivedAt: now()})
				}
			}()
			poppedCount := 0
			for received, ok := queue.popFrame(now); ok; received, ok = queue.popFrame(now) {
				if poppedCount++; received.receivedAt != 0 {
					t.Errorf("frame %d was read at %v, expected 0", poppedCount, received.receivedAt)
				}
			}
			if poppedCount != frameCount || now() != decodeDelay {
				t.Errorf("popped %d frames by %v, expected %d by %v", poppedCount, now(), frameCount, decodeDelay)
			}
		})
	}
}
