package store

import (
	"bytes"
	"errors"

	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/migration"
)

func (r *fileReader) readHeader(offset int64) (frame.Header, error) {
	return frame.DecodeHeader(r.readBytes(offset, frame.HeaderSize), offset)
}

func (r *fileReader) readMetadata(header *frame.Header, kind fileKind) (frame.Metadata, error) {
	block := r.readBytes(header.Offset+frame.HeaderSize, int64(header.MetadataLength))
	if header.Version == 1 {
		return migration.DecodeFormat1Metadata(block, kind == outcomeFile)
	}
	return frame.DecodeMetadata(block)
}

func (r *fileReader) readValidatorBlock(location frame.RowsLocation) []byte {
	return r.readBytes(location.Offset, location.ValidatorLength)
}

func (r *fileReader) readDetailBlock(location frame.RowsLocation) []byte {
	return r.readBytes(location.Offset+location.ValidatorLength, location.DetailLength)
}

// verifyChecksums reports whether every block of a frame has a valid checksum.
func (r *fileReader) verifyChecksums(header *frame.Header, kind fileKind) bool {
	metadata, err := r.readMetadata(header, kind)
	for _, event := range metadata.Events {
		if event.Rows != (frame.RowsLocation{}) &&
			(codec.NewBlockDecoder(r.readValidatorBlock(event.Rows)).GetError() != nil ||
				codec.NewBlockDecoder(r.readDetailBlock(event.Rows)).GetError() != nil) {
			return false
		}
	}
	return err == nil
}

// scanHeaders returns every valid frame header of the file, also those that follow corrupt bytes.
func (r *fileReader) scanHeaders() (headers []frame.Header, err error) {
	for offset := int64(0); offset < r.size; {
		header, err := r.readHeader(offset)
		if errors.Is(err, frame.ErrNewerFormat) {
			return nil, err
		}
		if err != nil {
			nextHeader, isFound := r.findHeader(offset + 1)
			if !isFound {
				break
			}
			r.window = r.window[:0] // A running node may have written both frames since the first read.
			if header, err = r.readHeader(offset); err != nil {
				header = nextHeader
			}
		}
		headers, offset = append(headers, header), header.GetEndOffset()
	}
	return headers, nil
}

// findHeader returns the first valid frame header at or after offset.
func (r *fileReader) findHeader(offset int64) (frame.Header, bool) {
	for offset+frame.HeaderSize <= r.size && r.readErr == nil {
		content := r.readBytes(offset, min(chunkSize, r.size-offset))
		index := bytes.Index(content, []byte(frame.Magic))
		if index < 0 {
			offset += chunkSize - int64(len(frame.Magic))
			continue
		}
		if header, err := r.readHeader(offset + int64(index)); err == nil {
			return header, true
		}
		offset += int64(index) + 1
	}
	return frame.Header{}, false
}

// isZeroFrom reports whether the file holds only zeros from offset on.
func (r *fileReader) isZeroFrom(offset int64) bool {
	for ; offset < r.size; offset += chunkSize {
		length := min(chunkSize, r.size-offset)
		if !bytes.Equal(r.readBytes(offset, length), zeroChunk[:length]) {
			return false
		}
	}
	return true
}
