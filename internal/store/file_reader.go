package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// readAheadSize lets one system call serve the headers, metadata and rows of several slots.
const readAheadSize = 32 << 10

// fileReader reads ranges of one file. A failed read looks like corruption to a decoder, so a caller passes each
// result through resolveError.
type fileReader struct {
	vfs.Reader
	path    string
	size    int64
	readErr error
	// window holds the bytes from windowOffset on.
	window       []byte
	windowOffset int64
}

// openReader reports a missing file as both codec.ErrCorrupt and fs.ErrNotExist.
func (d *dataDirectory) openReader(name string) (*fileReader, error) {
	path := d.getPath(name)
	reader, err := d.fileSystem.OpenReader(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w: %w", path, codec.ErrCorrupt, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	size, err := reader.GetSize()
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &fileReader{Reader: reader, path: path, size: size}, nil
}

// readFile runs read on an open file, and returns the result of resolveError.
func (d *dataDirectory) readFile(name string, read func(*fileReader) error) error {
	reader, err := d.openReader(name)
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.resolveError(read(reader))
}

// resolveError returns the error of a failed read if there was one, or else err with the file's path.
func (r *fileReader) resolveError(err error) error {
	if r.readErr != nil || err == nil {
		return r.readErr
	}
	return fmt.Errorf("%s: %w", r.path, err)
}

// readBytes returns nil, which no decoder accepts, if the range is outside the file or unreadable. The result is
// valid until the next call.
func (r *fileReader) readBytes(offset, length int64) []byte {
	isInFile := offset >= 0 && length >= 0 && length <= r.size-offset
	if !isInFile || r.readErr != nil {
		return nil
	}
	if offset < r.windowOffset || offset+length > r.windowOffset+int64(len(r.window)) {
		size := int(min(max(length, readAheadSize), r.size-offset))
		r.window, r.windowOffset = slices.Grow(r.window[:0], size)[:size], offset
		readCount, err := r.ReadAt(r.window, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			r.readErr = err
		}
		r.window = r.window[:readCount]
		if int64(readCount) < length {
			return nil
		}
	}
	return r.window[offset-r.windowOffset:][:length]
}

// newStream returns a sequential reader of the bytes from offset on.
func (r *fileReader) newStream(offset int64) io.Reader { return io.NewSectionReader(r, offset, r.size) }

// ignoreCorruption returns nil if err is about the content of a file, and err if the file could not be read.
func ignoreCorruption(err error) error {
	if errors.Is(err, codec.ErrCorrupt) {
		return nil
	}
	return err
}
