package validatorfile

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"slices"
	"strings"
	"unicode"
)

const delimiters = ",;\t"

var errQuote = errors.New("unbalanced or misplaced double quote")

// recordReader reads the records of one file with encoding/csv.
type recordReader struct {
	source strings.Reader
	buffer bufio.Reader
	csv    *csv.Reader
	fields []string
}

func newRecordReader() *recordReader {
	r := &recordReader{}
	r.buffer.Reset(&r.source)
	r.csv = csv.NewReader(&r.buffer)
	r.csv.FieldsPerRecord, r.csv.ReuseRecord = -1, true
	return r
}

// readRecord returns the trimmed fields of the first record of text without the trailing empty ones, and the record's
// length. The fields are valid until the next call.
func (r *recordReader) readRecord(text string, delimiter byte) (fields []string, length int, err error) {
	r.csv.Comma, r.csv.TrimLeadingSpace = rune(delimiter), delimiter != '\t'
	// Lazy quoting accepts `19" rack`, but it also lets an unclosed quote take all later rows into one field.
	if fields, length, err = r.readFields(text, false); err != nil {
		line, _, _ := strings.Cut(text, "\n")
		if fields, length, err = r.readFields(line+"\n", true); err != nil || strings.HasSuffix(fields[len(fields)-1], "\n") {
			return nil, 0, errQuote
		}
	}
	fieldCount := 0
	for index, field := range fields {
		if fields[index] = strings.TrimFunc(field, isPadding); fields[index] != "" {
			fieldCount = index + 1
		}
	}
	return fields[:fieldCount], length, nil
}

func (r *recordReader) readFields(text string, isLazy bool) (fields []string, length int, err error) {
	// The csv reader would allocate a copy of each line.
	if line, _, _ := strings.Cut(text, "\n"); line != "" && !strings.Contains(line, `"`) {
		r.fields = slices.AppendSeq(r.fields[:0], strings.SplitSeq(line, string(r.csv.Comma)))
		return r.fields, min(len(line)+1, len(text)), nil
	}
	r.source.Reset(text)
	r.buffer.Reset(&r.source)
	start := r.csv.InputOffset()
	r.csv.LazyQuotes = isLazy
	fields, err = r.csv.Read()
	return fields, int(r.csv.InputOffset() - start), err
}

// findDelimiter returns preferred if the first record of text contains it, or else the first delimiter after the
// indentation and outside quotes, or else preferred.
func findDelimiter(text string, preferred byte) byte {
	var first byte
	isQuoted := false
	for _, character := range []byte(strings.TrimLeftFunc(text, isPadding)) {
		switch isQuoted = isQuoted != (character == '"'); {
		case isQuoted:
		case character == '\n':
			return cmp.Or(first, preferred)
		case character == preferred:
			return preferred
		case first == 0 && strings.IndexByte(delimiters, character) >= 0:
			first = character
		}
	}
	return cmp.Or(first, preferred)
}

// cutComment removes a comment that starts in a column for which canStart is true. A comment is an unquoted # after
// white space, unless it is a number sign, as in "Cluster #1".
func cutComment(line string, delimiter byte, canStart func(column int) bool) string {
	if !strings.Contains(line, "#") {
		return line
	}
	column, fieldStart, isQuoted := 0, 0, false
	for index, character := range []byte(line) {
		switch {
		case character == '"' && strings.HasPrefix(strings.TrimLeft(line[fieldStart:], " "), `"`):
			isQuoted = !isQuoted
		case isQuoted:
		case character == delimiter:
			column, fieldStart = column+1, index+1
		case character == '#' && index > 0 && unicode.IsSpace(rune(line[index-1])) && canStart(column):
			if index+1 == len(line) || !unicode.IsDigit(rune(line[index+1])) {
				return strings.TrimRightFunc(line[:index], isPadding)
			}
		}
	}
	return line
}

// isPadding matches white space, and the zero-width characters that pasting or concatenating files leaves behind.
func isPadding(character rune) bool {
	return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
}
