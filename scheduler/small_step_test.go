package scheduler_test

import (
	"testing"
	"time"
)

func TestQueryThatPrecedesTheStepAfterASmallClockStepIsResolved(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.setFaults(`{"clock_offset_ms": -450}`)
		f.startScheduler()
		f.sleepUntil(boundarySlot+2, -100*time.Millisecond) // The slot's step is due in 50 ms.
		f.setFaults(`{"clock_offset_ms": 450}`)
		f.assertQueryReason(boundarySlot+2, "")
	})
}
