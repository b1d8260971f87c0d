package store

import (
	"bytes"
	"errors"
	"slices"

	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

// sectorSize divides the offsets at which a copying tool ends one read of a file and starts the next.
const sectorSize = 512

// ErrPartialCopy means that a file lacks what a node wrote after that file was copied, although a later copied file
// refers to it. It also matches codec.ErrCorrupt, so only the report differs: a start that needs the records is fenced.
var ErrPartialCopy error = partialCopyError{}

type partialCopyError struct{}

func (partialCopyError) Error() string {
	return "some records are absent, as in a copy that was taken while the node wrote them"
}

func (partialCopyError) Is(target error) bool { return target == codec.ErrCorrupt }

// hasUnwrittenBytes reports whether a log was read before a write had filled the length bytes at offset. A log has
// zeros after its last frame up to a multiple of pageSize, and a write that is in progress ends at a sector. So from
// offset or from a later sector of the range, the log has zeros up to the next sector, or it ends at a page. Damage has
// that form only if it erases a whole sector, or starts exactly at the range.
func (r *fileReader) hasUnwrittenBytes(offset, length int64) bool {
	for endOffset := offset + length; offset < endOffset; offset += sectorSize - offset%sectorSize {
		if offset >= r.size {
			return r.size%pageSize == 0
		}
		zeros := zeroChunk[:min(sectorSize-offset%sectorSize, r.size-offset)]
		if bytes.Equal(r.readBytes(offset, int64(len(zeros))), zeros) {
			return true
		}
	}
	return false
}

// isFrameUnwritten is hasUnwrittenBytes for the invalid frame at offset, or for its header if that is invalid too.
func (r *fileReader) isFrameUnwritten(offset int64) bool {
	if header, err := r.readHeader(offset); err == nil {
		return r.hasUnwrittenBytes(offset, header.GetEndOffset()-offset)
	}
	return r.hasUnwrittenBytes(offset, frame.HeaderSize)
}

// resolveBlockError is resolveError for the decoding of the length bytes at offset of a log.
func (r *fileReader) resolveBlockError(err error, offset, length int64) error {
	if errors.Is(err, codec.ErrCorrupt) && r.hasUnwrittenBytes(offset, length) {
		err = ErrPartialCopy
	}
	return r.resolveError(err)
}

// findGapError returns why frames does not cover a log up to durableLength.
func (r *fileReader) findGapError(frames []frame.Header, logID uint64, durableLength int64) error {
	var endOffset int64
	isCorruptBefore := func(offset int64) bool { return endOffset < offset && !r.isFrameUnwritten(endOffset) }
	for _, header := range frames {
		if header.FileID != logID || isCorruptBefore(header.Offset) {
			return codec.ErrCorrupt
		}
		endOffset = header.GetEndOffset()
	}
	if isCorruptBefore(durableLength) {
		return codec.ErrCorrupt
	}
	return ErrPartialCopy
}

// hasEarlierKeyTable reports whether a key table exists that records used before the table id. That one can then be
// newer than a copy's list of files.
func (c *catalog) hasEarlierKeyTable(id uint64) bool {
	ids := c.getContents(getAllSlots()).KeyTables
	return slices.ContainsFunc(ids[:max(slices.Index(ids, id), 0)], func(earlierID uint64) bool {
		return c.directory.readFile(getKeyTableName(earlierID), func(*fileReader) error { return nil }) == nil
	})
}
