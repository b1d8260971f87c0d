// Package codec holds the primitive encodings of the store's files. Package store describes them.
package codec

import (
	"encoding/binary"
	"hash"
	"hash/crc32"
	"time"
)

// ChecksumSize is the number of bytes that a block adds to its content.
const ChecksumSize = 4

// ComputeChecksum returns the CRC-32C of content.
func ComputeChecksum(content []byte) uint32 {
	return crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))
}

// NewChecksum returns the streaming form of ComputeChecksum.
func NewChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

// AppendChecksum turns buffer[start:] into a block: content followed by its checksum.
func AppendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, ComputeChecksum(buffer[start:]))
}

// AppendUvarints appends each value in LEB128.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendUint64s appends each value in 8 little-endian bytes.
func AppendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// AppendString appends the length of value, then its bytes.
func AppendString[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(AppendUvarints(buffer, uint64(len(value))), value...)
}

// AppendEntry appends a tagged entry: its kind, the length of its body, and the body.
func AppendEntry(buffer []byte, kind uint64, body []byte) []byte {
	return AppendString(AppendUvarints(buffer, kind), body)
}

// PackFlags returns a bit mask in which bit i is flags[i].
func PackFlags(flags ...bool) (mask uint64) {
	for index, flag := range flags {
		if flag {
			mask |= 1 << index
		}
	}
	return mask
}

// AppendTimes appends a mask of the times that are set, then each one as nanoseconds since the previous one.
// It takes at most 8 times.
func AppendTimes(buffer []byte, times ...time.Time) []byte {
	maskIndex := len(buffer)
	buffer = append(buffer, 0)
	var previous int64
	for index, instant := range times {
		if !instant.IsZero() {
			buffer[maskIndex] |= 1 << index
			buffer = binary.AppendVarint(buffer, instant.UnixNano()-previous)
			previous = instant.UnixNano()
		}
	}
	return buffer
}

// AppendDeltas appends a count, then each value as the difference from the previous one.
func AppendDeltas[T ~uint64](buffer []byte, values []T) []byte {
	buffer = AppendUvarints(buffer, uint64(len(values)))
	var previous T
	for _, value := range values {
		buffer, previous = binary.AppendUvarint(buffer, uint64(value-previous)), value
	}
	return buffer
}
