package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// maxUnalignedWidth is the widest value that fits in 8 bytes at every bit offset. Wider columns use 64 bits.
const maxUnalignedWidth = 56

// AppendColumn appends count values: their minimum, a bit width, and each value minus the minimum in that many bits.
// A constant column takes no bits. The reader must know count.
func AppendColumn(buffer []byte, count int, getValue func(index int) uint64) []byte {
	var minimum, maximum uint64 = math.MaxUint64, 0
	for index := range count {
		value := getValue(index)
		minimum, maximum = min(minimum, value), max(maximum, value)
	}
	minimum = min(minimum, maximum)
	width := bits.Len64(maximum - minimum)
	if width > maxUnalignedWidth {
		width = 64
	}
	buffer = AppendUvarints(buffer, minimum, uint64(width))
	var pendingBits uint64
	pendingCount := 0
	for index := 0; index < count && width > 0; index++ {
		pendingBits |= (getValue(index) - minimum) << pendingCount
		for pendingCount += width; pendingCount >= 8; pendingCount -= 8 {
			buffer, pendingBits = append(buffer, byte(pendingBits)), pendingBits>>8
		}
	}
	if pendingCount > 0 {
		buffer = append(buffer, byte(pendingBits))
	}
	return buffer
}

// Column gives random access to the result of AppendColumn. It shares the decoder's bytes.
type Column struct {
	minimum, width uint64
	packed         []byte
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
	bitOffset := uint64(index) * c.width
	word := c.packed[bitOffset/8:]
	if c.width == 0 {
		return c.minimum
	} else if len(word) < 8 {
		var padded [8]byte
		copy(padded[:], word)
		word = padded[:]
	}
	return c.minimum + binary.LittleEndian.Uint64(word)>>(bitOffset%8)&(1<<c.width-1)
}
