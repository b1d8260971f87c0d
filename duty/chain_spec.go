package duty

import (
	"encoding/json"
	"slices"
	"time"
)

// ChainSpec holds the chain parameters that scheduling depends on. Convert between slots and times only with its
// methods, because a fork can change the slot duration.
type ChainSpec struct {
	GenesisTime           time.Time `json:"genesis_time"`
	GenesisValidatorsRoot Root      `json:"genesis_validators_root"`
	// SlotDuration is that of the scheduler's current epoch, or of epoch 0 in the spec that an upstream reports.
	SlotDuration time.Duration `json:"slot_duration_ns"`
	// SlotSchedule is zero if the slot duration never changes.
	SlotSchedule                 SlotSchedule `json:"slot_schedule,omitzero"`
	SlotsPerEpoch                uint64       `json:"slots_per_epoch,string"`
	EpochsPerSyncCommitteePeriod uint64       `json:"epochs_per_sync_committee_period,string"`
	// A fork that is not scheduled has FarFutureEpoch.
	AltairForkEpoch Epoch `json:"altair_fork_epoch"`
	FuluForkEpoch   Epoch `json:"fulu_fork_epoch"`
	GloasForkEpoch  Epoch `json:"gloas_fork_epoch"`
	// Offsets and GloasOffsets are each type's offset, before and from the Gloas fork, into a slot of the duration of
	// epoch 0.
	Offsets      [TypeCount]time.Duration `json:"offsets_ns"`
	GloasOffsets [TypeCount]time.Duration `json:"gloas_offsets_ns"`
}

// SlotSchedule lists the slot durations from epoch 0 on, by increasing epoch. Unused elements are zero. It is an array,
// so that a ChainSpec is comparable.
type SlotSchedule [6]SlotScheduleEntry

// SlotScheduleEntry is the slot duration from Epoch on.
type SlotScheduleEntry struct {
	Epoch        Epoch         `json:"epoch"`
	SlotDuration time.Duration `json:"slot_duration_ns"`
}

// MarshalJSON omits the unused elements.
func (s SlotSchedule) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.DeleteFunc(s[:], func(entry SlotScheduleEntry) bool { return entry.SlotDuration == 0 }))
}

// ListStartedChanges returns the changes of the slot duration that take effect up to epoch.
func (s *SlotSchedule) ListStartedChanges(epoch Epoch) []SlotScheduleEntry {
	end := 1
	for end < len(s) && s[end].SlotDuration != 0 && s[end].Epoch <= epoch {
		end++
	}
	return s[1:end]
}

// GetSlotDuration returns the duration of the slots of epoch.
func (s *ChainSpec) GetSlotDuration(epoch Epoch) time.Duration {
	if s.SlotSchedule[0].SlotDuration == 0 {
		return s.SlotDuration
	}
	return s.SlotSchedule[len(s.SlotSchedule.ListStartedChanges(epoch))].SlotDuration
}

// SlotStart returns the instant at which slot starts, which is also the end of the previous slot.
func (s *ChainSpec) SlotStart(slot Slot) time.Time {
	duration := s.GetSlotDuration(0)
	elapsed := time.Duration(slot) * duration
	for _, change := range s.SlotSchedule[1:] {
		if change.SlotDuration == 0 || s.EpochOf(slot) < change.Epoch {
			break
		}
		elapsed += time.Duration(slot-s.FirstSlot(change.Epoch)) * (change.SlotDuration - duration)
		duration = change.SlotDuration
	}
	return s.GenesisTime.Add(elapsed)
}

// EpochStart returns the instant at which the first slot of epoch starts.
func (s *ChainSpec) EpochStart(epoch Epoch) time.Time { return s.SlotStart(s.FirstSlot(epoch)) }

// SlotAt returns the slot that contains instant, or slot 0 before genesis.
func (s *ChainSpec) SlotAt(instant time.Time) Slot {
	slot := Slot(max(instant.Sub(s.GenesisTime), 0) / s.GetSlotDuration(0))
	for _, change := range s.SlotSchedule[1:] {
		if change.SlotDuration == 0 || s.EpochOf(slot) < change.Epoch {
			break
		}
		slot = s.FirstSlot(change.Epoch) + Slot(instant.Sub(s.EpochStart(change.Epoch))/change.SlotDuration)
	}
	return slot
}

// HasSameSlots reports whether both specs agree on the end of the slot that contains instant under s.
func (s *ChainSpec) HasSameSlots(other *ChainSpec, instant time.Time) bool {
	nextSlot := s.SlotAt(instant) + 1
	return s.GenesisTime.Equal(other.GenesisTime) && s.SlotStart(nextSlot).Equal(other.SlotStart(nextSlot))
}

// EpochOf returns the epoch that contains slot.
func (s *ChainSpec) EpochOf(slot Slot) Epoch { return Epoch(uint64(slot) / s.SlotsPerEpoch) }

// FirstSlot returns the first slot of epoch.
func (s *ChainSpec) FirstSlot(epoch Epoch) Slot { return Slot(uint64(epoch) * s.SlotsPerEpoch) }

// Offset returns how far into a slot of epoch a duty of dutyType is due. It is proportional to the slot duration.
func (s *ChainSpec) Offset(dutyType Type, epoch Epoch) time.Duration {
	offset := s.Offsets[dutyType]
	if epoch >= s.GloasForkEpoch {
		offset = s.GloasOffsets[dutyType]
	}
	if duration, first := s.GetSlotDuration(epoch), s.GetSlotDuration(0); duration != first {
		return time.Duration(float64(offset) * float64(duration) / float64(first)).Round(time.Millisecond)
	}
	return offset
}
