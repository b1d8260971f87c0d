//go:build !linux

package host

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptimeClockID counts suspends on macOS.
const uptimeClockID = unix.CLOCK_MONOTONIC

// readSuspendTotal reports no value, so each forward step counts as a possible suspend.
func readSuspendTotal() (time.Duration, bool) { return 0, false }
