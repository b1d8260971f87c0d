// Package timeout has a timer for a peer's silence that one pause of this process cannot expire.
//
// After a pause, an ordinary timer fires before the data that has arrived meanwhile is read, and a healthy peer then
// counts as silent. This timer runs for two consecutive halves of its duration, and a pause in the first ends only that.
package timeout

import (
	"sync"
	"time"
)

// Timer is safe for concurrent use.
type Timer struct {
	half   time.Duration
	expire func()

	mutex sync.Mutex
	timer *time.Timer
	// remainingCount is the number of halves that have not ended. It is 0 in a stopped timer.
	remainingCount int
}

// AfterFunc calls expire in its own goroutine after duration, unless the timer is stopped first.
func AfterFunc(duration time.Duration, expire func()) *Timer {
	t := &Timer{half: duration / 2, expire: expire, remainingCount: 2}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(t.half, t.endHalf)
	return t
}

func (t *Timer) endHalf() {
	t.mutex.Lock()
	t.remainingCount--
	remainingCount := t.remainingCount
	if remainingCount > 0 {
		t.timer.Reset(t.half)
	}
	t.mutex.Unlock()
	if remainingCount == 0 {
		t.expire()
	}
}

// Restart begins the whole duration again.
func (t *Timer) Restart() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remainingCount = 2
	t.timer.Reset(t.half)
}

// Stop prevents a call of expire that has not begun.
func (t *Timer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remainingCount = 0
	t.timer.Stop()
}
