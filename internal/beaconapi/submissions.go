package beaconapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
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
func (h *handler) forwardSubmission(request *http.Request, c *call, format *submissionFormat) (*reply, error) {
	ctx, closeAccount, err := h.openDetachedAccount(c)
	defer closeAccount()
	if err != nil {
		return nil, err
	}
	messages, err := h.parseSubmission(c, format)
	if err != nil {
		return nil, err
	}
	acceptedIndices, failures, err := h.partitionMessages(ctx, request, c, format.dutyType, messages)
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
	ctx context.Context, request *http.Request, c *call, dutyType duty.Type, messages []signedMessage,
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
	if c.clusterIDs, err = h.checkAccessAgain(request); err != nil {
		return nil, nil, err
	}
	view = h.Node.GetView()
	hasFired := func(m *signedMessage) bool {
		_, isFound := slices.BinarySearch(firedBySlot[m.slot], m.validator)
		return isFound && c.hasValidator(&view, m.validator)
	}
	passedSlots := map[duty.Slot]bool{}
	for chunk := range slices.Chunk(messages, elementsPerYield) {
		causes, err := h.checkMessages(dutyType, chunk, hasFired)
		if err != nil {
			return nil, nil, err
		}
		for position, m := range chunk {
			index := len(acceptedIndices) + len(failures)
			if causes[position] != "" {
				failures = append(failures, indexedError{index, causes[position]})
				continue
			}
			acceptedIndices = append(acceptedIndices, index)
			if dutyType == duty.Attester {
				h.Deliveries.RecordGateAttestation(m.slot, m.validator)
			} else if dutyType == duty.SyncMessage && !passedSlots[m.slot] { // No gated request precedes it.
				passedSlots[m.slot] = true
				h.recordRequest(c, dutyType, m.slot, duty.Released)
			}
		}
		if len(chunk) == elementsPerYield {
			h.yieldProcessor(c.origin)
		}
	}
	return acceptedIndices, failures, nil
}

// checkMessages returns the cause of each message's refusal, or an empty string. It saves the signatures of the
// accepted blocks and attestations. A BLS signature is unique, so it identifies a message in every encoding.
func (h *handler) checkMessages(
	dutyType duty.Type, messages []signedMessage, hasFired func(*signedMessage) bool,
) (causes []string, err error) {
	causes = make([]string, len(messages))
	var signatures []record.Signature
	var signedIndices []int
	for index := range messages {
		switch m := &messages[index]; {
		case !hasFired(m):
			causes[index] = fmt.Sprintf("no %s duty of validator %d has fired in slot %d", dutyType, m.validator, m.slot)
		case m.signature != nil:
			digest := sha256.Sum256(m.signature)
			signatures = append(signatures, record.Signature{
				Type: dutyType, Slot: m.slot, Validator: m.validator, Digest: binary.LittleEndian.Uint64(digest[:]),
			})
			signedIndices = append(signedIndices, index)
		}
	}
	if len(signatures) == 0 {
		return causes, nil
	}
	statuses, err := h.Node.AddSignatures(signatures)
	if err != nil {
		h.Logger.Warn("the gate cannot save a signature", "error", err)
		return nil, newRefusal(dutyType, signatures[0].Slot, "its signature cannot be saved")
	}
	for position, signature := range signatures {
		if format, isRefused := signatureRefusalFormats[statuses[position]]; isRefused {
			causes[signedIndices[position]] = fmt.Sprintf(format, signature.Validator, dutyType, signature.Slot)
		}
	}
	return causes, nil
}

// signatureRefusalFormats take the validator, the duty type and the slot.
var signatureRefusalFormats = map[record.SignatureStatus]string{
	record.SignatureConflicting: "validator %d has signed another %s message for slot %d",
	record.SignatureUnknown:     "validator %d may have signed another %s message for slot %d, whose signatures are lost",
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
