package host

import (
	"testing"
	"time"
)

func TestStepTotalExcludesSuspends(t *testing.T) {
	suspendTotal := time.Hour
	counter := newStepCounter(func() time.Duration { return suspendTotal })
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
}

func TestSuspendTotalIsPartOfTheUptime(t *testing.T) {
	if suspendTotal, uptime := readSuspendTotal(), ReadUptime(); suspendTotal < 0 || suspendTotal >= uptime {
		t.Fatalf("readSuspendTotal() = %s, expected a value in [0, %s)", suspendTotal, uptime)
	}
}
