package deterministic

import (
	"context"
	"iter"
	"slices"
	"sort"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/upstream"
)

// eventQueue is virtual true time since genesis and the actions that wait for it. Those of one instant run in FIFO
// order.
type eventQueue struct {
	now time.Duration
	// actions is sorted latest first. Most insertions are near its end, so they move few elements.
	actions []timedAction
	// err is a failed white-box assertion. It ends the run.
	err error
}

type timedAction struct {
	at  time.Duration
	run func()
}

func (q *eventQueue) scheduleAt(at time.Duration, run func()) {
	at = max(at, q.now)
	index := sort.Search(len(q.actions), func(index int) bool { return q.actions[index].at <= at })
	q.actions = slices.Insert(q.actions, index, timedAction{at, run})
}

// runNextAction runs the earliest action. If none precedes end, it advances the time to end.
func (q *eventQueue) runNextAction(end time.Duration) {
	last := len(q.actions) - 1
	if last < 0 || q.actions[last].at >= end {
		q.now = end
		return
	}
	next := q.actions[last]
	q.actions, q.now = q.actions[:last], next.at
	next.run()
}

// coroutine runs one job after another. It is reused because a new one spends most of a request on growing its stack.
type coroutine struct {
	job    func()
	yield  func(until time.Duration) bool
	resume func() (until time.Duration, ok bool)
	stop   func()
}

// takeCoroutine returns an idle coroutine. It becomes idle again when its job returns.
func (s *simulation) takeCoroutine() *coroutine {
	if last := len(s.idleCoroutines) - 1; last >= 0 {
		c := s.idleCoroutines[last]
		s.idleCoroutines = s.idleCoroutines[:last]
		return c
	}
	c := &coroutine{}
	c.resume, c.stop = iter.Pull(func(yield func(time.Duration) bool) {
		for c.yield = yield; c.job != nil; yield(0) {
			c.job()
			c.job, s.idleCoroutines = nil, append(s.idleCoroutines, c)
		}
	})
	s.coroutines = append(s.coroutines, c)
	return c
}

// stopCoroutines ends the goroutines of the run.
func (s *simulation) stopCoroutines() {
	for _, c := range s.coroutines {
		c.stop()
	}
	if s.gateways != nil {
		s.gateways.stopCoroutines()
	}
}

// call runs blocking client code in virtual time. It implements beacontest.Clock.
type call struct {
	queue *eventQueue
	// coroutine is nil once the call has ended.
	coroutine   *coroutine
	deadline    time.Duration
	isCancelled bool
}

// startCall passes run a client of node after delay.
func (s *simulation) startCall(delay time.Duration, node *beacontest.Node, run func(*call, upstream.Client)) *call {
	return s.startJob(delay, func(c *call) { run(c, node.NewClientWithClock(c)) })
}

// startJob runs blocking code after delay.
func (s *simulation) startJob(delay time.Duration, run func(*call)) *call {
	c := &call{queue: s.eventQueue, coroutine: s.takeCoroutine(), deadline: beacontest.Never}
	c.coroutine.job = func() {
		run(c)
		c.coroutine = nil
	}
	s.scheduleAt(s.now+delay, c.resume)
	return c
}

func (c *call) resume() {
	if c.coroutine == nil {
		return
	}
	if until, _ := c.coroutine.resume(); c.coroutine != nil {
		c.queue.scheduleAt(until, c.resume)
	}
}

// cancel makes SleepUntil fail, and returns after the call has ended.
func (c *call) cancel() {
	c.isCancelled = true
	c.resume()
}

// Now implements beacontest.Clock.
func (c *call) Now() time.Duration { return c.queue.now }

// SleepUntil implements beacontest.Clock.
func (c *call) SleepUntil(_ context.Context, at time.Duration) error {
	switch {
	case c.isCancelled || !c.coroutine.yield(min(at, c.deadline)) || c.isCancelled:
		return context.Canceled
	case at > c.deadline:
		return context.DeadlineExceeded
	}
	return nil
}
