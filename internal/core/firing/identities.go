package firing

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// identityIndex remembers which duties of the current epoch already have an event. Adding a batch takes constant time,
// so deduplication takes time when a batch is prepared, and none when it fires.
type identityIndex struct {
	entries [duty.TypeCount][]identityEntry
	// versions counts the entries ever added for each type.
	versions [duty.TypeCount]int
}

type identityEntry struct {
	slot duty.Slot
	// validators is sorted.
	validators []duty.ValidatorIndex
	// isReserved is true if the record may be durable, and false if the duties were only reported missed.
	isReserved bool
	// set is the set that the duties came from. It is nil if an earlier process recorded them, or once another set
	// has an entry, so that a replaced set is not kept in memory.
	set *dutyset.Set
	// movedExclusion applies to a reserved duty that a reorg moves to another slot. Zero means excludedAsReserved.
	movedExclusion exclusion
}

// newRecordEntry returns the entry of a record with rows that is decided, or that an earlier process has stored.
func newRecordEntry(r *record.Record) identityEntry {
	entry := identityEntry{
		slot: r.Header.Slot, validators: r.Rows.Validators, isReserved: r.Header.Status != duty.Missed || r.Header.Voided,
	}
	if r.Header.Voided {
		entry.movedExclusion = excludedAsAborted
	} else if r.Header.Status == duty.Unconfirmed {
		entry.movedExclusion = excludedByFence
	}
	return entry
}

func (i *identityIndex) addEntry(dutyType duty.Type, entry identityEntry) {
	for index := len(i.entries[dutyType]) - 1; index >= 0 && i.entries[dutyType][index].set != entry.set; index-- {
		i.entries[dutyType][index].set = nil
	}
	i.entries[dutyType] = append(i.entries[dutyType], entry)
	i.versions[dutyType]++
}

// isReserved reports whether an entry reserves the identities of r.
func (i *identityIndex) isReserved(r record.Record) bool {
	return slices.ContainsFunc(i.entries[r.Header.Type], func(entry identityEntry) bool {
		return entry.isReserved && entry.slot == r.Header.Slot && slices.Equal(entry.validators, r.Rows.Validators)
	})
}

// pruneEntries drops the entries that cannot collide with a duty in slot or later.
func (i *identityIndex) pruneEntries(spec *duty.ChainSpec, slot duty.Slot) {
	for dutyType := range duty.TypeCount {
		firstSlot := getIdentitySlot(spec, dutyType, slot)
		i.entries[dutyType] = slices.DeleteFunc(i.entries[dutyType], func(entry identityEntry) bool {
			return entry.slot < firstSlot
		})
	}
}

// getIdentitySlot returns the first slot of the period in which a validator has at most one duty of dutyType.
func getIdentitySlot(spec *duty.ChainSpec, dutyType duty.Type, slot duty.Slot) duty.Slot {
	if dutytable.IsUniquePerEpoch(dutyType) {
		return spec.FirstSlot(spec.EpochOf(slot))
	}
	return slot
}

// markRecorded excludes the validators that have an event in the batch's slot, or whose identity is reserved.
func (i *identityIndex) markRecorded(spec *duty.ChainSpec, dutyType duty.Type, key rowsKey, exclusions *exclusionList) {
	for _, entry := range i.entries[dutyType] {
		exclusion := excludedAsReported
		if entry.slot != key.slot {
			// A validated set has each identity once, so its own slots cannot collide.
			if !entry.isReserved || entry.set == key.set ||
				getIdentitySlot(spec, dutyType, entry.slot) != getIdentitySlot(spec, dutyType, key.slot) {
				continue
			}
			exclusion = cmp.Or(entry.movedExclusion, excludedAsReserved)
		}
		exclusions.markValidators(entry.validators, exclusion)
	}
}
