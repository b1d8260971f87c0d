package scheduler_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestListShowsAddedValidatorsAsFencedUntilTheEpochEnds(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		all := f.config.Validators
		f.config.Validators = all[:400]
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		_, err := f.scheduler.SetValidators(all)
		require.NoError(t, err)
		for _, slot := range []duty.Slot{boundarySlot - 1, boundarySlot + 1} {
			f.sleepUntil(slot, 0)
			status := f.scheduler.GetStatus()
			if status.Ready != (slot > boundarySlot) || len(status.ReadyTypes) != int(duty.TypeCount) {
				t.Errorf("slot %d: reasons %q and ready types %v, expected all types, and a reason during the fence",
					slot, status.NotReadyReasons, status.ReadyTypes)
			}
			for validator := range f.scheduler.ListValidators() {
				if expected := slot < boundarySlot && *validator.Index >= 400; validator.Fenced != expected {
					t.Fatalf("slot %d: validator %d has Fenced %t, expected %t", slot, *validator.Index, validator.Fenced, expected)
				}
			}
		}
	})
}
