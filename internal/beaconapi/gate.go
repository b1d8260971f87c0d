package beaconapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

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

const deadlineCause = "its deadline has passed"

var errOrphanedFiring = &apiError{
	Code: http.StatusServiceUnavailable, outcome: outcomeRefused,
	Message: "dutyd: the gate refuses the request: the validators whose duty has fired no longer have it",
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

// serveGated forwards a request once a duty of dutyType has fired in its slot. No such request names a validator, so
// any listed one counts. The deadline and the duty must hold until the response has been sent.
func (h *handler) serveGated(writer http.ResponseWriter, request *http.Request, c *call, dutyType duty.Type) error {
	slot, err := parseSlot(c)
	if err != nil {
		return err
	}
	deadline, err := h.admitRequest(request.Context(), c, dutyType, slot)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(request.Context(), deadline)
	defer cancel()
	// The reason of a miss is known only after the deadline.
	clock := h.Node.GetView().Clock
	waitContext, cancelWait := context.WithDeadline(request.Context(), deadline.Add(clock.Latest.Sub(clock.Earliest)))
	defer cancelWait()
	w, err := h.watchSlot(ctx, c, dutyType, slot)
	if err != nil {
		return err
	}
	r, err := w.fetchData(ctx, waitContext)
	w.subscription.Close()
	if _, accessErr := h.checkAccessAgain(request); accessErr != nil || err != nil {
		return cmp.Or(accessErr, err)
	}
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline) // A host's writer need not support it.
	h.proxyRequest(writer, request, c.origin, func() (*reply, error) { return r, nil })
	return nil
}

// admitRequest returns the slot's deadline on the host's clock, or the refusal of a request that cannot wait for it.
func (h *handler) admitRequest(ctx context.Context, c *call, dutyType duty.Type, slot duty.Slot) (time.Time, error) {
	view, hasSpec := h.waitForView(ctx, voteTimeout, func(v *View) bool { return v.Spec != nil })
	switch {
	case !hasSpec:
		return time.Time{}, newRefusal(dutyType, slot, "the chain is not known yet")
	case slot > view.Spec.SlotAt(view.Clock.Estimate)+1:
		return time.Time{}, newRefusal(dutyType, slot, "it is later than the next slot")
	case slot < view.Spec.SlotAt(view.Clock.Latest):
		if view.isRecentSlot(slot) { // A client must not fill the history with other slots.
			h.recordRequest(c, dutyType, slot, duty.Late)
		}
		return time.Time{}, newRefusal(dutyType, slot, deadlineCause)
	case h.queryDuties(c, &view, dutyType, slot).Status == duty.NotAssigned:
		return time.Time{}, newRefusal(dutyType, slot, "no validator of --validators has that duty")
	}
	return time.Now().Add(view.Spec.SlotStart(slot + 1).Sub(view.Clock.Latest)), nil
}

// slotWatch reads the outcomes of one slot's duties of one type, in the clusters of call.
type slotWatch struct {
	handler      *handler
	call         *call
	dutyType     duty.Type
	slot         duty.Slot
	subscription duty.Subscription
	// firings holds the sorted validators of each event with status duty.Fired.
	firings [][]duty.ValidatorIndex
	missed  map[duty.ValidatorIndex]bool
}

// watchSlot returns a watch whose subscription the caller must close.
func (h *handler) watchSlot(ctx context.Context, c *call, dutyType duty.Type, slot duty.Slot) (*slotWatch, error) {
	options := duty.SubscribeOptions{
		Name: deliveries.GateName, FromSlot: &slot, ToSlot: &slot, Types: []duty.Type{dutyType}, OmitDefinitions: true,
	}
	if !c.hasLargeScope() { // A subscription hashes each ID.
		options.Clusters = c.clusterIDs
	}
	subscription, err := h.Node.OpenSubscription(ctx, options)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return nil, newRefusal(dutyType, slot, deadlineCause)
	case err != nil:
		return nil, cmp.Or[error](ctx.Err(), errStopped)
	}
	return &slotWatch{h, c, dutyType, slot, subscription, nil, map[duty.ValidatorIndex]bool{}}, nil
}

func (w *slotWatch) readEvent(ctx context.Context) (duty.Event, error) {
	event, err := w.subscription.Next(ctx)
	for err == nil && w.isForeignEvent(&event) {
		event, err = w.subscription.Next(ctx)
	}
	w.handler.yieldProcessor(w.call.origin) // A firing wakes every request that waits for it.
	switch {
	case err != nil, event.Kind != duty.DutyEvent:
	case event.Status == duty.Fired:
		w.firings = append(w.firings, event.Validators)
	default:
		for _, index := range event.Validators {
			w.missed[index] = true
		}
	}
	return event, err
}

// isForeignEvent reports whether event names only validators of other clusters than those of call.
func (w *slotWatch) isForeignEvent(event *duty.Event) bool {
	if !w.call.hasLargeScope() || len(event.Validators) == 0 {
		return false
	}
	view := w.handler.Node.GetView()
	return !slices.ContainsFunc(event.Validators, func(index duty.ValidatorIndex) bool {
		return w.call.hasValidator(&view, index)
	})
}

// fetchData repeats the wait and the request if a reorg overtakes the upstream's answer.
func (w *slotWatch) fetchData(ctx, waitContext context.Context) (*reply, error) {
	for {
		if err := w.waitForFiring(waitContext); err != nil {
			return nil, err
		}
		firings, forwarded := w.firings, *w.call
		forwarded.checkValidity = func() error { return w.checkFirings(firings) }
		r, err := w.handler.forwardCall(ctx, &forwarded)
		validityErr := forwarded.checkValidity()
		switch {
		case errors.Is(ctx.Err(), context.DeadlineExceeded):
			return nil, newRefusal(w.dutyType, w.slot, deadlineCause)
		case errors.Is(validityErr, errOrphanedFiring):
			continue
		case err != nil || validityErr != nil:
			return nil, cmp.Or(validityErr, err)
		}
		w.handler.recordRequest(w.call, w.dutyType, w.slot, duty.Released)
		checked := *r
		checked.checkValidity = forwarded.checkValidity
		return &checked, nil
	}
}

// waitForFiring returns nil once checkFirings does. After a miss it goes on while another validator's duty can fire.
func (w *slotWatch) waitForFiring(ctx context.Context) error {
	for {
		viewChange := w.handler.Node.GetView().Superseded
		if len(w.firings) == 0 {
			viewChange = nil
		} else if err := w.checkFirings(w.firings); !errors.Is(err, errOrphanedFiring) {
			return err
		} else if w.areAllMissed() {
			return errOrphanedFiring
		}
		event, err := w.readEventUntil(ctx, viewChange)
		switch {
		case errors.Is(ctx.Err(), context.Canceled):
			return ctx.Err()
		case errors.Is(err, context.Canceled):
		case err != nil:
			return newRefusal(w.dutyType, w.slot, "it has not fired by its deadline")
		case event.Kind == duty.DutyEvent && event.Status != duty.Fired && w.areAllMissed():
			return newRefusal(w.dutyType, w.slot, fmt.Sprintf("it is %s, with reason %q", event.Status, event.Reason))
		}
	}
}

// readEventUntil returns context.Canceled once interrupt, which can be nil, is closed.
func (w *slotWatch) readEventUntil(ctx context.Context, interrupt <-chan struct{}) (duty.Event, error) {
	if interrupt == nil {
		return w.readEvent(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-interrupt:
			cancel()
		case <-ctx.Done():
		}
	}()
	return w.readEvent(ctx)
}

// checkFirings returns nil if the deadline has not passed, and a validator of firings still has its duty. A duty that is
// unresolved for another reason than a reorg counts, because an outage contradicts nothing. It is safe for concurrent
// use.
func (w *slotWatch) checkFirings(firings [][]duty.ValidatorIndex) error {
	view := w.handler.Node.GetView()
	if view.Spec == nil || w.slot < view.Spec.SlotAt(view.Clock.Latest) {
		return newRefusal(w.dutyType, w.slot, deadlineCause)
	}
	result := w.handler.queryDuties(w.call, &view, w.dutyType, w.slot)
	if result.Status == duty.Unresolved && result.Reason != duty.ReasonReorg {
		return nil
	}
	for definition := range result.Definitions.Values() {
		for _, validators := range firings {
			if _, hasFired := slices.BinarySearch(validators, definition.ValidatorIndex); hasFired {
				return nil
			}
		}
	}
	return errOrphanedFiring
}

// areAllMissed reports whether the slot's duties are resolved, and all of their validators have missed them.
func (w *slotWatch) areAllMissed() bool {
	view := w.handler.Node.GetView()
	result := w.handler.queryDuties(w.call, &view, w.dutyType, w.slot)
	for definition := range result.Definitions.Values() {
		if !w.missed[definition.ValidatorIndex] {
			return false
		}
	}
	return result.Status != duty.Unresolved
}

// recordRequest counts the request of a scoped token only for its clusters that have the duty.
func (h *handler) recordRequest(c *call, dutyType duty.Type, slot duty.Slot, status duty.Status) {
	if len(c.clusterIDs) == 0 {
		h.Deliveries.RecordGateRequest(dutyType, slot, []duty.ClusterKey{deliveries.AllClusters}, status)
		return
	}
	view := h.Node.GetView()
	h.visitDuties(c, &view, dutyType, slot, func(set *sharedDutySet) {
		if set.recordedStatus == status {
			return
		}
		set.recordedStatus = status
		var clusters []duty.ClusterKey
		for definition := range set.result.Definitions.Values() {
			if cluster, isListed := view.Registry.FindCluster(definition.ValidatorIndex); isListed {
				clusters = append(clusters, cluster)
			}
		}
		h.Deliveries.RecordGateRequest(dutyType, slot, clusters, status)
	})
}
