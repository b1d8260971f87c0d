package scheduler_test

import (
	"slices"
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

func TestNodeReportsTheAttestationsThatAReorgHasMovedAfterTheirFiring(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.lossBudget = 32 * attestersPerSlot // The reorg moves attestations into the past, and after their firing.
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		digest := f.scheduler.GetStatus().ListDigest
		f.injectReorg()
		f.sleepUntil(startSlot+4, 0)
		isMoved := map[duty.ValidatorIndex]bool{}
		for slot := startSlot; slot < startSlot+3; slot++ {
			assigned := f.listAssigned(duty.Attester, slot, f.getElapsed())
			for _, event := range f.listDutyEvents(duty.Attester, slot) {
				for _, index := range event.Validators {
					if event.Status == duty.Fired && !slices.Contains(assigned, index) {
						isMoved[index] = true
					}
				}
			}
		}
		status := f.scheduler.GetStatus()
		if status.Ready || len(isMoved) == 0 || status.Validators.Fenced != len(isMoved) {
			t.Errorf("ready is %t with %d fenced validators, expected false with %d",
				status.Ready, status.Validators.Fenced, len(isMoved))
		}
		for validator := range f.scheduler.ListValidators() {
			if validator.Fenced != isMoved[*validator.Index] {
				t.Fatalf("validator %d has Fenced %t, expected the opposite", *validator.Index, validator.Fenced)
			}
		}
		f.sleepUntil(boundarySlot+1, 0)
		if status := f.scheduler.GetStatus(); !status.Ready || status.Validators.Fenced != 0 || status.ListDigest != digest {
			t.Errorf("the next epoch has reasons %q, counts %+v and digest %s, expected none, no fenced validator and %s",
				status.NotReadyReasons, status.Validators, status.ListDigest, digest)
		}
		f.config.Validators[0].Cluster = "renamed"
		_, err := f.scheduler.SetValidators(f.config.Validators)
		require.NoError(t, err)
		if f.scheduler.GetStatus().ListDigest == digest {
			t.Error("a changed cluster ID has left the list's digest unchanged")
		}
	})
}
