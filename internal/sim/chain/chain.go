// Package chain is the simulator's ground truth: a block tree and the duties that follow from it.
// Everything is a pure function of the configuration. The package has no I/O and no clock, and it stores no
// per-slot or per-validator state, so a run can start at any slot.
package chain

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// Chain is a block tree with the history of its canonical branch. It is immutable and safe for concurrent use.
type Chain struct {
	config Config
	// canonical[i] is the canonical branch after the first i elements of config.Reorgs.
	canonical []*branch
}

// New validates config and returns its chain.
func New(config Config) (*Chain, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.GenesisTime = config.GenesisTime.Round(0)
	config.Reorgs = slices.Clone(config.Reorgs)
	slices.SortStableFunc(config.Reorgs, func(a, b Reorg) int { return a.Time.Compare(b.Time) })
	c := &Chain{config: config, canonical: []*branch{{id: computeHash(domainBranch, config.Seed)}}}
	for _, reorg := range config.Reorgs {
		next, err := c.selectBranch(reorg)
		if err != nil {
			return nil, fmt.Errorf("reorg at %s: %w", reorg.Time.Format(time.RFC3339Nano), err)
		}
		c.canonical = append(c.canonical, next)
	}
	return c, nil
}

// GetConfig returns the configuration, with Reorgs sorted by time. The caller must not modify its slice or map.
func (c *Chain) GetConfig() Config { return c.config }

// GetGenesisValidatorsRoot returns the chain's identity, which depends only on the seed.
func (c *Chain) GetGenesisValidatorsRoot() duty.Root {
	return encodeRoot(computeHash(domainIdentity, c.config.Seed), 0)
}

// GetSlot returns the slot in progress at instant, or 0 before genesis.
func (c *Chain) GetSlot(instant time.Time) duty.Slot {
	return duty.Slot(max(instant.Sub(c.config.GenesisTime), 0) / c.config.SlotDuration)
}

// GetSlotStart returns the true time at which slot starts.
func (c *Chain) GetSlotStart(slot duty.Slot) time.Time {
	return c.config.GenesisTime.Add(time.Duration(slot) * c.config.SlotDuration)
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
	basisPoints := GetDueBasisPoints(dutyType, epoch >= c.config.GloasEpoch)
	return time.Duration((basisPoints*c.config.SlotDuration.Milliseconds()+5000)/10000) * time.Millisecond
}

// GetDueTime returns the ideal instant of dutyType in slot.
func (c *Chain) GetDueTime(dutyType duty.Type, slot duty.Slot) time.Time {
	return c.GetSlotStart(slot).Add(c.GetOffset(dutyType, c.GetEpoch(slot)))
}

// GetDueBasisPoints returns the consensus specification's offset of dutyType, in 1/10,000 of a slot.
func GetDueBasisPoints(dutyType duty.Type, isGloas bool) int64 {
	if isGloas {
		return dueBasisPoints[dutyType].gloas
	}
	return dueBasisPoints[dutyType].beforeGloas
}

var dueBasisPoints = [duty.TypeCount]struct{ beforeGloas, gloas int64 }{
	duty.Attester:         {3333, 2500},
	duty.Aggregator:       {6667, 5000},
	duty.SyncMessage:      {3333, 2500},
	duty.SyncContribution: {6667, 5000},
	duty.PayloadAttester:  {7500, 7500},
}
