package scheduler_test

import (
	"errors"
	"strings"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestNetworkOverridesAMajorityOfAnotherChain(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		for _, node := range f.nodes[:2] {
			require.NoError(t, node.AddFault(beacontest.Fault{Kind: beacontest.FaultOtherChain}))
		}
		f.config.Network = f.getChain().GetSpec().GenesisValidatorsRoot.String()
		f.startScheduler()
		f.sleepUntil(startSlot+6, 0)
		f.assertFired(startSlot+2, startSlot+5, defaultTypes...)
		if state := f.scheduler.GetStatus().Upstreams[0].State; state != duty.UpstreamOtherChain {
			t.Errorf("the first upstream is %s, expected %s", state, duty.UpstreamOtherChain)
		}
	})
}

func TestNamedNetworkRefusesUpstreamsOfAnotherChain(t *testing.T) {
	for name, expected := range map[string]string{
		"Mainnet": "1bfe95 and genesis time 1606824023 (32 slots of 12s",
		"hoodi":   "99cb5f and genesis time 1742213400 (32 slots of 12s",
		"sepolia": "9b8078 and genesis time 1655733600 (32 slots of 12s",
		"gnosis":  "bb9d47 and genesis time 1638993340 (16 slots of 5s",
	} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.config.Network = name
			s, err := scheduler.New(f.config)
			require.NoError(t, err)
			if err := s.Run(t.Context()); !errors.Is(err, scheduler.ErrWrongChain) || !strings.Contains(err.Error(), expected) {
				t.Errorf("Run() error = %v, expected ErrWrongChain with %q", err, expected)
			}
		})
	}
}
