package dutyset

import (
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
)

// rowIndex finds a validator's first row without a search of each slot. It takes 8 bytes per validator.
type rowIndex struct {
	once sync.Once
	// locations is parallel to the set's members.
	locations []rowLocation
}

// rowLocation counts rows from 1, so that its zero value means no duty.
type rowLocation struct{ slotOffset, rowNumber uint32 }

// ListProposers returns the proposers of all validators, in the upstream's order. It is nil in a set that was read from
// the store. The caller must not modify it.
func (s *Set) ListProposers() []duty.Definition { return s.proposers }

// EpochCursor reads the duties of one validator after another. It is fastest in increasing order of their indices.
type EpochCursor struct {
	set *Set
	// nextPosition predicts the next validator's position among the set's members.
	nextPosition int
}

// NewEpochCursor takes about 2 ns per duty at its first call for a set. It is safe for concurrent use.
func (s *Set) NewEpochCursor() EpochCursor {
	s.rowIndex.once.Do(func() {
		s.rowIndex.locations = make([]rowLocation, len(s.members.indices))
		for offset, view := range slices.Backward(s.slots) {
			for index, r := range view.rows {
				s.rowIndex.locations[r.position] = rowLocation{uint32(offset), uint32(index + 1)}
			}
		}
	})
	return EpochCursor{set: s}
}

// FindDuty returns a validator's first duty of the epoch.
func (c *EpochCursor) FindDuty(index duty.ValidatorIndex) (duty.Definition, bool) {
	position, found := findPosition(c.set.members.indices, c.nextPosition, index)
	c.nextPosition = position + 1
	if !found || c.set.rowIndex.locations[position].rowNumber == 0 {
		return duty.Definition{}, false
	}
	location := c.set.rowIndex.locations[position]
	return c.set.slots[location.slotOffset].At(int(location.rowNumber - 1)), true
}

// findPosition searches sorted indices, unless index is at predictedPosition.
func findPosition(indices []duty.ValidatorIndex, predictedPosition int, index duty.ValidatorIndex) (int, bool) {
	if predictedPosition < len(indices) && indices[predictedPosition] == index {
		return predictedPosition, true
	}
	return slices.BinarySearch(indices, index)
}

// ListsIndices reports whether all of indices are confirmed validators.
func (r *Registry) ListsIndices(indices []duty.ValidatorIndex) bool {
	position, found := -1, true
	for _, index := range indices {
		if position, found = findPosition(r.indices, position+1, index); !found {
			break
		}
	}
	return found
}
