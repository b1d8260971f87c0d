package beaconapi

import (
	"maps"
	"net/http"
	"sync"

	"bifrost.internal/dutyd/duty"
)

// proposerTable has the proposer of the last block that was built for a scoped token in each recent slot.
// Its zero value is ready for concurrent use.
type proposerTable struct {
	mutex  sync.Mutex
	bySlot map[duty.Slot]duty.ValidatorIndex
}

func (t *proposerTable) setProposer(slot duty.Slot, proposer duty.ValidatorIndex) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.bySlot == nil {
		t.bySlot = map[duty.Slot]duty.ValidatorIndex{}
	}
	maps.DeleteFunc(t.bySlot, func(other duty.Slot, _ duty.ValidatorIndex) bool { return other+2 < slot })
	t.bySlot[slot] = proposer
}

func (t *proposerTable) findProposer(slot duty.Slot) (proposer duty.ValidatorIndex, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	proposer, found = t.bySlot[slot]
	return proposer, found
}

func newForeignProposalError(slot duty.Slot) error {
	return newError(http.StatusForbidden, "no validator of the token's clusters proposes in slot %d", slot)
}

// checkProposal limits a scoped token to the blocks and envelopes of its own proposers. While the proposer of the
// current or the next slot is unresolved, the block that the upstream builds decides.
func (h *handler) checkProposal(c *call) error {
	var slot duty.Slot
	if err := slot.UnmarshalText([]byte(c.segments[3])); err != nil {
		return newError(http.StatusBadRequest, "%v", err)
	}
	view := h.Node.GetView()
	status := h.queryDuties(c, &view, duty.Proposer, slot).Status
	proposer, isBuilt := h.proposers.findProposer(slot)
	isDue := view.Spec != nil && slot-view.Spec.SlotAt(view.Clock.Earliest) <= 1
	switch {
	case status == duty.NotAssigned:
		return newForeignProposalError(slot)
	case c.isProduction && (isDue || status == duty.Assigned):
		c.needsProposerCheck = status == duty.Unresolved
		return nil
	case status == duty.Assigned, isBuilt && c.hasValidator(&view, proposer):
		return nil
	}
	return newError(http.StatusServiceUnavailable, "the proposer of slot %d is unresolved", slot)
}

// acceptBlock remembers the builder of the block in r, unless it returns the error that replaces r.
func (h *handler) acceptBlock(c *call, r *reply) error {
	view := h.Node.GetView()
	slot, err := parseSlot(c)
	if len(c.clusterIDs) > 0 {
		if err != nil {
			return err
		}
		proposer, isParsed := parseProposer(r, slot)
		if isParsed && view.Spec != nil && view.isRecentSlot(slot) {
			h.proposers.setProposer(slot, proposer)
		}
		if (isParsed && !c.hasValidator(&view, proposer)) || (!isParsed && c.needsProposerCheck) {
			return newForeignProposalError(slot)
		}
	}
	if err == nil && view.Spec != nil {
		h.getLink(r.client).recordBlock(slot, view.Spec.SlotAt(view.Clock.Estimate))
	}
	return nil
}

// parseProposer reads an unsigned block of slot, alone or as the first member of its contents.
func parseProposer(r *reply, slot duty.Slot) (proposer duty.ValidatorIndex, isParsed bool) {
	if !isSSZ(r.header) {
		isParsed = decodeMember(r.body, &proposer, "data.proposer_index") == nil ||
			decodeMember(r.body, &proposer, "data.block.proposer_index") == nil
		return proposer, isParsed
	}
	const proposerOffset = 8
	for _, start := range []int{0, readSSZOffset(r.body, 0)} {
		if start+2*proposerOffset <= len(r.body) && readSSZInteger(r.body, start) == uint64(slot) {
			return duty.ValidatorIndex(readSSZInteger(r.body, start+proposerOffset)), true
		}
	}
	return 0, false
}
