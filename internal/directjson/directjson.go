// Package directjson calls a value's own JSON methods directly. encoding/json would scan their data again, which takes
// longer than they do for a large list.
package directjson

import "encoding/json"

// Marshal is json.Marshal.
func Marshal(value any) ([]byte, error) {
	if marshaler, hasEncoder := value.(json.Marshaler); hasEncoder {
		return marshaler.MarshalJSON()
	}
	return json.Marshal(value)
}

// Unmarshal is json.Unmarshal.
func Unmarshal(data []byte, value any) error {
	if unmarshaler, hasDecoder := value.(json.Unmarshaler); hasDecoder {
		return unmarshaler.UnmarshalJSON(data)
	}
	return json.Unmarshal(data, value)
}
