package record

import "bifrost.internal/dutyd/duty"

// SlotTime is the start of a slot under a spec with which duties can have fired. The zero value describes none.
type SlotTime struct {
	GenesisUnixSeconds int64     `json:"genesis"`
	Slot               duty.Slot `json:"slot"`
	StartUnixNanos     int64     `json:"start"`
}

// NewSlotTime returns the SlotTime of slot under spec.
func NewSlotTime(spec *duty.ChainSpec, slot duty.Slot) SlotTime {
	return SlotTime{spec.GenesisTime.Unix(), slot, spec.SlotStart(slot).UnixNano()}
}
