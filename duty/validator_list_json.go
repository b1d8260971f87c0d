package duty

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"math"

	"github.com/go-faster/jx"
)

// elementBoundary separates two validators of a list. No JSON string can contain it, because its quotes are unescaped.
var elementBoundary = []byte(`},{"index":`)

// DecodeValidators reads a JSON array, and calls visit for each element. visit must clone its argument to retain it.
//
// jx decodes a byte slice in two thirds of the time of a reader, so each part that has arrived is decoded as an array
// of its own. A list without an elementBoundary is one part.
func DecodeValidators(reader io.Reader, visit func(*ValidatorStatus)) error {
	const bufferBytes = 256 << 10
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, bufferBytes), math.MaxInt)
	isLast := false
	scanner.Split(func(data []byte, atEOF bool) (advance int, part []byte, err error) {
		isLast = atEOF
		return splitValidatorList(data, atEOF)
	})
	var validator validatorDecoder
	decodeElement := func(decoder *jx.Decoder) error {
		err := validator.decodeObject(decoder)
		if err == nil {
			visit(&validator.status)
		}
		return err
	}
	decodeArray := func(array []byte) error {
		return jx.DecodeBytes(validator.decodeLayoutPrefix(array, visit)).Arr(decodeElement)
	}
	for array := []byte(nil); scanner.Scan(); array = append(array[:0], '[') {
		array = append(array, scanner.Bytes()...)
		if isLast {
			return cmp.Or(scanner.Err(), decodeArray(array))
		}
		array = append(array, ']')
		if err := decodeArray(array); err != nil {
			return err
		}
	}
	return cmp.Or(scanner.Err(), io.ErrUnexpectedEOF)
}

// splitValidatorList searches only the end of data, so that a long part is not searched again after each read.
func splitValidatorList(data []byte, atEOF bool) (advance int, part []byte, err error) {
	const searchBytes = 4 << 10
	if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	start := max(len(data)-searchBytes, 0)
	index := bytes.LastIndex(data[start:], elementBoundary)
	if index < 0 {
		return 0, nil, nil
	}
	end := start + index + len("}")
	return end + len(","), data[:end], nil
}
