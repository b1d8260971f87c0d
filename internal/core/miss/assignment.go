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

// BuildAssignment takes time in proportion to the duties, so call it outside the actor.
func (s *Source) BuildAssignment(timing Timing) *Assignment {
	assignment := &Assignment{
		Key: s.Key, HistorySlot: s.getHistorySlot(timing), Rows: make([]*record.Rows, s.EndSlot-s.FirstSlot),
	}
	if s.Set == nil {
		return assignment
	}
	assignment.Root = s.Set.DependentRoot
	assignment.UnresolvedClusters = s.Set.ListUnresolvedClusters(s.Registry, s.IsLookupRecent)
	for slot := s.FirstSlot; slot < s.EndSlot; slot++ {
		assignment.Rows[slot-s.FirstSlot] = s.buildRows(timing, slot)
	}
	return assignment
}

// getHistorySlot returns Assignment.HistorySlot.
func (s *Source) getHistorySlot(timing Timing) (historySlot duty.Slot) {
	for _, fence := range s.Fences {
		if fence.IsOfHistoryLoss() && fence.DueBefore.After(timing.Spec.GenesisTime) {
			historySlot = max(historySlot, timing.Spec.SlotAt(fence.DueBefore.Add(-time.Nanosecond))+1)
		}
	}
	return historySlot
}

// buildRows returns the duties in slot of the validators that were listed at its deadline, or nil.
func (s *Source) buildRows(timing Timing, slot duty.Slot) *record.Rows {
	rows := s.Set.GetView(s.Registry, slot).BuildRows(s.Registry)
	if rows == nil {
		return nil
	}
	laterAdditions := s.listLaterAdditions(timing, slot)
	return rows.SelectRows(func(rowIndex int) bool {
		return !isCovered(laterAdditions, rows.Validators[rowIndex], rows.Definitions[rowIndex].PublicKey)
	}, false)
}

// listLaterAdditions returns the fences of the validators that were added after the deadline of slot.
func (s *Source) listLaterAdditions(timing Timing, slot duty.Slot) []record.Fence {
	// The fence of an addition has a clock, and ends 2 × MaxDrift after its request.
	return slices.DeleteFunc(slices.Clone(s.Fences), func(fence record.Fence) bool {
		if fence.IsHandover {
			return !fence.DueBefore.After(timing.Spec.SlotStart(slot))
		}
		isAddition := !fence.IsGlobal() && fence.Clock != record.FenceClock{}
		return !isAddition || !fence.DueBefore.After(timing.Spec.SlotStart(slot+1).Add(timing.MaxDrift))
	})
}

func isCovered(fences []record.Fence, index duty.ValidatorIndex, publicKey duty.PublicKey) bool {
	for number := range fences {
		if fences[number].CoversValidator(index, publicKey) {
			return true
		}
	}
	return false
}
