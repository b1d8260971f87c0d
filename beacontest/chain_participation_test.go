package beacontest_test

import (
	"math/bits"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

func TestSyncAggregateShowsTheCanonicalHeadOfThePreviousSlot(t *testing.T) {
	config := beacontest.NewChainConfig(1, genesisTime, 1024)
	config.Reorgs = []beacontest.Reorg{{At: 100*slotDuration + slotDuration/2, Depth: 10}}
	config.Periods = []beacontest.Period{{StartSlot: 110, EndSlot: 120, BlockInterval: 4}}
	chain, err := beacontest.NewChain(config)
	require.NoError(t, err)
	node, err := beacontest.NewNode(chain, beacontest.NodeConfig{
		Faults: []beacontest.Fault{{Kind: beacontest.FaultMinorityFork, Start: 130 * slotDuration}},
	})
	require.NoError(t, err)
	for slot, expected := range map[duty.Slot]struct{ minCount, maxCount int }{
		99: {512, 512}, 101: {0, 230}, 102: {512, 512}, 113: {128, 128}, 129: {512, 512}, 132: {0, 154},
	} {
		client := node.NewClientWithClock(&manualClock{chain.GetSlotStart(slot) + slotDuration/3})
		header, err := client.GetHeadHeader(t.Context())
		require.NoError(t, err)
		committeeBits, err := client.(upstream.SyncAggregateProvider).GetSyncCommitteeBits(t.Context(), header.Root)
		require.NoError(t, err)
		count := 0
		for _, octet := range committeeBits {
			count += bits.OnesCount8(octet)
		}
		if count < expected.minCount || count > expected.maxCount {
			t.Errorf("the block of slot %d has %d sync messages, expected %+v", slot, count, expected)
		}
	}
}
