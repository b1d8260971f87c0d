package miss

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// epochRecords holds the attester events of an epoch.
type epochRecords struct {
	validators dutyset.IndexSet
	// unknownBySlot holds the records without rows.
	unknownBySlot map[duty.Slot][]record.Record
}

func newEpochRecords(records []record.Record) *epochRecords {
	recorded := &epochRecords{unknownBySlot: map[duty.Slot][]record.Record{}}
	for _, r := range record.SelectType(records, duty.Attester) {
		if r.Rows == nil {
			recorded.unknownBySlot[r.Header.Slot] = append(recorded.unknownBySlot[r.Header.Slot], r)
		} else {
			recorded.validators.AddIndices(r.Rows.Validators...)
		}
	}
	return recorded
}

// isMoved reports whether no event can stand for an attestation that is assigned to slot.
func (e *epochRecords) isMoved(slot duty.Slot, validator duty.ValidatorIndex, cluster record.ClusterKey) bool {
	return !e.validators.HasIndex(validator) && !mayConcernCluster(e.unknownBySlot[slot], cluster)
}

// newMovedDuties returns unknown duties after a history loss in the epoch, because the lost process can have attested
// under another root.
func newMovedDuties(moved *record.Rows, hasHistoryLoss bool) []Duties {
	switch {
	case moved.Len() == 0:
		return nil
	case hasHistoryLoss:
		return []Duties{{Reason: duty.ReasonReorg}}
	default:
		return []Duties{{Reason: duty.ReasonReorg, Rows: moved}}
	}
}

// ListMoved returns the attestations from firstSlot until before endSlot that have no record in their epoch, because
// a reorg has moved them into a slot that had ended. records holds the events of the epoch.
func (a *Assignment) ListMoved(firstSlot, endSlot duty.Slot, records []record.Record) []Duties {
	recorded := newEpochRecords(records)
	var parts []*record.Rows
	for slot := max(firstSlot, a.FirstSlot); slot < endSlot; slot++ {
		if rows := a.Rows[slot-a.FirstSlot]; rows != nil {
			parts = append(parts, rows.SelectRows(func(rowIndex int) bool {
				return recorded.isMoved(slot, rows.Validators[rowIndex], rows.Clusters[rowIndex])
			}, false))
		}
	}
	return newMovedDuties(mergeRows(parts...), a.HistorySlot > a.FirstSlot)
}

// ListMoved is Assignment.ListMoved for the slots of s for which isSkipped is false, with a HistorySlot of at least
// historySlot. The actor calls it, so it builds no slot's rows and sorts nothing. See journal/exit-time.md.
func (s *Source) ListMoved(
	timing Timing, isSkipped func(duty.Slot) bool, historySlot duty.Slot, records []record.Record,
) []Duties {
	if s.Set == nil {
		return nil
	}
	isSelected, laterAdditions := make([]bool, s.EndSlot-s.FirstSlot), make([][]record.Fence, s.EndSlot-s.FirstSlot)
	for slot := s.FirstSlot; slot < s.EndSlot; slot++ {
		isSelected[slot-s.FirstSlot] = !isSkipped(slot)
		laterAdditions[slot-s.FirstSlot] = s.listLaterAdditions(timing, slot)
	}
	if !slices.Contains(isSelected, true) {
		return nil
	}
	recorded := newEpochRecords(records)
	capacity := max(s.Set.GetDutyCount()-recorded.validators.GetCount(), 0)
	moved := &record.Rows{
		Validators: make([]duty.ValidatorIndex, 0, capacity), Clusters: make([]record.ClusterKey, 0, capacity),
	}
	for a := range s.Set.ListAttestations(s.Registry) {
		offset := a.Slot - s.FirstSlot
		if !recorded.isMoved(a.Slot, a.Index, a.Cluster) || offset >= duty.Slot(len(isSelected)) || !isSelected[offset] {
			continue
		}
		if fences := laterAdditions[offset]; len(fences) == 0 || !isCovered(fences, a.Index, a.GetPublicKey()) {
			moved.Validators = append(moved.Validators, a.Index)
			moved.Clusters = append(moved.Clusters, a.Cluster)
		}
	}
	return newMovedDuties(moved, max(historySlot, s.getHistorySlot(timing)) > s.FirstSlot)
}
