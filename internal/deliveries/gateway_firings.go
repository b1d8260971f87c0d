package deliveries

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// maxRetainedFiringCount bounds the validators of partialSlots, which then take 8 MiB.
const maxRetainedFiringCount = 1_000_000

// firedSlot holds the duties that a gateway has fired in one slot. It rebuilds an ended slot from the replicas' votes,
// which do not show whether they arrived in time.
type firedSlot struct {
	slot duty.Slot
	// validators holds the rows of each fired record, by type.
	validators [duty.TypeCount][][]duty.ValidatorIndex
	// size counts those validators, plus 1 for the slot itself.
	size int
	// isPartial is true if the gateway has also reported a duty or the slot as not fired.
	isPartial bool
}

// gatewayFirings keeps an ended slot only if it is partial, because a run covers every duty of the others.
type gatewayFirings struct {
	current      firedSlot
	partialSlots []firedSlot
	partialSize  int
	// firstRetainedSlot follows the last partial slot that was evicted.
	firstRetainedSlot duty.Slot
}

// AddGatewayRecords notes the records that a gateway publishes, in their order.
func (h *History) AddGatewayRecords(records []record.Record) {
	if len(records) == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range records {
		header, current := &records[index].Header, &h.firings.current
		if header.Slot != current.slot {
			h.endFiredSlot()
			*current = firedSlot{slot: header.Slot, size: 1}
		}
		switch header.Status {
		case duty.OnTime, duty.Late:
		case duty.Fired:
			current.validators[header.Type] = append(current.validators[header.Type], records[index].Rows.Validators)
			current.size += records[index].Rows.Len()
		default:
			current.isPartial = true
		}
	}
}

// endFiredSlot requires h.mutex.
func (h *History) endFiredSlot() {
	f := &h.firings
	if f.current.isPartial {
		f.partialSlots = append(f.partialSlots, f.current)
		f.partialSize += f.current.size
	}
	for f.partialSize > maxRetainedFiringCount {
		h.firstCompleteSlot = max(h.firstCompleteSlot, f.partialSlots[0].slot+1)
		f.firstRetainedSlot = f.partialSlots[0].slot + 1
		f.partialSize -= f.partialSlots[0].size
		f.partialSlots[0] = firedSlot{}
		f.partialSlots = f.partialSlots[1:]
	}
}

// findPartialSlot returns the zero value unless slot is partial. It requires the history's mutex.
func (f *gatewayFirings) findPartialSlot(slot duty.Slot) firedSlot {
	if slot < f.firstRetainedSlot {
		return firedSlot{isPartial: true} // It can have been partial, so none of its deliveries is known.
	}
	if f.current.slot == slot {
		return f.current
	}
	if index := slices.IndexFunc(f.partialSlots, func(s firedSlot) bool { return s.slot == slot }); index >= 0 {
		return f.partialSlots[index]
	}
	return firedSlot{}
}

// isUnfired reports whether a gateway has not fired a duty, whatever the replicas' records say now.
func (s *Slot) isUnfired(dutyType duty.Type, validator duty.ValidatorIndex) bool {
	if !s.fired.isPartial {
		return false
	}
	if s.firedSets[dutyType] == nil {
		s.firedSets[dutyType] = map[duty.ValidatorIndex]bool{}
		for _, index := range slices.Concat(s.fired.validators[dutyType]...) {
			s.firedSets[dutyType][index] = true
		}
	}
	return !s.firedSets[dutyType][validator]
}

// IsMissedByGateway reports whether this process has served the slot of a rebuilt firing, and has not fired that row.
func (s *Slot) IsMissedByGateway(fired *record.Record, rowIndex int) bool {
	return s.getIncompleteReason(&fired.Header) == "" && s.isUnfired(fired.Header.Type, fired.Rows.Validators[rowIndex])
}
