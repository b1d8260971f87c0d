package dutyset

import (
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
)

// BatchLength is the most indices that one call of this file's methods takes. They work in passes over the batch,
// because the processor overlaps cache misses only in short loops. See journal/beacon-api.md.
const BatchLength = 256

// validatorRows holds each validator's first row, so that no slot is searched. It takes 12 bytes per validator.
type validatorRows struct {
	once sync.Once
	// rows is parallel to the set's members. In place of a position, each has its slot's offset plus 1, or 0.
	rows []row
}

// ListProposers returns the proposers of all validators, in the upstream's order. It is nil in a set that was read from
// the store. The caller must not modify it.
func (s *Set) ListProposers() []duty.Definition { return s.proposers }

func (s *Set) getValidatorRows() []row {
	s.byValidator.once.Do(func() {
		s.byValidator.rows = make([]row, len(s.members.indices))
		for offset, view := range slices.Backward(s.slots) {
			for _, r := range view.rows {
				s.byValidator.rows[r.position] = r
				s.byValidator.rows[r.position].position = uint32(offset + 1)
			}
		}
	})
	return s.byValidator.rows
}

// AppendDuties appends the epoch's first duty of each validator in batch that has one. It is safe for concurrent use.
func (s *Set) AppendDuties(definitions []duty.Definition, batch []duty.ValidatorIndex) []duty.Definition {
	if len(s.members.indices) == 0 {
		return definitions
	}
	var positions [BatchLength]int
	var rows [BatchLength]row
	validatorRows, rowCount := s.getValidatorRows(), 0
	s.members.searchBatch(batch, &positions)
	for number, index := range batch {
		position := positions[number]
		if r := validatorRows[position]; r.position != 0 && s.members.indices[position] == index {
			rows[rowCount] = r
			positions[rowCount] = position
			rowCount++
		}
	}
	definitions = append(definitions, make([]duty.Definition, rowCount)...)
	added := definitions[len(definitions)-rowCount:]
	for number := range added {
		added[number].PublicKey = *s.members.publicKeys.At(positions[number])
	}
	for number, r := range rows[:rowCount] {
		view := &s.slots[r.position-1]
		r.position = uint32(positions[number])
		view.fillDefinition(&added[number], &r)
	}
	return definitions
}

// ListsIndices reports whether all validators in batch are confirmed.
func (r *Registry) ListsIndices(batch []duty.ValidatorIndex) bool {
	if len(r.indices) == 0 {
		return len(batch) == 0
	}
	var positions [BatchLength]int
	r.searchBatch(batch, &positions)
	for number, index := range batch {
		if r.indices[positions[number]] != index {
			return false
		}
	}
	return true
}
