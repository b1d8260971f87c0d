package store

import (
	"bytes"

	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

// sectorSize divides the offsets at which a copying tool ends one read of a file and starts the next.
const sectorSize = 512

// ErrPartialCopy means that a log ends with a whole frame and its free space, although a later log refers to further
// frames: it was the newest log when it was copied. It also matches codec.ErrCorrupt, so only the report differs: a
// start that needs the records is fenced.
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
// It applies only to the last frame of the newest log, because any other frame was synced whole.
func (r *fileReader) isFrameUnwritten(offset int64) bool {
	if header, err := r.readHeader(offset); err == nil {
		return r.hasUnwrittenBytes(offset, header.GetEndOffset()-offset)
	}
	return r.hasUnwrittenBytes(offset, frame.HeaderSize)
}

// findGapError returns why frames does not cover a log up to its durable length.
func (r *fileReader) findGapError(frames []frame.Header, logID uint64) error {
	var endOffset int64
	for _, header := range frames {
		if header.FileID != logID || header.Offset != endOffset {
			return codec.ErrCorrupt
		}
		endOffset = header.GetEndOffset()
	}
	hasFreeSpace := r.size > endOffset && r.size%pageSize == 0
	if endOffset > 0 && hasFreeSpace && r.isZeroFrom(endOffset) {
		return ErrPartialCopy
	}
	return codec.ErrCorrupt
}
