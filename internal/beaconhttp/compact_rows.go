package beaconhttp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-faster/jx"
)

// Servers write every row of a response in one layout, without white space. Matching that layout takes a third of the
// decoder's time, and queries compete with a refetch for processors. See journal/duty-decoding.md.

// compactValue is a string without escape sequences.
type compactValue struct {
	// prefix is the JSON from the end of the previous string value to the start of this one.
	prefix []byte
	// parse must reject any text that needs escaping.
	parse func(text []byte) error
}

// compactRow is the layout of a row: its string values, and the constant JSON around them.
type compactRow struct {
	values []compactValue
	// suffix follows the last value.
	suffix []byte
}

var errNotCompact = errors.New("the row has no compact layout")

// newCompactRow returns the layout of row, or nil unless each of members is a string or an object of strings. The
// layout is valid only if readObject accepts row.
func newCompactRow(row []byte, members []member) *compactRow {
	layout := &compactRow{suffix: []byte(",")}
	if bytes.ContainsRune(row, '\\') || layout.addObject(jx.DecodeBytes(row), members) != nil {
		return nil
	}
	return layout
}

func (r *compactRow) addObject(d *jx.Decoder, members []member) error {
	r.suffix = append(r.suffix, '{')
	separator := ""
	err := d.ObjBytes(func(d *jx.Decoder, name []byte) error {
		r.suffix = fmt.Appendf(r.suffix, `%s"%s":`, separator, name)
		separator = ","
		index := slices.IndexFunc(members, func(m member) bool { return m.name == string(name) })
		if index < 0 {
			return r.addUnusedValue(d)
		}
		return r.addMember(d, &members[index])
	})
	r.suffix = append(r.suffix, '}')
	return err
}

func (r *compactRow) addMember(d *jx.Decoder, m *member) error {
	switch {
	case d.Next() == jx.Object:
		return r.addObject(d, m.members)
	case d.Next() != jx.String || m.parse == nil:
		return errNotCompact
	}
	r.values = append(r.values, compactValue{append(r.suffix, '"'), m.parse})
	r.suffix = []byte(`"`)
	return d.Skip()
}

// addUnusedValue treats any value but a string as constant, so the decoder reads the rows in which it differs.
func (r *compactRow) addUnusedValue(d *jx.Decoder) error {
	if d.Next() == jx.String {
		return r.addMember(d, &member{parse: checkUnescaped})
	}
	value, err := d.Raw()
	r.suffix = append(r.suffix, value...)
	return err
}

func checkUnescaped(text []byte) error {
	for _, character := range text {
		if character < ' ' || character == '\\' {
			return errNotCompact
		}
	}
	return nil
}

// parseRow decodes a comma and one row from the start of input, and returns their length. It returns 0 if input has
// another layout, an invalid value or only a part of the row.
func (r *compactRow) parseRow(input []byte) int {
	rest := input
	for _, expected := range r.values {
		value, hasPrefix := bytes.CutPrefix(rest, expected.prefix)
		length := bytes.IndexByte(value, '"')
		if !hasPrefix || length < 0 || expected.parse(value[:length]) != nil {
			return 0
		}
		rest = value[length:]
	}
	rest, isComplete := bytes.CutPrefix(rest, r.suffix)
	if !isComplete {
		return 0
	}
	return len(input) - len(rest)
}

// rowAlignedReader ends each read at a closing brace, so a decoder that has read a row holds no byte of the next one.
type rowAlignedReader struct{ source *bufio.Reader }

func (r rowAlignedReader) Read(buffer []byte) (int, error) {
	if _, err := r.source.Peek(1); err != nil {
		return 0, err
	}
	buffered, _ := r.source.Peek(min(len(buffer), r.source.Buffered())) // Reading buffered bytes cannot fail.
	if index := bytes.IndexByte(buffered, '}'); index >= 0 {
		buffered = buffered[:index+1]
	}
	return r.source.Discard(copy(buffer, buffered))
}

// readCompactRows is called after the decoder's read of a row. It calls addRow for each buffered row that has layout,
// and hides those rows from the decoder, which reads all other input and reports all errors.
func (r rowAlignedReader) readCompactRows(layout *compactRow, addRow func() error) error {
	for {
		buffered, _ := r.source.Peek(r.source.Buffered())
		length := layout.parseRow(buffered)
		if length == 0 && len(buffered) < maxRowBytes {
			// The row can be incomplete. The decoder gets an error again from its own read.
			if _, err := r.source.Peek(len(buffered) + 1); err == nil {
				continue
			}
		}
		if length == 0 {
			return nil
		}
		_, _ = r.source.Discard(length)
		if err := addRow(); err != nil {
			return err
		}
	}
}
