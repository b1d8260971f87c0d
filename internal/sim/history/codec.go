package history

import (
	"encoding/binary"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	maxFieldCount     = 18
	maxDictionarySize = 4096
)

// column holds one field of one record kind. Storing a field's values together lets them compress well.
type column struct {
	// data is the encoded values of the current block; when decoding, the values that are not read yet.
	data []byte
	// previous and the dictionary carry over from block to block.
	previous          int64
	dictionary        []string
	dictionaryIndices map[string]int64
}

// codec encodes or decodes records. Each transcodeFields function does both, so that a record's layout is written once.
// When encoding, no transcodeFields function modifies its argument.
type codec struct {
	isDecoding bool
	// isMalformed is set when decoding reads invalid data.
	isMalformed bool
	kinds       column
	fields      [int(kindCount) * maxFieldCount]column
	fieldIndex  int
	// incarnations holds the last event ID's incarnation by subscriber.
	incarnations map[int]uint64
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint32 | ~uint64
}

func newCodec(isDecoding bool) *codec {
	return &codec{isDecoding: isDecoding, incarnations: map[int]uint64{}}
}

func (c *codec) transcodeRecord(record Record) {
	c.fieldIndex = int(record.getKind()) * maxFieldCount
	record.transcodeFields(c)
}

func (c *codec) advanceColumn() *column {
	c.fieldIndex++
	return &c.fields[c.fieldIndex-1]
}

// transcodeVarint appends and returns value when encoding, and returns the column's next value when decoding.
func (c *codec) transcodeVarint(target *column, value int64) int64 {
	if !c.isDecoding {
		target.data = binary.AppendVarint(target.data, value)
		return value
	}
	value, size := binary.Varint(target.data)
	if size <= 0 {
		c.isMalformed = true
		return 0
	}
	target.data = target.data[size:]
	return value
}

// transcodeLength transcodes the number of elements that follow in the column, each of at least one byte.
func (c *codec) transcodeLength(target *column, length int) int {
	decoded := c.transcodeVarint(target, int64(length))
	if c.isDecoding && (decoded < 0 || decoded > int64(len(target.data))) {
		c.isMalformed = true
		return 0
	}
	return int(decoded)
}

func (c *codec) transcodeBytes(target *column, value []byte) []byte {
	length := c.transcodeLength(target, len(value))
	if c.isDecoding {
		value, target.data = target.data[:length], target.data[length:]
	} else {
		target.data = append(target.data, value...)
	}
	return value
}

// transcodeBlock moves the data of all columns into block when encoding, and out of block when decoding.
func (c *codec) transcodeBlock(block *column) {
	move := func(source *column) {
		if source.data = c.transcodeBytes(block, source.data); !c.isDecoding {
			source.data = source.data[:0]
		}
	}
	move(&c.kinds)
	for index := range c.fields {
		move(&c.fields[index])
	}
}

// transcodeText stores a repeated string as its index in the column's dictionary, and a new one as -1 and its bytes.
func (c *codec) transcodeText(value string) string {
	target := c.advanceColumn()
	index, isKnown := target.dictionaryIndices[value]
	if !isKnown {
		index = -1
	}
	if index = c.transcodeVarint(target, index); index >= int64(len(target.dictionary)) {
		c.isMalformed = true
		return ""
	} else if index >= 0 {
		return target.dictionary[index]
	}
	text := string(c.transcodeBytes(target, []byte(value)))
	if len(target.dictionary) < maxDictionarySize {
		if !c.isDecoding {
			if target.dictionaryIndices == nil {
				target.dictionaryIndices = map[string]int64{}
			}
			target.dictionaryIndices[text] = int64(len(target.dictionary))
		}
		target.dictionary = append(target.dictionary, text)
	}
	return text
}

func assignDecoded[T any](c *codec, field *T, value T) {
	if c.isDecoding {
		*field = value
	}
}

// transcodeInteger stores field minus base.
func transcodeInteger[T integer](c *codec, field *T, base T) {
	assignDecoded(c, field, base+T(c.transcodeVarint(c.advanceColumn(), int64(*field-base))))
}

// transcodeDelta stores field minus its value in the previous record of the same kind.
func transcodeDelta[T integer](c *codec, field *T) {
	target := c.advanceColumn()
	target.previous += c.transcodeVarint(target, int64(*field)-target.previous)
	assignDecoded(c, field, T(target.previous))
}

func transcodeString[T ~string](c *codec, field *T) {
	assignDecoded(c, field, T(c.transcodeText(string(*field))))
}

func (c *codec) transcodeTime(field *time.Duration) {
	microseconds := field.Microseconds()
	transcodeDelta(c, &microseconds)
	assignDecoded(c, field, time.Duration(microseconds)*time.Microsecond)
}

func (c *codec) transcodeDuration(field *time.Duration, base time.Duration) {
	microseconds := field.Microseconds()
	transcodeInteger(c, &microseconds, base.Microseconds())
	assignDecoded(c, field, time.Duration(microseconds)*time.Microsecond)
}

func (c *codec) transcodeFlag(field *bool) {
	var value int64
	if *field {
		value = 1
	}
	assignDecoded(c, field, c.transcodeVarint(c.advanceColumn(), value) != 0)
}

func (c *codec) transcodeRoot(field *duty.Root) {
	var root duty.Root
	copy(root[:], c.transcodeText(string(field[:])))
	assignDecoded(c, field, root)
}

func (c *codec) transcodeValidators(field *[]duty.ValidatorIndex) {
	target := c.advanceColumn()
	count := c.transcodeLength(target, len(*field))
	if c.isDecoding {
		*field = slices.Grow((*field)[:0], count)[:count]
	}
	var previous duty.ValidatorIndex
	for index, validator := range *field {
		previous += duty.ValidatorIndex(c.transcodeVarint(target, int64(validator-previous)))
		assignDecoded(c, &(*field)[index], previous)
	}
}
