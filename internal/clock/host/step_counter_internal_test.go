package host

import (
	"runtime"
	"testing"
	"time"
)

func TestStepTotalExcludesSuspends(t *testing.T) {
	suspendTotal, reported := time.Hour, true
	counter := newStepCounter(func() (time.Duration, bool) { return suspendTotal, reported })
	requireStepTotal := func(divergence, expected time.Duration) {
		t.Helper()
		if stepTotal := counter.getStepTotal(divergence); stepTotal != expected {
			t.Fatalf("getStepTotal(%s) = %s, expected %s", divergence, stepTotal, expected)
		}
	}
	requireStepTotal(maxSampleDuration, 0)
	requireStepTotal(time.Second, time.Second)
	suspendTotal += time.Minute
	requireStepTotal(time.Second+time.Minute, time.Second)
	reported = false
	requireStepTotal(time.Second, 0)
}

func TestOnlyLinuxReportsSuspends(t *testing.T) {
	if suspendTotal, reported := readSuspendTotal(); reported != (runtime.GOOS == "linux") || suspendTotal < 0 {
		t.Fatalf("readSuspendTotal() = %s, %t on %s", suspendTotal, reported, runtime.GOOS)
	}
}
