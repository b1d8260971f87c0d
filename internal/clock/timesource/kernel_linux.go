package timesource

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
)

// maxErrorIncrement is what the kernel adds to maxerror at the end of each second.
const maxErrorIncrement = 500 * time.Microsecond

func newKernelSource() (Source, error) {
	return Source{name: kernelName, run: pollKernel}, nil
}

func pollKernel(ctx context.Context, hostClock *host.Clock, deliver func(clock.Measurement)) {
	for isRunning := true; isRunning; isRunning = sleep(ctx, burstInterval) {
		measurement, err := measureKernel(hostClock)
		measurement.Err = err
		deliver(measurement)
	}
}

func measureKernel(hostClock *host.Clock) (clock.Measurement, error) {
	var timex unix.Timex // Modes is 0, so the call changes nothing.
	sample := hostClock.Now()
	state, err := unix.Adjtimex(&timex)
	if err != nil {
		return clock.Measurement{}, fmt.Errorf("adjtimex: %w", err)
	}
	return convertTimex(&timex, state, sample, hostClock.Now().Monotonic-sample.Monotonic)
}

// convertTimex converts the result of an adjtimex call that ended within duration after sample.
func convertTimex(timex *unix.Timex, state int, sample clock.Sample, duration time.Duration) (clock.Measurement, error) {
	if state == unix.TIME_ERROR {
		return clock.Measurement{}, fmt.Errorf("the kernel reports an unsynchronized clock (adjtimex status %#x)", timex.Status)
	}
	unit := time.Microsecond
	if timex.Status&unix.STA_NANO != 0 {
		unit = time.Nanosecond
	}
	seconds, _ := timex.Time.Unix()
	kernelTime := time.Unix(seconds, 0).Add(time.Duration(timex.Time.Usec) * unit)
	// systemd-timesyncd writes maxerror = 0 while the kernel is still slewing away the measured offset.
	maxError := time.Duration(timex.Maxerror)*time.Microsecond + maxErrorIncrement + (time.Duration(timex.Offset) * unit).Abs()
	return clock.Measurement{
		Sample:   sample,
		Earliest: kernelTime.Add(-maxError - duration),
		Latest:   kernelTime.Add(maxError),
		Duration: duration,
		Filtered: true,
	}, nil
}
