package beacontest

import (
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	maxValidatorCount = 1 << 32
	// maxSparseSlotCount bounds the linear search for a block.
	maxSparseSlotCount = 1 << 16
)

// ChainConfig defines a chain. Processes with equal configurations compute equal blocks and duties.
// Start from NewChainConfig: a zero fork epoch means that the fork is active from genesis.
type ChainConfig struct {
	Seed          uint64        `json:"seed" yaml:"seed"`
	GenesisTime   time.Time     `json:"genesis_time" yaml:"genesis_time"` // A whole second, as in the Beacon API.
	SlotDuration  time.Duration `json:"slot_duration_ns" yaml:"slot_duration"`
	SlotsPerEpoch uint64        `json:"slots_per_epoch" yaml:"slots_per_epoch"`

	// ValidatorCount is the size of the registry: indices run from 0 to ValidatorCount-1.
	ValidatorCount uint64 `json:"validator_count" yaml:"validator_count"`
	// Lifecycles lists the validators that are not active in every epoch.
	Lifecycles map[duty.ValidatorIndex]Lifecycle `json:"lifecycles,omitempty" yaml:"lifecycles,omitempty"`

	AltairEpoch duty.Epoch `json:"altair_epoch" yaml:"altair_epoch"`
	FuluEpoch   duty.Epoch `json:"fulu_epoch" yaml:"fulu_epoch"`
	GloasEpoch  duty.Epoch `json:"gloas_epoch" yaml:"gloas_epoch"`

	EpochsPerSyncPeriod  uint64 `json:"epochs_per_sync_period" yaml:"epochs_per_sync_period"`
	SyncCommitteeSize    uint64 `json:"sync_committee_size" yaml:"sync_committee_size"`
	PayloadCommitteeSize uint64 `json:"payload_committee_size" yaml:"payload_committee_size"`

	EmptySlotProbability float64 `json:"empty_slot_probability" yaml:"empty_slot_probability"`
	// LateBlockProbability is the share of blocks that arrive 0.4 to 1.1 slots after their slot's start
	// instead of 0.12 to 0.3 slots after it.
	LateBlockProbability float64 `json:"late_block_probability" yaml:"late_block_probability"`
	// Reorgs may be listed in any order.
	Reorgs  []Reorg  `json:"reorgs,omitempty" yaml:"reorgs,omitempty"`
	Periods []Period `json:"periods,omitempty" yaml:"periods,omitempty"`
}

// Reorg changes the canonical branch. A deep one reverts a justified checkpoint.
type Reorg struct {
	At time.Duration `json:"at_ns" yaml:"at"`
	// Depth is the number of slots to replace, counted back from the head's slot. The genesis block always stays.
	Depth uint64 `json:"depth,omitempty" yaml:"depth,omitempty"`
	// LowerHead makes the new head's slot lower than the old head's.
	LowerHead bool `json:"lower_head,omitempty" yaml:"lower_head,omitempty"`
	// Revert returns to the branch that the previous reorg orphaned. It excludes Depth and LowerHead.
	Revert bool `json:"revert,omitempty" yaml:"revert,omitempty"`
}

// Period is a time of low participation on the canonical branches, in slots [StartSlot, EndSlot).
type Period struct {
	StartSlot duty.Slot `json:"start_slot" yaml:"start_slot"`
	EndSlot   duty.Slot `json:"end_slot" yaml:"end_slot"`
	// BlockInterval leaves a block only in every BlockInterval-th slot. Zero leaves none.
	BlockInterval uint64 `json:"block_interval,omitempty" yaml:"block_interval,omitempty"`
	// Unjustified prevents the justification of each epoch that overlaps the period.
	Unjustified bool `json:"unjustified,omitempty" yaml:"unjustified,omitempty"`
}

// NewChainConfig returns mainnet's parameters, with Altair and Fulu active from genesis and Gloas unscheduled.
func NewChainConfig(seed uint64, genesisTime time.Time, validatorCount uint64) ChainConfig {
	return ChainConfig{
		Seed:                 seed,
		GenesisTime:          genesisTime,
		SlotDuration:         12 * time.Second,
		SlotsPerEpoch:        32,
		ValidatorCount:       validatorCount,
		GloasEpoch:           duty.FarFutureEpoch,
		EpochsPerSyncPeriod:  256,
		SyncCommitteeSize:    512,
		PayloadCommitteeSize: 512,
	}
}

func (c *ChainConfig) validate() error {
	switch {
	case c.GenesisTime.Unix() < 0 || c.GenesisTime.Nanosecond() != 0:
		return fmt.Errorf("genesis_time %s is not a whole second since the Unix epoch", c.GenesisTime.Format(time.RFC3339Nano))
	case c.SlotDuration <= 0 || c.SlotDuration%time.Millisecond != 0:
		return fmt.Errorf("slot_duration %s is not a positive multiple of 1ms", c.SlotDuration)
	case c.SlotsPerEpoch == 0:
		return errors.New("slots_per_epoch is 0, expected at least 1")
	case c.EpochsPerSyncPeriod == 0:
		return errors.New("epochs_per_sync_period is 0, expected at least 1")
	case c.ValidatorCount == 0 || c.ValidatorCount > maxValidatorCount:
		return fmt.Errorf("validator_count %d is outside [1, %d]", c.ValidatorCount, uint64(maxValidatorCount))
	case c.AltairEpoch > c.FuluEpoch || c.FuluEpoch > c.GloasEpoch:
		return fmt.Errorf("altair_epoch %d, fulu_epoch %d and gloas_epoch %d are not in ascending order", c.AltairEpoch, c.FuluEpoch, c.GloasEpoch)
	case !(c.EmptySlotProbability >= 0 && c.EmptySlotProbability < 1):
		return fmt.Errorf("empty_slot_probability %g is outside [0, 1)", c.EmptySlotProbability)
	case !(c.LateBlockProbability >= 0 && c.LateBlockProbability <= 1):
		return fmt.Errorf("late_block_probability %g is outside [0, 1]", c.LateBlockProbability)
	}
	for index, period := range c.Periods {
		if period.EndSlot <= period.StartSlot || period.BlockInterval != 1 && period.EndSlot-period.StartSlot > maxSparseSlotCount {
			return fmt.Errorf("periods[%d]: slots [%d, %d) are empty, or sparse for over %d slots", index, period.StartSlot, period.EndSlot, maxSparseSlotCount)
		}
	}
	for index, lifecycle := range c.Lifecycles {
		if uint64(index) >= c.ValidatorCount {
			return fmt.Errorf("lifecycle of validator %d: index is not below validator_count %d", index, c.ValidatorCount)
		}
		if lifecycle.DepositEpoch > lifecycle.ActivationEpoch || lifecycle.ActivationEpoch > lifecycle.ExitEpoch {
			return fmt.Errorf("lifecycle of validator %d: epochs %+v are not in ascending order", index, lifecycle)
		}
	}
	return nil
}
