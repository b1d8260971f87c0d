package firing

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// firstAttesterSet is the newest set under the first root that this process has used in the cursor's epoch.
type firstAttesterSet struct {
	set *dutyset.Set
	// lastSlot is the cursor's last slot with set in use, and isReplaced is true once another root has been in use.
	lastSlot   duty.Slot
	isReplaced bool
	// orphan is nil, or a set of the process's first epoch that was known beside set.
	orphan *dutyset.Set
}

func (f *Firer) trackFirstAttesterSet() {
	switch first, inUse := &f.firstAttesters, f.schedule.GetSet(duty.Attester, f.cursor.slot); {
	case inUse == nil || first.isReplaced:
	case first.set == nil || first.set.DependentRoot == inUse.DependentRoot:
		first.set, first.lastSlot = inUse, f.cursor.slot
		for _, known := range f.schedule.ListKnownSets() {
			if known.Endpoint == dutyset.AttesterEndpoint && known.Epoch == inUse.Epoch && known.Root != inUse.DependentRoot && f.startedInsideEpoch() {
				first.orphan = known.Duties
			}
		}
	default:
		first.isReplaced = true
	}
}

func (f *Firer) startedInsideEpoch() bool {
	return f.history.firstSlot > f.spec.FirstSlot(f.getEpoch())
}

// reportMovedAttestations publishes the attestations that a reorg has moved into closed slots as missed. It runs at the
// deadline of an epoch's last slot, because until then another reorg can move them back.
func (f *Firer) reportMovedAttestations() {
	first, inUse, endSlot := f.firstAttesters, f.schedule.GetSet(duty.Attester, f.cursor.slot), f.cursor.slot+1
	earlierRecords := f.earlierAttestations
	f.firstAttesters, f.earlierAttestations = firstAttesterSet{}, nil
	if first.set == nil || inUse == nil || !dutytable.CanFire(f.spec, duty.Attester, f.cursor.slot, f.config.MaxDrift) {
		return
	}
	var candidates []duty.ValidatorIndex
	if first.isReplaced {
		first.orphan = first.set
		beforeStart := inUse.ListValidators(0, f.history.firstSlot)
		candidates = removeValidators(first.set.ListValidators(first.lastSlot, endSlot), beforeStart)
	}
	if f.startedInsideEpoch() && f.config.TakeDowntimeAttestations != nil {
		missed, completeSince := f.config.TakeDowntimeAttestations()
		if !completeSince.IsZero() {
			candidates = append(candidates, f.listMovedBeforeStart(inUse, first.orphan, append(earlierRecords, missed...), f.spec.SlotAt(completeSince))...)
			slices.Sort(candidates)
		}
		for _, r := range missed {
			if r.Rows != nil {
				candidates = removeValidators(candidates, r.Rows.Validators)
			}
		}
	}
	exclusions := exclusionList{rows: &record.Rows{Validators: candidates}}
	rows := exclusions.rows
	rows.Clusters = make([]record.ClusterKey, rows.Len())
	for _, entry := range f.identities.entries[duty.Attester] {
		exclusions.markValidators(entry.validators, excludedAsReported)
	}
	moved := rows.SelectRows(func(rowIndex int) (isMissed bool) {
		if exclusions.values == nil || exclusions.values[rowIndex] == notExcluded {
			rows.Clusters[rowIndex], isMissed = f.schedule.GetRegistry().FindCluster(rows.Validators[rowIndex])
		}
		return isMissed
	}, false)
	if moved != nil {
		f.publishMissed(duty.Attester, duty.ReasonReorg, moved)
	}
}

// listMovedBeforeStart returns the validators that inUse assigns to a slot before the start that was reported under another
// root. records holds the attester records of those slots, and is complete from firstCompleteSlot on. orphan can be nil.
// It omits the validators that were added in the epoch, and all after a history loss, because another process can have attested.
func (f *Firer) listMovedBeforeStart(inUse, orphan *dutyset.Set, records []record.Record, firstCompleteSlot duty.Slot) (moved []duty.ValidatorIndex) {
	fences := slices.DeleteFunc(slices.Clone(f.fences), func(fence fence) bool {
		isOfMovedAttestations := fence.Clock == (record.FenceClock{}) && len(fence.Indices) > 0
		return fence.LastEpoch < f.getEpoch() || fence.IsDueOnly || isOfMovedAttestations
	})
	for slot := max(firstCompleteSlot, f.spec.FirstSlot(f.getEpoch())); slot < f.history.firstSlot; slot++ {
		ofSlot := slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.Header.Slot != slot })
		isReported := slices.ContainsFunc(ofSlot, func(r record.Record) bool { return r.Rows == nil || r.Header.DependentRoot == inUse.DependentRoot })
		if isReported || len(ofSlot) == 0 && (orphan == nil || orphan.HasDuties(slot)) {
			continue
		}
		view := inUse.GetView(f.schedule.GetRegistry(), slot)
		for rowIndex := range view.Len() {
			isFenced := func(fence fence) bool {
				return fence.CoversValidator(view.GetIndex(rowIndex), view.At(rowIndex).PublicKey)
			}
			if !slices.ContainsFunc(fences, isFenced) {
				moved = append(moved, view.GetIndex(rowIndex))
			}
		}
	}
	return moved
}

// removeValidators deletes the elements of removed from validators. Both are sorted.
func removeValidators(validators, removed []duty.ValidatorIndex) []duty.ValidatorIndex {
	return slices.DeleteFunc(validators, func(index duty.ValidatorIndex) bool {
		for len(removed) > 0 && removed[0] < index {
			removed = removed[1:]
		}
		return len(removed) > 0 && removed[0] == index
	})
}
