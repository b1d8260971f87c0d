package host

import "golang.org/x/sys/unix"

// The boot clock counts suspends. The monotonic clock, which the Go runtime reads too, does not.
// A time daemon slews both, but not the raw clock.
const (
	bootClockID      = unix.CLOCK_BOOTTIME
	monotonicClockID = unix.CLOCK_MONOTONIC
	rawClockID       = unix.CLOCK_MONOTONIC_RAW
)
