package store

import (
	"bytes"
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

// isUnwrittenAt reports whether a log was read before a frame was written at offset. A log has zeros after its last
// frame up to a multiple of pageSize. Damage has that form only if it starts exactly at a frame.
func (r *fileReader) isUnwrittenAt(offset int64) bool {
	length := min(sectorSize-offset%sectorSize, r.size-offset)
	if length <= 0 {
		return length == 0 && r.size%pageSize == 0
	}
	return bytes.Equal(r.readBytes(offset, length), zeroChunk[:length])
}

// findGapError returns why frames does not cover a log up to durableLength.
func (r *fileReader) findGapError(frames []frame.Header, logID uint64, durableLength int64) error {
	var endOffset int64
	for _, header := range frames {
		if header.FileID != logID || header.Offset != endOffset && !r.isUnwrittenAt(endOffset) {
			return codec.ErrCorrupt
		}
		endOffset = header.GetEndOffset()
	}
	if endOffset < durableLength && !r.isUnwrittenAt(endOffset) {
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
