package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// frameReader reads the frames of one file. A failed read looks like corruption to its methods, so a caller must
// check readErr before it uses their results.
type frameReader struct {
	vfs.Reader
	size    int64
	readErr error
}

// readAt returns the number of bytes read, and records each error but the end of the file.
func (r *frameReader) readAt(buffer []byte, offset int64) int {
	length, err := r.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		r.readErr = err
	}
	return length
}

// openFrameReader reports a missing file as both errCorrupt and fs.ErrNotExist.
func openFrameReader(fileSystem vfs.FileSystem, path string) (*frameReader, error) {
	reader, err := fileSystem.OpenReader(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", errCorrupt, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	size, err := reader.GetSize()
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &frameReader{Reader: reader, size: size}, nil
}

// readBytes returns nil, which no decoder accepts, if the range is outside the file or unreadable.
func (r *frameReader) readBytes(offset, length int64) []byte {
	if offset < 0 || length < 0 || length > r.size-offset {
		return nil
	}
	content := make([]byte, length)
	if r.readAt(content, offset) < len(content) {
		return nil
	}
	return content
}

func (r *frameReader) readHeader(offset int64) (frameHeader, error) {
	return decodeFrameHeader(r.readBytes(offset, frameHeaderSize), offset)
}

func (r *frameReader) readMetadata(header *frameHeader) (frameMetadata, error) {
	return decodeMetadata(r.readBytes(header.offset+frameHeaderSize, int64(header.metadataLength)))
}

func (r *frameReader) readValidators(location rowsLocation) (*record.Rows, error) {
	return decodeValidatorBlock(r.readBytes(location.offset, location.validatorLength))
}

func (r *frameReader) readDefinitions(location rowsLocation, validators []duty.ValidatorIndex) ([]duty.Definition, error) {
	return decodeDefinitionBlock(r.readDefinitionBlock(location), validators)
}

func (r *frameReader) readDefinitionBlock(location rowsLocation) []byte {
	return r.readBytes(location.offset+location.validatorLength, location.definitionLength)
}

// isComplete verifies the checksum of every block of a frame.
func (r *frameReader) isComplete(header *frameHeader) bool {
	metadata, err := r.readMetadata(header)
	for _, event := range metadata.events {
		if event.hasRows() && (newDecoder(r.readBytes(event.rows.offset, event.rows.validatorLength)).failed ||
			newDecoder(r.readDefinitionBlock(event.rows)).failed) {
			return false
		}
	}
	return err == nil
}

// scanHeaders returns every valid frame header of the file, also those that follow corrupt bytes.
func (r *frameReader) scanHeaders() (headers []frameHeader, err error) {
	for offset := int64(0); offset < r.size; {
		header, err := r.readHeader(offset)
		if errors.Is(err, ErrNewerFormat) {
			return nil, err
		}
		if err != nil {
			nextHeader, isFound := r.findHeader(offset + 1)
			if !isFound {
				break
			}
			// A running node may have written both frames since the first read.
			if header, err = r.readHeader(offset); err != nil {
				header = nextHeader
			}
		}
		headers, offset = append(headers, header), header.getEndOffset()
	}
	return headers, nil
}

// findHeader returns the first valid frame header at or after offset.
func (r *frameReader) findHeader(offset int64) (frameHeader, bool) {
	buffer := make([]byte, min(chunkSize+int64(len(frameMagic))-1, r.size-offset))
	for ; offset < r.size; offset += chunkSize {
		length := r.readAt(buffer, offset)
		for start := 0; ; start++ {
			index := bytes.Index(buffer[start:length], []byte(frameMagic))
			if index < 0 {
				break
			}
			start += index
			if header, err := r.readHeader(offset + int64(start)); err == nil {
				return header, true
			}
		}
	}
	return frameHeader{}, false
}

// isZeroFrom reports whether the file holds only zeros from offset on.
func (r *frameReader) isZeroFrom(offset int64) bool {
	for ; offset < r.size; offset += chunkSize {
		length := min(chunkSize, r.size-offset)
		if !bytes.Equal(r.readBytes(offset, length), zeroChunk[:length]) {
			return false
		}
	}
	return true
}
