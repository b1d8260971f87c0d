package deterministic

import (
	"slices"
	"sort"
	"time"
)

// eventQueue is virtual true time and the actions that wait for it. Actions of one instant run in FIFO order.
type eventQueue struct {
	now     time.Time
	elapsed time.Duration
	// actions is sorted latest first. Most insertions are near its end, so they move few elements.
	actions []timedAction
}

type timedAction struct {
	elapsed time.Duration
	run     func()
}

func (q *eventQueue) scheduleAfter(delay time.Duration, run func()) {
	elapsed := q.elapsed + max(delay, 0)
	index := sort.Search(len(q.actions), func(index int) bool { return q.actions[index].elapsed <= elapsed })
	q.actions = slices.Insert(q.actions, index, timedAction{elapsed, run})
}

func (q *eventQueue) scheduleAt(instant time.Time, run func()) {
	q.scheduleAfter(instant.Sub(q.now), run)
}

func (q *eventQueue) runNextAction() {
	next := q.actions[len(q.actions)-1]
	q.actions = q.actions[:len(q.actions)-1]
	q.now, q.elapsed = q.now.Add(next.elapsed-q.elapsed), next.elapsed
	next.run()
}
