package store

import (
	"fmt"
	"strconv"
	"strings"
)

// fileKind selects one of a segment's two files.
type fileKind int

const (
	// logFile holds commits. Each frame is synced before the next one is written, so only the last can be torn.
	logFile fileKind = iota
	// outcomeFile holds outcomes. It is never synced, so any frame can be torn or lost.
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

// segmentSummary is what a checkpoint says about an earlier segment.
type segmentSummary struct {
	number, id uint64
	// durableLength is the prefix of the log that must be readable, because its records may have been published.
	durableLength int64
	// slots covers the events in both files.
	slots slotRange
}

// segment is a log and an outcome file, both written by one process.
type segment struct {
	segmentSummary
	fileSizes [fileKindCount]int64
	// index is nil unless the segment is being written or was read recently.
	index *segmentIndex
}

// segmentIndex holds the headers of a segment's frames in file order.
type segmentIndex [fileKindCount][]frameHeader

// getIntactLength returns the length of the log's prefix that consists of frames with segmentID.
func (i *segmentIndex) getIntactLength(segmentID uint64) (length int64) {
	for _, header := range i[logFile] {
		if header.offset == length && header.segmentID == segmentID {
			length = header.getEndOffset()
		}
	}
	return length
}

// mayLackCommit reports whether a durable frame that is absent from the index can hold a record of slots.
// Commits are in slot order, so the nearest indexed frames with records bound the slots of an absent one.
func (i *segmentIndex) mayLackCommit(summary *segmentSummary, slots slotRange) bool {
	firstSlot, endOffset, hasGap := summary.slots.first, int64(0), false
	for _, header := range i[logFile] {
		if header.segmentID != summary.id {
			continue
		}
		hasGap, endOffset = hasGap || header.offset != endOffset, header.getEndOffset()
		if header.slots.isEmpty() {
			continue
		}
		if hasGap && slots.overlaps(slotRange{firstSlot, header.slots.last}) {
			return true
		}
		firstSlot, hasGap = header.slots.first, false
	}
	return (hasGap || endOffset < summary.durableLength) && slots.overlaps(slotRange{firstSlot, summary.slots.last})
}
