// Package decode compares ways to decode and hold an attester duty response. See journal/duty-decoding.md.
//
//	go test ./decode -bench . -benchmem
package decode

import (
	"encoding/json"
	"io"
	"strconv"

	"github.com/go-faster/jx"
	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"bifrost.internal/dutyd/duty"
)

const readBufferBytes = 64 << 10

// dutySink receives each row. It does not retain the pointer.
type dutySink func(*duty.Definition) error

// responseDecoder passes the rows of body to addDuty and returns the dependent root.
type responseDecoder func(body io.Reader, addDuty dutySink) (duty.Root, error)

// decodeStandardBuffered decodes the whole response into a slice with encoding/json.
func decodeStandardBuffered(body io.Reader, addDuty dutySink) (duty.Root, error) {
	var response struct {
		DependentRoot duty.Root `json:"dependent_root"`
		Data          []duty.Definition
	}
	err := json.NewDecoder(body).Decode(&response)
	for index := 0; index < len(response.Data) && err == nil; index++ {
		err = addDuty(&response.Data[index])
	}
	return response.DependentRoot, err
}

// decodeStandardStreaming decodes one row at a time with encoding/json.
func decodeStandardStreaming(body io.Reader, addDuty dutySink) (root duty.Root, err error) {
	decoder := json.NewDecoder(body)
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		var name json.Token
		switch name, err = decoder.Token(); {
		case err != nil:
		case name == "dependent_root":
			err = decoder.Decode(&root)
		case name == "data":
			err = decodeStandardRows(decoder, addDuty)
		default:
			err = decoder.Decode(new(any))
		}
	}
	return root, err
}

func decodeStandardRows(decoder *json.Decoder, addDuty dutySink) (err error) {
	var definition duty.Definition
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		if err = decoder.Decode(&definition); err == nil {
			err = addDuty(&definition)
		}
	}
	if err == nil {
		_, err = decoder.Token()
	}
	return err
}

// decodeV2Streaming decodes one row at a time with the reflection of encoding/json/v2.
func decodeV2Streaming(body io.Reader, addDuty dutySink) (duty.Root, error) {
	type row struct{}
	var response struct {
		DependentRoot duty.Root `json:"dependent_root"`
		Data          []row     `json:"data"`
	}
	var definition duty.Definition
	err := jsonv2.UnmarshalRead(body, &response,
		jsonv2.WithUnmarshalers(jsonv2.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ *row) error {
			if err := jsonv2.UnmarshalDecode(decoder, &definition); err != nil {
				return err
			}
			return addDuty(&definition)
		})))
	return response.DependentRoot, err
}

func decodeJxStreaming(body io.Reader, addDuty dutySink) (duty.Root, error) {
	return decodeJx(jx.Decode(body, readBufferBytes), addDuty)
}

func decodeJxBuffered(body io.Reader, addDuty dutySink) (duty.Root, error) {
	content, err := io.ReadAll(body)
	if err != nil {
		return duty.Root{}, err
	}
	return decodeJx(jx.DecodeBytes(content), addDuty)
}

func decodeJx(decoder *jx.Decoder, addDuty dutySink) (root duty.Root, err error) {
	var definition duty.Definition
	err = decoder.ObjBytes(func(decoder *jx.Decoder, name []byte) error {
		switch string(name) {
		case "dependent_root":
			text, err := decoder.StrBytes()
			if err != nil {
				return err
			}
			return root.UnmarshalText(text)
		case "data":
			return decoder.Arr(func(decoder *jx.Decoder) error {
				err := decoder.ObjBytes(func(decoder *jx.Decoder, name []byte) error {
					return decodeJxMember(decoder, name, &definition)
				})
				if err != nil {
					return err
				}
				return addDuty(&definition)
			})
		default:
			return decoder.Skip()
		}
	})
	return root, err
}

func decodeJxMember(decoder *jx.Decoder, name []byte, definition *duty.Definition) error {
	text, err := decoder.StrBytes()
	if err != nil {
		return err
	}
	var target *uint64
	switch string(name) {
	case "pubkey":
		return definition.PublicKey.UnmarshalText(text)
	case "validator_index":
		target = (*uint64)(&definition.ValidatorIndex)
	case "slot":
		target = (*uint64)(&definition.Slot)
	case "committee_index":
		target = &definition.CommitteeIndex
	case "committee_length":
		target = &definition.CommitteeLength
	case "committees_at_slot":
		target = &definition.CommitteesAtSlot
	case "validator_committee_index":
		target = &definition.ValidatorCommitteeIndex
	default:
		return nil
	}
	*target, err = strconv.ParseUint(string(text), 10, 64)
	return err
}
