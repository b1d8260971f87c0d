package scheduler_test

import (
	"os"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

func TestStoredValidatorCountIsCurrentOnlyWithAValidMarker(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		count, isCurrent := f.scheduler.GetStoredValidatorCount()
		if expected := len(f.config.Validators); count != expected || !isCurrent {
			t.Errorf("after a restart, count is %d and isCurrent is %t, expected %d and true", count, isCurrent, expected)
		}

		f.stopScheduler()
		require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
		f.lossBudget = attestersPerSlot + dutiesPerSlot // The reboot's fence.
		f.startScheduler()
		f.sleepUntil(startSlot+4, 0)
		if _, isCurrent := f.scheduler.GetStoredValidatorCount(); isCurrent {
			t.Error("after a reboot, isCurrent is true, expected false")
		}
	})
}
