package host

import (
	"time"

	"golang.org/x/sys/unix"
)

const uptimeClockID = unix.CLOCK_BOOTTIME

// readSuspendTotal returns CLOCK_BOOTTIME, which counts suspends, minus CLOCK_MONOTONIC.
func readSuspendTotal() (time.Duration, bool) {
	for {
		var values [3]unix.Timespec
		for index, clockID := range [...]int32{unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC} {
			if unix.ClockGettime(clockID, &values[index]) != nil {
				return 0, false
			}
		}
		if time.Duration(values[2].Nano()-values[0].Nano()) <= time.Millisecond {
			return time.Duration(values[1].Nano() - values[0].Nano()), true
		}
	}
}
