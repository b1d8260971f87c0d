package scheduler_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// listStoredEvents returns the events of filter, with the derived misses.
func (f *fixture) listStoredEvents(filter store.Filter) (events []duty.Event) {
	for event, err := range store.ReadRecords(f.config.DataDir, filter) {
		require.NoError(f.t, err)
		events = append(events, event)
	}
	return events
}

// requireNamedValidators fails unless the stored events of filter name each of indices.
func (f *fixture) requireNamedValidators(filter store.Filter, indices []duty.ValidatorIndex) {
	f.t.Helper()
	events := f.listStoredEvents(filter)
	unnamed := slices.DeleteFunc(slices.Clone(indices), func(index duty.ValidatorIndex) bool {
		return slices.ContainsFunc(events, func(event duty.Event) bool { return slices.Contains(event.Validators, index) })
	})
	if len(unnamed) > 0 {
		f.t.Fatalf("%d of %d validators have no event, expected one for each", len(unnamed), len(indices))
	}
}

func (f *fixture) restartScheduler(stopSlot, restartSlot duty.Slot, deletedDirectories ...string) {
	f.sleepUntil(stopSlot, 0)
	f.stopScheduler()
	for _, directory := range deletedDirectories {
		require.NoError(f.t, os.RemoveAll(directory))
	}
	f.sleepUntil(restartSlot, 0)
	f.startScheduler()
}

func TestAttestationsThatAReorgMovesIntoThePastAreReportedAfterAReboot(t *testing.T) {
	knownbug.ExpectFailure(t, "reboot-hides-moved-attestations", "validators have no event")
	runWithFixture(t, 1, preventLocks, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot+6, 0)
		f.injectReorg()
		f.restartScheduler(boundarySlot+10, boundarySlot+14, f.config.RuntimeDir)
		f.sleepUntil(boundarySlot+33, 0)
		var indices []duty.ValidatorIndex
		for _, validator := range f.config.Validators {
			indices = append(indices, validator.Index)
		}
		f.requireNamedValidators(
			store.Filter{Epoch: new(f.getChain().GetEpoch(boundarySlot)), Type: new(duty.Attester)}, indices)
	})
}

func TestEachMissOfAGapNamesItsValidators(t *testing.T) {
	const slot = boundarySlot + 40
	for name, restart := range map[string]func(*fixture){
		"an older epoch": func(f *fixture) { f.restartScheduler(startSlot+2, slot+64) },
		"a reboot":       func(f *fixture) { f.restartScheduler(slot-1, slot+2, f.config.RuntimeDir) },
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "gap-misses-lack-validators", `validators \[\] and unknown true`)
			runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
				f.startScheduler()
				restart(f)
				time.Sleep(4 * slotDuration)
				f.assertStoredDuties(duty.Attester, slot, false)
			})
		})
	}
}

func TestFiringBeforeAWipeIsNotReplayedAsMissed(t *testing.T) {
	knownbug.ExpectFailure(t, "wipe-falsifies-a-firing", "reads missed with the reason history_unknown")
	const slot = startSlot + 2
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(slot, 600*time.Millisecond)
		f.assertFired(slot, slot, duty.Proposer)
		f.stopScheduler()
		require.NoError(t, os.RemoveAll(f.config.DataDir))
		f.startScheduler()
		f.sleepUntil(slot+2, 0)
		for _, event := range f.listStoredEvents(store.Filter{Slot: new(slot), Type: new(duty.Proposer)}) {
			if event.Status == duty.Missed && len(event.Validators) > 0 {
				t.Errorf("the fired proposal reads missed with the reason %s", event.Reason)
			}
		}
	})
}

func TestRebootAfterAFiringReportsTheSlotsFencedAttestations(t *testing.T) {
	knownbug.ExpectFailure(t, "reboot-hides-misses-beside-a-firing", "validators have no event")
	const slot = startSlot + 4
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		all := f.config.Validators
		f.config.Validators = all[:len(all)/2]
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		_, err := f.scheduler.SetValidators(all)
		require.NoError(t, err)
		f.config.Validators = all
		f.sleepUntil(slot, slotDuration/2)
		f.stopScheduler()
		require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
		f.sleepUntil(slot+1, 0)
		f.startScheduler()
		f.sleepUntil(slot+3, 0)
		filter := store.Filter{Slot: new(slot), Type: new(duty.Attester)}
		if !slices.ContainsFunc(
			f.listStoredEvents(filter),
			func(event duty.Event) bool { return len(event.Validators) == 0 },
		) {
			f.requireNamedValidators(filter, f.listAssigned(duty.Attester, slot, f.getChain().GetSlotStart(slot)))
		}
	})
}

func TestOrphanedDutiesHaveAnEvent(t *testing.T) {
	const slot = boundarySlot + 4
	for name, run := range map[string]func(*fixture){
		"a reorg between a slot's start and the due time": func(f *fixture) {
			f.sleepUntil(slot, 550*time.Millisecond)
			f.injectReorg()
		},
		"a restore discards the firing": func(f *fixture) {
			f.sleepUntil(slot-1, 0)
			backupDirectory := f.t.TempDir()
			require.NoError(f.t, store.Backup(vfs.OS{}, f.config.DataDir, backupDirectory))
			f.sleepUntil(slot+1, 0)
			f.stopScheduler()
			f.injectReorg()
			require.NoError(f.t, os.RemoveAll(f.config.DataDir))
			require.NoError(f.t, os.Rename(backupDirectory, f.config.DataDir))
			f.startScheduler()
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "orphaned-duties-have-no-event", "validators have no event")
			runWithFixture(t, 1, preventLocks, func(_ *testing.T, f *fixture) {
				f.startScheduler()
				run(f)
				f.sleepUntil(slot+4, 0)
				f.requireNamedValidators(store.Filter{Slot: new(slot), Type: new(duty.Aggregator)},
					f.listAssigned(duty.Aggregator, slot, f.getChain().GetSlotStart(slot)))
			})
		})
	}
}
