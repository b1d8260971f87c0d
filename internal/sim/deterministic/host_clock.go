package deterministic

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

// hostClock is a host's wall clock and monotonic clock, which share one oscillator.
type hostClock struct {
	trueTime *eventQueue
	ratePPM  float64
	// offset keeps the wall clock within MaxDrift. faultOffset is the sum of the active FaultWrongClock steps.
	offset, faultOffset time.Duration
	// steppedForwardAt is the true time of the last forward step of faultOffset. It can be the end of a pause of the
	// virtual machine, so earlier events have an unknown age.
	steppedForwardAt time.Time
	// suspendedDuration is the time for which the monotonic clock has been stopped.
	suspendedDuration time.Duration
}

func getRateError(duration time.Duration, ratePPM float64) time.Duration {
	return time.Duration(float64(duration) * ratePPM / 1e6)
}

func (c *hostClock) readSample() clock.Sample {
	rateError := getRateError(c.trueTime.elapsed, c.ratePPM)
	return clock.Sample{
		Wall:      c.trueTime.now.Add(rateError + c.offset + c.faultOffset),
		Monotonic: time.Second + c.trueTime.elapsed + rateError - c.suspendedDuration,
		Counter:   clock.Counter(time.Second + c.trueTime.elapsed + rateError),
	}
}
