package miss

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// Timing holds what the times and the windows of duties follow from.
type Timing struct {
	Spec     *duty.ChainSpec
	MaxDrift time.Duration
}

// Key identifies an assignment.
type Key struct {
	Endpoint dutyset.Endpoint
	// FirstSlot and EndSlot are inclusive and exclusive.
	FirstSlot, EndSlot duty.Slot
	// GapEndSlot names the gap that the assignment is valid in. Another gap has another validator list and root.
	GapEndSlot duty.Slot
}

// Assignment holds the duties of one endpoint in a part of an epoch. It is immutable.
type Assignment struct {
	Key
	Root duty.Root
	// HistorySlot is the first slot after the last history loss. A lost process can have fired in earlier ones.
	HistorySlot duty.Slot
	// Rows has an element for each slot, which is nil if that has no duty.
	Rows []*record.Rows
	// UnresolvedClusters is sorted, and holds the clusters that can have further duties.
	UnresolvedClusters []record.ClusterKey
	// Settings is the only content if the endpoint is SettingsEndpoint.
	Settings Settings
}

// Source holds what an assignment is built from.
type Source struct {
	Key
	// Set is nil if Registry has no validator that the chain knows.
	Set      *dutyset.Set
	Registry *dutyset.Registry
	// Fences has the timestamps of the additions to Registry and the history losses.
	Fences []record.Fence
	// IsLookupRecent is true if the validators that a lookup has not found have no duties.
	IsLookupRecent bool
}

// BuildAssignment takes time in proportion to the duties, and is safe to call outside the actor. It leaves out the
// slots for which isSkipped, which can be nil, is true.
func (s *Source) BuildAssignment(timing Timing, isSkipped func(duty.Slot) bool) *Assignment {
	assignment := &Assignment{Key: s.Key, Rows: make([]*record.Rows, s.EndSlot-s.FirstSlot)}
	for _, fence := range s.Fences {
		if fence.IsOfHistoryLoss() && fence.DueBefore.After(timing.Spec.GenesisTime) {
			endSlot := timing.Spec.SlotAt(fence.DueBefore.Add(-time.Nanosecond)) + 1
			assignment.HistorySlot = max(assignment.HistorySlot, endSlot)
		}
	}
	if s.Set == nil {
		return assignment
	}
	assignment.Root = s.Set.DependentRoot
	assignment.UnresolvedClusters = s.Set.ListUnresolvedClusters(s.Registry, s.IsLookupRecent)
	for slot := s.FirstSlot; slot < s.EndSlot; slot++ {
		if isSkipped == nil || !isSkipped(slot) {
			assignment.Rows[slot-s.FirstSlot] = s.buildRows(timing, slot)
		}
	}
	return assignment
}

// buildRows returns the duties in slot of the validators that were listed at its deadline, or nil.
func (s *Source) buildRows(timing Timing, slot duty.Slot) *record.Rows {
	rows := s.Set.GetView(s.Registry, slot).BuildRows(s.Registry)
	if rows == nil {
		return nil
	}
	// The fence of an addition has a clock, and ends 2 × MaxDrift after its request.
	laterAdditions := slices.DeleteFunc(slices.Clone(s.Fences), func(fence record.Fence) bool {
		if fence.IsHandover {
			return !fence.DueBefore.After(timing.Spec.SlotStart(slot))
		}
		isAddition := !fence.IsGlobal() && fence.Clock != record.FenceClock{}
		return !isAddition || !fence.DueBefore.After(timing.Spec.SlotStart(slot+1).Add(timing.MaxDrift))
	})
	return rows.SelectRows(func(rowIndex int) bool {
		return !slices.ContainsFunc(laterAdditions, func(fence record.Fence) bool {
			return fence.CoversValidator(rows.Validators[rowIndex], rows.Definitions[rowIndex].PublicKey)
		})
	}, false)
}

// ListMoved returns the attestations from firstSlot until before endSlot that have no record in their epoch, because
// a reorg has moved them into a slot that had ended. records holds the events of the epoch. The duties are unknown
// after a history loss in the epoch, because the lost process can have attested under another root.
func (a *Assignment) ListMoved(firstSlot, endSlot duty.Slot, records []record.Record) []Duties {
	records = record.SelectType(records, duty.Attester)
	var parts []*record.Rows
	for slot := max(firstSlot, a.FirstSlot); slot < endSlot; slot++ {
		if rows := a.Rows[slot-a.FirstSlot]; rows != nil {
			isOfOtherSlot := func(r record.Record) bool { return r.Header.Slot != slot }
			ofSlot := slices.DeleteFunc(slices.Clone(records), isOfOtherSlot)
			index := newRecordIndex(&duty.Event{Type: duty.Attester, Slot: slot}, ofSlot)
			unrecorded, _ := index.splitUnrecorded(rows)
			parts = append(parts, unrecorded)
		}
	}
	moved := mergeRows(parts...)
	if moved == nil {
		return nil
	}
	isRecorded := make([]bool, moved.Len())
	for _, r := range records {
		for rowIndex := range r.Rows.Len() {
			if position, isFound := slices.BinarySearch(moved.Validators, r.Rows.Validators[rowIndex]); isFound {
				isRecorded[position] = true
			}
		}
	}
	moved = moved.SelectRows(func(rowIndex int) bool { return !isRecorded[rowIndex] }, false)
	switch {
	case moved == nil:
		return nil
	case a.HistorySlot > a.FirstSlot:
		return []Duties{{Reason: duty.ReasonReorg}}
	default:
		return []Duties{{Reason: duty.ReasonReorg, Rows: moved}}
	}
}
