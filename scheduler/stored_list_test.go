package scheduler_test

import (
	"os"
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestRestartLooksUpValidatorsOnlyWithoutAnIntactList(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.lossBudget = dutiesPerSlot + 3*attestersPerSlot // The fence blocks them.
		for run, expectedCount := range []uint64{1, 1, 2, 2} {
			if run == 2 {
				paths, err := filepath.Glob(filepath.Join(f.config.DataDir, "*.list"))
				require.NoError(t, err)
				for _, path := range paths {
					content, err := os.ReadFile(path)
					require.NoError(t, err)
					content[len(content)-10] ^= 1
					require.NoError(t, os.WriteFile(path, content, 0o600))
				}
			}
			f.startScheduler()
			f.sleepUntil(startSlot+2*duty.Slot(run+1), 0)
			if count := f.countRequests(beacontest.EndpointValidators); count != expectedCount {
				t.Errorf("%d lookups after run %d, expected %d", count, run, expectedCount)
			}
			f.stopScheduler()
		}
		// Without its list, the node cannot tell which validators are new, so it fences all.
		f.assertFired(startSlot, startSlot+3, duty.Proposer, duty.Attester)
		f.assertMissed(duty.Attester, startSlot+7, duty.ReasonHistoryUnknown, false)
		f.assertFired(startSlot+5, startSlot+7, duty.Proposer)
	})
}

func TestRestartFindsChangesSinceTheListWasStored(t *testing.T) {
	configure := func(c *beacontest.Config) {
		c.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{
			200: {DepositEpoch: 11, ActivationEpoch: 16, ExitEpoch: duty.FarFutureEpoch},
			201: {ExitEpoch: 17},
		}
	}
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.lossBudget = 26 // The first list lacks 240 validators.
		all := f.config.Validators
		f.config.Validators = all[:400]
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		f.sleepUntil(18*32+4, 0)
		f.config.Validators = all
		f.startScheduler()
		f.sleepUntil(20*32, 0)
		// The added validators are fenced for their first duties, and for the attestations of that epoch.
		f.assertFired(18*32+5, 20*32-1, duty.Proposer, duty.Aggregator)
		f.assertFired(19*32, 20*32-1, duty.Attester)
		counts, expected := f.scheduler.GetStatus().Validators, (duty.ValidatorCounts{Total: 640, Active: 639, Exited: 1})
		if counts != expected {
			t.Errorf("counts %+v, expected %+v", counts, expected)
		}
	})
}
