package beacon

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// Limits of a response body.
const (
	// A body has at most baseResponseBytes + maxRowBytes for each requested row. Real rows have 250 to 500 bytes.
	baseResponseBytes = 1 << 20
	maxRowBytes       = 2 << 10
	// maxTokenBytes bounds the input that the decoder buffers, however many rows were requested.
	maxTokenBytes = 1 << 20

	maxReadBufferBytes = 64 << 10
)

// decoder reads JSON from a stream, without allocating per value.
type decoder struct {
	tokens *jsontext.Decoder
	// unquoted is the reused buffer for strings with escape sequences.
	unquoted []byte

	body                    *bufio.Reader
	byteCount, maxByteCount int64
	// isRowAligned enables readCompactRows.
	isRowAligned bool
}

// decodeBody requires that body is one JSON value within the size limits, and that decode consumes it.
func decodeBody(body io.Reader, maxRowCount int, decode func(*decoder) error) error {
	rowBytes := int64(maxRowCount) * maxRowBytes
	d := &decoder{body: bufio.NewReaderSize(body, int(min(rowBytes, maxReadBufferBytes))), maxByteCount: baseResponseBytes + rowBytes}
	// readObject detects duplicates of the members that are used, which is much cheaper.
	d.tokens = jsontext.NewDecoder(d, jsontext.AllowDuplicateNames(true))
	if err := decode(d); errors.Is(err, io.EOF) {
		return errors.New("response body is empty")
	} else if err != nil {
		return err
	}
	if _, err := d.tokens.ReadToken(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("response body continues after its JSON value"))
	}
	return nil
}

// Read supplies the tokenizer and enforces the size limits.
func (d *decoder) Read(buffer []byte) (int, error) {
	count, err := d.readBody(buffer)
	if d.byteCount += int64(count); d.byteCount > d.maxByteCount {
		return 0, fmt.Errorf("response body exceeds the limit of %d bytes", d.maxByteCount)
	}
	if d.byteCount-d.tokens.InputOffset() > maxTokenBytes {
		return 0, fmt.Errorf("JSON token exceeds the limit of %d bytes", maxTokenBytes)
	}
	return count, err
}

// readObject calls readMember for each of names, in the order of the input. Each must occur exactly once. Other
// members are skipped.
func (d *decoder) readObject(names []string, readMember func(name string) error) error {
	missing := uint(1)<<len(names) - 1
	err := d.readSequence('{', '}', func() error {
		name, err := d.readScalar()
		if err != nil {
			return err
		}
		index := slices.IndexFunc(names, func(candidate string) bool { return candidate == string(name) })
		if index < 0 {
			return d.tokens.SkipValue()
		}
		if missing&(1<<index) == 0 {
			return fmt.Errorf("%q occurs twice", names[index])
		}
		missing &^= 1 << index
		if err := readMember(names[index]); err != nil {
			return fmt.Errorf("%s: %w", names[index], err)
		}
		return nil
	})
	if err == nil && missing != 0 {
		return fmt.Errorf("%q is missing", names[bits.TrailingZeros(missing)])
	}
	return err
}

func (d *decoder) readArray(readElement func() error) error {
	return d.readSequence('[', ']', readElement)
}

func (d *decoder) readSequence(opening, closing jsontext.Kind, readItem func() error) error {
	if err := d.readDelimiter(opening); err != nil {
		return err
	}
	// PeekKind returns 0 on an error, which the next read reports.
	for kind := d.tokens.PeekKind(); kind != closing && kind != 0; kind = d.tokens.PeekKind() {
		if err := readItem(); err != nil {
			return err
		}
	}
	return d.readDelimiter(closing)
}

func (d *decoder) readDelimiter(expected jsontext.Kind) error {
	token, err := d.tokens.ReadToken()
	if err == nil && token.Kind() != expected {
		return fmt.Errorf("found %s, expected %s", token.Kind(), expected)
	}
	return err
}

// readScalar returns the content of a string, or the JSON of any other value. It is valid until the next read.
func (d *decoder) readScalar() ([]byte, error) {
	value, err := d.tokens.ReadValue()
	if err != nil || value[0] != '"' {
		return value, err
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1], nil
	}
	d.unquoted, err = jsontext.AppendUnquote(d.unquoted[:0], value)
	return d.unquoted, err
}

func (d *decoder) readText(target encoding.TextUnmarshaler) error {
	text, err := d.readScalar()
	if err != nil {
		return err
	}
	return target.UnmarshalText(text)
}

// decimal is an integer in the Beacon API's encoding.
type decimal uint64

// UnmarshalText decodes an unsigned decimal integer.
func (n *decimal) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("%.40q is not an unsigned 64-bit decimal integer", string(text))
	}
	*n = decimal(value)
	return nil
}
