package miss

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// GapSlot holds the stored facts about one slot of a gap.
type GapSlot struct {
	Timing
	Slot duty.Slot
	// Assignments has nil where none is known to be canonical.
	Assignments [dutyset.EndpointCount]*Assignment
	// Records holds the slot's stored events. With an attester assignment, it also holds those of the epoch's earlier
	// slots, and in the epoch's last slot their derived misses too.
	Records []record.Record
	// FirstCoveredSlot is Coverage.FirstSlot.
	FirstCoveredSlot duty.Slot
}

// DeriveMisses returns the misses that the records lack, in ID order. isComplete is false if a type's duties are
// unknown.
func (g *GapSlot) DeriveMisses() (misses []record.Record, isComplete bool) {
	isComplete = true
	for dutyType := range duty.TypeCount {
		if !dutytable.CanFire(g.Spec, dutyType, g.Slot, g.MaxDrift) {
			continue
		}
		header := record.NewHeader(g.Spec, duty.DutyEvent, duty.EventID{Slot: g.Slot})
		header.Type = dutyType
		header.DueAt = header.SlotStart.Add(g.Spec.Offset(dutyType, header.Epoch))
		header.Deadline = header.SlotEnd.Add(-g.MaxDrift)
		assigned := []Duties{{Reason: duty.ReasonNoRecord}}
		assignment := g.Assignments[dutytable.GetEndpoint(dutyType)]
		if assignment != nil && g.Slot >= assignment.HistorySlot {
			header.DependentRoot = assignment.Root
			assigned = g.listAssigned(dutyType, assignment)
		}
		if slices.ContainsFunc(assigned, func(duties Duties) bool { return duties.Rows == nil }) {
			isComplete = false
		}
		misses = append(misses, Derive(header, assigned, g.Records)...)
	}
	sequence := getGapSequence(g.Slot, g.Records)
	for index := range misses {
		misses[index].Header.ID.Sequence = sequence
	}
	return misses, isComplete
}

func (g *GapSlot) listAssigned(dutyType duty.Type, assignment *Assignment) (assigned []Duties) {
	rows := assignment.Rows[g.Slot-assignment.FirstSlot]
	if rows != nil {
		assigned = append(assigned, Duties{Reason: duty.ReasonDowntime, Rows: rows})
	}
	// A slot has one proposer.
	if len(assignment.UnresolvedClusters) > 0 && (rows == nil || dutyType != duty.Proposer) {
		unknown := Duties{Reason: duty.ReasonNoRecord, UnresolvedClusters: assignment.UnresolvedClusters}
		assigned = append(assigned, unknown)
	}
	if dutyType == duty.Attester && IsLastSlotOfEpoch(g.Spec, g.Slot) {
		assigned = append(assigned, assignment.ListMoved(g.FirstCoveredSlot, g.Slot, g.Records)...)
	}
	return assigned
}

// IsLastSlotOfEpoch reports whether slot is the one whose misses include the result of Assignment.ListMoved.
func IsLastSlotOfEpoch(spec *duty.ChainSpec, slot duty.Slot) bool {
	return spec.EpochOf(slot+1) != spec.EpochOf(slot)
}
