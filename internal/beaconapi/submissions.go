package beaconapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"bifrost.internal/dutyd/duty"
)

// indexedError is the Beacon API's error of one element of a submission.
type indexedError struct {
	Index   int    `json:"index"`
	Message string `json:"message"`
}

// findSubmissionFormat returns nil unless c submits signed duties that name their validators. Before Electra an
// attestation does not. The spec has no epoch for that fork, so the request's own claim counts, but only before Fulu.
func (h *handler) findSubmissionFormat(c *call) *submissionFormat {
	format := submissionFormats[strings.Join(c.segments[1:], "/")]
	if c.method != http.MethodPost || format == nil {
		return nil
	}
	if view := h.Node.GetView(); view.Spec == nil || view.GetEpoch() >= view.Spec.FuluForkEpoch {
		return format
	}
	earlierForks := []string{"phase0", "altair", "bellatrix", "capella", "deneb"}
	fork := strings.ToLower(c.header.Get("Eth-Consensus-Version"))
	if format.dutyType == duty.Attester && (c.segments[0] == "v1" || slices.Contains(earlierForks, fork)) {
		return nil
	}
	return format
}

// forwardSubmission forwards only the messages whose validator's duty has fired. One request for data serves all
// validators of a slot, so the gate cannot withhold it from those that are unlisted, are fenced or have attested.
// It goes on if the client leaves, because a client sends a sync committee message as soon as it has the block.
func (h *handler) forwardSubmission(c *call, format *submissionFormat) (*reply, error) {
	ctx, closeAccount, err := h.openDetachedAccount(c)
	defer closeAccount()
	if err != nil {
		return nil, err
	}
	messages, err := h.parseSubmission(c, format)
	if err != nil {
		return nil, err
	}
	acceptedIndices, failures, err := h.partitionMessages(ctx, c, format.dutyType, messages)
	if err != nil {
		return nil, err
	} else if len(failures) == 0 {
		return h.forwardCall(ctx, c)
	}
	refusal := newError(http.StatusBadRequest, "the gate refuses %d of %d messages: %s", len(failures), len(messages),
		failures[0].Message)
	refusal.outcome = outcomeRefused
	refusal.Failures = failures
	if len(acceptedIndices) == 0 {
		return nil, refusal
	}
	c.body = format.encodeMessages(isSSZ(c.header), messages, acceptedIndices)
	r, err := h.forwardCall(ctx, c)
	switch {
	case err != nil:
		return nil, err
	case r.statusCode == http.StatusBadRequest:
		refusal.Failures = slices.Concat(failures, listUpstreamFailures(r.body, acceptedIndices))
		slices.SortStableFunc(refusal.Failures, func(a, b indexedError) int { return a.Index - b.Index })
	case r.statusCode >= http.StatusMultipleChoices:
		return r, nil
	}
	return nil, refusal
}

// listUpstreamFailures converts the indices of an upstream's refusal to those of the client's request. A refusal
// without valid indices applies to every forwarded message.
func listUpstreamFailures(body []byte, forwardedIndices []int) (failures []indexedError) {
	var document struct {
		Failures []struct {
			Index   json.Number
			Message string
		}
	}
	_ = json.Unmarshal(body, &document) // A body that is no such document has no failures.
	for _, failure := range document.Failures {
		if index, err := failure.Index.Int64(); err == nil && uint64(index) < uint64(len(forwardedIndices)) {
			failures = append(failures, indexedError{forwardedIndices[index], failure.Message})
		}
	}
	if len(failures) == 0 {
		message := fmt.Sprintf("the beacon node refuses the request: %.200s", body)
		for _, index := range forwardedIndices {
			failures = append(failures, indexedError{index, message})
		}
	}
	return failures
}

func (h *handler) partitionMessages(
	ctx context.Context, c *call, dutyType duty.Type, messages []signedMessage,
) (acceptedIndices []int, failures []indexedError, err error) {
	view, hasSpec := h.waitForView(ctx, requestTimeout, func(v *View) bool { return v.Spec != nil })
	if !hasSpec {
		return nil, nil, newError(http.StatusServiceUnavailable, "the chain is not known yet")
	}
	firedBySlot := map[duty.Slot][]duty.ValidatorIndex{}
	for _, m := range messages {
		if _, isRead := firedBySlot[m.slot]; !isRead && view.isRecentSlot(m.slot) {
			firedBySlot[m.slot], err = h.waitForFiredValidators(ctx, c, dutyType, m.slot)
			if err != nil {
				return nil, nil, err
			}
		}
	}
	view = h.Node.GetView()
	passedSlots := map[duty.Slot]bool{}
	for index, m := range messages {
		_, hasFired := slices.BinarySearch(firedBySlot[m.slot], m.validator)
		switch {
		case !hasFired || !c.hasValidator(&view, m.validator):
			message := fmt.Sprintf("no %s duty of validator %d has fired in slot %d", dutyType, m.validator, m.slot)
			failures = append(failures, indexedError{index, message})
		case m.signature != nil && !h.signatures.addSignature(&view, dutyType, &m):
			message := fmt.Sprintf("validator %d has signed another %s message for slot %d", m.validator, dutyType, m.slot)
			failures = append(failures, indexedError{index, message})
		default:
			acceptedIndices = append(acceptedIndices, index)
			if dutyType == duty.Attester {
				h.Deliveries.RecordGateAttestation(m.slot, m.validator)
			} else if dutyType == duty.SyncMessage && !passedSlots[m.slot] { // No gated request precedes it.
				passedSlots[m.slot] = true
				h.recordRequest(c, dutyType, m.slot, duty.Released)
			}
		}
		if (index+1)%elementsPerYield == 0 {
			h.yieldProcessor(c.origin)
		}
	}
	return acceptedIndices, failures, nil
}

// isRecentSlot reports whether slot is between the start of the previous epoch and the next slot. It requires a spec.
func (v *View) isRecentSlot(slot duty.Slot) bool {
	currentSlot := v.Spec.SlotAt(v.Clock.Estimate)
	return slot <= currentSlot+1 && v.Spec.EpochOf(slot)+1 >= v.Spec.EpochOf(currentSlot)
}

// waitForFiredValidators waits until the records are loaded, and a duty of slot has fired or none can.
func (h *handler) waitForFiredValidators(
	ctx context.Context, c *call, dutyType duty.Type, slot duty.Slot,
) ([]duty.ValidatorIndex, error) {
	w, err := h.watchSlot(ctx, c, dutyType, slot)
	if err != nil {
		return nil, err
	}
	defer w.subscription.Close()
	for isDecided := false; !isDecided; {
		event, err := w.readEvent(ctx)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, newRefusal(dutyType, slot, "its records cannot be read")
		}
		isDecided = err != nil || len(w.firings) > 0 || event.Status == duty.Expired || w.areAllMissed()
	}
	validators, err := h.Node.ListFiredValidators(dutyType, slot)
	if err != nil {
		return nil, newRefusal(dutyType, slot, "its records cannot be read")
	}
	return validators, nil
}

// signatureTable remembers the attestations and blocks that have passed the gate. A BLS signature is unique, so it
// identifies a message in every encoding. It is safe for concurrent use.
type signatureTable struct {
	mutex   sync.Mutex
	seed    maphash.Seed
	digests map[slotDuty]map[duty.ValidatorIndex]uint64
}

type slotDuty struct {
	dutyType duty.Type
	slot     duty.Slot
}

// addSignature reports whether m is the first message of its duty, or equals that.
func (t *signatureTable) addSignature(view *View, dutyType duty.Type, m *signedMessage) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key, digest := slotDuty{dutyType, m.slot}, maphash.Bytes(t.seed, m.signature)
	if t.digests[key] == nil {
		maps.DeleteFunc(t.digests, func(other slotDuty, _ map[duty.ValidatorIndex]uint64) bool {
			return view.Spec.EpochOf(other.slot)+2 < view.Spec.EpochOf(m.slot)
		})
		t.digests[key] = map[duty.ValidatorIndex]uint64{}
	}
	if first, exists := t.digests[key][m.validator]; exists {
		return first == digest
	}
	t.digests[key][m.validator] = digest
	return true
}
