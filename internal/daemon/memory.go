package daemon

import (
	"os"
	"runtime/debug"
)

// maxSmallValidatorCount is a list size whose live heap is far below the Go runtime's minimum heap of 4 MiB.
const maxSmallValidatorCount = 1000

// tuneGarbageCollector halves the minimum heap of a small node, unless the operator has set GOGC.
// See journal/daemon-footprint.md.
func tuneGarbageCollector(validatorCount int) {
	if validatorCount <= maxSmallValidatorCount && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}
