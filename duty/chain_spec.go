package duty

import "time"

// ChainSpec holds the chain parameters that scheduling depends on.
type ChainSpec struct {
	GenesisTime                  time.Time     `json:"genesis_time"`
	GenesisValidatorsRoot        Root          `json:"genesis_validators_root"`
	SlotDuration                 time.Duration `json:"slot_duration_ns"`
	SlotsPerEpoch                uint64        `json:"slots_per_epoch,string"`
	EpochsPerSyncCommitteePeriod uint64        `json:"epochs_per_sync_committee_period,string"`
	// A fork that is not scheduled has FarFutureEpoch.
	AltairForkEpoch Epoch `json:"altair_fork_epoch"`
	FuluForkEpoch   Epoch `json:"fulu_fork_epoch"`
	GloasForkEpoch  Epoch `json:"gloas_fork_epoch"`
	// SlotDurationChangeEpoch is the first epoch with another slot duration, or zero. Nothing fires from then on.
	SlotDurationChangeEpoch Epoch `json:"-"`
	// Offsets and GloasOffsets are each type's offset into its slot, before and from the Gloas fork.
	Offsets      [TypeCount]time.Duration `json:"offsets_ns"`
	GloasOffsets [TypeCount]time.Duration `json:"gloas_offsets_ns"`
}

// SlotStart returns the instant at which slot starts, which is also the end of the previous slot.
func (s *ChainSpec) SlotStart(slot Slot) time.Time {
	return s.GenesisTime.Add(time.Duration(slot) * s.SlotDuration)
}

// EpochStart returns the instant at which the first slot of epoch starts.
func (s *ChainSpec) EpochStart(epoch Epoch) time.Time { return s.SlotStart(s.FirstSlot(epoch)) }

// SlotAt returns the slot that contains instant, or slot 0 before genesis.
func (s *ChainSpec) SlotAt(instant time.Time) Slot {
	return Slot(max(instant.Sub(s.GenesisTime), 0) / s.SlotDuration)
}

// EpochOf returns the epoch that contains slot.
func (s *ChainSpec) EpochOf(slot Slot) Epoch { return Epoch(uint64(slot) / s.SlotsPerEpoch) }

// FirstSlot returns the first slot of epoch.
func (s *ChainSpec) FirstSlot(epoch Epoch) Slot { return Slot(uint64(epoch) * s.SlotsPerEpoch) }

// Offset returns how far into a slot of epoch a duty of dutyType is due.
func (s *ChainSpec) Offset(dutyType Type, epoch Epoch) time.Duration {
	if epoch >= s.GloasForkEpoch {
		return s.GloasOffsets[dutyType]
	}
	return s.Offsets[dutyType]
}
