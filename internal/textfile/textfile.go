// Package textfile opens the text files that an operator writes.
package textfile

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// OpenRaw opens a regular file of at most maxSize bytes.
func OpenRaw(path string, maxSize int64) (*os.File, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s: not a regular file", path)
	case info.Size() > maxSize:
		return nil, fmt.Errorf("%s: file size of %d bytes exceeds the limit of %d MiB", path, info.Size(), maxSize>>20)
	}
	return os.Open(path)
}

// NewDecoder removes a byte order mark, and converts UTF-16 that starts with one to UTF-8.
func NewDecoder(raw io.Reader) io.Reader {
	return transform.NewReader(raw, unicode.BOMOverride(transform.Nop))
}

// Read returns the decoded content of a file that OpenRaw accepts.
func Read(path string, maxSize int64) ([]byte, error) {
	file, err := OpenRaw(path, maxSize)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewDecoder(file))
}
