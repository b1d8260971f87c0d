package deterministic

import (
	"slices"
	"sort"
	"time"
)

// eventQueue is virtual true time since genesis and the actions that wait for it. Those of one instant run in FIFO order.
type eventQueue struct {
	now time.Duration
	// actions is sorted latest first. Most insertions are near its end, so they move few elements.
	actions []timedAction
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
