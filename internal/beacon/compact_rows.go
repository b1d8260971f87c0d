package beacon

import (
	"bytes"
	"encoding"
)

// rowMember is a member of an array's rows whose value is a string without escape sequences.
type rowMember struct {
	// prefix is the compact JSON from the end of the previous value to the start of this one.
	prefix []byte
	target encoding.TextUnmarshaler
}

// compactRow is the layout of a row without white space, in the order of its members.
type compactRow []rowMember

func (r *compactRow) addMember(name string, target encoding.TextUnmarshaler) {
	separator := `","`
	if len(*r) == 0 {
		separator = `,{"`
	}
	*r = append(*r, rowMember{[]byte(separator + name + `":"`), target})
}

// parseRow decodes a comma and one row from the start of input, and returns their length. It returns 0 if input has
// another layout, an invalid value or only a part of the row. Each target must reject any text that needs escaping.
func (r compactRow) parseRow(input []byte) int {
	rest := input
	for _, member := range r {
		value, hasPrefix := bytes.CutPrefix(rest, member.prefix)
		length := bytes.IndexByte(value, '"')
		if !hasPrefix || length < 0 || member.target.UnmarshalText(value[:length]) != nil {
			return 0
		}
		rest = value[length:]
	}
	rest, isComplete := bytes.CutPrefix(rest, []byte(`"}`))
	if !isComplete {
		return 0
	}
	return len(input) - len(rest)
}

// readCompactRows follows the tokenizer's read of a row. It calls addRow for each buffered row that has layout, and
// hides those rows from the tokenizer, which takes several times as long. The tokenizer reads all other input and
// reports all errors. See journal/duty-decoding.md.
func (d *decoder) readCompactRows(layout compactRow, addRow func() error) error {
	for len(d.tokens.UnreadBuffer()) == 0 {
		buffered, _ := d.body.Peek(d.body.Buffered()) // Reading buffered bytes cannot fail.
		length := layout.parseRow(buffered)
		if length == 0 {
			break
		}
		_, _ = d.body.Discard(length)
		d.maxByteCount -= int64(length)
		if err := addRow(); err != nil {
			return err
		}
	}
	return nil
}

// readBody stops after a closing brace if isRowAligned is set, so that the tokenizer has no byte of the next row.
func (d *decoder) readBody(buffer []byte) (int, error) {
	if !d.isRowAligned {
		return d.body.Read(buffer[:min(len(buffer), maxReadBufferBytes)]) // This bypasses a smaller read buffer.
	}
	if _, err := d.body.Peek(1); err != nil {
		return 0, err
	}
	buffered, _ := d.body.Peek(min(len(buffer), d.body.Buffered()))
	if index := bytes.IndexByte(buffered, '}'); index >= 0 {
		buffered = buffered[:index+1]
	}
	return d.body.Discard(copy(buffer, buffered))
}
