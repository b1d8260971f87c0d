package beacontest_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

var genesisTime = time.Unix(1_600_000_000, 0)

func newChain(t rapid.TB, config beacontest.ChainConfig) *beacontest.Chain {
	t.Helper()
	c, err := beacontest.NewChain(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func addReorg(t rapid.TB, c *beacontest.Chain, reorg beacontest.Reorg) *beacontest.Chain {
	t.Helper()
	c, err := c.AddReorg(reorg)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// drawChain returns a small chain and a time after its last reorg.
func drawChain(t *rapid.T) (*beacontest.Chain, time.Duration) {
	config := beacontest.NewChainConfig(rapid.Uint64().Draw(t, "seed"), genesisTime,
		rapid.Uint64Range(1, 70).Draw(t, "validator_count"))
	config.SlotsPerEpoch, config.EpochsPerSyncPeriod, config.SyncCommitteeSize, config.PayloadCommitteeSize = 4, 2, 8, 2
	config.EmptySlotProbability, config.LateBlockProbability = 0.3, 0.3
	config.AltairEpoch, config.FuluEpoch, config.GloasEpoch = 1, 2, 3
	config.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{0: {ActivationEpoch: 2, ExitEpoch: 5}}
	config.Periods = []beacontest.Period{
		{StartSlot: 9, EndSlot: 20, BlockInterval: rapid.Uint64Range(0, 5).Draw(t, "block_interval")},
	}
	var instant time.Duration
	for index := range rapid.IntRange(0, 6).Draw(t, "reorg_count") {
		instant += time.Duration(rapid.IntRange(0, 100).Draw(t, "gap_seconds")) * time.Second
		reorg := beacontest.Reorg{At: instant, Revert: true}
		if index == 0 || rapid.Bool().Draw(t, "creates_branch") {
			reorg = beacontest.Reorg{
				At: instant, Depth: rapid.Uint64Range(1, 12).Draw(t, "depth"), LowerHead: rapid.Bool().Draw(t, "lower_head"),
			}
		}
		config.Reorgs = append(config.Reorgs, reorg)
	}
	return newChain(t, config), instant + time.Duration(rapid.IntRange(1, 300).Draw(t, "tail_seconds"))*time.Second
}

func TestHeadChangesOnlyAtNextHeadTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, end := drawChain(t)
		for instant := time.Duration(0); instant < end; {
			head, next := c.GetHead(instant), c.GetNextHeadTime(instant)
			if next <= instant || c.GetHead(next-1).Root != head.Root || head.Slot > c.GetSlot(instant) {
				t.Fatalf("head of slot %d at %s is not the head until %s", head.Slot, instant, next)
			}
			isReorg := slices.ContainsFunc(c.GetConfig().Reorgs, func(reorg beacontest.Reorg) bool { return reorg.At == next })
			if child := c.GetHead(next); !isReorg && (child.Slot <= head.Slot || c.GetParent(child).Root != head.Root) {
				t.Fatalf("head of slot %d is not a child of the head of slot %d", child.Slot, head.Slot)
			}
			if found, ok := c.FindBlock(head.Root); !ok || found.Slot != head.Slot {
				t.Fatalf("FindBlock(%s) = slot %d, %t", head.Root, found.Slot, ok)
			}
			instant = next
		}
	})
}

func TestReorgChangesDependentRootAndRevertRestoresIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, instant := drawChain(t)
		instant += 10 * time.Minute
		epoch := c.GetEpoch(c.GetSlot(instant))
		forked := addReorg(t, c, beacontest.Reorg{At: instant, Depth: c.GetReorgDepth(duty.Attester, epoch, instant)})
		if forked.GetHead(instant-1).Root != c.GetHead(instant-1).Root {
			t.Fatal("reorg changed an earlier head")
		}
		if forked.GetCanonicalRoot(duty.Attester, epoch, instant) == c.GetCanonicalRoot(duty.Attester, epoch, instant) {
			t.Fatal("reorg kept the dependent root")
		}
		later := instant + time.Minute
		if addReorg(t, forked, beacontest.Reorg{At: later, Revert: true}).GetHead(later).Root != c.GetHead(later).Root {
			t.Fatal("revert did not restore the orphaned branch")
		}
	})
}

func TestReorgDepthAndHeadSlot(t *testing.T) {
	const slot = 16_000_000
	c := newChain(t, beacontest.NewChainConfig(1, genesisTime, 1_000_000))
	instant := c.GetSlotStart(slot) + 6*time.Second
	for lowerHead, expectedSlot := range map[bool]duty.Slot{false: slot, true: slot - 1} {
		head := addReorg(t, c, beacontest.Reorg{At: instant, Depth: 5, LowerHead: lowerHead}).GetHead(instant)
		if ancestor := c.GetCommonAncestor(head, c.GetHead(instant)); head.Slot != expectedSlot || ancestor.Slot != slot-5 {
			t.Errorf("LowerHead %t: head slot %d, ancestor slot %d", lowerHead, head.Slot, ancestor.Slot)
		}
	}
}

func TestMinorityForkDiffersFromCanonicalReorg(t *testing.T) {
	instant := time.Hour
	c := addReorg(t, newChain(t, beacontest.NewChainConfig(1, genesisTime, 64)), beacontest.Reorg{At: instant, Depth: 5})
	node, err := beacontest.NewNode(c,
		beacontest.NodeConfig{Faults: []beacontest.Fault{{Kind: beacontest.FaultMinorityFork, Start: instant, Depth: 5}}})
	require.NoError(t, err)
	if _, ok := c.FindBlock(node.GetState(instant).ImportedHead.Root); ok {
		t.Error("the minority head is on a canonical branch")
	}
}

func TestGetValidatorsAgreesWithIsAssigned(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, instant := drawChain(t)
		slot := c.GetSlot(instant)
		for dutyType := range duty.TypeCount {
			duties := c.GetDuties(dutyType, c.GetEpoch(slot), c.GetCanonicalRoot(dutyType, c.GetEpoch(slot), instant))
			var expected []duty.ValidatorIndex
			for index := range duty.ValidatorIndex(c.GetConfig().ValidatorCount + 2) {
				if duties.IsAssigned(slot, index) {
					expected = append(expected, index)
				}
			}
			if actual := slices.Sorted(duties.GetValidators(slot)); !slices.Equal(actual, expected) {
				t.Fatalf("%s: validators %v, expected %v", dutyType, actual, expected)
			}
		}
	})
}

func TestCommitteesPartitionTheValidators(t *testing.T) {
	const validatorCount = 40_001
	c := newChain(t, beacontest.NewChainConfig(1, genesisTime, validatorCount))
	duties, reorgedDuties := c.GetDuties(duty.Attester, 9, duty.Root{1}), c.GetDuties(duty.Attester, 9, duty.Root{2})
	type seat struct {
		Slot                       duty.Slot
		Index, Length, MemberIndex uint64
	}
	seen, memberCounts, movedCount := map[seat]bool{}, map[seat]uint64{}, 0
	for index := range duty.ValidatorIndex(validatorCount) {
		definition, ok := duties.GetCommittee(index)
		committee := seat{
			definition.Slot, definition.CommitteeIndex, definition.CommitteeLength, definition.ValidatorCommitteeIndex,
		}
		if !ok || seen[committee] || c.GetEpoch(committee.Slot) != 9 || committee.MemberIndex >= committee.Length {
			t.Fatalf("validator %d: invalid or duplicate committee %+v", index, committee)
		}
		if !reorgedDuties.IsAssigned(committee.Slot, index) {
			movedCount++
		}
		seen[committee] = true
		committee.MemberIndex = 0
		memberCounts[committee]++
	}
	for committee, memberCount := range memberCounts {
		if committee.Length != memberCount {
			t.Fatalf("committee %+v has %d members", committee, memberCount)
		}
	}
	if movedCount < 38_500 || movedCount > 39_000 {
		t.Errorf("another root moved %d attestations, expected about 31/32 of %d", movedCount, validatorCount)
	}
}

func TestForksSetDutyCountsRootsAndOffsets(t *testing.T) {
	config := beacontest.NewChainConfig(1, genesisTime, 32_000)
	config.SlotDuration, config.AltairEpoch, config.FuluEpoch, config.GloasEpoch = 2*time.Second, 2, 4, 6
	c := newChain(t, config)
	for _, expected := range []struct {
		dutyType              duty.Type
		epoch, dependentEpoch duty.Epoch
		offsetMs              int64
		validatorCount        int
	}{
		{duty.Proposer, 4, 4, 0, 1}, {duty.Proposer, 5, 4, 0, 1},
		{duty.Attester, 0, 0, 667, 1000}, {duty.Attester, 6, 5, 500, 1000},
		{duty.Aggregator, 5, 4, 1333, 1000}, {duty.Aggregator, 6, 5, 1000, 1000},
		{duty.SyncMessage, 1, 0, 667, 0}, {duty.SyncContribution, 2, 2, 1333, 512},
		{duty.PayloadAttester, 5, 4, 1500, 0}, {duty.PayloadAttester, 6, 6, 1500, 512},
		{duty.PayloadAttester, 7, 6, 1500, 512},
	} {
		actual := expected
		actual.dependentEpoch = c.GetDependentEpoch(actual.dutyType, actual.epoch)
		actual.offsetMs = c.GetOffset(actual.dutyType, actual.epoch).Milliseconds()
		actual.validatorCount = len(slices.Collect(c.GetDuties(actual.dutyType, actual.epoch,
			duty.Root{}).GetValidators(c.GetFirstSlot(actual.epoch))))
		if actual != expected {
			t.Errorf("actual %+v, expected %+v", actual, expected)
		}
	}
}

func TestValidatorAttestsOnlyWhileActive(t *testing.T) {
	config := beacontest.NewChainConfig(1, genesisTime, 8)
	config.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{
		3: {DepositEpoch: 1, ActivationEpoch: 2, ExitEpoch: 4},
	}
	c := newChain(t, config)
	for epoch, expected := range []bool{false, false, true, true, false} {
		if _, ok := c.GetDuties(duty.Attester, duty.Epoch(epoch), duty.Root{}).GetCommittee(3); ok != expected {
			t.Errorf("epoch %d: has duty = %t, expected %t", epoch, ok, expected)
		}
	}
}

func TestPublicKeyRoundTrip(t *testing.T) {
	key := beacontest.GetPublicKey(999_999)
	if index, ok := beacontest.GetValidatorIndex(key); !ok || index != 999_999 {
		t.Errorf("GetValidatorIndex = %d, %t", index, ok)
	}
	key[9]++
	if _, ok := beacontest.GetValidatorIndex(key); ok {
		t.Error("GetValidatorIndex accepted a modified key")
	}
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	for expected, modify := range map[string]func(*beacontest.ChainConfig){
		"genesis_time":           func(c *beacontest.ChainConfig) { c.GenesisTime = genesisTime.Add(1) },
		"slot_duration":          func(c *beacontest.ChainConfig) { c.SlotDuration = 0 },
		"slots_per_epoch":        func(c *beacontest.ChainConfig) { c.SlotsPerEpoch = 0 },
		"validator_count":        func(c *beacontest.ChainConfig) { c.ValidatorCount = 0 },
		"altair_epoch":           func(c *beacontest.ChainConfig) { c.AltairEpoch = 1 },
		"empty_slot_probability": func(c *beacontest.ChainConfig) { c.EmptySlotProbability = 1 },
		"validator 8": func(c *beacontest.ChainConfig) {
			c.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{8: {}}
		},
		"depth is 0":    func(c *beacontest.ChainConfig) { c.Reorgs = []beacontest.Reorg{{}} },
		"earlier reorg": func(c *beacontest.ChainConfig) { c.Reorgs = []beacontest.Reorg{{Revert: true}} },
	} {
		config := beacontest.NewChainConfig(1, genesisTime, 8)
		modify(&config)
		if _, err := beacontest.NewChain(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v does not contain %q", err, expected)
		}
	}
}

func TestJustificationFollowsTheBlockTree(t *testing.T) {
	const slotDuration = 12 * time.Second
	forkAt := func(slot time.Duration) []beacontest.Fault {
		return []beacontest.Fault{{Kind: beacontest.FaultMinorityFork, Start: slot * slotDuration, Depth: 1}}
	}
	for name, test := range map[string]struct {
		periods                        []beacontest.Period
		faults                         []beacontest.Fault
		slot                           time.Duration
		justifiedEpoch, finalizedEpoch duty.Epoch
	}{
		"first block of an epoch": {slot: 128, justifiedEpoch: 3, finalizedEpoch: 2},
		"empty first slot": {
			periods: []beacontest.Period{{StartSlot: 128, EndSlot: 129}}, slot: 128, justifiedEpoch: 2, finalizedEpoch: 1,
		},
		"no block in a last third": {
			periods: []beacontest.Period{{StartSlot: 110, EndSlot: 128}}, slot: 128, justifiedEpoch: 2, finalizedEpoch: 1,
		},
		"low participation": {
			periods: []beacontest.Period{{StartSlot: 100, EndSlot: 1 << 40, BlockInterval: 1, Unjustified: true}}, slot: 1e7,
			justifiedEpoch: 2, finalizedEpoch: 1,
		},
		"participation returns": {
			periods: []beacontest.Period{{StartSlot: 100, EndSlot: 101, BlockInterval: 1, Unjustified: true}}, slot: 160,
			justifiedEpoch: 4, finalizedEpoch: 1,
		},
		"fork without votes":        {faults: forkAt(110), slot: 200, justifiedEpoch: 2, finalizedEpoch: 1},
		"fork with inherited votes": {faults: forkAt(125), slot: 200, justifiedEpoch: 3, finalizedEpoch: 2},
	} {
		config := beacontest.NewChainConfig(1, genesisTime, 64)
		config.Periods = test.periods
		c := newChain(t, config)
		node, err := beacontest.NewNode(c, beacontest.NodeConfig{Faults: test.faults})
		require.NoError(t, err)
		clock := &manualClock{now: test.slot*slotDuration + slotDuration/2}
		checkpoints, err := node.NewClientWithClock(clock).GetFinalityCheckpoints(t.Context())
		require.NoError(t, err)
		head := node.GetState(clock.now).ImportedHead
		justified := checkpoints.CurrentJustified
		if justified.Epoch != test.justifiedEpoch || c.GetJustifiedEpoch(head) != justified.Epoch ||
			justified.Root != c.GetAncestor(head, c.GetFirstSlot(justified.Epoch)).Root ||
			checkpoints.Finalized.Epoch != test.finalizedEpoch {
			t.Errorf("%s: %+v, expected justified epoch %d and finalized epoch %d",
				name, checkpoints, test.justifiedEpoch, test.finalizedEpoch)
		}
	}
}

func TestProposersAreTheSameUnderBothRoots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, instant := drawChain(t)
		head, epoch := c.GetHead(instant), c.GetEpoch(c.GetSlot(instant))
		if c.GetDuties(duty.Proposer, epoch, c.GetBoundaryRoot(head, epoch)) != c.GetDuties(duty.Proposer, epoch,
			c.GetDependentRoot(duty.Proposer, epoch, head)) {
			t.Fatalf("the proposers of epoch %d differ between the v1 root and the v2 root", epoch)
		}
	})
}
