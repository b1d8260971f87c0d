package scheduler_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/test/require"
)

func TestFirstStartAdoptsAForkThatThePreferredUpstreamLacks(t *testing.T) {
	const forkEpoch duty.Epoch = 20
	runWithFixture(t, 2, func(c *beaconnode.Config) { c.Chain.GloasEpoch = forkEpoch }, func(t *testing.T, f *fixture) {
		outdatedChain := f.getChain().GetConfig()
		outdatedChain.GloasEpoch = duty.FarFutureEpoch
		outdatedNode, err := beaconnode.New(beaconnode.Config{Chain: outdatedChain})
		require.NoError(t, err)
		f.config.HTTPClient.Transport.(beaconnode.Transport)["beacon0.test"] = outdatedNode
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
