package core_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/internal/record/stored"
)

// The actor stores the sets of an ended epoch after those of the machine. Before Fulu, the proposers of epoch 10 and
// the attesters of epoch 11 depend on one root.
func TestSetOfAnEndedEpochRestoresNoReplacedRoot(t *testing.T) {
	for name, test := range map[string]struct{ command, expected string }{
		"refetched":     {"release", "352=b319"},
		"not refetched": {"hold duties", "none"},
	} {
		t.Run(name, func(*testing.T) {
			h := &host{}
			h.runLines("init 1 fulu=never attester-offset=8s", "import 351 0:a")
			endedSets := slices.DeleteFunc(slices.Clone(h.state.Sets), func(set stored.Set) bool { return set.Epoch != 10 })
			h.runLines("import 352 0:a", test.command, "reorg 0 b352", "head 0 b352", "advance 3s")
			h.state.Sets = slices.Concat(h.state.Sets, endedSets)
			h.runLines("reject 0 all", "start stored", "reset", "advance 352+11s", "expect-fired attester "+test.expected)
		})
	}
}
