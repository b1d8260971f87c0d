package host

import "golang.org/x/sys/unix"

// These are mach_continuous_time, which counts suspends, and mach_absolute_time, which the Go runtime reads too.
const (
	bootClockID      = unix.CLOCK_MONOTONIC_RAW
	monotonicClockID = unix.CLOCK_UPTIME_RAW
	rawClockID       = monotonicClockID
)
