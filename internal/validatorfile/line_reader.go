package validatorfile

import (
	"bufio"
	"bytes"
)

// lineReader returns at most one line per Read, so that line is the line at which a streaming decoder stands.
type lineReader struct {
	reader    *bufio.Reader
	line      int
	isLineEnd bool
}

// Read implements io.Reader.
func (r *lineReader) Read(buffer []byte) (int, error) {
	if _, err := r.reader.Peek(1); err != nil {
		return 0, err
	}
	if r.isLineEnd {
		r.line++
	}
	data, _ := r.reader.Peek(min(len(buffer), r.reader.Buffered())) // Peeking at buffered bytes cannot fail.
	index := bytes.IndexByte(data, '\n')
	r.isLineEnd = index >= 0
	if r.isLineEnd {
		data = data[:index+1]
	}
	return r.reader.Discard(copy(buffer, data))
}
