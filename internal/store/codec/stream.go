package codec

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// chunkSize bounds the buffer of an array, so that a large one is never in memory twice.
const chunkSize = 256 << 10

// Stream writes or reads arrays of fixed-size elements. It keeps its first error, and does nothing after it.
type Stream struct {
	Writer io.Writer
	Reader io.Reader
	Err    error
	buffer []byte
}

func (s *Stream) getBuffer(size int) []byte {
	s.buffer = slices.Grow(s.buffer[:0], size)
	return s.buffer[:size]
}

// WriteArray writes values without their count. encode fills the elementSize bytes of one value.
func WriteArray[T any](s *Stream, values []T, elementSize int, encode func([]byte, *T)) {
	for chunk := range slices.Chunk(values, chunkSize/elementSize) {
		if s.Err != nil {
			return
		}
		buffer := s.getBuffer(len(chunk) * elementSize)
		for index := range chunk {
			encode(buffer[index*elementSize:][:elementSize], &chunk[index])
		}
		_, s.Err = s.Writer.Write(buffer)
	}
}

// readChunks passes count elements to decode, several at a time, with the index of the first. An early end of the
// input is ErrCorrupt.
func (s *Stream) readChunks(count, elementSize int, decode func(source []byte, start int)) {
	for start := 0; start < count && s.Err == nil; start += chunkSize / elementSize {
		buffer := s.getBuffer(min(count-start, chunkSize/elementSize) * elementSize)
		if s.readFull(buffer) {
			decode(buffer, start)
		}
	}
}

// readFull reports whether it has filled buffer.
func (s *Stream) readFull(buffer []byte) bool {
	if s.Err == nil {
		_, s.Err = io.ReadFull(s.Reader, buffer)
	}
	if errors.Is(s.Err, io.EOF) || errors.Is(s.Err, io.ErrUnexpectedEOF) {
		s.Err = ErrCorrupt
	}
	return s.Err == nil
}

// ReadBytes reads count bytes. The caller bounds count.
func ReadBytes(s *Stream, count int) []byte {
	content := make([]byte, count)
	s.readFull(content)
	return content
}

// ReadArray reads count values. The caller bounds count.
func ReadArray[T any](s *Stream, count, elementSize int, decode func([]byte, *T)) []T {
	values := make([]T, count)
	s.readChunks(count, elementSize, func(source []byte, start int) {
		chunk := values[start:][:len(source)/elementSize]
		clear(chunk) // The nil check in decode would read each new page before it is written, which doubles the page faults.
		for index := range chunk {
			decode(source[index*elementSize:][:elementSize], &chunk[index])
		}
	})
	return values
}

// WriteIntegers writes each value in size little-endian bytes, where size is 4 or 8.
func WriteIntegers[T ~uint32 | ~uint64](s *Stream, values []T, size int) {
	WriteArray(s, values, size, func(target []byte, value *T) {
		if size == 4 {
			binary.LittleEndian.PutUint32(target, uint32(*value))
		} else {
			binary.LittleEndian.PutUint64(target, uint64(*value))
		}
	})
}

// ReadIntegers reads the result of WriteIntegers.
func ReadIntegers[T ~uint32 | ~uint64](s *Stream, count, size int) []T {
	values := make([]T, count)
	s.readChunks(count, size, func(source []byte, start int) {
		chunk := values[start:][:len(source)/size]
		for index := range chunk {
			if size == 4 {
				chunk[index] = T(binary.LittleEndian.Uint32(source[4*index:]))
			} else {
				chunk[index] = T(binary.LittleEndian.Uint64(source[8*index:]))
			}
		}
	})
	return values
}

// WriteChecked runs write, and then writes the checksum of what it wrote.
func (s *Stream) WriteChecked(write func()) {
	writer, checksum := s.Writer, NewChecksum()
	s.Writer = io.MultiWriter(writer, checksum)
	write()
	s.Writer = writer
	WriteIntegers(s, []uint32{checksum.Sum32()}, ChecksumSize)
}

// ReadChecked runs read, and then verifies the checksum that follows what it read.
func (s *Stream) ReadChecked(read func()) {
	reader, checksum := s.Reader, NewChecksum()
	s.Reader = io.TeeReader(reader, checksum)
	read()
	s.Reader = reader
	s.RequireCondition(ReadIntegers[uint32](s, 1, ChecksumSize)[0] == checksum.Sum32())
}

// RequireCondition sets Err to ErrCorrupt unless condition holds or Err is set. It reports whether Err is nil.
func (s *Stream) RequireCondition(condition bool) bool {
	if !condition && s.Err == nil {
		s.Err = ErrCorrupt
	}
	return s.Err == nil
}

// ReadSharedIntegers is ReadIntegers of 8 bytes, except that it returns similar itself if that has the same values.
func ReadSharedIntegers[T ~uint64](s *Stream, count int, similar []T) []T {
	if count != len(similar) {
		return ReadIntegers[T](s, count, 8)
	}
	values, isShared := similar, true
	s.readChunks(count, 8, func(source []byte, start int) {
		for offset := range len(source) / 8 {
			if value := T(binary.LittleEndian.Uint64(source[8*offset:])); value != values[start+offset] {
				if isShared {
					values, isShared = slices.Clone(similar), false
				}
				values[start+offset] = value
			}
		}
	})
	return values
}
