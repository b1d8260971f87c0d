package daemon

import (
	"os"
	"runtime/debug"
)

// tuneRuntime holds the process-wide settings, which the library leaves to its host. See journal/daemon-footprint.md.
func tuneRuntime() {
	// The heap is mostly columns without pointers, so twice as many collections cost little.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
	increaseTimerSlack()
}
