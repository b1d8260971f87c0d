package duty

import (
	"fmt"

	"github.com/go-faster/jx"
)

// AppendJSON appends the JSON object of the fields' tags to buffer, several times faster than encoding/json.
func (s *ValidatorStatus) AppendJSON(buffer []byte) []byte {
	buffer = append(buffer, '{')
	if s.Index != nil {
		buffer = append(appendDecimal(buffer, `"index":"`, uint64(*s.Index)), `",`...)
	}
	if !s.PublicKey.IsZero() {
		buffer = append(appendHex(append(buffer, `"pubkey":"`...), s.PublicKey[:]), `",`...)
	}
	if s.Cluster != "" {
		buffer = append(appendEscaped(append(buffer, `"cluster":`...), s.Cluster), ',')
	}
	buffer = appendEscaped(append(buffer, `"state":`...), string(s.State))
	if s.Fenced {
		buffer = append(buffer, `,"fenced":true`...)
	}
	if s.ActivationEpoch != nil {
		buffer = append(appendDecimal(buffer, `,"activation_epoch":"`, uint64(*s.ActivationEpoch)), '"')
	}
	if s.ExitEpoch != nil {
		buffer = append(appendDecimal(buffer, `,"exit_epoch":"`, uint64(*s.ExitEpoch)), '"')
	}
	return append(buffer, '}')
}

// appendEscaped escapes HTML and replaces invalid UTF-8, as encoding/json does. A jx.Writer is allocated on the heap,
// so only a text that may need an escape gets one.
func appendEscaped(buffer []byte, text string) []byte {
	for _, character := range []byte(text) {
		isPlain := character >= 'A' && character <= 'z' || character >= '-' && character <= ':'
		if !isPlain || character == '\\' {
			writer := jx.Writer{Buf: buffer}
			writer.StrEscape(text)
			return writer.Buf
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}

// UnmarshalJSON decodes what AppendJSON encodes and ignores unknown keys.
func (s *ValidatorStatus) UnmarshalJSON(data []byte) error {
	decoder := jx.DecodeBytes(data)
	if decoder.Next() == jx.Null {
		return decoder.Null()
	}
	var validator validatorDecoder
	err := validator.decodeObject(decoder)
	*s = validator.status
	return err
}

// validatorDecoder holds the targets of the pointers in status, and reuses the strings of the previous element.
type validatorDecoder struct {
	status                     ValidatorStatus
	index                      ValidatorIndex
	activationEpoch, exitEpoch Epoch
	cluster, state             string
}

func (d *validatorDecoder) decodeObject(decoder *jx.Decoder) error {
	d.status = ValidatorStatus{}
	return decoder.ObjBytes(func(decoder *jx.Decoder, key []byte) error {
		if err := d.decodeField(decoder, key); err != nil {
			return fmt.Errorf("decode validator field %.40q: %w", key, err)
		}
		return nil
	})
}

func (d *validatorDecoder) decodeField(decoder *jx.Decoder, key []byte) (err error) {
	switch s := &d.status; string(key) {
	case "index":
		s.Index = &d.index
		err = decodeText(decoder, s.Index)
	case "pubkey":
		err = decodeText(decoder, &s.PublicKey)
	case "cluster":
		err = updateString(decoder, &d.cluster)
		s.Cluster = d.cluster
	case "state":
		err = updateString(decoder, &d.state)
		s.State = ValidatorState(d.state)
	case "fenced":
		s.Fenced, err = decoder.Bool()
	case "activation_epoch":
		s.ActivationEpoch = &d.activationEpoch
		err = decodeText(decoder, s.ActivationEpoch)
	case "exit_epoch":
		s.ExitEpoch = &d.exitEpoch
		err = decodeText(decoder, s.ExitEpoch)
	default:
		err = decoder.Skip()
	}
	return err
}

// updateString allocates only if the next string differs from target.
func updateString(decoder *jx.Decoder, target *string) error {
	text, err := decoder.StrBytes()
	if string(text) != *target {
		*target = string(text)
	}
	return err
}
