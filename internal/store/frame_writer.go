package store

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
)

const (
	// chunkSize is the unit in which files are zero-filled and searched.
	chunkSize = 64 << 10
	// typicalMetadataSize holds a frame header and the metadata of two events.
	typicalMetadataSize = 384
)

// zeroChunk is never modified, so it occupies no resident memory.
var zeroChunk [chunkSize]byte

// frameWriter appends frames to one file.
type frameWriter struct {
	vfs.Writer
	segmentID uint64
	// length is the end of the last frame. The file holds zeros from there to size.
	length, size int64
	// recentRows holds the rows of the latest slot, so that events that share rows store them once.
	recentRows []writtenRows
}

type writtenRows struct {
	rows     *record.Rows
	slot     duty.Slot
	location rowsLocation
}

// writeFrame appends one frame with one write. It copies no rows. After an error the same offset is used again.
func (w *frameWriter) writeFrame(metadata *frameMetadata, records []record.Record) (frameHeader, error) {
	header := frameHeader{segmentID: w.segmentID, offset: w.length, slots: newEmptySlotRange()}
	metadata.events = make([]storedEvent, len(records))
	for index, stored := range records {
		metadata.events[index].header = stored.Header
		header.slots.includeRange(slotRange{stored.Header.ID.Slot, stored.Header.ID.Slot})
	}
	// The rows follow the metadata that locates them, so the first pass only measures the metadata.
	w.locateRows(metadata.events, records, 0)
	buffer := appendMetadata(make([]byte, 0, typicalMetadataSize), metadata)
	header.metadataLength = uint32(len(buffer))
	blocks, recentRows := w.locateRows(metadata.events, records, header.getRowsOffset())
	for _, block := range blocks {
		header.rowsLength += uint32(len(block))
	}
	buffer = appendMetadata(appendFrameHeader(buffer[:0], &header), metadata)
	if err := w.WriteBuffers(header.offset, slices.Insert(blocks, 0, buffer)...); err != nil {
		return header, err
	}
	w.length = header.getEndOffset()
	w.size = max(w.size, w.length)
	if len(records) > 0 {
		w.recentRows = slices.DeleteFunc(recentRows, func(written writtenRows) bool { return written.slot != header.slots.last })
	}
	return header, nil
}

// locateRows sets the rows location of each event. It returns the blocks to write at offset, and recentRows with
// the rows of those blocks added.
func (w *frameWriter) locateRows(events []storedEvent, records []record.Record, offset int64) (blocks [][]byte, known []writtenRows) {
	known = w.recentRows
	for index, stored := range records {
		if stored.Rows == nil {
			continue
		}
		knownIndex := slices.IndexFunc(known, func(written writtenRows) bool { return written.rows == stored.Rows })
		if knownIndex < 0 {
			validatorBlock, definitionBlock := getRowBlocks(stored.Rows)
			location := rowsLocation{offset, int64(len(validatorBlock)), int64(len(definitionBlock))}
			blocks, offset = append(blocks, validatorBlock, definitionBlock), offset+location.validatorLength+location.definitionLength
			knownIndex, known = len(known), append(known, writtenRows{stored.Rows, stored.Header.ID.Slot, location})
		}
		events[index].rows = known[knownIndex].location
	}
	return blocks, known
}

// preallocateSpace extends the file with zeros until freeSize bytes follow the last frame. Once they are synced,
// a commit into them allocates no block and no page, and its sync writes no file system metadata.
func (w *frameWriter) preallocateSpace(freeSize int64) error {
	for w.size < w.length+freeSize {
		zeros := zeroChunk[:min(chunkSize-w.size%chunkSize, w.length+freeSize-w.size)]
		if err := w.WriteBuffers(w.size, zeros); err != nil {
			return err
		}
		w.size += int64(len(zeros))
	}
	return nil
}
