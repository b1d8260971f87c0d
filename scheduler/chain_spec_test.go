package scheduler_test

import (
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestFirstStartAdoptsAForkThatOnlyThePreferredUpstreamLacks(t *testing.T) {
	const forkEpoch duty.Epoch = 20
	runWithFixture(t, 3, func(c *beacontest.Config) { c.Chain.GloasEpoch = forkEpoch }, func(t *testing.T, f *fixture) {
		outdatedChain := f.getChain().GetConfig()
		outdatedChain.GloasEpoch = duty.FarFutureEpoch
		outdatedNode, err := beacontest.New(beacontest.Config{Chain: outdatedChain})
		require.NoError(t, err)
		f.config.HTTPClient.Transport.(beacontest.Transport)["beacon0.test"] = outdatedNode
		f.startScheduler()
		// The first spec is checked, because a later spec request would correct it.
		spec, isKnown := f.scheduler.GetChainSpec()
		for version := uint64(0); !isKnown; spec, isKnown = f.scheduler.GetChainSpec() {
			version, err = f.scheduler.WaitForChange(t.Context(), version)
			require.NoError(t, err)
		}
		if spec.GloasForkEpoch != forkEpoch {
			t.Errorf("GloasForkEpoch is %d, expected %d", spec.GloasForkEpoch, forkEpoch)
		}
	})
}
