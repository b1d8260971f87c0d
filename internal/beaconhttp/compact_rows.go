package beaconhttp

import (
	"bufio"
	"bytes"
	"slices"

	"github.com/go-faster/jx"
)

// Servers write every row of a response in one layout, without white space. Matching that layout takes a third of the
// decoder's time, and queries compete with a refetch for processors. See journal/duty-decoding.md.

// compactMember is a member whose value is a string without escape sequences.
type compactMember struct {
	// prefix is the JSON from the end of the previous value to the start of this one.
	prefix []byte
	parse  func(text []byte) error
}

// compactRow is the layout of a row, in the order of its members.
type compactRow []compactMember

// recordLayout returns members that also append themselves to r when they are read for the first time.
func (r *compactRow) recordLayout(members []member) []member {
	recording := slices.Clone(members)
	for index, m := range members {
		recording[index].read = func(d *jx.Decoder) error {
			if len(*r) == 0 {
				*r = append(*r, compactMember{[]byte(`,{"` + m.name + `":"`), m.parse})
			} else if len(*r) < len(members) {
				*r = append(*r, compactMember{[]byte(`","` + m.name + `":"`), m.parse})
			}
			return m.read(d)
		}
	}
	return recording
}

// parseRow decodes a comma and one row from the start of input, and returns their length. It returns 0 if input has
// another layout, an invalid value or only a part of the row. Each parse must reject any text that needs escaping.
func (r compactRow) parseRow(input []byte) int {
	rest := input
	for _, member := range r {
		value, hasPrefix := bytes.CutPrefix(rest, member.prefix)
		length := bytes.IndexByte(value, '"')
		if !hasPrefix || length < 0 || member.parse(value[:length]) != nil {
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

// readCompactRows follows the decoder's read of a row. It calls addRow for each buffered row that has layout, and hides
// those rows from the decoder, which reads all other input and reports all errors.
func (r rowAlignedReader) readCompactRows(layout compactRow, addRow func() error) error {
	for {
		buffered, _ := r.source.Peek(r.source.Buffered())
		length := layout.parseRow(buffered)
		if length == 0 {
			return nil
		}
		_, _ = r.source.Discard(length)
		if err := addRow(); err != nil {
			return err
		}
	}
}
