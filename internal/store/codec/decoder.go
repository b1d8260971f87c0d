package codec

import (
	"encoding/binary"
	"errors"
	"iter"
	"time"
)

// ErrCorrupt means that stored bytes fail their checksum, are truncated or cannot be decoded.
var ErrCorrupt = errors.New("corrupt or missing data")

// Decoder reads values in order. After the first failure every read returns zero and GetError returns ErrCorrupt.
type Decoder struct {
	remaining []byte
	hasFailed bool
}

// NewDecoder returns a decoder of content.
func NewDecoder(content []byte) *Decoder { return &Decoder{remaining: content} }

// NewBlockDecoder verifies the trailing checksum of block and returns a decoder of its content.
func NewBlockDecoder(block []byte) *Decoder {
	length := len(block) - ChecksumSize
	if length < 0 || ComputeChecksum(block[:length]) != binary.LittleEndian.Uint32(block[length:]) {
		return &Decoder{hasFailed: true}
	}
	return NewDecoder(block[:length])
}

// GetError returns ErrCorrupt if a read has failed.
func (d *Decoder) GetError() error {
	if d.hasFailed {
		return ErrCorrupt
	}
	return nil
}

// CheckComplete returns ErrCorrupt if a read has failed or bytes remain.
func (d *Decoder) CheckComplete() error {
	d.RequireCondition(d.IsAtEnd())
	return d.GetError()
}

// IsAtEnd reports whether no byte remains.
func (d *Decoder) IsAtEnd() bool { return len(d.remaining) == 0 }

// RequireCondition fails the decoder unless condition holds, and returns condition.
func (d *Decoder) RequireCondition(condition bool) bool {
	if !condition {
		d.remaining, d.hasFailed = nil, true
	}
	return condition
}

// ReadSlice returns the next length bytes without copying them.
func (d *Decoder) ReadSlice(length int) (content []byte) {
	if d.RequireCondition(length <= len(d.remaining)) {
		content, d.remaining = d.remaining[:length], d.remaining[length:]
	}
	return content
}

// ReadBytes fills target.
func (d *Decoder) ReadBytes(target []byte) { copy(target, d.ReadSlice(len(target))) }

// ReadUint32 reads 4 little-endian bytes.
func (d *Decoder) ReadUint32() uint32 {
	var value [4]byte
	d.ReadBytes(value[:])
	return binary.LittleEndian.Uint32(value[:])
}

// ReadUint64 reads 8 little-endian bytes.
func (d *Decoder) ReadUint64() uint64 {
	var value [8]byte
	d.ReadBytes(value[:])
	return binary.LittleEndian.Uint64(value[:])
}

// ReadUvarint reads an unsigned LEB128 value.
func (d *Decoder) ReadUvarint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if d.RequireCondition(length > 0) {
		d.remaining = d.remaining[length:]
	}
	return value
}

// ReadVarint reads a zigzag LEB128 value.
func (d *Decoder) ReadVarint() int64 {
	zigzag := d.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadCount reads the length of a list whose elements take at least elementSize bytes, which bounds allocations.
func (d *Decoder) ReadCount(elementSize int) int {
	count := d.ReadUvarint()
	if !d.RequireCondition(count <= uint64(len(d.remaining)/elementSize)) {
		return 0
	}
	return int(count)
}

// ReadString reads the result of AppendString.
func (d *Decoder) ReadString() string { return string(d.ReadSlice(d.ReadCount(1))) }

// ReadFlags reads the result of PackFlags.
func (d *Decoder) ReadFlags(flags ...*bool) {
	mask := d.ReadUvarint()
	for index, flag := range flags {
		*flag = mask&(1<<index) != 0
	}
}

// ReadTimes reads the result of AppendTimes.
func (d *Decoder) ReadTimes(times ...*time.Time) {
	var mask [1]byte
	d.ReadBytes(mask[:])
	var nanoseconds int64
	for index, instant := range times {
		if mask[0]&(1<<index) != 0 {
			nanoseconds += d.ReadVarint()
			*instant = time.Unix(0, nanoseconds).UTC()
		}
	}
}

// ReadEntries iterates over the remaining tagged entries, with a decoder of each body. A failure in a body fails d.
// Unread bytes of a body are skipped, so a later release can add kinds and append fields.
func (d *Decoder) ReadEntries() iter.Seq2[uint64, *Decoder] {
	return func(yield func(uint64, *Decoder) bool) {
		var body Decoder
		for !d.IsAtEnd() {
			kind := d.ReadUvarint()
			body.remaining = d.ReadSlice(d.ReadCount(1))
			if d.hasFailed || !yield(kind, &body) {
				return
			}
			d.RequireCondition(!body.hasFailed)
		}
	}
}

// ReadList reads a count and that many elements of at least elementSize bytes. An empty list is nil.
func ReadList[T any](d *Decoder, elementSize int, readElement func(*T)) []T {
	count := d.ReadCount(elementSize)
	if count == 0 {
		return nil
	}
	list := make([]T, count)
	for index := range list {
		readElement(&list[index])
	}
	return list
}

// ReadDeltas reads the result of AppendDeltas.
func ReadDeltas[T ~uint64](d *Decoder) []T {
	var previous T
	return ReadList(d, 1, func(value *T) {
		previous += T(d.ReadUvarint())
		*value = previous
	})
}
