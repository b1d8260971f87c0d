// Package host reads the host's clocks and provides timers, with injected faults applied.
package host

import (
	"errors"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/fault"
)

// maxSampleDuration bounds the time between the two clock reads of one sample.
const maxSampleDuration = 100 * time.Microsecond

var errInjectedClockFault = errors.New("the fault file injects a clock error, of which the kernel does not know")

// Clock samples the wall clock, the monotonic clock and the unadjusted counter. It is safe for concurrent use.
type Clock struct {
	injector *fault.Injector
	start    time.Time
	// initialSlew is the injected slew at start.
	initialSlew time.Duration
	counter     counterReader
}

// New returns a clock whose monotonic time counts from now. injector may be nil.
func New(injector *fault.Injector) *Clock {
	start := readHostClocks(time.Now())
	return &Clock{
		injector: injector, start: start, initialSlew: injector.GetSlew(start),
		counter: counterReader{readLead: readCounterLead},
	}
}

// Now returns a sample. An injected rate error affects all clocks, a slew all but the counter, and an offset only the
// wall clock.
func (c *Clock) Now() clock.Sample {
	now := readHostClocks(c.start)
	settings, elapsed, slew := c.injector.GetSettings(), now.Sub(c.start), c.injector.GetSlew(now)
	rateError := time.Duration(float64(elapsed) * settings.ClockRatePPM / 1e6)
	return clock.Sample{
		Wall:      now.Round(0).Add(settings.ClockOffset + rateError + slew),
		Monotonic: time.Nanosecond + elapsed + rateError + slew - c.initialSlew,
		Counter:   c.counter.getCounter(now).Add(rateError),
	}
}

// NowWithKernel returns a sample with the kernel's state. That takes a system call and the kernel's timekeeping lock,
// so only the actor calls it.
func (c *Clock) NowWithKernel() clock.Sample {
	sample, settings := c.Now(), c.injector.GetSettings()
	// The state is read second, so that a step that is in the sample has cleared the synchronized flag.
	sample.Kernel = new(ReadKernelState())
	if settings.ClockOffset != 0 || settings.ClockRatePPM != 0 || c.injector.GetSlew(time.Now()) != 0 {
		sample.Kernel.Err = errInjectedClockFault
	}
	return sample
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
