package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// maxUnalignedWidth is the widest value that fits in 8 bytes at every bit offset. Wider columns use 64 bits.
const maxUnalignedWidth = 56

// AppendColumn appends the minimum of values, a bit width, and each value minus the minimum in that many bits.
// A constant column takes no bits. The reader must know the count.
func AppendColumn[T ~uint64](buffer []byte, values []T) []byte {
	return appendPacked(buffer, values, 0)
}

// appendPacked appends the column of values[i] + (len(values) − i) × step.
func appendPacked[T ~uint64](buffer []byte, values []T, step uint64) []byte {
	var minimum, maximum uint64 = math.MaxUint64, 0
	for index, value := range values {
		shifted := uint64(value) + uint64(len(values)-index)*step
		minimum, maximum = min(minimum, shifted), max(maximum, shifted)
	}
	minimum = min(minimum, maximum)
	width := bits.Len64(maximum - minimum)
	if width > maxUnalignedWidth {
		width = 64
	}
	buffer = AppendUvarints(buffer, minimum, uint64(width))
	if width == 0 {
		return buffer
	}
	var word uint64
	bitCount := 0
	for index, value := range values {
		packed := uint64(value) + uint64(len(values)-index)*step - minimum
		word |= packed << bitCount
		bitCount += width
		if bitCount >= 64 {
			buffer, bitCount = binary.LittleEndian.AppendUint64(buffer, word), bitCount-64
			word = packed >> (width - bitCount)
		}
	}
	return binary.LittleEndian.AppendUint64(buffer, word)[:len(buffer)+(bitCount+7)/8]
}

// Column gives random access to the result of AppendColumn. It shares the decoder's bytes.
type Column struct {
	// Value i is minimum + i × step + the packed value. step is zero except in a sequence.
	minimum, step, width uint64
	packed               []byte
}

// ReadColumn reads a column of count values. After a failure each of its values is zero.
func (d *Decoder) ReadColumn(count int) Column {
	column := Column{minimum: d.ReadUvarint(), width: d.ReadUvarint()}
	if d.RequireCondition(column.width <= maxUnalignedWidth || column.width == 64) {
		column.packed = d.ReadSlice((count*int(column.width) + 7) / 8)
	}
	if d.hasFailed {
		return Column{}
	}
	return column
}

// GetValue returns the value at index, which must be less than the column's count.
func (c *Column) GetValue(index int) uint64 {
	var word [8]byte
	bitOffset := uint64(index) * c.width
	copy(word[:], c.packed[bitOffset/8:])
	return c.minimum + uint64(index)*c.step + binary.LittleEndian.Uint64(word[:])>>(bitOffset%8)&(1<<c.width-1)
}

// UnpackColumn fills values with those of c from index start on. It is several times faster than calls of GetValue.
func UnpackColumn[T ~uint16 | ~uint32 | ~uint64](c *Column, start int, values []T) {
	packed, base, step, width, mask := c.packed, c.minimum+uint64(start)*c.step, c.step, c.width, uint64(1)<<c.width-1
	bitOffset := uint64(start) * width
	for index := range values {
		switch offset := bitOffset / 8; {
		case offset+8 <= uint64(len(packed)):
			values[index] = T(base + binary.LittleEndian.Uint64(packed[offset:offset+8])>>(bitOffset%8)&mask)
		case width == 0:
			values[index] = T(base)
		default:
			values[index] = T(c.GetValue(start + index))
		}
		base, bitOffset = base+step, bitOffset+width
	}
}

// AppendSequence appends increasing values: their count, their mean step, and a column of their distances from that
// line. Unlike differences, it can be searched without decoding it.
func AppendSequence[T ~uint64](buffer []byte, values []T) []byte {
	var step uint64
	if lastIndex := len(values) - 1; lastIndex > 0 {
		step = uint64(values[lastIndex]-values[0]) / uint64(lastIndex)
	}
	// Counting the steps from the end keeps the distances positive.
	return appendPacked(AppendUvarints(buffer, uint64(len(values)), step), values, step)
}

// ReadSequence reads the result of AppendSequence. It fails for more than maxCount values.
func (d *Decoder) ReadSequence(maxCount int) (column Column, count int) {
	storedCount, step := d.ReadUvarint(), d.ReadUvarint()
	if d.RequireCondition(storedCount <= uint64(maxCount)) {
		column = d.ReadColumn(int(storedCount))
	}
	if d.hasFailed {
		return Column{}, 0
	}
	column.minimum, column.step = column.minimum-storedCount*step, step
	return column, int(storedCount)
}
