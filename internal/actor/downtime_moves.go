package actor

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// isFirstEpochEnd reports whether slot is in the downtime, and ends the epoch in which that began.
func (r *downtimeReport) isFirstEpochEnd(slot duty.Slot) bool {
	return slot < r.endSlot && slot == r.spec.FirstSlot(r.spec.EpochOf(r.firstSlot)+1)-1
}

// listMoved returns the miss of the attestations that a reorg has moved into the past, if isFirstEpochEnd(slot).
// A running node reports them in that slot too. readSlot returns the stored records of the earlier slots. Those of slot are
// recorded, because a second read could find the result, which the caller's read lacks.
func (r *downtimeReport) listMoved(slot duty.Slot, recorded []record.Record, readSlot func(duty.Slot) ([]record.Record, error)) []record.Record {
	if !r.isFirstEpochEnd(slot) {
		return nil
	}
	epoch, set := r.spec.EpochOf(r.firstSlot), r.findSet(duty.Attester, r.firstSlot)
	// Unless each slot of the epoch has all its records, a validator without one can have attested.
	isComplete := !r.isHistoryUnknown && !r.completeSince.After(r.spec.EpochStart(epoch)) && !r.fencedUntil.After(r.spec.EpochStart(epoch))
	if !isComplete || !r.coversList(set) {
		return nil
	}
	var candidates, reported []duty.ValidatorIndex
	for earlier := r.spec.FirstSlot(epoch); earlier <= slot; earlier++ {
		records := recorded
		if earlier < slot {
			var err error
			if records, err = readSlot(earlier); err != nil {
				return nil
			}
		}
		hasUnknownRows := false
		for _, other := range record.SelectType(slices.Concat(records, r.listMissed(earlier, records)), duty.Attester) {
			if other.Rows == nil {
				hasUnknownRows = true
			} else {
				reported = append(reported, other.Rows.Validators...)
			}
		}
		if earlier > r.firstSlot || hasUnknownRows {
			continue
		}
		view := set.GetView(r.registry, earlier)
		for rowIndex := range view.Len() {
			isAdded := func(fence record.Fence) bool {
				return fence.LastEpoch >= epoch && fence.CoversValidator(view.GetIndex(rowIndex), view.At(rowIndex).PublicKey)
			}
			if !slices.ContainsFunc(r.validatorFences, isAdded) {
				candidates = append(candidates, view.GetIndex(rowIndex))
			}
		}
	}
	slices.Sort(candidates)
	slices.Sort(reported)
	rows := &record.Rows{}
	for _, index := range candidates {
		if _, isReported := slices.BinarySearch(reported, index); !isReported {
			cluster, _ := r.registry.FindCluster(index)
			rows.Validators, rows.Clusters = append(rows.Validators, index), append(rows.Clusters, cluster)
		}
	}
	if rows.Len() == 0 {
		return nil
	}
	header := r.newMissedHeader(duty.Attester, slot, set, duty.ReasonReorg)
	header.ID.Sequence += 4 * uint32(duty.TypeCount) // It follows those of the supplement.
	return []record.Record{{Header: header, Rows: rows}}
}
