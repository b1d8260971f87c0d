package history

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
)

// recordKinds has one record of each type. A type's index is its kind in a file. A change of this list, or of a
// record's fields, needs a new formatSignature.
var recordKinds = [...]Record{
	&Event{}, &StoreRead{}, &Stored{}, &Query{}, &Process{}, &Fault{}, &Resources{}, &UpstreamRequests{}, &Lateness{},
	&ClockOffset{}, &Notice{}, &Subscription{},
	&Readiness{},
}

// block is a batch of records with one column for each field of each kind, which compresses better than rows do.
type block struct {
	Kinds   []byte
	Columns [len(recordKinds)][]column
	// Texts holds the distinct strings and roots. A column holds their indices.
	Texts       []string
	textIndices map[string]int64
	// IsLast marks the file as complete.
	IsLast   bool
	Checksum uint32
}

// column is a sequence of integers, each stored as the varint of its difference from the previous one.
type column struct {
	Deltas   []byte
	previous int64
	// isMalformed is set by a read of a value that the block does not have.
	isMalformed bool
}

func (c *column) appendValue(value int64) {
	c.Deltas, c.previous = binary.AppendVarint(c.Deltas, value-c.previous), value
}

func (c *column) readValue() int64 {
	delta, size := binary.Varint(c.Deltas)
	c.Deltas, c.previous, c.isMalformed = c.Deltas[max(size, 0):], c.previous+delta, c.isMalformed || size <= 0
	return c.previous
}

// readIndex reads a value in the range [0, limit), or returns zero.
func (c *column) readIndex(limit int) int {
	if value := c.readValue(); value >= 0 && value < int64(limit) {
		return int(value)
	}
	c.isMalformed = true
	return 0
}

// appendFields appends the fields of a struct, and those of its embedded structs, to fields.
func appendFields(fields []reflect.Value, parent reflect.Value) []reflect.Value {
	for index := range parent.NumField() {
		if field := parent.Field(index); field.Kind() == reflect.Struct {
			fields = appendFields(fields, field)
		} else {
			fields = append(fields, field)
		}
	}
	return fields
}

func (b *block) appendRecord(record Record) {
	kind := slices.IndexFunc(recordKinds[:], func(other Record) bool {
		return reflect.TypeOf(other) == reflect.TypeOf(record)
	})
	fields := appendFields(make([]reflect.Value, 0, 16), reflect.ValueOf(record).Elem())
	b.Kinds = append(b.Kinds, byte(kind))
	if b.Columns[kind] == nil {
		b.Columns[kind] = make([]column, len(fields))
	}
	for index, field := range fields {
		switch target := &b.Columns[kind][index]; field.Kind() {
		case reflect.String:
			target.appendValue(b.addText(field.String()))
		case reflect.Array:
			target.appendValue(b.addText(string(field.Bytes())))
		case reflect.Slice:
			target.appendValue(int64(field.Len()))
			for element := range field.Len() {
				target.appendValue(int64(field.Index(element).Uint()))
			}
		default:
			target.appendValue(convertToInteger(field))
		}
	}
}

func (b *block) addText(text string) int64 {
	if _, isKnown := b.textIndices[text]; !isKnown {
		b.textIndices[text], b.Texts = int64(len(b.Texts)), append(b.Texts, text)
	}
	return b.textIndices[text]
}

func convertToInteger(field reflect.Value) int64 {
	switch {
	case field.Type() == reflect.TypeFor[time.Duration]():
		return time.Duration(field.Int()).Microseconds()
	case field.CanInt():
		return field.Int()
	case field.CanUint():
		return int64(field.Uint())
	case field.Bool():
		return 1
	}
	return 0
}

// readField sets field to the next value of source.
func (b *block) readField(source *column, field reflect.Value) {
	switch {
	case field.Type() == reflect.TypeFor[time.Duration]():
		field.SetInt(source.readValue() * int64(time.Microsecond))
	case field.CanInt():
		field.SetInt(source.readValue())
	case field.CanUint():
		field.SetUint(uint64(source.readValue()))
	case field.Kind() == reflect.Bool:
		field.SetBool(source.readValue() != 0)
	case field.Kind() == reflect.String:
		field.SetString(b.Texts[source.readIndex(len(b.Texts))])
	case field.Kind() == reflect.Array:
		copy(field.Bytes(), b.Texts[source.readIndex(len(b.Texts))])
	default:
		validators := make([]duty.ValidatorIndex, source.readIndex(len(source.Deltas)))
		for index := range validators {
			validators[index] = duty.ValidatorIndex(source.readValue())
		}
		field.Set(reflect.ValueOf(validators))
	}
}

func newBlock() *block { return &block{Texts: []string{""}, textIndices: map[string]int64{"": 0}} }

func (b *block) computeChecksum() uint32 {
	checksum := crc32.ChecksumIEEE(append([]byte(strings.Join(b.Texts, "\n")), b.Kinds...))
	for _, source := range slices.Concat(b.Columns[:]...) {
		checksum = crc32.Update(checksum, crc32.IEEETable, source.Deltas)
	}
	return checksum
}

var errMalformed = errors.New("malformed block with a valid checksum")

// readRecords calls visit with each record of the block. It reuses one record of each kind.
func (b *block) readRecords(visit func(Record) error) error {
	var records [len(recordKinds)]Record
	var fields [len(recordKinds)][]reflect.Value
	for kind, prototype := range recordKinds {
		record := reflect.New(reflect.TypeOf(prototype).Elem())
		records[kind], fields[kind] = record.Interface(), appendFields(nil, record.Elem())
	}
	for _, kind := range b.Kinds {
		if int(kind) >= len(records) || len(b.Columns[kind]) != len(fields[kind]) || len(b.Texts) == 0 {
			return errMalformed
		}
		for index, field := range fields[kind] {
			if b.readField(&b.Columns[kind][index], field); b.Columns[kind][index].isMalformed {
				return errMalformed
			}
		}
		if err := visit(records[kind]); err != nil {
			return err
		}
	}
	return nil
}
