// Package host reads the host's clocks and provides timers, with injected faults applied.
package host

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/fault"
)

// maxSampleDuration bounds the time between the two clock reads of one sample.
const maxSampleDuration = 100 * time.Microsecond

// Clock samples the wall clock and the monotonic clock. It is safe for concurrent use.
type Clock struct {
	injector *fault.Injector
	start    time.Time
	steps    *stepCounter
	counter  counterReader
	// initialSlew is the injected slew at start.
	initialSlew time.Duration
}

// New returns a clock whose monotonic time counts from now. injector may be nil.
func New(injector *fault.Injector) *Clock {
	start := readHostClocks(time.Now())
	return &Clock{
		injector: injector, start: start, initialSlew: injector.GetSlew(start), steps: newStepCounter(readSuspendTotal),
		counter: counterReader{readLead: readCounterLead},
	}
}

// Now returns a sample. An injected rate error affects all clocks, a slew all but the counter, and an offset only the
// wall clock.
func (c *Clock) Now() clock.Sample {
	now := readHostClocks(c.start)
	settings := c.injector.GetSettings()
	elapsed := now.Sub(c.start)
	rateError := time.Duration(float64(elapsed) * settings.ClockRatePPM / 1e6)
	slew := c.injector.GetSlew(now)
	return clock.Sample{
		Wall:      now.Round(0).Add(settings.ClockOffset + rateError + slew),
		Monotonic: time.Nanosecond + elapsed + rateError + slew - c.initialSlew,
		Counter:   c.counter.getCounter(now).Add(rateError),
		StepTotal: c.steps.getStepTotal(now.Round(0).Sub(c.start)-elapsed) + settings.ClockOffset,
	}
}

// readHostClocks repeats time.Now if the thread was descheduled inside it, which would look like a clock step.
// origin is any time with a monotonic reading.
func readHostClocks(origin time.Time) time.Time {
	for {
		before := time.Since(origin)
		if now := time.Now(); now.Sub(origin)-before <= maxSampleDuration {
			return now
		}
	}
}
