package host

import (
	"sync/atomic"
	"time"
)

// stepCounter separates the host's wall clock steps from its suspends.
type stepCounter struct {
	// readSuspendTotal returns the time spent suspended since boot.
	readSuspendTotal    func() time.Duration
	initialSuspendTotal time.Duration
	cached              atomic.Pointer[clockDivergence]
}

// clockDivergence is how much further the wall clock has advanced than the monotonic clock, and the part of that
// which is not suspends.
type clockDivergence struct {
	total, stepTotal time.Duration
}

func newStepCounter(readSuspendTotal func() time.Duration) *stepCounter {
	counter := &stepCounter{readSuspendTotal: readSuspendTotal, initialSuspendTotal: readSuspendTotal()}
	counter.cached.Store(&clockDivergence{})
	return counter
}

// getStepTotal returns the part of divergence that is not suspends.
// It makes system calls and allocates only when divergence has changed by more than sampling noise.
func (c *stepCounter) getStepTotal(divergence time.Duration) time.Duration {
	cached := c.cached.Load()
	if (divergence - cached.total).Abs() > 2*maxSampleDuration {
		cached = &clockDivergence{total: divergence, stepTotal: divergence - (c.readSuspendTotal() - c.initialSuspendTotal)}
		c.cached.Store(cached)
	}
	return cached.stepTotal
}
