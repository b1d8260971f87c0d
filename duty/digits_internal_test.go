package duty

import (
	"encoding/hex"
	"math"
	"strconv"
	"testing"
)

func TestAppendUintEqualsStrconv(t *testing.T) {
	values := []uint64{99_999_999, 1e8, math.MaxUint64}
	for lane := range uint64(1e4) { // The two lanes of four digits are independent.
		values = append(values, lane, lane*1e4, lane*1e4+9999, 9999e4+lane)
	}
	for _, value := range values {
		if actual, expected := string(appendUint([]byte("x"), value)), "x"+strconv.FormatUint(value, 10); actual != expected {
			t.Fatalf("appendUint returns %s, expected %s", actual, expected)
		}
	}
}

func TestAppendHexEqualsEncodingHex(t *testing.T) {
	var value []byte
	for index := range 5 * 256 { // Each byte value occurs at each offset of a word.
		value = append(value, byte(index/5))
		if actual, expected := string(appendHex(nil, value)), "0x"+hex.EncodeToString(value); actual != expected {
			t.Fatalf("appendHex returns %s, expected %s", actual, expected)
		}
	}
}
