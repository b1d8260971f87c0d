// Package frame holds the types of a log's content, and their encoding. A frame is the content of one
// write: a header, a metadata block, and two blocks for each new set of rows.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	// Version is the format that this release writes. Version 2 has the same encoding, and package migration reads
	// version 1.
	Version = 3
	// Magic starts each header.
	Magic = "DUTY"
	// HeaderSize is the same in every version, so that each release can refuse the later ones.
	HeaderSize = 52
)

// ErrNewerFormat means that a later release of dutyd wrote the store.
var ErrNewerFormat = errors.New("the store needs a newer dutyd")

// SlotRange is an inclusive range of slots. It is empty if First > Last.
type SlotRange struct{ First, Last duty.Slot }

// NewEmptySlotRange returns the range that IncludeRange extends to exactly its argument.
func NewEmptySlotRange() SlotRange { return SlotRange{First: math.MaxUint64} }

// IsEmpty reports whether the range has no slot.
func (r SlotRange) IsEmpty() bool { return r.First > r.Last }

// Overlaps reports whether the ranges share a slot.
func (r SlotRange) Overlaps(other SlotRange) bool { return !r.IntersectRange(other).IsEmpty() }

// IntersectRange returns the slots that the ranges share.
func (r SlotRange) IntersectRange(other SlotRange) SlotRange {
	return SlotRange{max(r.First, other.First), min(r.Last, other.Last)}
}

// Contains reports whether slot is in the range.
func (r SlotRange) Contains(slot duty.Slot) bool { return r.First <= slot && slot <= r.Last }

// IncludeRange extends the range to cover other.
func (r *SlotRange) IncludeRange(other SlotRange) {
	r.First, r.Last = min(r.First, other.First), max(r.Last, other.Last)
}

// Header starts each frame.
type Header struct {
	// FileID is random, and the same in all frames of a file.
	FileID uint64
	Offset int64
	// Slots covers the frame's events.
	Slots                               SlotRange
	Version, MetadataLength, RowsLength uint32
}

// GetRowsOffset returns the file offset after the metadata block.
func (h *Header) GetRowsOffset() int64 { return h.Offset + HeaderSize + int64(h.MetadataLength) }

// GetEndOffset returns the file offset after the frame.
func (h *Header) GetEndOffset() int64 { return h.GetRowsOffset() + int64(h.RowsLength) }

// AppendHeader appends a header block.
func AppendHeader(buffer []byte, h *Header) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, Magic...), h.Version)
	buffer = codec.AppendUint64s(buffer, h.FileID, uint64(h.Offset), uint64(h.Slots.First), uint64(h.Slots.Last))
	buffer = binary.LittleEndian.AppendUint32(buffer, h.MetadataLength)
	return codec.AppendChecksum(binary.LittleEndian.AppendUint32(buffer, h.RowsLength), start)
}

// DecodeHeader decodes the header that was read at offset.
func DecodeHeader(block []byte, offset int64) (Header, error) {
	d := codec.NewBlockDecoder(block)
	d.RequireCondition(string(d.ReadSlice(len(Magic))) == Magic)
	header := Header{Version: d.ReadUint32()}
	if header.Version > Version && offset == 0 {
		return Header{}, fmt.Errorf("%w: its format version is %d, this release reads versions up to %d",
			ErrNewerFormat, header.Version, Version)
	}
	header.FileID, header.Offset = d.ReadUint64(), int64(d.ReadUint64())
	header.Slots = SlotRange{duty.Slot(d.ReadUint64()), duty.Slot(d.ReadUint64())}
	header.MetadataLength, header.RowsLength = d.ReadUint32(), d.ReadUint32()
	d.RequireCondition(header.Version >= 1 && header.Version <= Version && header.Offset == offset)
	return header, d.CheckComplete()
}
