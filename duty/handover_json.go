package duty

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/go-faster/jx"
)

// The validators have no node while a receipt is encoded and decoded twice. With 40,000, encoding/json takes 0.5 s for
// that.

// MarshalJSON encodes the fields' tags.
func (r HandoverReceipt) MarshalJSON() ([]byte, error) {
	const typicalValidatorSize = 200
	ticket, err := json.Marshal(r.Ticket)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, 0, len(r.Validators)*typicalValidatorSize)
	buffer = fmt.Appendf(buffer, `{"ticket":%s,"end_slot":"%d","first_slot":"%d","dependent_root":"%s","validators":[`,
		ticket, r.EndSlot, r.FirstSlot, r.DependentRoot)
	for index := range r.Validators {
		buffer = append(r.Validators[index].AppendJSON(buffer), ',')
	}
	return append(appendDecimals(append(closeArray(buffer), `,"unfenced":[`...), r.Unfenced), '}'), nil
}

// UnmarshalJSON refuses an unknown key, because a later release can add one that restricts the receipt.
func (r *HandoverReceipt) UnmarshalJSON(data []byte) error {
	*r = HandoverReceipt{}
	decoder := jx.DecodeBytes(data)
	err := decoder.ObjBytes(func(decoder *jx.Decoder, key []byte) error {
		if err := r.decodeField(decoder, key); err != nil {
			return fmt.Errorf("decode receipt field %.40q: %w", key, err)
		}
		return nil
	})
	if err == nil && decoder.Next() != jx.Invalid {
		return errors.New("the data continues after the receipt")
	}
	return err
}

func (r *HandoverReceipt) decodeField(decoder *jx.Decoder, key []byte) (err error) {
	switch string(key) {
	case "ticket":
		ticket, err := decoder.Raw()
		if err != nil {
			return err
		}
		return json.Unmarshal(ticket, &r.Ticket)
	case "end_slot":
		return decodeText(decoder, &r.EndSlot)
	case "first_slot":
		return decodeText(decoder, &r.FirstSlot)
	case "dependent_root":
		return decodeText(decoder, &r.DependentRoot)
	case "validators":
		return decoder.Arr(func(decoder *jx.Decoder) error {
			var validator validatorDecoder
			err := validator.decodeObject(decoder)
			r.Validators = append(r.Validators, validator.status)
			return err
		})
	case "unfenced":
		r.Unfenced, err = decodeDecimals[ValidatorIndex](decoder, "validator index")
		return err
	}
	return errors.New("the key is unknown")
}
