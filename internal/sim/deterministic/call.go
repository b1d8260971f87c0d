package deterministic

import (
	"context"
	"iter"
	"time"

	"bifrost.internal/dutyd/beacontest"
)

// call runs blocking client code as a coroutine of the simulation. It implements beacontest.Clock.
type call struct {
	queue    *eventQueue
	deadline time.Duration
	// suspend returns control to the event queue until the given time. It reports false once the call is cancelled.
	suspend func(time.Duration) bool
	// cancel makes SleepUntil fail, and returns after the call has ended.
	cancel func()
}

// startCall passes run a client of node after delay.
func startCall(queue *eventQueue, delay time.Duration, node *beacontest.Node, run func(*call, *beacontest.Client)) *call {
	c := &call{queue: queue, deadline: beacontest.Never}
	var resume func()
	next, stop := iter.Pull(func(yield func(time.Duration) bool) {
		c.suspend = yield
		yield(queue.now + delay)
		run(c, node.NewClientWithClock(c))
	})
	resume = func() {
		if until, isSuspended := next(); isSuspended {
			queue.scheduleAt(until, resume)
		}
	}
	c.cancel = stop
	resume()
	return c
}

// Now implements beacontest.Clock.
func (c *call) Now() time.Duration { return c.queue.now }

// SleepUntil implements beacontest.Clock.
func (c *call) SleepUntil(_ context.Context, at time.Duration) error {
	switch {
	case !c.suspend(min(at, c.deadline)):
		return context.Canceled
	case at > c.deadline:
		return context.DeadlineExceeded
	}
	return nil
}
