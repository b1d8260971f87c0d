package dutyset

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// MaxCommitteeValidatorIndex bounds the table of a CommitteeBuilder to 64 MiB. On mainnet it has about 10 MiB.
const MaxCommitteeValidatorIndex = 1<<24 - 1

// CommitteeBuilder builds an attester set from all committees of an epoch.
type CommitteeBuilder struct {
	builder *Builder
	// positions holds each validator index's position plus 1, or 0.
	positions []uint32
	// rows and slotOffsets are parallel to the registry's columns. A validator without a duty has a committeeLength of
	// 0.
	rows        []row
	slotOffsets []uint16
	// committees holds the indices of each slot's committees.
	committees [][]uint16
}

// NewCommitteeBuilder requires a confirmed validator, and none above MaxCommitteeValidatorIndex.
func NewCommitteeBuilder(spec *duty.ChainSpec, registry *Registry, epoch duty.Epoch) *CommitteeBuilder {
	count := len(registry.indices)
	b := &CommitteeBuilder{
		builder:   NewBuilder(spec, registry, AttesterEndpoint, epoch),
		positions: make([]uint32, registry.indices[count-1]+1),
		rows:      make([]row, count), slotOffsets: make([]uint16, count), committees: make([][]uint16, spec.SlotsPerEpoch),
	}
	for position, index := range registry.indices {
		b.positions[index] = uint32(position) + 1
	}
	return b
}

// AddCommittee returns the number of managed validators in one committee.
func (b *CommitteeBuilder) AddCommittee(
	slot duty.Slot, committeeIndex uint64, validators []duty.ValidatorIndex,
) (managedCount int, err error) {
	offset := uint64(slot - b.builder.set.firstSlot)
	if offset >= uint64(len(b.committees)) || max(committeeIndex, uint64(len(validators))) >= math.MaxUint16 {
		return 0, fmt.Errorf("committee %d of slot %d with %d validators is out of range",
			committeeIndex, slot, len(validators))
	}
	b.committees[offset] = append(b.committees[offset], uint16(committeeIndex))
	for rank, index := range validators {
		if index >= duty.ValidatorIndex(len(b.positions)) || b.positions[index] == 0 {
			continue
		}
		position := b.positions[index] - 1
		if b.rows[position].committeeLength != 0 {
			return 0, fmt.Errorf("validator %d is in two committees", index)
		}
		b.rows[position] = row{
			position: position, committeeIndex: uint16(committeeIndex),
			committeeLength: uint16(len(validators)), validatorCommitteeIndex: uint16(rank),
		}
		b.slotOffsets[position] = uint16(offset)
		managedCount++
	}
	return managedCount, nil
}

// BuildSet returns the set under the root of sample, which holds attester duties of some validators of the registry.
// Committees name no root. But each root has its own shuffling, and two shufflings agree on a validator's committee and
// position about once in as many times as the chain has validators. The builder must not be used afterwards.
func (b *CommitteeBuilder) BuildSet(sample *Set) (*Set, error) {
	committeeCount := len(b.committees[0])
	for offset, indices := range b.committees {
		if len(indices) != committeeCount || !isPermutation(indices) {
			slot := b.builder.set.firstSlot + duty.Slot(offset)
			return nil, fmt.Errorf("slot %d has committees %v, expected 0 to %d", slot, indices, committeeCount-1)
		}
	}
	for position, r := range b.rows {
		if r.committeeLength != 0 {
			r.committeesAtSlot = uint16(committeeCount)
			view := &b.builder.set.slots[b.slotOffsets[position]]
			view.rows = append(view.rows, r)
		}
	}
	set, err := b.builder.BuildSet(sample.DependentRoot)
	if err != nil {
		return nil, err
	}
	return set, set.checkSample(sample)
}

// isPermutation sorts numbers, and reports whether each then equals its index.
func isPermutation(numbers []uint16) bool {
	slices.Sort(numbers)
	for index, number := range numbers {
		if int(number) != index {
			return false
		}
	}
	return true
}

// minSampleDutyCount leaves a chance of 10^-40 that another shuffling of 100,000 validators matches.
const minSampleDutyCount = 8

var errSampleTooSmall = errors.New("the sample has too few duties")

func (s *Set) checkSample(sample *Set) error {
	if sample.dutyCount < minSampleDutyCount {
		return errSampleTooSmall
	}
	for offset := range sample.slots {
		view := &sample.slots[offset]
		for rowIndex := range view.rows {
			expected := view.At(rowIndex)
			if actual, _ := s.FindDuty(view.slot, expected.ValidatorIndex); !isSameAttestation(&actual, &expected) {
				return fmt.Errorf("the committees give duty %+v, but the attester endpoint gives %+v", actual, expected)
			}
		}
	}
	return nil
}

func isSameAttestation(a, b *duty.Definition) bool {
	getFields := func(d *duty.Definition) [4]uint64 {
		return [...]uint64{d.CommitteeIndex, d.CommitteeLength, d.CommitteesAtSlot, d.ValidatorCommitteeIndex}
	}
	return getFields(a) == getFields(b)
}
