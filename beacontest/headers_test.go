package beacontest_test

import (
	"errors"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/upstream"
)

func TestHeaderByRootServesImportedBlocksUntilFinalization(t *testing.T) {
	config := newConfig()
	config.Chain.EmptySlotProbability = 0
	config.Chain.Reorgs = []beacontest.Reorg{{At: 110 * slotDuration, Depth: 3}}
	config.Faults = []beacontest.Fault{
		{Kind: beacontest.FaultMinorityFork, Start: 120 * slotDuration, End: 125 * slotDuration, Depth: 2},
		{
			Kind: beacontest.FaultError, Start: 130 * slotDuration, End: 131 * slotDuration,
			Endpoint: beacontest.EndpointHeaderByRoot, StatusCode: 404,
		},
	}
	node := newNode(t, config)
	getHead := func(slot time.Duration) beacontest.Block { return node.GetState(slot * slotDuration).ImportedHead }
	orphan, forked, canonical := getHead(109), getHead(123), node.GetChain().GetHead(123*slotDuration)
	for name, test := range map[string]struct {
		block    beacontest.Block
		slot     time.Duration
		isServed bool
	}{
		"block before its import":       {orphan, 105, false},
		"head":                          {orphan, 109, true},
		"orphan":                        {orphan, 112, true},
		"orphan after finalization":     {orphan, 230, false},
		"canonical block during a fork": {canonical, 124, false},
		"canonical block after a fork":  {canonical, 126, true},
		"block of an ended fork":        {forked, 126, true},
		"refused route":                 {canonical, 130, false},
		"finalized block":               {canonical, 230, true},
	} {
		client := node.NewClientWithClock(&manualClock{test.slot * slotDuration}).(upstream.HeaderProvider)
		header, err := client.GetHeader(t.Context(), test.block.Root)
		isServed := header.Root == test.block.Root && header.ParentRoot == node.GetChain().GetParent(test.block).Root
		if isServed != test.isServed || errors.Is(err, upstream.ErrUnsupported) == test.isServed {
			t.Errorf("%s: header %+v, error %v, expected isServed %t", name, header, err, test.isServed)
		}
	}
}
