package beaconapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/deliveries"
)

// gatedResources maps each route that produces something to sign to its duty, whatever the route's version.
var gatedResources = map[string]duty.Type{
	"validator/blocks":                      duty.Proposer,
	"validator/blinded_blocks":              duty.Proposer,
	"validator/attestation_data":            duty.Attester,
	"validator/aggregate_attestation":       duty.Aggregator,
	"validator/sync_committee_contribution": duty.SyncContribution,
	"validator/payload_attestation_data":    duty.PayloadAttester,
}

// newRefusal has status 503, which every production route defines and which no client takes for an empty result.
func newRefusal(dutyType duty.Type, slot duty.Slot, cause string) *apiError {
	err := newError(http.StatusServiceUnavailable, "the gate refuses the %s duty of slot %d: %s", dutyType, slot, cause)
	err.outcome = outcomeRefused
	return err
}

// parseSlot refuses a second slot, because an upstream could read another one than the gate.
func parseSlot(c *call) (slot duty.Slot, err error) {
	texts := slices.Concat(c.segments[3:], c.query["slot"])
	if len(texts) != 1 {
		return 0, newError(http.StatusBadRequest, "expected one slot in the path or query, found %d", len(texts))
	}
	if err := slot.UnmarshalText([]byte(texts[0])); err != nil {
		return 0, newError(http.StatusBadRequest, "%v", err)
	}
	return slot, nil
}

// waitForFiring returns nil once a duty of dutyType has fired in the call's slot, unless its deadline has passed.
// No such request names a validator, so any listed one counts.
func (h *handler) waitForFiring(ctx context.Context, c *call, dutyType duty.Type) error {
	slot, err := parseSlot(c)
	if err != nil {
		return err
	}
	view, hasSpec := h.waitForView(ctx, voteTimeout, func(v *View) bool { return v.Spec != nil })
	switch {
	case !hasSpec:
		return newRefusal(dutyType, slot, "the chain is not known yet")
	case slot > view.Spec.SlotAt(view.Clock.Estimate)+1:
		return newRefusal(dutyType, slot, "it is later than the next slot")
	case slot < view.Spec.SlotAt(view.Clock.Latest):
		if view.canIncludeAttestation(slot) { // A client must not fill the history with other slots.
			h.recordRequest(c, dutyType, slot, duty.Late)
		}
		return newRefusal(dutyType, slot, "its deadline has passed")
	case c.queryDuties(&view, dutyType, slot).Status == duty.NotAssigned:
		return newRefusal(dutyType, slot, "no validator of --validators has that duty")
	}
	ctx, cancel := context.WithTimeout(ctx, view.Spec.SlotStart(slot+1).Sub(view.Clock.Earliest))
	defer cancel()
	subscription, err := h.Node.OpenSubscription(ctx, duty.SubscribeOptions{
		Name: deliveries.GateName, FromSlot: &slot, ToSlot: &slot, Types: []duty.Type{dutyType}, OmitDefinitions: true,
		Clusters: c.clusterIDs,
	})
	if err != nil {
		return newRefusal(dutyType, slot, "the scheduler has stopped")
	}
	defer subscription.Close()
	return h.readOutcome(ctx, c, subscription, dutyType, slot)
}

// readOutcome returns nil at the first firing. After a miss it goes on while another validator's duty can still fire.
func (h *handler) readOutcome(
	ctx context.Context, c *call, subscription duty.Subscription, dutyType duty.Type, slot duty.Slot,
) error {
	missed := map[duty.ValidatorIndex]bool{}
	for {
		event, err := subscription.Next(ctx)
		switch {
		case errors.Is(err, context.Canceled):
			return err
		case err != nil:
			return newRefusal(dutyType, slot, "it has not fired by its deadline")
		case event.Kind != duty.DutyEvent:
			continue
		case event.Status == duty.Fired:
			h.recordRequest(c, dutyType, slot, duty.Released)
			return nil
		}
		for _, index := range event.Validators {
			missed[index] = true
		}
		if h.areAllMissed(c, dutyType, slot, missed) {
			return newRefusal(dutyType, slot, fmt.Sprintf("it is %s, with reason %q", event.Status, event.Reason))
		}
	}
}

// areAllMissed reports whether the slot's duties are resolved, and missed holds all of their validators.
func (h *handler) areAllMissed(c *call, dutyType duty.Type, slot duty.Slot, missed map[duty.ValidatorIndex]bool) bool {
	view := h.Node.GetView()
	result := c.queryDuties(&view, dutyType, slot)
	for definition := range result.Definitions.Values() {
		if !missed[definition.ValidatorIndex] {
			return false
		}
	}
	return result.Status != duty.Unresolved
}

// recordRequest counts the request of a scoped token only for its clusters that have the duty.
func (h *handler) recordRequest(c *call, dutyType duty.Type, slot duty.Slot, status duty.Status) {
	clusters := []duty.ClusterKey{deliveries.AllClusters}
	if len(c.clusterIDs) > 0 {
		view := h.Node.GetView()
		clusters = nil
		for definition := range c.queryDuties(&view, dutyType, slot).Definitions.Values() {
			if cluster, isListed := view.Registry.FindCluster(definition.ValidatorIndex); isListed {
				clusters = append(clusters, cluster)
			}
		}
	}
	h.Deliveries.RecordGateRequest(dutyType, slot, clusters, status)
}
