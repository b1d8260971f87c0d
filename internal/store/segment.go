package store

import (
	"fmt"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/internal/store/frame"
)

// fileKind selects one of a segment's two files.
type fileKind int

const (
	// logFile holds commits. Each frame is synced before the next one is written, so only the last can be torn.
	logFile fileKind = iota
	// outcomeFile holds the outcomes of format 1. It was never synced, so any frame can be torn or lost.
	outcomeFile
	fileKindCount
)

// fileID names one file of the data directory.
type fileID struct {
	segmentNumber uint64
	kind          fileKind
}

func (f fileID) getName() string {
	return fmt.Sprintf("%010d.%s", f.segmentNumber, [fileKindCount]string{"log", "outcomes"}[f.kind])
}

// parseFileName reports false for a file that does not belong to the store.
func parseFileName(name string) (fileID, bool) {
	digits, _, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 10, 63)
	for kind := range fileKindCount {
		if file := (fileID{number, kind}); err == nil && file.getName() == name {
			return file, true
		}
	}
	return fileID{}, false
}

// segment is a log that one process wrote. In format 1 it also has an outcome file.
type segment struct {
	frame.SegmentSummary
	fileSizes [fileKindCount]int64
	// isTrimChecked is true once trimLog has run for the segment.
	isTrimChecked bool
	// index is nil unless the segment is being written or was read recently.
	index *segmentIndex
}

// segmentIndex holds the headers of a segment's frames in file order.
type segmentIndex [fileKindCount][]frame.Header

// getIntactLength returns the length of the log's prefix that consists of frames with logID.
func (i *segmentIndex) getIntactLength(logID uint64) (length int64) {
	for _, header := range i[logFile] {
		if header.Offset == length && header.FileID == logID {
			length = header.GetEndOffset()
		}
	}
	return length
}

// mayLackCommit reports whether a durable frame that is absent from the index can hold a record of slots.
// Its slot is between the last slot of the frame before it and the slots of the frame after it, which has its outcome.
func (i *segmentIndex) mayLackCommit(summary *frame.SegmentSummary, slots frame.SlotRange) bool {
	firstSlot, endOffset, hasGap := summary.Slots.First, int64(0), false
	for _, header := range i[logFile] {
		if header.FileID != summary.FileID {
			continue
		}
		hasGap, endOffset = hasGap || header.Offset != endOffset, header.GetEndOffset()
		if header.Slots.IsEmpty() {
			continue
		}
		if hasGap && slots.Overlaps(frame.SlotRange{
			First: min(firstSlot, header.Slots.First), Last: max(firstSlot, header.Slots.Last),
		}) {
			return true
		}
		firstSlot, hasGap = header.Slots.Last, false
	}
	return (hasGap || endOffset < summary.DurableLength) &&
		slots.Overlaps(frame.SlotRange{First: firstSlot, Last: summary.Slots.Last})
}
