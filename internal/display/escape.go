package display

import (
	"fmt"
	"io"
	"strings"
	"unicode"
)

// NewEscapingWriter returns a writer that escapes what a terminal would interpret, except line feeds and tabs. File
// names, scenario names and errors can contain such characters. Each write must end at a character boundary.
func NewEscapingWriter(output io.Writer) io.Writer { return escapingWriter{output} }

type escapingWriter struct{ output io.Writer }

func (w escapingWriter) Write(data []byte) (int, error) {
	var text strings.Builder
	for _, character := range string(data) {
		if unicode.IsGraphic(character) || character == '\n' || character == '\t' {
			text.WriteRune(character)
		} else {
			fmt.Fprintf(&text, `\u%04x`, character)
		}
	}
	if _, err := io.WriteString(w.output, text.String()); err != nil {
		return 0, err
	}
	return len(data), nil
}
