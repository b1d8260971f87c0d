package miss

import (
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// firstProcessGeneration is above each process generation of a process, which is a time in Unix nanoseconds. So the
// misses of a slot follow its firings, as they do in time.
const firstProcessGeneration = 0xf << 60

// reasonOrder is part of the stored IDs, so a new reason is appended. The reasons of a gap come first: a subscriber
// that has received a live miss which the store then lost does not receive the derived one too.
var reasonOrder = []duty.Reason{
	duty.ReasonNoRecord, duty.ReasonDowntime, duty.ReasonHistoryUnknown, duty.ReasonEpochLocked,
	duty.ReasonAlreadyFired, duty.ReasonDeadline, duty.ReasonStoreError, duty.ReasonUnresolved, duty.ReasonReorg,
}

// IsDerivedID reports whether id is a result of NewID.
func IsDerivedID(id duty.EventID) bool { return id.Incarnation >= firstProcessGeneration }

// NewID returns the ID of a miss, which isUnknown if it has no rows. IDs sort by type, then by reason. The low 40 bits
// of the process generation are a digest of the root.
func NewID(header *duty.Event, isUnknown bool) duty.EventID {
	const fnvOffset, fnvPrime = 14695981039346656037, 1099511628211
	digest := uint64(fnvOffset)
	for _, value := range header.DependentRoot {
		digest = (digest ^ uint64(value)) * fnvPrime
	}
	order := uint64(header.Type)<<12 | uint64(slices.Index(reasonOrder, header.Reason)+1)<<4
	if isUnknown {
		order += 2
	} else if !header.Voided {
		order++
	}
	processGeneration := firstProcessGeneration | order<<40 | (digest^digest>>40)&(1<<40-1)
	return duty.EventID{Slot: header.Slot, Incarnation: processGeneration, Sequence: 1}
}

// getGapSequence returns the sequence in the IDs of a gap's misses in slot: 1, or a digest of the processes that saved
// a firing in it. A killed process may not have delivered that firing. Another node, such as a standby, can report the
// same miss, and a cursor at its miss must not count as a cursor after the firing.
func getGapSequence(slot duty.Slot, records []record.Record) uint32 {
	var digest uint32
	for index := range records {
		if id := records[index].Header.ID; id.Slot == slot && !IsDerivedID(id) {
			digest = max(digest, uint32(id.Incarnation%math.MaxInt32)+1)
		}
	}
	return 1 + digest
}
