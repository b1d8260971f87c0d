package eventlog

import (
	"context"
	"time"
)

// All replays together use about a third of one core. The Go runtime polls the network promptly only on an idle
// processor, so replays that keep one busy delay queries and live events. See journal/cursor-log.md.
const (
	replayBurst       = 500 * time.Microsecond
	replayPauseFactor = 2
	// maxReplayPause keeps a slow disk read, which uses no CPU, from causing a long pause.
	maxReplayPause = 10 * time.Millisecond
)

// resumeSlotCount is the lag up to which a cursor bypasses the replays and their throttle. After a restart every
// subscriber resumes in the archive, and still needs the duties of the slot in progress.
const resumeSlotCount = 8

// replayArchive is readAvailable for a cursor that is behind the slots in memory.
func (c *Cursor) replayArchive(ctx context.Context, consume func(*Delivery) bool) error {
	semaphore := c.log.replaySemaphore
	isResuming := c.log.snapshot.Load().headSlot-c.position.slot <= resumeSlotCount
	if isResuming {
		semaphore = c.log.resumeSemaphore
	}
	select {
	case semaphore <- struct{}{}:
		defer func() { <-semaphore }()
	case <-c.log.closed:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
	if isResuming {
		return c.readAvailable(c.log.snapshot.Load(), consume)
	}
	if err := c.log.throttleReplay(ctx); err != nil {
		return err
	}
	start := time.Now()
	err := c.readAvailable(c.log.snapshot.Load(), consume)
	c.log.replayBusyTime += time.Since(start)
	return err
}

func (l *Log) throttleReplay(ctx context.Context) error {
	if l.replayBusyTime < replayBurst {
		return nil
	}
	select {
	case <-time.After(min(replayPauseFactor*l.replayBusyTime, maxReplayPause)):
		l.replayBusyTime = 0
		return nil
	case <-l.closed:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}
