package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// FormatVersion is the version of the on-disk format, which docs/store.md describes.
const FormatVersion = 1

const (
	frameMagic      = "DUTY"
	frameHeaderSize = 52
)

// ErrNewerFormat means that a later release of dutyd wrote the store.
var ErrNewerFormat = errors.New("the store needs a newer dutyd")

// slotRange is an inclusive range of slots. It is empty if first > last.
type slotRange struct{ first, last duty.Slot }

func newEmptySlotRange() slotRange { return slotRange{first: math.MaxUint64} }

func (r slotRange) isEmpty() bool { return r.first > r.last }

func (r slotRange) overlaps(other slotRange) bool {
	return max(r.first, other.first) <= min(r.last, other.last)
}

func (r *slotRange) includeRange(other slotRange) {
	r.first, r.last = min(r.first, other.first), max(r.last, other.last)
}

// frameHeader starts each frame. A frame is the content of one write: header, metadata block, row blocks.
type frameHeader struct {
	segmentID                  uint64
	offset                     int64
	slots                      slotRange
	metadataLength, rowsLength uint32
}

func (h *frameHeader) getRowsOffset() int64 {
	return h.offset + frameHeaderSize + int64(h.metadataLength)
}

func (h *frameHeader) getEndOffset() int64 { return h.getRowsOffset() + int64(h.rowsLength) }

func appendFrameHeader(buffer []byte, h *frameHeader) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, frameMagic...), FormatVersion)
	for _, value := range []uint64{h.segmentID, uint64(h.offset), uint64(h.slots.first), uint64(h.slots.last)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, h.metadataLength)
	return appendChecksum(binary.LittleEndian.AppendUint32(buffer, h.rowsLength), start)
}

// decodeFrameHeader decodes the header that was read at offset.
func decodeFrameHeader(block []byte, offset int64) (frameHeader, error) {
	d := newDecoder(block)
	var magic [len(frameMagic)]byte
	d.readBytes(magic[:])
	d.requireCondition(string(magic[:]) == frameMagic)
	version := d.readUint32()
	if version > FormatVersion && offset == 0 {
		return frameHeader{}, fmt.Errorf("%w: its format version is %d, this release reads version %d", ErrNewerFormat, version, FormatVersion)
	}
	header := frameHeader{d.readUint64(), int64(d.readUint64()),
		slotRange{duty.Slot(d.readUint64()), duty.Slot(d.readUint64())}, d.readUint32(), d.readUint32()}
	d.requireCondition(version == FormatVersion && header.offset == offset)
	return header, d.checkComplete()
}

// rowsLocation locates a validator block and the definition block after it. The zero value means no rows.
type rowsLocation struct {
	offset, validatorLength, definitionLength int64
}

// storedEvent is a record whose rows are in the same file, in its own frame or in an earlier one.
type storedEvent struct {
	header duty.Event
	rows   rowsLocation
}

func (e *storedEvent) hasRows() bool { return e.rows != rowsLocation{} }

// frameMetadata is the content of a frame without its rows.
type frameMetadata struct {
	checkpoint *checkpoint
	fences     []record.Fence
	events     []storedEvent
}

// appendMetadata encodes row offsets with a fixed width, so that the block's length does not depend on them.
func appendMetadata(buffer []byte, metadata *frameMetadata) []byte {
	start := len(buffer)
	buffer = appendUvarints(buffer, packFlags(metadata.checkpoint != nil))
	if metadata.checkpoint != nil {
		buffer = appendCheckpoint(buffer, metadata.checkpoint)
	}
	buffer = appendUvarints(appendFences(buffer, metadata.fences), uint64(len(metadata.events)))
	for index := range metadata.events {
		event := &metadata.events[index]
		buffer = binary.LittleEndian.AppendUint64(appendEvent(buffer, &event.header), uint64(event.rows.offset))
		buffer = appendUvarints(buffer, uint64(event.rows.validatorLength), uint64(event.rows.definitionLength))
	}
	return appendChecksum(buffer, start)
}

func decodeMetadata(block []byte) (frameMetadata, error) {
	d := newDecoder(block)
	var metadata frameMetadata
	var hasCheckpoint bool
	if d.readFlags(&hasCheckpoint); hasCheckpoint {
		metadata.checkpoint = d.readCheckpoint()
	}
	metadata.fences = d.readFences()
	metadata.events = readList(d, len(duty.Root{}), func(event *storedEvent) {
		d.readEvent(&event.header)
		event.rows = rowsLocation{int64(d.readUint64()), int64(d.readUvarint()), int64(d.readUvarint())}
	})
	return metadata, d.checkComplete()
}
