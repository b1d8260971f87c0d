package chain

import (
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
)

const maxValidatorCount = 1 << 32

// Config defines a chain. Processes with equal configurations compute equal blocks and duties.
// Start from NewConfig: a zero fork epoch means that the fork is active from genesis.
type Config struct {
	Seed          uint64        `json:"seed"`
	GenesisTime   time.Time     `json:"genesis_time"` // A whole second, as in the Beacon API.
	SlotDuration  time.Duration `json:"slot_duration_ns"`
	SlotsPerEpoch uint64        `json:"slots_per_epoch"`

	// ValidatorCount is the size of the registry: indices run from 0 to ValidatorCount-1.
	ValidatorCount uint64 `json:"validator_count"`
	// Lifecycles lists the validators that are not active in every epoch.
	Lifecycles map[duty.ValidatorIndex]Lifecycle `json:"lifecycles,omitempty"`

	AltairEpoch duty.Epoch `json:"altair_epoch"`
	FuluEpoch   duty.Epoch `json:"fulu_epoch"`
	GloasEpoch  duty.Epoch `json:"gloas_epoch"`

	EpochsPerSyncPeriod  uint64 `json:"epochs_per_sync_period"`
	SyncCommitteeSize    uint64 `json:"sync_committee_size"`
	PayloadCommitteeSize uint64 `json:"payload_committee_size"`

	EmptySlotProbability float64 `json:"empty_slot_probability"`
	// LateBlockProbability is the share of blocks that arrive 0.4 to 1.1 slots after their slot's start
	// instead of 0.12 to 0.3 slots after it.
	LateBlockProbability float64 `json:"late_block_probability"`
	// Reorgs may be listed in any order.
	Reorgs []Reorg `json:"reorgs,omitempty"`
}

// NewConfig returns mainnet's parameters, with Altair and Fulu active from genesis and Gloas unscheduled.
func NewConfig(seed uint64, genesisTime time.Time, validatorCount uint64) Config {
	return Config{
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

func (c *Config) validate() error {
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
