package dutyset

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// SampleCount is the number of validators whose attester duties stand for a whole response. Another shuffling gives a
// validator the same slot, committee and position with a probability of about one in the number of validators.
const SampleCount = 64

// SelectSample returns up to SampleCount elements of indices that are active in epoch. indices and the result are
// sorted. It ends with the last one, because the keys of two branches' deposits differ from some index on.
func (r *Registry) SelectSample(indices []duty.ValidatorIndex, epoch duty.Epoch) []duty.ValidatorIndex {
	sample := make([]duty.ValidatorIndex, 0, SampleCount)
	for number := range SampleCount {
		part := indices[number*len(indices)/SampleCount : (number+1)*len(indices)/SampleCount]
		for _, index := range slices.Backward(part) {
			if r.IsActive(index, epoch) {
				sample = append(sample, index)
				break
			}
		}
	}
	return sample
}

// AgreesWith reports whether two sets of one endpoint and epoch assign the same duties to the validators that both
// determine. The endpoint must not be SyncEndpoint. If their validators differ, it compares SampleCount attesters of
// each slot, so that it takes about as long as a comparison of the rows' memory.
func (s *Set) AgreesWith(other *Set) bool {
	hasEqualRows := func(a, b View) bool { return slices.Equal(a.rows, b.rows) }
	if s.members == other.members && slices.EqualFunc(s.slots, other.slots, hasEqualRows) {
		return true
	}
	if s.members == other.members && slices.Equal(s.omitted, other.omitted) {
		return false
	}
	return s.hasRowsIn(other) && other.hasRowsIn(s)
}

// hasRowsIn reports whether other has each row of s whose validator it determines.
func (s *Set) hasRowsIn(other *Set) bool {
	for offset := range s.slots {
		view, step := &s.slots[offset], 1
		if s.endpoint == AttesterEndpoint {
			step = max(view.Len()/SampleCount, 1)
		}
		for rowIndex := 0; rowIndex < view.Len(); rowIndex += step {
			expected, index := view.rows[rowIndex], view.GetIndex(rowIndex)
			position, isRequested := slices.BinarySearch(other.members.indices, index)
			if _, isOmitted := slices.BinarySearch(other.omitted, index); !isRequested || isOmitted {
				continue
			}
			expected.position = uint32(position)
			rows := other.slots[offset].rows
			if found, exists := slices.BinarySearchFunc(rows, expected, comparePositions); !exists || rows[found] != expected {
				return false
			}
		}
	}
	return true
}
