package scheduler_test

import (
	"os"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/test/require"
)

func TestDowntimeOfThePreviousEpochIsNamedFromItsStoredSets(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot-2, 0)
		f.stopScheduler()
		f.sleepUntil(boundarySlot+33, slotDuration/2)
		f.startScheduler()
		f.sleepUntil(boundarySlot+37, 0)
		for slot := boundarySlot - 1; slot < boundarySlot+33; slot++ {
			f.assertStoredDuties(duty.Attester, slot, false)
			f.assertStoredDuties(duty.Proposer, slot, false)
		}
	})
}

// Only 40 of the validators are managed, so a served slot usually has no proposal, and its first commit comes late.
func TestStopBeforeASlotsFirstCommitAddsNoMissToThePreviousSlot(t *testing.T) {
	for name, test := range map[string]struct {
		stopSlot                   duty.Slot
		writesNothing, losesMarker bool
	}{
		"a stop in an epoch's first slot":                 {stopSlot: boundarySlot},
		"a stop without a write in an epoch's first slot": {stopSlot: boundarySlot, writesNothing: true},
		"a reboot": {stopSlot: startSlot + 5, losesMarker: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
				f.config.Validators = listValidators(40)
				f.startScheduler()
				f.sleepUntil(test.stopSlot, 600*time.Millisecond)
				if test.writesNothing {
					f.setFaults(`{"disk_full": true}`)
				}
				f.stopScheduler()
				f.setFaults(`{}`)
				if test.losesMarker {
					require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
				}
				f.sleepUntil(test.stopSlot+2, 0)
				f.startScheduler()
				f.sleepUntil(test.stopSlot+5, 0)
				filter := store.Filter{Slot: new(test.stopSlot - 1), Status: new(duty.Missed)}
				for event, err := range store.ReadRecords(f.config.DataDir, filter) {
					t.Errorf("the served slot has a %s miss with the reason %s, and the error %v", event.Type, event.Reason, err)
				}
			})
		})
	}
}
