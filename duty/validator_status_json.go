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
		writer := jx.Writer{Buf: append(buffer, `"cluster":`...)}
		writer.StrEscape(s.Cluster) // As encoding/json does, it escapes HTML and replaces invalid UTF-8.
		writer.Comma()
		buffer = writer.Buf
	}
	buffer = appendString(buffer, `"state":`, string(s.State))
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

// UnmarshalJSON decodes what AppendJSON encodes and ignores unknown keys.
func (s *ValidatorStatus) UnmarshalJSON(data []byte) error {
	decoder := jx.DecodeBytes(data)
	if decoder.Next() == jx.Null {
		return decoder.Null()
	}
	*s = ValidatorStatus{}
	return decoder.ObjBytes(func(decoder *jx.Decoder, key []byte) error {
		if err := s.decodeField(decoder, key); err != nil {
			return fmt.Errorf("decode validator field %.40q: %w", key, err)
		}
		return nil
	})
}

func (s *ValidatorStatus) decodeField(decoder *jx.Decoder, key []byte) (err error) {
	switch string(key) {
	case "index":
		s.Index = new(ValidatorIndex)
		err = decodeText(decoder, s.Index)
	case "pubkey":
		err = decodeText(decoder, &s.PublicKey)
	case "cluster":
		s.Cluster, err = decoder.Str()
	case "state":
		*(*string)(&s.State), err = decoder.Str()
	case "fenced":
		s.Fenced, err = decoder.Bool()
	case "activation_epoch":
		s.ActivationEpoch = new(Epoch)
		err = decodeText(decoder, s.ActivationEpoch)
	case "exit_epoch":
		s.ExitEpoch = new(Epoch)
		err = decodeText(decoder, s.ExitEpoch)
	default:
		err = decoder.Skip()
	}
	return err
}
