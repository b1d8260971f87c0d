package clock

import (
	"math"
	"time"
)

// Instant is a time on the process's elapsed clock, which never steps and counts suspends. Leases, timeouts and
// wake-ups are measured on it. Every reading is positive, so the zero value precedes all of them.
type Instant int64

// Never follows every reading.
const Never Instant = math.MaxInt64

// Add returns the instant that is duration later. Never stays Never.
func (i Instant) Add(duration time.Duration) Instant {
	if i == Never {
		return Never
	}
	return i + Instant(duration)
}

// Sub returns the duration from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// GetNext returns the earliest of i and of those candidates that are after now.
func (i Instant) GetNext(now Instant, candidates ...Instant) Instant {
	for _, candidate := range candidates {
		if candidate > now {
			i = min(i, candidate)
		}
	}
	return i
}

// Counter is a time on the host's unadjusted counter: CLOCK_MONOTONIC_RAW plus suspends, in nanoseconds since boot.
// No time daemon steps or slews it, and all processes of one boot share it. It can stop while a virtual machine is
// paused. It is negative in virtual time.
type Counter int64

// Sub returns the duration from earlier to c.
func (c Counter) Sub(earlier Counter) time.Duration { return time.Duration(c - earlier) }

// Add returns the value that is duration later.
func (c Counter) Add(duration time.Duration) Counter { return c + Counter(duration) }
