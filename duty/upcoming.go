package duty

import "time"

// Upcoming summarizes a node's duties from the slot in progress to the end of the next epoch.
type Upcoming struct {
	Slots []SlotDuties `json:"slots"`
}

// SlotDuties summarizes one slot. Each attester is also an aggregator candidate, and each sync committee member a
// contribution candidate.
type SlotDuties struct {
	Slot      Slot             `json:"slot"`
	SlotStart time.Time        `json:"slot_start"`
	Proposers []ValidatorIndex `json:"proposers,omitempty"`
	// Counts has the resolved ones of SummarizedTypes, and Unresolved the reason for each of the others.
	Counts     map[Type]int    `json:"counts"`
	Unresolved map[Type]Reason `json:"unresolved,omitempty"`
}

// SummarizedTypes lists the duty types that have assignments of their own. It must not be modified.
var SummarizedTypes = []Type{Proposer, Attester, SyncMessage, PayloadAttester}

// SummarizeUpcoming calls query for each of SummarizedTypes in each slot from firstSlot to the end of the next epoch.
func SummarizeUpcoming(spec *ChainSpec, firstSlot Slot, query func(Type, Slot) SetResult) (upcoming Upcoming) {
	for slot := firstSlot; slot < spec.FirstSlot(spec.EpochOf(firstSlot)+2); slot++ {
		duties := SlotDuties{Slot: slot, SlotStart: spec.SlotStart(slot)}
		duties.Counts = map[Type]int{}
		duties.Unresolved = map[Type]Reason{}
		for _, dutyType := range SummarizedTypes {
			duties.addResult(dutyType, query(dutyType, slot))
		}
		upcoming.Slots = append(upcoming.Slots, duties)
	}
	return upcoming
}

func (s *SlotDuties) addResult(dutyType Type, result SetResult) {
	if result.Status == Unresolved {
		s.Unresolved[dutyType] = result.Reason
		return
	}
	s.Counts[dutyType] = result.Definitions.Len()
	if dutyType == Proposer {
		for definition := range result.Definitions.Values() {
			s.Proposers = append(s.Proposers, definition.ValidatorIndex)
		}
	}
}
