package scheduler_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestRestartLooksUpValidatorsOnlyWithoutAValidCache(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		path := filepath.Join(f.config.DataDir, "validators.cache")
		for run, expectedCount := range []uint64{1, 1, 2, 2} {
			if run == 2 {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				content[len(content)-10] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			f.startScheduler()
			f.sleepUntil(startSlot+2*duty.Slot(run+1), 0)
			if count := f.countRequests(beacontest.EndpointValidators); count != expectedCount {
				t.Errorf("%d lookups after run %d, expected %d", count, run, expectedCount)
			}
			f.stopScheduler()
		}
		f.assertFired(startSlot, startSlot+7, duty.Proposer, duty.Attester)
	})
}

func TestRestartFindsChangesSinceTheCacheWasWritten(t *testing.T) {
	configure := func(c *beacontest.Config) {
		c.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{
			200: {DepositEpoch: 11, ActivationEpoch: 16, ExitEpoch: duty.FarFutureEpoch},
			201: {ExitEpoch: 17},
		}
	}
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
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
		if counts, expected := f.scheduler.GetStatus().Validators, (duty.ValidatorCounts{Total: 640, Active: 639, Exited: 1}); counts != expected {
			t.Errorf("counts %+v, expected %+v", counts, expected)
		}
	})
}

func TestRecoveredRecordWaitsForValidatorsThatTheCacheLacks(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) { c.LatencyP50 = 0 }, func(t *testing.T, f *fixture) {
		all := f.config.Validators
		f.config.Validators = all[:100]
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		_, err := f.scheduler.SetValidators(all)
		require.NoError(t, err)
		f.sleepUntil(startSlot+5, 700*time.Millisecond)
		f.stopScheduler()
		paths, err := filepath.Glob(filepath.Join(f.config.DataDir, "*.outcomes"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultHang, Endpoint: beacontest.EndpointValidators, End: f.getElapsed() + 300*time.Millisecond}))
		f.config.Validators, f.deliveries = all, nil
		f.startScheduler()
		f.sleepUntil(startSlot+6, 0)
		f.assertFired(startSlot+5, startSlot+5, duty.SyncMessage)
	})
}
