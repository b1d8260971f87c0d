package daemon

import (
	"syscall"
	"testing"
)

func TestRunOnDistinctThreadsRepeatsNoThread(t *testing.T) {
	const expectedCount = 12
	threadIDs := map[int]bool{}
	runOnDistinctThreads(expectedCount, func() { threadIDs[syscall.Gettid()] = true })
	if len(threadIDs) != expectedCount {
		t.Fatalf("task ran on %d threads, expected %d", len(threadIDs), expectedCount)
	}
}
