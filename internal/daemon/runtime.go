package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// maxProcessorCount bounds the default of GOMAXPROCS. A burst of queries collects the small heap many times a second,
// and each collection stops every processor and waits for the slowest. See journal/expensive-requests.md.
const maxProcessorCount = 8

func limitProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessorCount {
		runtime.GOMAXPROCS(maxProcessorCount)
	}
}

// tuneGarbageCollector changes a process-wide setting, which the library leaves to its host. See journal/daemon-footprint.md.
func tuneGarbageCollector() {
	// The heap is mostly columns without pointers, so twice as many collections cost little.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}
