package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

const checksumSize = 4

// errCorrupt means that stored bytes fail their checksum, are truncated or cannot be decoded.
var errCorrupt = errors.New("corrupt or missing data")

func computeChecksum(content []byte) uint32 {
	return crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))
}

// appendChecksum turns buffer[start:] into a block: content followed by its checksum.
func appendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendString(buffer []byte, value string) []byte {
	return append(appendUvarints(buffer, uint64(len(value))), value...)
}

// packFlags returns a bit mask in which bit i is flags[i].
func packFlags(flags ...bool) (mask uint64) {
	for index, flag := range flags {
		if flag {
			mask |= 1 << index
		}
	}
	return mask
}

// decoder reads values from a block. After the first failure every read returns zero and finish returns errCorrupt.
type decoder struct {
	remaining []byte
	failed    bool
}

// newDecoder verifies the trailing checksum of block and returns a decoder of its content.
func newDecoder(block []byte) *decoder {
	length := len(block) - checksumSize
	if length < 0 || computeChecksum(block[:length]) != binary.LittleEndian.Uint32(block[length:]) {
		return &decoder{failed: true}
	}
	return &decoder{remaining: block[:length]}
}

func (d *decoder) checkComplete() error {
	if d.failed || len(d.remaining) > 0 {
		return errCorrupt
	}
	return nil
}

// requireCondition fails the decoder unless condition holds, and returns condition.
func (d *decoder) requireCondition(condition bool) bool {
	if !condition {
		d.remaining, d.failed = nil, true
	}
	return condition
}

func (d *decoder) readBytes(target []byte) {
	if d.requireCondition(len(target) <= len(d.remaining)) {
		d.remaining = d.remaining[copy(target, d.remaining):]
	}
}

func (d *decoder) readUint32() uint32 {
	var value [4]byte
	d.readBytes(value[:])
	return binary.LittleEndian.Uint32(value[:])
}

func (d *decoder) readUint64() uint64 {
	var value [8]byte
	d.readBytes(value[:])
	return binary.LittleEndian.Uint64(value[:])
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if d.requireCondition(length > 0) {
		d.remaining = d.remaining[length:]
	}
	return value
}

func (d *decoder) readVarint() int64 {
	zigzag := d.readUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// readCount reads the length of a list whose elements take at least elementSize bytes, which bounds allocations.
func (d *decoder) readCount(elementSize int) int {
	count := d.readUvarint()
	if !d.requireCondition(count <= uint64(len(d.remaining)/elementSize)) {
		return 0
	}
	return int(count)
}

func (d *decoder) readString() string {
	length := d.readCount(1)
	value := string(d.remaining[:length])
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readFlags(flags ...*bool) {
	mask := d.readUvarint()
	for index, flag := range flags {
		*flag = mask&(1<<index) != 0
	}
}

// readList reads a count and that many elements of at least elementSize bytes. An empty list is nil.
func readList[T any](d *decoder, elementSize int, readElement func(*T)) []T {
	count := d.readCount(elementSize)
	if count == 0 {
		return nil
	}
	list := make([]T, count)
	for index := range list {
		readElement(&list[index])
	}
	return list
}
