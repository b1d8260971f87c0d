package store

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/vfs"
)

const (
	// chunkSize is the unit in which files are zero-filled and searched.
	chunkSize = 64 << 10
	// pageSize is the unit of a write. The kernel reads a page that is partly written unless it is cached.
	pageSize = 4 << 10
	// typicalMetadataSize holds a frame header and the metadata of four events.
	typicalMetadataSize = 768
)

// zeroChunk is never modified, so it occupies no resident memory.
var zeroChunk [chunkSize]byte

// frameWriter appends frames to one file.
type frameWriter struct {
	vfs.Writer
	fileID uint64
	// length is the end of the last frame. The file holds zeros from there to size.
	length, size int64
	// lastPage holds the bytes from the last multiple of pageSize to length.
	lastPage []byte
	// recentRows holds the rows of the latest slot, so that events that share rows store them once.
	recentRows []writtenRows
}

type writtenRows struct {
	rows     *record.Rows
	slot     duty.Slot
	location frame.RowsLocation
	contents frame.Contents
}

// encodedFrame is a frame for the current end of one frameWriter.
type encodedFrame struct {
	header     frame.Header
	buffers    [][]byte
	recentRows []writtenRows
}

// encodeFrame sets the events and contents of metadata, and encodes it. It copies no rows.
func (w *frameWriter) encodeFrame(
	metadata *frame.Metadata, records, outcomes []record.Record, encodeRows func(*record.Rows) frame.EncodedRows,
) *encodedFrame {
	f := &encodedFrame{
		header:  frame.Header{Version: frame.Version, FileID: w.fileID, Offset: w.length, Slots: frame.NewEmptySlotRange()},
		buffers: [][]byte{nil},
	}
	known := slices.Clone(w.recentRows)
	metadata.Events = make([]frame.Event, 0, len(records)+len(outcomes))
	// The rows follow the metadata that locates them, so their offsets start at 0 until its length is known.
	var movedLocations []*frame.RowsLocation
	for index := range len(records) + len(outcomes) {
		var stored *record.Record
		if index < len(records) {
			stored = &records[index]
		} else {
			stored = &outcomes[index-len(records)]
		}
		metadata.Events = append(metadata.Events, frame.NewEvent(stored, index >= len(records)))
		metadata.Contents.EventMask |= frame.GetEventBit(stored.Header.Type, stored.Header.Status)
		slot := stored.Header.ID.Slot
		f.header.Slots.IncludeRange(frame.SlotRange{First: slot, Last: slot})
		if stored.Rows == nil {
			continue
		}
		knownIndex := slices.IndexFunc(known, func(written writtenRows) bool { return written.rows == stored.Rows })
		if knownIndex < 0 {
			encoded := encodeRows(stored.Rows)
			validatorBlock, detailBlock := encoded.GetBlocks()
			location := frame.RowsLocation{
				Offset: int64(f.header.RowsLength), ValidatorLength: int64(len(validatorBlock)),
				DetailLength: int64(len(detailBlock)),
			}
			knownIndex, known = len(known), append(known, writtenRows{stored.Rows, slot, location, encoded.GetContents()})
			f.buffers = append(f.buffers, validatorBlock, detailBlock)
			f.header.RowsLength += uint32(len(validatorBlock) + len(detailBlock))
		}
		metadata.Contents.IncludeContents(known[knownIndex].contents)
		metadata.Events[index].Rows = known[knownIndex].location
		if knownIndex >= len(w.recentRows) {
			movedLocations = append(movedLocations, &metadata.Events[index].Rows)
		}
	}
	buffer := frame.AppendMetadata(make([]byte, 0, typicalMetadataSize), metadata)
	f.header.MetadataLength = uint32(len(buffer))
	for index := len(w.recentRows); index < len(known); index++ {
		movedLocations = append(movedLocations, &known[index].location)
	}
	for _, location := range movedLocations {
		location.Offset += f.header.GetRowsOffset()
	}
	f.buffers[0] = frame.AppendMetadata(frame.AppendHeader(buffer[:0], &f.header), metadata)
	f.recentRows = slices.DeleteFunc(known, func(written writtenRows) bool { return written.slot < f.header.Slots.Last })
	return f
}

// writeFrame appends a frame with one write of whole pages. It repeats the earlier bytes of the first page, as the
// kernel does when it writes that page back.
func (w *frameWriter) writeFrame(f *encodedFrame) error {
	end := f.header.GetEndOffset()
	padding := zeroChunk[:-end&(pageSize-1)]
	buffers := slices.Concat([][]byte{w.lastPage}, f.buffers, [][]byte{padding})
	if err := w.WriteBuffers(w.length-int64(len(w.lastPage)), buffers...); err != nil {
		return err
	}
	for _, buffer := range f.buffers {
		if length := len(w.lastPage) + len(buffer); length >= pageSize {
			w.lastPage, buffer = w.lastPage[:0], buffer[len(buffer)-length%pageSize:]
		}
		w.lastPage = append(w.lastPage, buffer...)
	}
	w.length, w.size, w.recentRows = end, max(w.size, end+int64(len(padding))), f.recentRows
	return nil
}

// preallocateSpace fills an empty file with at least size zeros. Once they are synced, a commit into them allocates no
// block, and its sync writes no file system metadata.
func (w *frameWriter) preallocateSpace(size int64) error {
	for ; w.size < size; w.size += chunkSize {
		if err := w.WriteBuffers(w.size, zeroChunk[:]); err != nil {
			return err
		}
	}
	return nil
}
