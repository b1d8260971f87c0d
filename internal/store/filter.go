package store

import (
	"errors"
	"fmt"
	"math"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/frame"
)

// Filter selects duty events and their rows. The zero value selects everything, and each field narrows the selection.
// An event whose validators are unknown passes Cluster and Validator only if Slot is set, and Cluster only if it can
// concern that.
type Filter struct {
	// FromSlot and ToSlot are inclusive.
	Slot, FromSlot, ToSlot *duty.Slot

	Epoch *duty.Epoch
	Type  *duty.Type
	// Status is the stored status: duty.Fired, duty.Missed or duty.Unconfirmed.
	Status *duty.Status
	// Cluster is an error unless a record or a key table has it.
	Cluster string
	// Validator selects by PublicKey if that is set, otherwise by Index. Its Cluster is ignored.
	// A public key is an error unless a definition or a key table has it.
	Validator *duty.Validator
}

// ParseStatus parses the value of Filter.Status.
func ParseStatus(text string) (duty.Status, error) {
	if status := duty.Status(text); status == duty.Fired || status == duty.Missed || status == duty.Unconfirmed {
		return status, nil
	}
	return "", errors.New("expected fired, missed or unconfirmed")
}

func (f *Filter) getSlots() (frame.SlotRange, error) {
	slots := frame.SlotRange{Last: math.MaxUint64}
	if f.FromSlot != nil {
		slots.First = *f.FromSlot
	}
	if f.ToSlot != nil {
		slots.Last = *f.ToSlot
	}
	if slots.IsEmpty() {
		return slots, fmt.Errorf("from-slot %d is after to-slot %d", slots.First, slots.Last)
	}
	if f.Slot != nil {
		slots = slots.IntersectRange(frame.SlotRange{First: *f.Slot, Last: *f.Slot})
	}
	return slots, nil
}

func (f *Filter) matchesKind(dutyType duty.Type, status duty.Status) bool {
	matchesType := f.Type == nil || *f.Type == dutyType
	return matchesType && (f.Status == nil || *f.Status == status)
}

func (f *Filter) matchesHeader(header *duty.Event) bool {
	matchesEpoch := f.Epoch == nil || *f.Epoch == header.Epoch
	return header.Kind == duty.DutyEvent && f.matchesKind(header.Type, header.Status) && matchesEpoch
}

// getEventMask returns the bits of frame.Contents that a matching event can have.
func (f *Filter) getEventMask() (mask uint64) {
	for dutyType := range duty.TypeCount {
		for _, status := range [...]duty.Status{duty.Fired, duty.Missed, duty.Unconfirmed} {
			if f.matchesKind(dutyType, status) {
				mask |= frame.GetEventBit(dutyType, status)
			}
		}
	}
	return mask
}

func (f *Filter) matchesAllRows() bool { return f.Cluster == "" && f.Validator == nil }
