package duty

import (
	"bytes"
	"slices"

	"github.com/go-faster/jx"
)

// MarshalJSON encodes the HTTP API's response.
func (r Result) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// AppendJSON appends the HTTP API's response to buffer.
func (r *Result) AppendJSON(buffer []byte) []byte {
	buffer = appendResultPrefix(buffer, r.Status, r.Reason, &r.DependentRoot)
	if r.Status == Assigned {
		buffer = r.Definition.AppendJSON(append(buffer, `,"definition":`...))
	}
	return append(buffer, '}')
}

// UnmarshalJSON decodes what MarshalJSON encodes and ignores unknown keys.
func (r *Result) UnmarshalJSON(data []byte) error {
	decoder := jx.DecodeBytes(data)
	if decoder.Next() == jx.Null {
		return decoder.Null()
	}
	*r = Result{}
	var common SetResult
	err := decodeWholeObject(decoder, func(decoder *jx.Decoder, key []byte) error {
		if string(key) == "definition" && decoder.Next() != jx.Null {
			return decoder.ObjBytes(r.Definition.decodeField)
		}
		return common.decodeField(decoder, key)
	})
	r.Status, r.Reason, r.DependentRoot = common.Status, common.Reason, common.DependentRoot
	return err
}

// MarshalJSON encodes the HTTP API's response.
func (r SetResult) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// AppendJSON appends the HTTP API's response to buffer. An unresolved result has no definitions key, so that it
// cannot be read as an empty set.
func (r *SetResult) AppendJSON(buffer []byte) []byte {
	buffer = appendResultPrefix(buffer, r.Status, r.Reason, &r.DependentRoot)
	if r.Status != Unresolved {
		buffer = slices.Grow(append(buffer, `,"definitions":[`...), r.Definitions.Len()*definitionJSONBytes)
		for definition := range r.Definitions.Values() {
			buffer = append(definition.AppendJSON(buffer), ',')
		}
		buffer = closeArray(buffer)
	}
	return append(buffer, '}')
}

// appendResultPrefix includes a zero root if there is no reason: that is the root of sync committee duties.
func appendResultPrefix(buffer []byte, status Status, reason Reason, root *Root) []byte {
	buffer = appendStatus(append(buffer, '{'), status, reason)
	if reason == "" || !root.IsZero() {
		buffer = appendDependentRoot(buffer, root)
	}
	return buffer
}

// UnmarshalJSON decodes what MarshalJSON encodes and ignores unknown keys.
func (r *SetResult) UnmarshalJSON(data []byte) error {
	if header, rest, found := bytes.Cut(data, []byte(definitionsKey)); found {
		reader := layoutReader{text: rest}
		definitions := reader.readDefinitions()
		// The key is in a nested object unless header is an open object.
		if reader.isAtClosingBrace() && r.decodeObject(slices.Concat(header, []byte(`,"definitions":[]}`))) == nil {
			r.Definitions = WrapDefinitions(definitions)
			return nil
		}
	}
	return r.decodeObject(data)
}

func (r *SetResult) decodeObject(data []byte) error {
	decoder := jx.DecodeBytes(data)
	if decoder.Next() == jx.Null {
		return decoder.Null()
	}
	*r = SetResult{}
	return decodeWholeObject(decoder, r.decodeField)
}

func (r *SetResult) decodeField(decoder *jx.Decoder, key []byte) (err error) {
	switch string(key) {
	case "status":
		*(*string)(&r.Status), err = decoder.Str()
	case "reason":
		*(*string)(&r.Reason), err = decoder.Str()
	case "dependent_root":
		err = decodeText(decoder, &r.DependentRoot)
	case "definitions":
		var definitions []Definition
		definitions, err = decodeDefinitions(decoder, 0)
		r.Definitions = WrapDefinitions(definitions)
	default:
		err = decoder.Skip()
	}
	return err
}
