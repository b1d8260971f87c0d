package validatorfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	// lookaheadBytes bounds a record whose quoted field has line breaks.
	lookaheadBytes = 256 << 10
	// windowBytes is the part of a file that is in memory. A list of 1,000,000 public keys has over 100 MB.
	windowBytes = 8 * lookaheadBytes
)

// lineWindow reads the lines of a text, each without trailing padding and with a final LF.
type lineWindow struct {
	scanner *bufio.Scanner
	isAtEnd bool
	// hasText is true once a line is not empty.
	hasText              bool
	lineCount, byteCount int
}

func newLineWindow(reader io.Reader) *lineWindow {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, maxLineLength), maxLineLength)
	scanner.Split(splitLines)
	return &lineWindow{scanner: scanner}
}

// extendText returns unparsed with further lines, so that it has lookaheadBytes or the rest of the file. After an error
// it has the lines that precede the error.
func (w *lineWindow) extendText(unparsed string) (string, error) {
	if w.isAtEnd || len(unparsed) >= lookaheadBytes {
		return unparsed, nil
	}
	var text strings.Builder
	if unparsed != "" { // The file is large.
		text.Grow(windowBytes + maxLineLength)
	}
	text.WriteString(unparsed)
	for text.Len() < windowBytes {
		w.isAtEnd = !w.scanner.Scan()
		if w.isAtEnd {
			return text.String(), describeScanError(w.scanner.Err())
		}
		if bytes.IndexByte(w.scanner.Bytes(), 0) >= 0 {
			return text.String(), errors.New("binary data, expected text; save a spreadsheet as UTF-8 CSV")
		}
		line := bytes.TrimRightFunc(w.scanner.Bytes(), isPadding)
		text.Write(line)
		text.WriteByte('\n')
		w.hasText = w.hasText || len(line) > 0
		w.lineCount++
		w.byteCount += len(w.scanner.Bytes()) + 1
	}
	return text.String(), nil
}

func describeScanError(err error) error {
	if errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("line exceeds the limit of %d bytes; expected one validator per line", maxLineLength)
	}
	return err
}

// estimateLineCount extrapolates the lines so far to a file of fileSize bytes, and adds a 32nd.
func (w *lineWindow) estimateLineCount(fileSize int) int {
	if w.isAtEnd || w.byteCount == 0 {
		return w.lineCount
	}
	return int(float64(w.lineCount) * float64(fileSize) / float64(w.byteCount) * 33 / 32)
}

// splitLines is bufio.ScanLines that also ends a line at a lone CR, as spreadsheets on macOS write it.
func splitLines(data []byte, atEOF bool) (int, []byte, error) {
	advance, line, err := bufio.ScanLines(data, atEOF)
	searched := line
	if advance == 0 {
		searched = bytes.TrimSuffix(data, []byte("\r"))
	}
	if index := bytes.IndexByte(searched, '\r'); index >= 0 {
		return index + 1, data[:index], nil
	}
	return advance, line, err
}
