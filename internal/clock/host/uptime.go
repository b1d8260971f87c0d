package host

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadUptime returns the time since the host's boot, suspends included. Steps of the wall clock do not affect it.
func ReadUptime() time.Duration {
	if isVirtualTime() {
		return time.Since(time.Unix(0, 0))
	}
	return readSystemClock(bootClockID)
}

// readSuspendTotal returns the time spent suspended since the host's boot.
func readSuspendTotal() time.Duration {
	for {
		before, uptime, after := readSystemClock(monotonicClockID), readSystemClock(bootClockID), readSystemClock(monotonicClockID)
		if after-before <= time.Millisecond {
			return uptime - before
		}
	}
}

func readSystemClock(clockID int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // The call fails only for an unsupported clock ID.
	return time.Duration(value.Nano())
}

// isVirtualTime reports whether the caller runs under testing/synctest, whose time has no monotonic reading.
func isVirtualTime() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal ignores the monotonic reading.
}
