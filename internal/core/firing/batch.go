package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// exclusion is why a duty does not fire. If several apply, the highest counts.
type exclusion uint8

const (
	notExcluded exclusion = iota
	excludedByLock
	excludedByFence
	excludedAsReserved
	// excludedAsAborted marks an attestation that has not fired, but whose record in another slot may be durable.
	excludedAsAborted
	excludedAsRemoved
	// excludedAsReported produces no event, because the slot already has one for the duty.
	excludedAsReported
)

var exclusionReasons = [excludedAsReported]duty.Reason{
	excludedByLock: duty.ReasonEpochLocked, excludedByFence: duty.ReasonHistoryUnknown,
	excludedAsReserved: duty.ReasonAlreadyFired, excludedAsAborted: duty.ReasonReorg,
	excludedAsRemoved: duty.ReasonUnknownValidator,
}

// partition holds rows by their exclusion. An element without rows is nil.
type partition [excludedAsReported]*record.Rows

// exclusionList holds an exclusion per row. It allocates only once a row is marked.
type exclusionList struct {
	rows   *record.Rows
	values []exclusion
}

func (l *exclusionList) markRow(rowIndex int, value exclusion) {
	if l.values == nil {
		l.values = make([]exclusion, l.rows.Len())
	}
	l.values[rowIndex] = max(l.values[rowIndex], value)
}

// markValidators marks the rows of validators, which is sorted.
func (l *exclusionList) markValidators(validators []duty.ValidatorIndex, value exclusion) {
	const minSearchRatio = 16 // A binary search takes about as long as this many steps of the merge.
	isSparse := len(validators) > minSearchRatio*l.rows.Len()
	for rowIndex, validator := range l.rows.Validators {
		if isSparse {
			position, _ := slices.BinarySearch(validators, validator)
			validators = validators[position:]
		}
		for len(validators) > 0 && validators[0] < validator {
			validators = validators[1:]
		}
		if len(validators) > 0 && validators[0] == validator {
			l.markRow(rowIndex, value)
		}
	}
}

// partitionRows returns the rows themselves, with their encodings, if none is marked.
func (l *exclusionList) partitionRows() (parts partition) {
	if l.values == nil {
		return partition{notExcluded: l.rows}
	}
	for value := range excludedAsReported {
		parts[value] = l.rows.SelectRows(func(rowIndex int) bool { return l.values[rowIndex] == value }, value == notExcluded)
	}
	return parts
}

// rowsKey identifies one slot's duties.
type rowsKey struct {
	slot     duty.Slot
	set      *dutyset.Set
	registry *dutyset.Registry
}

// batchKey holds everything that a batch was computed from. A batch with another key is computed again.
type batchKey struct {
	rowsKey
	identityVersion, restrictionVersion int
}

// batch holds the duties of one type and slot that have no record or event yet.
type batch struct {
	key   batchKey
	parts partition
}

// batchCache holds the batches of the cursor's slot and of the next one, indexed by the slot's parity.
type batchCache [2]slotBatches

type slotBatches struct {
	byType [duty.TypeCount]batch
	// byEndpoint lets the types of one endpoint share their rows, and so their encodings.
	byEndpoint [dutyset.EndpointCount]struct {
		key  rowsKey
		rows *record.Rows
	}
}

// ensureBatch returns the current batch of a type and slot for which hasDuties is true.
func (f *Firer) ensureBatch(dutyType duty.Type, slot duty.Slot) *batch {
	set, registry, cache := f.schedule.GetSet(dutyType, slot), f.schedule.GetRegistry(), &f.batches[slot%2]
	key := batchKey{rowsKey{slot, set, registry}, f.identities.versions[dutyType], f.fencer.restrictionVersion}
	b := &cache.byType[dutyType]
	if b.key == key {
		return b
	}
	shared := &cache.byEndpoint[dutytable.GetEndpoint(dutyType)]
	if shared.key != key.rowsKey {
		shared.key, shared.rows = key.rowsKey, set.GetView(registry, slot).BuildRows(registry)
	}
	exclusions := exclusionList{rows: shared.rows}
	if shared.rows != nil {
		f.identities.markRecorded(f.spec, dutyType, key.rowsKey, &exclusions)
		f.fencer.markFencedAndLocked(dutyType, slot, set, &exclusions)
		f.fencer.markHandedOver(slot, &exclusions)
	}
	*b = batch{key, exclusions.partitionRows()}
	if rows := b.parts[notExcluded]; rows != nil {
		f.effects.Prepare = append(f.effects.Prepare, rows)
	}
	return b
}

// reserveRows moves the rows of a batch that can fire into the identity index, and returns them.
func (f *Firer) reserveRows(dutyType duty.Type, b *batch) *record.Rows {
	rows := b.parts[notExcluded]
	f.identities.addEntry(dutyType,
		identityEntry{slot: b.key.slot, validators: rows.Validators, isReserved: true, set: b.key.set})
	b.parts[notExcluded] = nil
	b.key.identityVersion = f.identities.versions[dutyType]
	return rows
}

// prepareBatches computes a slot's batches in one step shortly before its first commit, and again if their key changes.
func (f *Firer) prepareBatches() {
	for _, slot := range f.listSlots() {
		if f.getPrepareDelay(slot) > 0 {
			return
		}
		for dutyType := range duty.TypeCount {
			if f.hasDuties(dutyType, slot) {
				f.ensureBatch(dutyType, slot)
			}
		}
	}
}

// getPrepareDelay is zero once the previous slot has closed, which saves a wake-up where that is the earlier time.
func (f *Firer) getPrepareDelay(slot duty.Slot) time.Duration {
	if slot == f.cursor.slot {
		return 0
	}
	return f.getStartDelay(slot) - f.config.CommitLead - min(f.spec.SlotDuration/7, time.Second)
}
