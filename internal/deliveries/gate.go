package deliveries

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// GateName stands for the clients behind the Beacon API's gate.
const GateName = "beacon-api-gate"

// AllClusters stands for a client whose token has no scope. It is the key of no cluster, so that no scope has it.
const AllClusters duty.ClusterKey = 0

const (
	// maxGateBytes holds 1,000,000 attestations, which are 2.7 hours of 40,000 validators.
	maxGateBytes = 4 << 20
	// Approximate sizes in memory.
	gateSlotBytes, requestBytes, attesterBytes = 128, 32, 4
)

type gateRequest struct {
	dutyType duty.Type
	cluster  duty.ClusterKey
}

// gateSlot is what the gate has answered in one slot.
type gateSlot struct {
	// isReleased is false for a request that has only come after the deadline.
	isReleased map[gateRequest]bool
	// attesters is sorted, and holds the validators whose signed attestation has passed.
	attesters []uint32
}

func (g *gateSlot) getSizeBytes() int {
	return gateSlotBytes + len(g.isReleased)*requestBytes + len(g.attesters)*attesterBytes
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
		g.slots[slot] = &gateSlot{isReleased: map[gateRequest]bool{}}
		g.order = append(g.order, slot)
		g.sizeBytes += gateSlotBytes
	}
	g.sizeBytes -= g.slots[slot].getSizeBytes()
	update(g.slots[slot])
	g.sizeBytes += g.slots[slot].getSizeBytes()
	for g.sizeBytes > maxGateBytes {
		oldest := g.order[0]
		g.sizeBytes -= g.slots[oldest].getSizeBytes()
		delete(g.slots, oldest)
		g.order = g.order[1:]
		h.firstCompleteSlot = max(h.firstCompleteSlot, oldest+1)
	}
}

// RecordGateRequest declares that a client of clusters has asked for dutyType in slot. status is duty.Released if the
// gate has passed the request after a firing, and duty.Late if it came after the deadline.
func (h *History) RecordGateRequest(
	dutyType duty.Type, slot duty.Slot, clusters []duty.ClusterKey, status duty.Status,
) {
	h.updateGateSlot(slot, func(entry *gateSlot) {
		for _, cluster := range clusters {
			request := gateRequest{dutyType, cluster}
			entry.isReleased[request] = entry.isReleased[request] || status == duty.Released
		}
	})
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
func (g *gateSlot) getStatus(dutyType duty.Type, validator duty.ValidatorIndex, cluster duty.ClusterKey) duty.Status {
	_, hasSigned := slices.BinarySearch(g.attesters, uint32(validator))
	isReleasedToAll, hasUnscopedRequest := g.isReleased[gateRequest{dutyType, AllClusters}]
	isReleasedToCluster, hasScopedRequest := g.isReleased[gateRequest{dutyType, cluster}]
	switch isReleased := isReleasedToAll || isReleasedToCluster; {
	case isReleased && hasSigned && dutyType == duty.Attester:
		return duty.InTime
	case isReleased:
		return duty.Released
	case hasUnscopedRequest || hasScopedRequest:
		return duty.Late
	}
	return ""
}
