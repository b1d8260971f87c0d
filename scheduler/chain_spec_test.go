package scheduler_test

import (
	"net/http"
	"sync/atomic"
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
		f.sleepUntil(startSlot+1, 0)
		spec, _ := f.scheduler.GetChainSpec()
		if spec.GloasForkEpoch != forkEpoch {
			t.Errorf("GloasForkEpoch is %d, expected %d", spec.GloasForkEpoch, forkEpoch)
		}
	})
}

func TestUpstreamThatReadsOnlyTheFirstTopicsParameterSendsBothTopics(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		var topics atomic.Value
		f.addProxy(func(request *http.Request, _ []byte) *http.Response {
			if first := request.URL.Query().Get("topics"); first != "" {
				topics.Store(first)
				request.URL.RawQuery = "topics=" + first
			}
			return nil
		})
		f.startScheduler()
		if f.sleepUntil(startSlot+20, 0); topics.Load() != "chain_reorg,head" {
			t.Errorf("the upstream sends the topics %q, expected chain_reorg and head", topics.Load())
		}
	})
}
