package daemon

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

func TestRunOnDistinctThreadsRepeatsNoThread(t *testing.T) {
	const expectedCount = 12
	threadIDs := map[int]bool{}
	runOnDistinctThreads(expectedCount, func() { threadIDs[syscall.Gettid()] = true })
	if len(threadIDs) != expectedCount {
		t.Fatalf("task ran on %d threads, expected %d", len(threadIDs), expectedCount)
	}
}

// CGO_ENABLED selects the implementation of increaseAllTimerSlacks.
func TestOnlySomeThreadsKeepTheIncreasedSlack(t *testing.T) {
	increaseMonitorTimerSlack()
	const increasedSlack = "1000000\n"
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	increasedCount := 0
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if errors.Is(err, os.ErrPermission) {
			t.Skip("reading another thread's slack needs CAP_SYS_NICE")
		}
		if string(slack) == increasedSlack {
			increasedCount++
		}
	}
	if increasedCount == 0 || increasedCount == len(threads) {
		t.Errorf("%d of %d threads have the increased slack, expected some but not all", increasedCount, len(threads))
	}
}
