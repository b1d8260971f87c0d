package replicas

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Healthy replicas send each slot's rows twice, in an upcoming notice and in the vote. Their content is compared once,
// when the notices arrive, and reports with equal rows then share one record.Rows. An event's slices are immutable, so
// nothing invalidates that. See journal/gateway-votes.md.

// setRows sets r.rows, to those of an earlier report if they are equal, and resets r.isMatched.
func (r *report) setRows(earlier []*report) {
	r.isMatched = make([]bool, len(r.Validators))
	index := slices.IndexFunc(earlier, r.hasSameSlices)
	if index < 0 {
		index = slices.IndexFunc(earlier, r.hasEqualRows)
	}
	if index >= 0 {
		r.rows = earlier[index].rows
	} else {
		r.rows = &record.Rows{Validators: r.Validators, Clusters: r.ClusterKeys, Definitions: r.Definitions}
	}
}

// hasSameSlices holds for a vote and the upcoming notice, to which it refers. See package rowreference.
func (r *report) hasSameSlices(other *report) bool {
	return isSameSlice(r.Validators, other.Validators) && isSameSlice(r.ClusterKeys, other.ClusterKeys) &&
		isSameSlice(r.Definitions, other.Definitions)
}

func isSameSlice[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

func (r *report) hasEqualRows(other *report) bool {
	isSameShape := len(r.Definitions) == len(other.Definitions) && slices.Equal(r.Validators, other.Validators)
	if !isSameShape || !slices.Equal(r.ClusterKeys, other.ClusterKeys) {
		return false
	}
	for index := range r.Definitions {
		if !r.Definitions[index].Equal(&other.Definitions[index]) {
			return false
		}
	}
	return true
}

// isWellFormed reports whether the event's slices are parallel and sorted. Only a fired event needs definitions.
func isWellFormed(event *duty.Event) bool {
	rowCount := len(event.Validators)
	hasDefinitions := len(event.Definitions) == rowCount
	if len(event.ClusterKeys) != rowCount || !slices.IsSorted(event.Validators) {
		return false
	}
	return hasDefinitions || (len(event.Definitions) == 0 && event.Status != duty.Fired)
}

// findCommonRows returns the indices in second of the duties that first has too, if their replicas are distinct. It
// marks them as matched in both. An expired event has no definitions, so it matches any.
func findCommonRows(first, second *report) (rowIndices []int) {
	isDistinct := first.isDistinctFrom(second.Voter) && !isSameRecord(&first.Event, &second.Event)
	if !isDistinct || first.DependentRoot != second.DependentRoot {
		return nil
	}
	rowIndices = make([]int, 0, min(len(first.Validators), len(second.Validators)))
	if first.rows == second.rows {
		for index := range second.Validators {
			rowIndices = append(rowIndices, index)
			first.isMatched[index] = true
			second.isMatched[index] = true
		}
		return rowIndices
	}
	lacksDefinitions := len(first.Definitions) == 0 || len(second.Definitions) == 0
	firstIndex := 0
	for secondIndex, validator := range second.Validators {
		for firstIndex < len(first.Validators) && first.Validators[firstIndex] < validator {
			firstIndex++
		}
		switch {
		case firstIndex == len(first.Validators):
			return rowIndices
		case first.Validators[firstIndex] != validator:
		case first.ClusterKeys[firstIndex] != second.ClusterKeys[secondIndex]:
		case lacksDefinitions || first.Definitions[firstIndex].Equal(&second.Definitions[secondIndex]):
			rowIndices = append(rowIndices, secondIndex)
			first.isMatched[firstIndex] = true
			second.isMatched[secondIndex] = true
		}
	}
	return rowIndices
}

// selectRows returns the report's rows at rowIndices, which are increasing. It shares them if that is all.
func (r *report) selectRows(rowIndices []int) *record.Rows {
	if len(rowIndices) == len(r.Validators) {
		return r.rows
	}
	return &record.Rows{
		Validators:  selectElements(r.Validators, rowIndices),
		Clusters:    selectElements(r.ClusterKeys, rowIndices),
		Definitions: selectElements(r.Definitions, rowIndices),
	}
}

func selectElements[T any](elements []T, indices []int) []T {
	if len(elements) == 0 {
		return elements
	}
	selected := make([]T, len(indices))
	for position, index := range indices {
		selected[position] = elements[index]
	}
	return selected
}
