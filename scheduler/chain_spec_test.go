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
		if _, isKnown := f.scheduler.GetChainSpec(); isKnown {
			t.Error("GetChainSpec returned a spec before both upstreams answered")
		}
		f.sleepUntil(boundarySlot+1, 0)
		if spec, isKnown := f.scheduler.GetChainSpec(); !isKnown || spec.GloasForkEpoch != forkEpoch {
			t.Errorf("GloasForkEpoch is %d (known: %t), expected %d", spec.GloasForkEpoch, isKnown, forkEpoch)
		}
	})
}
