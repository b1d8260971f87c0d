package dutyset

import (
	"iter"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// slotColumn holds the slot of each validator of an attester set. Only a comparison of two sets of one epoch needs it.
type slotColumn struct {
	once sync.Once
	// offsets is parallel to the set's members. It has the slot's offset plus 1, or 0 without an attestation.
	offsets []uint16
}

func (s *Set) getSlotOffsets() []uint16 {
	s.slotColumn.once.Do(func() {
		offsets := make([]uint16, len(s.members.indices))
		for offset, view := range s.slots {
			for _, r := range view.rows {
				offsets[r.position] = uint16(offset + 1)
			}
		}
		s.slotColumn.offsets = offsets
	})
	return s.slotColumn.offsets
}

// FindSlots yields the position in indices and the slot of each validator that has a duty in an attester set. After
// the set's first call, it takes time in proportion to indices.
func (s *Set) FindSlots(indices []duty.ValidatorIndex) iter.Seq2[int, duty.Slot] {
	return func(yield func(int, duty.Slot) bool) {
		if len(s.members.indices) == 0 {
			return
		}
		offsets, start := s.getSlotOffsets(), 0
		var positions [BatchLength]int
		for batch := range slices.Chunk(indices, BatchLength) {
			s.members.searchBatch(batch, &positions)
			for number, index := range batch {
				position := positions[number]
				hasDuty := offsets[position] != 0 && s.members.indices[position] == index
				if hasDuty && !yield(start+number, s.firstSlot+duty.Slot(offsets[position]-1)) {
					return
				}
			}
			start += len(batch)
		}
	}
}

// ListValidators returns, in increasing index, the validators of an attester set whose slot is in [firstSlot, endSlot).
func (s *Set) ListValidators(firstSlot, endSlot duty.Slot) (indices []duty.ValidatorIndex) {
	for position, offset := range s.getSlotOffsets() {
		if slot := s.firstSlot + duty.Slot(offset) - 1; offset != 0 && firstSlot <= slot && slot < endSlot {
			indices = append(indices, s.members.indices[position])
		}
	}
	return indices
}

// Attestation is a duty of an attester set, without its committee.
type Attestation struct {
	Index   duty.ValidatorIndex
	Slot    duty.Slot
	Cluster record.ClusterKey

	members  *members
	position int
}

// GetPublicKey returns the key that the set has for the validator.
func (a Attestation) GetPublicKey() duty.PublicKey { return *a.members.publicKeys.At(a.position) }

// ListAttestations yields the rows of GetView for all slots of an attester set, in increasing index. It reads each
// column once and in order, which takes about 5 ns per validator.
func (s *Set) ListAttestations(registry *Registry) iter.Seq[Attestation] {
	return func(yield func(Attestation) bool) {
		listed, listedPosition := registry.indices, 0
		for position, offset := range s.getSlotOffsets() {
			index := s.members.indices[position]
			for listedPosition < len(listed) && listed[listedPosition] < index {
				listedPosition++
			}
			if offset == 0 || listedPosition == len(listed) || listed[listedPosition] != index {
				continue
			}
			slot := s.firstSlot + duty.Slot(offset-1)
			if !yield(Attestation{index, slot, registry.clusters[listedPosition], s.members, position}) {
				return
			}
		}
	}
}
