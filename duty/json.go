package duty

import (
	"encoding"
	"errors"
	"io"
	"time"

	"github.com/go-faster/jx"
)

// The functions in this file encode and decode the JSON values that events, definitions and results share.

func appendDecimal(buffer []byte, prefix string, value uint64) []byte {
	return appendUint(append(buffer, prefix...), value)
}

// appendDecimals appends values to an open array, and closes it.
func appendDecimals[T ~uint64](buffer []byte, values []T) []byte {
	for _, value := range values {
		buffer = append(appendDecimal(buffer, `"`, uint64(value)), `",`...)
	}
	return closeArray(buffer)
}

// closeArray ends an array in which a comma follows each element.
func closeArray(buffer []byte) []byte {
	if last := len(buffer) - 1; buffer[last] == ',' {
		buffer = buffer[:last]
	}
	return append(buffer, ']')
}

func appendString(buffer []byte, prefix, value string) []byte {
	writer := jx.Writer{Buf: append(buffer, prefix...)}
	writer.Str(value)
	return writer.Buf
}

func appendStatus(buffer []byte, status Status, reason Reason) []byte {
	buffer = appendString(buffer, `"status":`, string(status))
	if reason != "" {
		buffer = appendString(buffer, `,"reason":`, string(reason))
	}
	return buffer
}

// appendTime appends nothing if value is zero.
func appendTime(buffer []byte, prefix string, value time.Time) []byte {
	if value.IsZero() {
		return buffer
	}
	return append(value.UTC().AppendFormat(append(buffer, prefix...), time.RFC3339Nano), '"')
}

func appendDependentRoot(buffer []byte, root *Root) []byte {
	return append(appendHex(append(buffer, `,"dependent_root":"`...), root[:]), '"')
}

// decodeWholeObject refuses text after the object, which jx would ignore.
func decodeWholeObject(decoder *jx.Decoder, decodeField func(*jx.Decoder, []byte) error) error {
	if err := decoder.ObjBytes(decodeField); err != nil {
		return err
	}
	if decoder.Skip() != io.EOF { //nolint:errorlint // A wrapped io.EOF is that of a truncated value.
		return errors.New("unexpected text after the JSON object")
	}
	return nil
}

func decodeText(decoder *jx.Decoder, target encoding.TextUnmarshaler) error {
	text, err := decoder.StrBytes()
	if err != nil {
		return err
	}
	return target.UnmarshalText(text)
}

func decodeQuotedDecimal[T ~uint64](decoder *jx.Decoder, target *T, name string) error {
	text, err := decoder.StrBytes()
	if err != nil {
		return err
	}
	return decodeDecimal(target, name, text)
}

func decodeDecimals[T ~uint64](decoder *jx.Decoder, name string) ([]T, error) {
	var values []T
	err := decoder.Arr(func(decoder *jx.Decoder) error {
		values = append(values, 0)
		return decodeQuotedDecimal(decoder, &values[len(values)-1], name)
	})
	return values, err
}
