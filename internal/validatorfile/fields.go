package validatorfile

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"strings"
	"unicode"
)

// fieldSplitter splits lines into fields, reusing its buffers.
type fieldSplitter struct {
	delimiter string
	fields    []string
	buffer    bufio.Reader
}

// splitFields returns the trimmed fields of line, without its comment and its trailing empty fields.
// The result is valid until the next call.
func (s *fieldSplitter) splitFields(line string) ([]string, error) {
	if strings.IndexByte(line, 0) >= 0 {
		return nil, errors.New("binary data, expected text; save a spreadsheet as UTF-8 CSV")
	}
	line, s.delimiter = s.scanSyntax(line)
	delimiter := cmp.Or(s.delimiter, ",")
	if strings.Contains(line, `"`) {
		s.buffer.Reset(strings.NewReader(strings.TrimRightFunc(line, isPadding)))
		reader := csv.NewReader(&s.buffer)
		reader.Comma, reader.TrimLeadingSpace = rune(delimiter[0]), delimiter != "\t"
		var err error
		if s.fields, err = reader.Read(); err != nil {
			return nil, errors.New("unbalanced or misplaced double quote")
		}
	} else {
		s.fields = s.fields[:0]
		for field := range strings.SplitSeq(line, delimiter) {
			s.fields = append(s.fields, field)
		}
	}
	fieldCount := 0
	for index, field := range s.fields {
		if s.fields[index] = strings.TrimFunc(field, isPadding); s.fields[index] != "" {
			fieldCount = index + 1
		}
	}
	return s.fields[:fieldCount], nil
}

// scanSyntax removes the comment from line and finds its delimiter. That of the previous line is preferred, and
// then the first unquoted comma, semicolon or tab after the indentation.
func (s *fieldSplitter) scanSyntax(line string) (content, delimiter string) {
	unindented := strings.TrimLeftFunc(line, isPadding)
	if unquoted := strings.TrimPrefix(unindented, `"`); strings.HasPrefix(unquoted, "#") || strings.HasPrefix(unquoted, "//") {
		return "", s.delimiter
	}
	// Three vectorized searches are faster than the loop over a public key's characters.
	if s.delimiter != "" && strings.Contains(unindented, s.delimiter) && !strings.Contains(line, `"`) && !strings.Contains(line, "#") {
		return line, s.delimiter
	}
	isQuoted := false
	for index := 0; index < len(unindented); index++ {
		switch character := unindented[index]; {
		case character == '"':
			isQuoted = !isQuoted
		case isQuoted:
		case character == '#' && isCommentStart(unindented, index):
			return line[:len(line)-len(unindented)+index], cmp.Or(delimiter, s.delimiter)
		case character != ',' && character != ';' && character != '\t':
		case delimiter == "" || unindented[index:index+1] == s.delimiter:
			delimiter = unindented[index : index+1]
		}
	}
	return line, cmp.Or(delimiter, s.delimiter)
}

// isCommentStart reports whether the # at index follows white space and is not a number sign, as in "Cluster #1".
func isCommentStart(line string, index int) bool {
	return (line[index-1] == ' ' || line[index-1] == '\t') && (index+1 == len(line) || !unicode.IsDigit(rune(line[index+1])))
}

// isPadding matches white space, and the zero-width characters that pasting or concatenating files leaves behind.
func isPadding(character rune) bool {
	return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
}
