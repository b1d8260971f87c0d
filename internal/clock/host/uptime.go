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
	var uptime unix.Timespec
	_ = unix.ClockGettime(uptimeClockID, &uptime) // The call fails only for an unsupported clock ID.
	return time.Duration(uptime.Nano())
}

// isVirtualTime reports whether the caller runs under testing/synctest, whose time has no monotonic reading.
func isVirtualTime() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal ignores the monotonic reading.
}
