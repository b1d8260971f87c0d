package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// ledger remembers which duties of the current epoch already have an event. Adding a batch takes constant time, so
// the cost of deduplication falls on preparing a batch and not on firing it.
type ledger struct {
	entries [duty.TypeCount][]ledgerEntry
	// versions counts the entries ever added for each type.
	versions [duty.TypeCount]int
}

type ledgerEntry struct {
	slot duty.Slot
	// validators is sorted.
	validators []duty.ValidatorIndex
	// isSpent is true if the record may be durable, and false if the duties were only reported missed.
	isSpent bool
	// setID is the set that the duties came from, or zero if an earlier process recorded them.
	setID uint64
}

func (l *ledger) addEntry(dutyType duty.Type, entry ledgerEntry) {
	l.entries[dutyType] = append(l.entries[dutyType], entry)
	l.versions[dutyType]++
}

// pruneEntries drops the entries that cannot collide with a duty in slot or later.
func (l *ledger) pruneEntries(spec *duty.ChainSpec, slot duty.Slot) {
	for dutyType := range duty.TypeCount {
		firstSlot := getIdentitySlot(spec, dutyType, slot)
		l.entries[dutyType] = slices.DeleteFunc(l.entries[dutyType], func(entry ledgerEntry) bool { return entry.slot < firstSlot })
	}
}

// getIdentitySlot returns the first slot of the period in which a validator has at most one duty of dutyType.
func getIdentitySlot(spec *duty.ChainSpec, dutyType duty.Type, slot duty.Slot) duty.Slot {
	if dutyTable[dutyType].isUniquePerEpoch {
		return spec.FirstSlot(spec.EpochOf(slot))
	}
	return slot
}

// markRecorded excludes the validators that have an event in the batch's slot, or whose identity is spent.
func (l *ledger) markRecorded(spec *duty.ChainSpec, dutyType duty.Type, key rowsKey, validators []duty.ValidatorIndex, exclusions *exclusionList) {
	for _, entry := range l.entries[dutyType] {
		exclusion := excludedAsReported
		if entry.slot != key.slot {
			// A validated set has each identity once, so its own slots cannot collide.
			if !entry.isSpent || entry.setID == key.setID || getIdentitySlot(spec, dutyType, entry.slot) != getIdentitySlot(spec, dutyType, key.slot) {
				continue
			}
			exclusion = excludedAsSpent
		}
		recorded := entry.validators
		for rowIndex, validator := range validators {
			for len(recorded) > 0 && recorded[0] < validator {
				recorded = recorded[1:]
			}
			if len(recorded) > 0 && recorded[0] == validator {
				exclusions.markRow(rowIndex, exclusion)
			}
		}
	}
}
