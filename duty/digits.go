package duty

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"
	"strconv"
)

// The functions in this file compute eight characters at once, one in each byte of a word. With encoding/hex and
// strconv alone, digits were half of the time of a large response. See journal/beacon-api.md.

// eachByte repeats a byte in a word when multiplied by it.
const eachByte = 0x0101010101010101

// appendHex appends value with the prefix 0x.
func appendHex(buffer, value []byte) []byte {
	buffer = append(slices.Grow(buffer, 2+2*len(value)), "0x"...)
	for ; len(value) >= 4; value = value[4:] {
		word := uint64(binary.LittleEndian.Uint32(value))
		word = (word | word<<16) & 0x0000ffff0000ffff
		word = (word | word<<8) & 0x00ff00ff00ff00ff
		nibbles := (word>>4 | word<<8) & (0x0f * eachByte)
		buffer = binary.LittleEndian.AppendUint64(buffer, formatNibbles(nibbles))
	}
	return hex.AppendEncode(buffer, value)
}

// formatNibbles replaces each byte, which is less than 16, with its lowercase hex digit.
func formatNibbles(nibbles uint64) uint64 {
	isLetter := (nibbles + 6*eachByte) >> 4 & eachByte
	return nibbles + '0'*eachByte + isLetter*('a'-'0'-10)
}

// appendUint is strconv.AppendUint in base 10. It can overwrite up to 7 bytes of the spare capacity.
func appendUint(buffer []byte, value uint64) []byte {
	if value >= 1e8 {
		return strconv.AppendUint(buffer, value, 10)
	}
	// Each step divides every lane by a multiplication, which is exact in the lane's range, and halves the lanes.
	fours := value/1e4 | value%1e4<<32
	hundreds := fours * 10486 >> 20 & 0x0000007f0000007f
	pairs := hundreds | (fours-100*hundreds)<<16
	tens := pairs * 103 >> 10 & 0x000f000f000f000f
	digits := tens | (pairs-10*tens)<<8
	zeroCount := min(bits.TrailingZeros64(digits)/8, 7)
	buffer = binary.LittleEndian.AppendUint64(buffer, (digits+'0'*eachByte)>>(8*zeroCount))
	return buffer[:len(buffer)-zeroCount]
}

// parseDigits returns the value and the count of the decimal digits in the low bytes of word, up to the first other
// character.
func parseDigits(word uint64) (value uint64, digitCount int) {
	word ^= '0' * eachByte
	isOther := (word | (word + (0x80-10)*eachByte)) & (0x80 * eachByte) // Only a byte that is no digit carries.
	digitCount = bits.TrailingZeros64(isOther) / 8
	word <<= uint(64 - 8*digitCount)
	word = word * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	word = word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return word * (10000<<32 + 1) >> 32, digitCount
}

// parseLowercaseHex fills target, whose length is a multiple of 4, and reports whether text starts with that many pairs
// of lowercase hex digits.
func parseLowercaseHex(target, text []byte) bool {
	if len(text) < 2*len(target) {
		return false
	}
	var difference uint64
	for ; len(target) >= 4 && len(text) >= 8; target, text = target[4:], text[8:] {
		word := binary.LittleEndian.Uint64(text)
		nibbles := (word&(0x0f*eachByte) + 9*(word>>6&eachByte)) & (0x0f * eachByte)
		difference |= word ^ formatNibbles(nibbles)
		pairs := (nibbles<<4 | nibbles>>8) & 0x00ff00ff00ff00ff
		pairs = (pairs | pairs>>8) & 0x0000ffff0000ffff
		binary.LittleEndian.PutUint32(target, uint32(pairs|pairs>>16))
	}
	return difference == 0
}
