package beacontest

import (
	"errors"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/bounds"
)

const (
	maxValidatorCount = 1 << 32
	// maxSparseSlotCount bounds the linear search for a block.
	maxSparseSlotCount = 1 << 16
)

// ChainConfig defines a chain. Processes with equal configurations compute equal blocks and duties.
// Start from NewChainConfig: a zero fork epoch means that the fork is active from genesis.
// The YAML keys are those of the section chain in a scenario of dutysim.
type ChainConfig struct {
	Seed          uint64        `json:"seed" yaml:"-"`
	GenesisTime   time.Time     `json:"genesis_time" yaml:"-"` // A whole second, as in the Beacon API.
	SlotDuration  time.Duration `json:"slot_duration_ns" yaml:"slot_duration" range:"1ms to inf"`
	SlotsPerEpoch uint64        `json:"slots_per_epoch" yaml:"slots_per_epoch" range:"1 to inf"`

	// ValidatorCount is the size of the registry: indices run from 0 to ValidatorCount-1.
	ValidatorCount uint64 `json:"validator_count" yaml:"-"`
	// Lifecycles lists the validators that are not active in every epoch.
	Lifecycles map[duty.ValidatorIndex]Lifecycle `json:"lifecycles,omitempty" yaml:"lifecycles,omitempty"`

	AltairEpoch duty.Epoch `json:"altair_epoch" yaml:"altair_epoch"`
	FuluEpoch   duty.Epoch `json:"fulu_epoch" yaml:"fulu_epoch"`
	GloasEpoch  duty.Epoch `json:"gloas_epoch" yaml:"gloas_epoch"`
	// From ShortSlotEpoch on, slots last ShortSlotDuration, unless that is zero. This is the fork of EIP-8198.
	ShortSlotEpoch    duty.Epoch    `json:"short_slot_epoch,omitempty" yaml:"short_slot_epoch,omitempty"`
	ShortSlotDuration time.Duration `json:"short_slot_duration_ns,omitempty" yaml:"short_slot_duration,omitempty"`

	EpochsPerSyncPeriod  uint64 `json:"epochs_per_sync_period" yaml:"epochs_per_sync_period" range:"1 to inf"`
	SyncCommitteeSize    uint64 `json:"sync_committee_size" yaml:"sync_committee_size"`
	PayloadCommitteeSize uint64 `json:"payload_committee_size" yaml:"payload_committee_size"`

	EmptySlotProbability float64 `json:"empty_slot_probability" yaml:"empty_slot_probability" range:"0 to 0.999"`
	// LateBlockProbability is the share of blocks that arrive 0.4 to 1.1 slots after their slot's start
	// instead of 0.12 to 0.3 slots after it.
	LateBlockProbability float64 `json:"late_block_probability" yaml:"late_block_probability" range:"0 to 1"`
	// Reorgs may be listed in any order.
	Reorgs  []Reorg  `json:"reorgs,omitempty" yaml:"-"`
	Periods []Period `json:"periods,omitempty" yaml:"-"`
	// LostVotes lists the votes that no block has.
	LostVotes []LostVote `json:"lost_votes,omitempty" yaml:"-"`
}

// Reorg changes the canonical branch. A deep one reverts a justified checkpoint.
type Reorg struct {
	At time.Duration `json:"at_ns"`
	// Depth is the number of slots to replace, counted back from the head's slot. The genesis block always stays.
	Depth uint64 `json:"depth,omitempty"`
	// LowerHead makes the new head's slot lower than the old head's.
	LowerHead bool `json:"lower_head,omitempty"`
	// Revert returns to the branch that the previous reorg orphaned. It excludes Depth and LowerHead.
	Revert bool `json:"revert,omitempty"`
}

// Period is a time of low participation on the canonical branches, in slots [StartSlot, EndSlot).
type Period struct {
	StartSlot duty.Slot `json:"start_slot"`
	EndSlot   duty.Slot `json:"end_slot"`
	// BlockInterval leaves a block only in every BlockInterval-th slot. Zero leaves none.
	BlockInterval uint64 `json:"block_interval,omitempty"`
	// Unjustified prevents the justification of each epoch that overlaps the period.
	Unjustified bool `json:"unjustified,omitempty"`
}

// NewChainConfig returns mainnet's parameters, with Altair and Fulu active from genesis and Gloas unscheduled.
func NewChainConfig(seed uint64, genesisTime time.Time, validatorCount uint64) ChainConfig {
	return ChainConfig{
		Seed: seed, GenesisTime: genesisTime, ValidatorCount: validatorCount, SlotDuration: 12 * time.Second,
		SlotsPerEpoch: 32,
		GloasEpoch:    duty.FarFutureEpoch, EpochsPerSyncPeriod: 256, SyncCommitteeSize: 512, PayloadCommitteeSize: 512,
	}
}

// GetSlotDuration returns the duration of slot.
func (c *ChainConfig) GetSlotDuration(slot duty.Slot) time.Duration {
	if c.ShortSlotDuration == 0 || duty.Epoch(uint64(slot)/c.SlotsPerEpoch) < c.ShortSlotEpoch {
		return c.SlotDuration
	}
	return c.ShortSlotDuration
}

// GetSlotStart returns the time from genesis to the start of slot.
func (c *ChainConfig) GetSlotStart(slot duty.Slot) time.Duration {
	duration := c.GetSlotDuration(slot)
	return time.Duration(slot)*duration + c.computeShift(duration)
}

// GetSlot returns the slot in progress at a time since genesis, which must not be negative.
func (c *ChainConfig) GetSlot(at time.Duration) duty.Slot {
	duration := c.GetSlotDuration(duty.Slot(at / c.SlotDuration))
	return duty.Slot((at - c.computeShift(duration)) / duration)
}

// computeShift returns how much longer the slots before ShortSlotEpoch last than as many of duration.
func (c *ChainConfig) computeShift(duration time.Duration) time.Duration {
	return time.Duration(uint64(c.ShortSlotEpoch)*c.SlotsPerEpoch) * (c.SlotDuration - duration)
}

func (c *ChainConfig) validate() error {
	errs := []error{
		bounds.CheckFields(*c),
		bounds.CheckRange("validator_count", c.ValidatorCount, 1, maxValidatorCount),
		bounds.CheckCondition(c.GenesisTime.Unix() >= 0 && c.GenesisTime.Nanosecond() == 0,
			"genesis_time %s is not a whole second since the Unix epoch", c.GenesisTime),
		bounds.CheckCondition(c.SlotDuration%time.Millisecond == 0, "slot_duration %s is not a multiple of 1ms",
			c.SlotDuration),
		bounds.CheckRange("short_slot_duration", c.ShortSlotDuration, 0, max(c.SlotDuration-1, 0)),
		bounds.CheckCondition(c.ShortSlotDuration%time.Millisecond == 0,
			"short_slot_duration %s is not a multiple of 1ms", c.ShortSlotDuration),
		bounds.CheckCondition((c.ShortSlotEpoch == 0) == (c.ShortSlotDuration == 0),
			"short_slot_epoch is %d and short_slot_duration is %s, expected both or neither to be 0",
			c.ShortSlotEpoch, c.ShortSlotDuration),
		bounds.CheckCondition(c.AltairEpoch <= c.FuluEpoch && c.FuluEpoch <= c.GloasEpoch,
			"altair_epoch %d, fulu_epoch %d and gloas_epoch %d are not in ascending order",
			c.AltairEpoch, c.FuluEpoch, c.GloasEpoch),
	}
	for index, period := range c.Periods {
		errs = append(errs,
			bounds.CheckCondition(period.StartSlot < period.EndSlot &&
				(period.BlockInterval == 1 || period.EndSlot-period.StartSlot <= maxSparseSlotCount),
				"periods[%d]: slots [%d, %d) are empty, or sparse for over %d slots",
				index, period.StartSlot, period.EndSlot, maxSparseSlotCount))
	}
	for index, lifecycle := range c.Lifecycles {
		errs = append(errs,
			bounds.CheckCondition(uint64(index) < c.ValidatorCount && lifecycle.DepositEpoch <= lifecycle.ActivationEpoch &&
				lifecycle.ActivationEpoch <= lifecycle.ExitEpoch,
				"lifecycle of validator %d is %+v, expected ascending epochs and an index below validator_count %d",
				index, lifecycle, c.ValidatorCount))
	}
	return errors.Join(errs...)
}
