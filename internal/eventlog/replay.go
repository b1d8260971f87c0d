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

// replayArchive is readAvailable for a cursor that is behind the slots in memory.
func (c *Cursor) replayArchive(ctx context.Context, consume func(*Delivery) bool) error {
	select {
	case c.log.replaySemaphore <- struct{}{}:
		defer func() { <-c.log.replaySemaphore }()
	case <-c.log.closed:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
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
