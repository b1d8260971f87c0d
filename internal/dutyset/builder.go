package dutyset

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Builder validates the rows of one duty response as they are decoded, and builds a Set from them.
type Builder struct {
	set      *Set
	registry *Registry
	// nextPosition predicts the next row's validator, since most servers answer in request order.
	nextPosition int
	// hasProposer has an element per slot. A proposer response must fill each, managed validator or not.
	hasProposer  []bool
	ignoredCount int
}

// NewBuilder starts the set of a request for the confirmed validators of registry.
func NewBuilder(spec *duty.ChainSpec, registry *Registry, endpoint Endpoint, epoch duty.Epoch) *Builder {
	set := &Set{Epoch: epoch, endpoint: endpoint, firstSlot: spec.FirstSlot(epoch), members: registry.members}
	builder := &Builder{set: set, registry: registry}
	rowCapacity := 0
	switch endpoint {
	case SyncEndpoint:
		set.slots, set.syncIndices = []View{{set: set}}, map[uint32][]duty.SyncCommitteeIndex{}
		return builder
	case ProposerEndpoint:
		builder.hasProposer = make([]bool, spec.SlotsPerEpoch)
	case AttesterEndpoint:
		// A slot's row count is binomial: four standard deviations above the mean avoid regrowth.
		mean := len(registry.indices) / int(spec.SlotsPerEpoch)
		rowCapacity = mean + 4*int(math.Sqrt(float64(mean)))
	}
	set.slots = make([]View, spec.SlotsPerEpoch)
	for offset := range set.slots {
		set.slots[offset] = View{set: set, slot: set.firstSlot + duty.Slot(offset), rows: make([]row, 0, rowCapacity)}
	}
	return builder
}

// AddDuty validates and adds one row. It ignores validators that were not requested, and does not retain definition.
func (b *Builder) AddDuty(definition *duty.Definition) error {
	set := b.set
	var slotOffset uint64
	if set.endpoint != SyncEndpoint {
		if slotOffset = uint64(definition.Slot - set.firstSlot); slotOffset >= uint64(len(set.slots)) {
			return fmt.Errorf("validator %d: slot %d is outside epoch %d", definition.ValidatorIndex, definition.Slot, set.Epoch)
		}
	}
	if set.endpoint == ProposerEndpoint {
		if b.hasProposer[slotOffset] {
			return fmt.Errorf("slot %d has more than one proposer", definition.Slot)
		}
		b.hasProposer[slotOffset] = true
		set.proposers = append(slices.Clip(set.proposers), *definition) // A clone of the builder shares the array.
		if definition.Slot == 0 {
			return nil // Some servers name a proposer for the slot that holds the genesis block.
		}
	}
	position, found := b.findPosition(definition.ValidatorIndex)
	if !found {
		b.ignoredCount++
		return nil
	}
	if err := set.members.checkPublicKey(position, definition.PublicKey); err != nil {
		return err
	}
	added := row{position: uint32(position)}
	switch set.endpoint {
	case AttesterEndpoint:
		if err := added.setCommittee(definition); err != nil {
			return err
		}
	case SyncEndpoint:
		if len(definition.SyncCommitteeIndices) == 0 {
			return fmt.Errorf("validator %d: validator_sync_committee_indices is empty", definition.ValidatorIndex)
		}
		set.syncIndices[added.position] = slices.Clone(definition.SyncCommitteeIndices)
	}
	set.slots[slotOffset].rows = append(set.slots[slotOffset].rows, added)
	return nil
}

// GetIgnoredCount returns the number of rows whose validator was not requested.
func (b *Builder) GetIgnoredCount() int { return b.ignoredCount }

func (b *Builder) findPosition(index duty.ValidatorIndex) (int, bool) {
	indices := b.set.members.indices
	position, found := b.nextPosition, true
	if position >= len(indices) || indices[position] != index {
		position, found = slices.BinarySearch(indices, index)
	}
	b.nextPosition = position + 1
	return position, found
}

func (r *row) setCommittee(d *duty.Definition) error {
	if d.CommitteeIndex >= d.CommitteesAtSlot || d.ValidatorCommitteeIndex >= d.CommitteeLength ||
		max(d.CommitteesAtSlot, d.CommitteeLength) > math.MaxUint16 {
		return fmt.Errorf("validator %d: committee %d of %d with position %d of %d is out of range",
			d.ValidatorIndex, d.CommitteeIndex, d.CommitteesAtSlot, d.ValidatorCommitteeIndex, d.CommitteeLength)
	}
	r.committeeIndex, r.committeesAtSlot = uint16(d.CommitteeIndex), uint16(d.CommitteesAtSlot)
	r.validatorCommitteeIndex, r.committeeLength = uint16(d.ValidatorCommitteeIndex), uint16(d.CommitteeLength)
	return nil
}

// BuildSet validates the response as a whole and returns its set. The builder must not be used afterwards.
func (b *Builder) BuildSet(dependentRoot duty.Root) (*Set, error) {
	set := b.set
	if set.endpoint != SyncEndpoint {
		if dependentRoot.IsZero() {
			return nil, errors.New("dependent_root is missing or zero")
		}
		set.DependentRoot = dependentRoot
	}
	for offset, hasProposer := range b.hasProposer {
		if slot := set.firstSlot + duty.Slot(offset); !hasProposer && slot != 0 {
			return nil, fmt.Errorf("slot %d has no proposer", slot)
		}
	}
	set.sortRows()
	if set.endpoint == AttesterEndpoint {
		if err := b.checkAttesters(); err != nil {
			return nil, err
		}
	}
	slices.Sort(set.omitted)
	set.omitted = slices.Compact(set.omitted)
	return set, nil
}

// checkAttesters rejects a second attestation of a validator, and records the validators that have none, active or not:
// a later lookup can correct their lifetimes.
func (b *Builder) checkAttesters() error {
	set := b.set
	hasDuty := make([]bool, len(set.members.indices))
	for _, view := range set.slots {
		for _, r := range view.rows {
			if hasDuty[r.position] {
				return fmt.Errorf("validator %d has two different attestations in epoch %d",
					set.members.indices[r.position], set.Epoch)
			}
			hasDuty[r.position] = true
		}
	}
	set.unconfirmed = slices.Clone(set.omitted)
	for position, index := range set.members.indices {
		if !hasDuty[position] {
			set.omitted = append(set.omitted, index)
		}
		if b.registry.lifetimes[position].containsEpoch(set.Epoch) != hasDuty[position] {
			set.unconfirmed = append(set.unconfirmed, index)
		}
	}
	slices.Sort(set.unconfirmed)
	set.unconfirmed = slices.Compact(set.unconfirmed)
	return nil
}

// sortRows sorts each slot's rows by validator, drops repeated ones and counts the others.
func (s *Set) sortRows() {
	for offset := range s.slots {
		view := &s.slots[offset]
		slices.SortFunc(view.rows, comparePositions)
		view.rows = slices.Compact(view.rows)
		s.dutyCount += len(view.rows)
	}
}

func comparePositions(a, b row) int { return cmp.Compare(a.position, b.position) }
