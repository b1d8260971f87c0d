package daemon

import (
	"os"
	"runtime/debug"
)

// tuneGarbageCollector changes a process-wide setting, which the library leaves to its host. See journal/daemon-footprint.md.
func tuneGarbageCollector() {
	// The heap is mostly columns without pointers, so twice as many collections cost little.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}
