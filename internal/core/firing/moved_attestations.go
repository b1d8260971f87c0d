package firing

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// EarlierAttestations holds the attestations of the current epoch that an earlier process or another set has reserved.
// It is immutable, so another goroutine can compare them with the set in use.
type EarlierAttestations struct {
	inUse   *dutyset.Set
	entries []identityEntry
}

// GetEarlierAttestations returns nil if there are none. It returns previous, which can be nil, if that is still valid.
func (f *Firer) GetEarlierAttestations(previous *EarlierAttestations) *EarlierAttestations {
	if f.cursor.state == cursorUnset {
		return nil
	}
	inUse := f.schedule.GetSet(duty.Attester, f.cursor.slot)
	var entries []identityEntry
	for _, entry := range f.identities.entries[duty.Attester] {
		if inUse != nil && entry.isReserved && entry.set != inUse && f.spec.EpochOf(entry.slot) == inUse.Epoch {
			entries = append(entries, identityEntry{slot: entry.slot, validators: entry.validators})
		}
	}
	if len(entries) == 0 {
		return nil
	}
	if previous != nil && previous.inUse == inUse && len(previous.entries) == len(entries) {
		return previous
	}
	return &EarlierAttestations{inUse, entries}
}

// ListMoved returns, sorted, the validators that have another slot in the set in use, where they cannot attest again.
// a can be nil.
func (a *EarlierAttestations) ListMoved(registry *dutyset.Registry) (moved []duty.ValidatorIndex) {
	if a == nil {
		return nil
	}
	var candidates dutyset.IndexSet
	for _, entry := range a.entries {
		isInSlot := make([]bool, len(entry.validators))
		for position, slot := range a.inUse.FindSlots(entry.validators) {
			isInSlot[position] = slot == entry.slot
		}
		for position, index := range entry.validators {
			if !isInSlot[position] {
				candidates.AddIndices(index)
			}
		}
	}
	var uncovered dutyset.IndexSet
	uncovered.AddIndices(a.inUse.ListUncovered(registry)...)
	return slices.DeleteFunc(candidates.SelectIndices(registry.GetIndices()), uncovered.HasIndex)
}
