package beaconapi

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
)

// The layout of a SingleAttestation in SSZ.
const singleAttestationBytes, attesterIndexOffset, attestationSlotOffset = 240, 8, 16

// signedAttestation is one element of a submission.
type signedAttestation struct {
	encoded  []byte
	attester duty.ValidatorIndex
	slot     duty.Slot
}

// indexedError is the Beacon API's error of one element of a submission.
type indexedError struct {
	Index   int    `json:"index"`
	Message string `json:"message"`
}

// submitsSingleAttestations is false before Electra, where an attestation does not name its validator. The spec has
// no epoch for that fork, so the request's own claim counts, but only before Fulu.
func (h *handler) submitsSingleAttestations(c *call) bool {
	if c.method != http.MethodPost || strings.Join(c.segments[1:], "/") != "beacon/pool/attestations" {
		return false
	}
	if view := h.Node.GetView(); view.Spec == nil || view.GetEpoch() >= view.Spec.FuluForkEpoch {
		return true
	}
	earlierForks := []string{"phase0", "altair", "bellatrix", "capella", "deneb"}
	fork := strings.ToLower(c.header.Get("Eth-Consensus-Version"))
	return c.segments[0] != "v1" && !slices.Contains(earlierForks, fork)
}

// serveAttestations forwards only the attestations whose validator's duty has fired. One request for attestation data
// serves all validators of a slot, so the gate cannot withhold it from those that are fenced or have attested.
func (h *handler) serveAttestations(writer http.ResponseWriter, request *http.Request, c *call) error {
	isSSZ := strings.HasPrefix(c.header.Get("Content-Type"), sszType)
	attestations, err := h.parseAttestations(c.body, isSSZ)
	if err != nil {
		return newError(http.StatusBadRequest, "expected a list of SingleAttestation: %.200v", err)
	}
	accepted, failures := h.partitionAttestations(c, attestations)
	if len(failures) == 0 {
		h.proxyRequest(writer, request, func() (*reply, error) { return h.forwardCall(request.Context(), c) })
		return nil
	}
	refusal := newError(http.StatusBadRequest, "the gate refuses %d of %d attestations, whose duties have not fired",
		len(failures), len(attestations))
	refusal.outcome = outcomeRefused
	refusal.Failures = failures
	if len(accepted) == 0 {
		return refusal
	}
	c.body = bytes.Join(accepted, nil)
	if !isSSZ {
		c.body = slices.Concat([]byte("["), bytes.Join(accepted, []byte(",")), []byte("]"))
	}
	h.proxyRequest(writer, request, func() (*reply, error) {
		r, err := h.forwardCall(request.Context(), c)
		if err == nil && r.statusCode < http.StatusMultipleChoices {
			return nil, refusal
		}
		return r, err
	})
	return nil
}

func (h *handler) partitionAttestations(
	c *call, attestations []signedAttestation,
) (accepted [][]byte, failures []indexedError) {
	view, firedBySlot := h.Node.GetView(), map[duty.Slot][]duty.ValidatorIndex{}
	for index, a := range attestations {
		if _, isRead := firedBySlot[a.slot]; !isRead && view.canIncludeAttestation(a.slot) {
			firedBySlot[a.slot] = h.Node.ListFiredValidators(duty.Attester, a.slot)
		}
		_, hasFired := slices.BinarySearch(firedBySlot[a.slot], a.attester)
		if hasFired && c.hasValidator(&view, a.attester) {
			accepted = append(accepted, a.encoded)
			h.Deliveries.RecordGateAttestation(a.slot, a.attester)
		} else {
			message := fmt.Sprintf("no attester duty of validator %d has fired in slot %d", a.attester, a.slot)
			failures = append(failures, indexedError{index, message})
		}
		if (index+1)%elementsPerYield == 0 {
			h.work.YieldProcessor()
		}
	}
	return accepted, failures
}

// canIncludeAttestation reports whether slot is in the current or the previous epoch.
func (v *View) canIncludeAttestation(slot duty.Slot) bool {
	return v.Spec != nil && v.GetEpoch()-v.Spec.EpochOf(slot) <= 1
}

func (h *handler) parseAttestations(body []byte, isSSZ bool) (attestations []signedAttestation, err error) {
	if isSSZ {
		return parseSSZAttestations(body)
	}
	err = jx.DecodeBytes(body).Arr(func(decoder *jx.Decoder) (err error) {
		var a signedAttestation
		a.encoded, err = decoder.Raw()
		if err != nil {
			return err
		}
		if len(a.encoded) < singleAttestationBytes { // This also bounds the number of elements.
			return fmt.Errorf("element %d has only %d bytes", len(attestations), len(a.encoded))
		}
		err = cmp.Or(
			decodeMember(a.encoded, &a.attester, "attester_index"),
			decodeMember(a.encoded, &a.slot, "data", "slot"))
		attestations = append(attestations, a)
		if len(attestations)%elementsPerYield == 0 {
			h.work.YieldProcessor()
		}
		return err
	})
	return attestations, err
}

func parseSSZAttestations(body []byte) (attestations []signedAttestation, err error) {
	if len(body)%singleAttestationBytes != 0 {
		return nil, fmt.Errorf("the body has %d bytes, which is no multiple of %d", len(body), singleAttestationBytes)
	}
	for encoded := range slices.Chunk(body, singleAttestationBytes) {
		attester := duty.ValidatorIndex(binary.LittleEndian.Uint64(encoded[attesterIndexOffset:]))
		slot := duty.Slot(binary.LittleEndian.Uint64(encoded[attestationSlotOffset:]))
		attestations = append(attestations, signedAttestation{encoded, attester, slot})
	}
	return attestations, nil
}

// decodeMember decodes the integer at path. It refuses a repeated member, of which an upstream could read the other.
func decodeMember(object []byte, target encoding.TextUnmarshaler, path ...string) error {
	if len(path) == 0 {
		return decodeInteger(jx.DecodeBytes(object), target)
	}
	var values [][]byte
	err := jx.DecodeBytes(object).ObjBytes(func(decoder *jx.Decoder, key []byte) error {
		isMatch := string(key) == path[0]
		value, err := decoder.Raw()
		if isMatch {
			values = append(values, value)
		}
		return err
	})
	if err != nil || len(values) != 1 {
		return errors.Join(err, fmt.Errorf("expected one member %q, found %d", path[0], len(values)))
	}
	return decodeMember(values[0], target, path[1:]...)
}

// decodeInteger accepts a JSON string or number.
func decodeInteger(decoder *jx.Decoder, target encoding.TextUnmarshaler) (err error) {
	var text []byte
	if decoder.Next() == jx.Number {
		text, err = decoder.Num()
	} else {
		text, err = decoder.StrBytes()
	}
	if err != nil {
		return err
	}
	return target.UnmarshalText(text)
}
