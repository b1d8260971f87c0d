// Package textfile opens the text files that an operator writes.
package textfile

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Open returns the content of a regular file of at most maxSize bytes. A byte order mark is removed, and UTF-16
// that starts with one is converted to UTF-8.
func Open(path string, maxSize int64) (io.ReadCloser, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s: not a regular file", path)
	case info.Size() > maxSize:
		return nil, fmt.Errorf("%s: file size of %d bytes exceeds the limit of %d MiB", path, info.Size(), maxSize>>20)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{transform.NewReader(file, unicode.BOMOverride(transform.Nop)), file}, nil
}

// Read returns everything that Open yields.
func Read(path string, maxSize int64) ([]byte, error) {
	file, err := Open(path, maxSize)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}
