package deliveries

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// GateName stands for the clients behind the Beacon API's gate.
const GateName = "beacon-api-gate"

const (
	// maxGateBytes holds 1,000,000 attestations, which are 2.7 hours of 40,000 validators.
	maxGateBytes  = 4 << 20
	gateSlotBytes = 128
	attesterBytes = 4
)

// gateSlot is what the gate has answered in one slot.
type gateSlot struct {
	isReleased, isLate [duty.TypeCount]bool
	// attesters is sorted, and holds the validators whose signed attestation has passed.
	attesters []uint32
}

type gateHistory struct {
	slots map[duty.Slot]*gateSlot
	// order holds the keys of slots, from the first that was added.
	order     []duty.Slot
	sizeBytes int
}

// updateGateSlot evicts the oldest slots beyond maxGateBytes.
func (h *History) updateGateSlot(slot duty.Slot, update func(*gateSlot)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	g := &h.gate
	if g.slots == nil {
		g.slots = map[duty.Slot]*gateSlot{}
	}
	if g.slots[slot] == nil {
		g.slots[slot] = &gateSlot{}
		g.order = append(g.order, slot)
		g.sizeBytes += gateSlotBytes
	}
	previousCount := len(g.slots[slot].attesters)
	update(g.slots[slot])
	g.sizeBytes += (len(g.slots[slot].attesters) - previousCount) * attesterBytes
	for g.sizeBytes > maxGateBytes {
		oldest := g.order[0]
		g.sizeBytes -= gateSlotBytes + len(g.slots[oldest].attesters)*attesterBytes
		delete(g.slots, oldest)
		g.order = g.order[1:]
		h.firstCompleteSlot = max(h.firstCompleteSlot, oldest+1)
	}
}

// RecordGateRelease declares that the gate has passed a request after a firing of dutyType in slot.
func (h *History) RecordGateRelease(dutyType duty.Type, slot duty.Slot) {
	h.updateGateSlot(slot, func(entry *gateSlot) { entry.isReleased[dutyType] = true })
}

// RecordLateGateRequest declares that the gate has refused a request that came after the deadline of slot.
func (h *History) RecordLateGateRequest(dutyType duty.Type, slot duty.Slot) {
	h.updateGateSlot(slot, func(entry *gateSlot) { entry.isLate[dutyType] = true })
}

// RecordGateAttestation declares that the gate has passed the signed attestation of validator for slot.
func (h *History) RecordGateAttestation(slot duty.Slot, validator duty.ValidatorIndex) {
	h.updateGateSlot(slot, func(entry *gateSlot) {
		if position, found := slices.BinarySearch(entry.attesters, uint32(validator)); !found {
			entry.attesters = slices.Insert(entry.attesters, position, uint32(validator))
		}
	})
}

// getStatus returns the empty status if no client has asked. A client can sign only data that the gate has released.
func (g *gateSlot) getStatus(dutyType duty.Type, validator duty.ValidatorIndex) duty.Status {
	_, hasSigned := slices.BinarySearch(g.attesters, uint32(validator))
	switch {
	case g.isReleased[dutyType] && hasSigned && dutyType == duty.Attester:
		return duty.InTime
	case g.isReleased[dutyType]:
		return duty.Released
	case g.isLate[dutyType]:
		return duty.Late
	}
	return ""
}
