package beacontest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// Chain is a block tree with the history of its canonical branch. It stores nothing per slot or per validator, so a
// test can start at any slot. It is immutable and safe for concurrent use.
type Chain struct {
	config ChainConfig
	// canonical[i] is the canonical branch after the first i elements of config.Reorgs.
	canonical []*branch
}

// NewChain validates config and returns its chain.
func NewChain(config ChainConfig) (*Chain, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.GenesisTime = config.GenesisTime.Round(0)
	config.Reorgs = slices.Clone(config.Reorgs)
	slices.SortStableFunc(config.Reorgs, func(a, b Reorg) int { return cmp.Compare(a.At, b.At) })
	c := &Chain{
		config:    config,
		canonical: []*branch{{id: computeHash(domainBranch, config.Seed), emptyProbability: config.EmptySlotProbability}},
	}
	for _, reorg := range config.Reorgs {
		next, err := c.selectBranch(reorg)
		if err != nil {
			return nil, fmt.Errorf("reorg at %s after genesis: %w", reorg.At, err)
		}
		c.canonical = append(c.canonical, next)
	}
	return c, nil
}

// GetConfig returns the configuration, with Reorgs sorted by time. The caller must not modify its slices or map.
func (c *Chain) GetConfig() ChainConfig { return c.config }

// GetGenesisValidatorsRoot returns the chain's identity, which depends only on the seed.
func (c *Chain) GetGenesisValidatorsRoot() duty.Root {
	hash := computeHash(domainIdentity, c.config.Seed)
	return encodeRoot(hash, mixBits(hash), mixBits(^hash), 0)
}

// GetSpec returns what a scheduler should derive from the genesis and spec endpoints.
func (c *Chain) GetSpec() *duty.ChainSpec {
	config := &c.config
	spec := &duty.ChainSpec{
		GenesisTime: config.GenesisTime, GenesisValidatorsRoot: c.GetGenesisValidatorsRoot(),
		SlotDuration: config.SlotDuration, SlotsPerEpoch: config.SlotsPerEpoch,
		EpochsPerSyncCommitteePeriod: config.EpochsPerSyncPeriod,
		AltairForkEpoch:              config.AltairEpoch, FuluForkEpoch: config.FuluEpoch, GloasForkEpoch: config.GloasEpoch,
	}
	for dutyType, due := range dueBasisPoints {
		spec.Offsets[dutyType] = c.convertBasisPoints(due.beforeGloas, 0)
		spec.GloasOffsets[dutyType] = c.convertBasisPoints(due.gloas, 0)
	}
	if config.ShortSlotDuration != 0 {
		spec.SlotSchedule = duty.SlotSchedule{
			{SlotDuration: config.SlotDuration}, {Epoch: config.ShortSlotEpoch, SlotDuration: config.ShortSlotDuration},
		}
	}
	return spec
}

// GetTime converts a time since genesis to an instant.
func (c *Chain) GetTime(at time.Duration) time.Time { return c.config.GenesisTime.Add(at) }

// GetElapsed converts an instant to the time since genesis.
func (c *Chain) GetElapsed(instant time.Time) time.Duration { return instant.Sub(c.config.GenesisTime) }

// GetSlot returns the slot in progress at time at, or 0 before genesis.
func (c *Chain) GetSlot(at time.Duration) duty.Slot {
	return c.config.GetSlot(max(at, 0))
}

// GetSlotStart returns the time at which slot starts.
func (c *Chain) GetSlotStart(slot duty.Slot) time.Duration {
	return c.config.GetSlotStart(slot)
}

// GetEpoch returns the epoch of slot.
func (c *Chain) GetEpoch(slot duty.Slot) duty.Epoch {
	return duty.Epoch(uint64(slot) / c.config.SlotsPerEpoch)
}

// GetFirstSlot returns the first slot of epoch.
func (c *Chain) GetFirstSlot(epoch duty.Epoch) duty.Slot {
	return duty.Slot(uint64(epoch) * c.config.SlotsPerEpoch)
}

// GetOffset returns the offset into the slot at which dutyType is due in epoch, rounded to milliseconds.
func (c *Chain) GetOffset(dutyType duty.Type, epoch duty.Epoch) time.Duration {
	if epoch >= c.config.GloasEpoch {
		return c.convertBasisPoints(dueBasisPoints[dutyType].gloas, epoch)
	}
	return c.convertBasisPoints(dueBasisPoints[dutyType].beforeGloas, epoch)
}

// GetDueTime returns the ideal instant of dutyType in slot.
func (c *Chain) GetDueTime(dutyType duty.Type, slot duty.Slot) time.Duration {
	return c.GetSlotStart(slot) + c.GetOffset(dutyType, c.GetEpoch(slot))
}

func (c *Chain) convertBasisPoints(basisPoints int64, epoch duty.Epoch) time.Duration {
	slotDuration := c.config.GetSlotDuration(c.GetFirstSlot(epoch))
	return time.Duration((basisPoints*slotDuration.Milliseconds()+5000)/10000) * time.Millisecond
}

// dueBasisPoints holds the consensus specification's offsets, in 1/10,000 of a slot, and the prefixes of their keys.
var dueBasisPoints = [duty.TypeCount]struct {
	keyPrefix          string
	beforeGloas, gloas int64
}{
	duty.Attester:         {"ATTESTATION", 3333, 2500},
	duty.Aggregator:       {"AGGREGATE", 6667, 5000},
	duty.SyncMessage:      {"SYNC_MESSAGE", 3333, 2500},
	duty.SyncContribution: {"CONTRIBUTION", 6667, 5000},
	duty.PayloadAttester:  {"PAYLOAD_ATTESTATION", 7500, 7500},
}
