package host

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/clock"
)

// The lead is the unadjusted counter minus the monotonic clock.
const (
	// leadLifetime is how long a reading of the lead is reused. The fastest slew changes it by 100 µs in that time.
	leadLifetime = time.Millisecond
	// leadResolution is the smallest change of the lead that is applied.
	leadResolution = 50 * time.Microsecond
)

// originTime and originMonotonic are one instant, as a time.Time and on the system's monotonic clock.
var originTime, originMonotonic = time.Now(), readSystemClock(monotonicClockID)

// counterReader derives the unadjusted counter from time.Now and the counter's lead over the monotonic clock. The lead
// costs four system calls and changes only by slews and suspends, so it is cached. The counter thereby also follows
// the virtual time of testing/synctest.
type counterReader struct {
	readLead func() (lead, uncertainty time.Duration)
	cached   atomic.Pointer[leadReading]
}

type leadReading struct {
	lead   time.Duration
	readAt time.Time
}

func (r *counterReader) getCounter(now time.Time) clock.Counter {
	cached := r.cached.Load()
	// A suspend shows only on the wall clock.
	if cached == nil || max(now.Sub(cached.readAt), now.Round(0).Sub(cached.readAt)) > leadLifetime {
		lead, uncertainty := r.readLead()
		if cached != nil && (lead-cached.lead).Abs() <= leadResolution+uncertainty {
			lead = cached.lead
		}
		cached = &leadReading{lead, now}
		r.cached.Store(cached)
	}
	return clock.Counter(originMonotonic + now.Sub(originTime) + cached.lead)
}

// readCounterLead returns the raw clock plus suspends, minus the monotonic clock. It repeats the system calls if the
// thread was descheduled between them.
func readCounterLead() (lead, uncertainty time.Duration) {
	for limit := leadResolution / 2; ; limit *= 2 {
		before, raw := readSystemClock(monotonicClockID), readSystemClock(rawClockID)
		uptime, after := readSystemClock(bootClockID), readSystemClock(monotonicClockID)
		if after-before <= limit {
			return (raw - before) + (uptime - after), after - before
		}
	}
}

func readSystemClock(clockID int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // The call fails only for an unsupported clock ID.
	return time.Duration(value.Nano())
}
