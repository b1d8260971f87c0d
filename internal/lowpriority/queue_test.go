package lowpriority

import (
	"runtime"
	"sync/atomic"
	"testing"
)

// With one processor, the goroutines can run before the task only if the task waits for them. The runtime also polls
// every 10 ms, which can start one task early.
func TestBackgroundTaskRunsAfterRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const attemptCount, goroutineCount = 20, 100
	earlyCount := 0
	for range attemptCount {
		var finishedCount atomic.Int64
		for range goroutineCount {
			go finishedCount.Add(1)
		}
		NewQueue(1, TimeSlice).RunTask(func() {
			if finishedCount.Load() < goroutineCount {
				earlyCount++
			}
		})
	}
	if earlyCount > attemptCount/2 {
		t.Errorf("%d of %d tasks ran before goroutines that were runnable", earlyCount, attemptCount)
	}
}
