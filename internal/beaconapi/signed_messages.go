package beaconapi

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
)

const signatureBytes, sszOffsetBytes = 96, 4

// signedMessage is one element of a submission.
type signedMessage struct {
	encoded   []byte
	validator duty.ValidatorIndex
	slot      duty.Slot
	// signature is nil unless two different messages for one duty are slashable.
	signature []byte
}

// submissionFormat says where the messages of a route name their validator and slot.
type submissionFormat struct {
	typeName                string
	dutyType                duty.Type
	validatorPath, slotPath string
	// The remaining fields describe one message in SSZ. sszBytes is zero for a message of variable size.
	sszBytes, validatorOffset, slotOffset int
	// signatureOffset is zero unless the message is slashable.
	signatureOffset int
}

var blockFormat = &submissionFormat{
	typeName: "a SignedBeaconBlock", dutyType: duty.Proposer,
	validatorPath: "message.proposer_index", slotPath: "message.slot",
	validatorOffset: 108, slotOffset: 100, signatureOffset: 4,
}

// submissionFormats is keyed by the path after the version.
var submissionFormats = map[string]*submissionFormat{
	"beacon/blocks": blockFormat, "beacon/blinded_blocks": blockFormat,
	"beacon/pool/attestations": {
		typeName: "a list of SingleAttestation", dutyType: duty.Attester,
		validatorPath: "attester_index", slotPath: "data.slot",
		sszBytes: 240, validatorOffset: 8, slotOffset: 16, signatureOffset: 144,
	},
	"beacon/pool/sync_committees": {
		typeName: "a list of SyncCommitteeMessage", dutyType: duty.SyncMessage,
		validatorPath: "validator_index", slotPath: "slot", sszBytes: 144, validatorOffset: 40,
	},
	"beacon/pool/payload_attestations": {
		typeName: "a list of PayloadAttestationMessage", dutyType: duty.PayloadAttester,
		validatorPath: "validator_index", slotPath: "data.slot", sszBytes: 146, slotOffset: 40,
	},
	"validator/aggregate_and_proofs": {
		typeName: "a list of SignedAggregateAndProof", dutyType: duty.Aggregator,
		validatorPath: "message.aggregator_index", slotPath: "message.aggregate.data.slot",
		validatorOffset: 100, slotOffset: 212,
	},
	// The size of a contribution depends on the preset, and the Beacon API defines this route only in JSON.
	"validator/contribution_and_proofs": {
		typeName: "a list of SignedContributionAndProof", dutyType: duty.SyncContribution,
		validatorPath: "message.aggregator_index", slotPath: "message.contribution.slot",
	},
}

func isSSZ(header http.Header) bool {
	return strings.HasPrefix(strings.ToLower(header.Get("Content-Type")), sszType)
}

func (h *handler) parseSubmission(c *call, format *submissionFormat) (messages []signedMessage, err error) {
	if c.header.Get("Content-Encoding") != "" || (isSSZ(c.header) && format.validatorOffset == format.slotOffset) {
		return nil, newError(http.StatusUnsupportedMediaType, "the gate expects uncompressed %s", jsonType)
	}
	splitBody, parseMessage := format.splitSSZ, format.parseSSZMessage
	if !isSSZ(c.header) {
		c.header.Set("Content-Type", jsonType) // An upstream must not read the body in another way.
		splitBody, parseMessage = format.splitJSON, format.parseJSONMessage
	}
	err = splitBody(c.body, func(encoded []byte) error {
		m, err := parseMessage(encoded)
		messages = append(messages, m)
		if len(messages)%elementsPerYield == 0 {
			h.yieldProcessor(c.origin)
		}
		return err
	})
	if err != nil {
		return nil, newError(http.StatusBadRequest, "expected %s: %.200v", format.typeName, err)
	}
	return messages, nil
}

func (f *submissionFormat) splitJSON(body []byte, addMessage func([]byte) error) error {
	if f == blockFormat {
		if block, err := findMember(body, "signed_block"); err == nil { // The body also has the blobs.
			return addMessage(block)
		}
		return addMessage(body)
	}
	return jx.DecodeBytes(body).Arr(func(decoder *jx.Decoder) error {
		encoded, err := decoder.Raw()
		if err != nil {
			return err
		} else if len(encoded) < 2*signatureBytes { // This also bounds the number of elements.
			return fmt.Errorf("an element has only %d bytes", len(encoded))
		}
		return addMessage(encoded)
	})
}

func (f *submissionFormat) parseJSONMessage(encoded []byte) (m signedMessage, err error) {
	m.encoded = encoded
	err = cmp.Or(decodeMember(encoded, &m.validator, f.validatorPath), decodeMember(encoded, &m.slot, f.slotPath))
	if err != nil || f.signatureOffset == 0 {
		return m, err
	}
	text, err := findMember(encoded, "signature")
	if err != nil {
		return m, err
	}
	m.signature, err = hex.AppendDecode([]byte{}, bytes.TrimPrefix(bytes.Trim(text, "\" \t\r\n"), []byte("0x")))
	return m, err
}

func (f *submissionFormat) splitSSZ(body []byte, addMessage func([]byte) error) error {
	switch {
	case f == blockFormat:
		if offset := readSSZOffset(body, 0); offset != f.slotOffset { // The body also has the blobs.
			return addMessage(body[offset:])
		}
		return addMessage(body)
	case f.sszBytes == 0:
		return splitVariableSSZ(body, addMessage)
	case len(body)%f.sszBytes != 0:
		return fmt.Errorf("the body has %d bytes, which is no multiple of %d", len(body), f.sszBytes)
	}
	for encoded := range slices.Chunk(body, f.sszBytes) {
		if err := addMessage(encoded); err != nil {
			return err
		}
	}
	return nil
}

// splitVariableSSZ reads a list that starts with the offset of each element.
func splitVariableSSZ(body []byte, addMessage func([]byte) error) error {
	tableBytes := readSSZOffset(body, 0)
	if len(body) > 0 && (tableBytes == 0 || tableBytes%sszOffsetBytes != 0) {
		return fmt.Errorf("the first offset is %d", tableBytes)
	}
	for position, start := sszOffsetBytes, tableBytes; position <= tableBytes; position += sszOffsetBytes {
		end := len(body)
		if position < tableBytes {
			end = max(start, readSSZOffset(body, position))
		}
		if err := addMessage(body[start:end]); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// readSSZOffset returns the offset at position, but at most the length of encoded.
func readSSZOffset(encoded []byte, position int) int {
	if position+sszOffsetBytes > len(encoded) {
		return 0
	}
	return int(min(uint64(binary.LittleEndian.Uint32(encoded[position:])), uint64(len(encoded))))
}

// readSSZInteger returns zero beyond the end of encoded.
func readSSZInteger(encoded []byte, offset int) uint64 {
	if offset+8 > len(encoded) {
		return 0
	}
	return binary.LittleEndian.Uint64(encoded[offset:])
}

func (f *submissionFormat) parseSSZMessage(encoded []byte) (signedMessage, error) {
	if len(encoded) < max(f.validatorOffset, f.slotOffset)+signatureBytes {
		return signedMessage{}, fmt.Errorf("an element has only %d bytes", len(encoded))
	}
	m := signedMessage{
		encoded: encoded, validator: duty.ValidatorIndex(readSSZInteger(encoded, f.validatorOffset)),
		slot: duty.Slot(readSSZInteger(encoded, f.slotOffset)),
	}
	if f.signatureOffset != 0 {
		m.signature = encoded[f.signatureOffset:][:signatureBytes]
	}
	return m, nil
}

// encodeMessages returns the list of the messages at indices.
func (f *submissionFormat) encodeMessages(usesSSZ bool, messages []signedMessage, indices []int) (body []byte) {
	elements, offset := make([][]byte, len(indices)), len(indices)*sszOffsetBytes
	for position, index := range indices {
		elements[position] = messages[index].encoded
		if usesSSZ && f.sszBytes == 0 {
			body = binary.LittleEndian.AppendUint32(body, uint32(offset))
			offset += len(elements[position])
		}
	}
	if usesSSZ {
		return append(body, bytes.Join(elements, nil)...)
	}
	return slices.Concat([]byte("["), bytes.Join(elements, []byte(",")), []byte("]"))
}

// isKeyOf reports whether any server can read key as name. Some ignore case, and some accept camel case.
func isKeyOf(key []byte, name string) bool {
	return strings.EqualFold(strings.ReplaceAll(string(key), "_", ""), strings.ReplaceAll(name, "_", ""))
}

// findMember returns the value at a path of names and dots. It refuses a repeated member, of which an upstream could
// read the other.
func findMember(object []byte, path string) ([]byte, error) {
	for name := range strings.SplitSeq(path, ".") {
		var values [][]byte
		err := jx.DecodeBytes(object).ObjBytes(func(decoder *jx.Decoder, key []byte) error {
			isMatch := string(key) == name || isKeyOf(key, name)
			value, err := decoder.Raw()
			if isMatch {
				values = append(values, value)
			}
			return err
		})
		if err != nil || len(values) != 1 {
			return nil, errors.Join(err, fmt.Errorf("expected one member %q, found %d", name, len(values)))
		}
		object = values[0]
	}
	return object, nil
}

// decodeMember decodes the integer or the string at path.
func decodeMember(object []byte, target encoding.TextUnmarshaler, path string) error {
	value, err := findMember(object, path)
	if err != nil {
		return err
	}
	return decodeInteger(jx.DecodeBytes(value), target)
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
