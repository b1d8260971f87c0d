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
		isLetter := (nibbles + 6*eachByte) >> 4 & eachByte
		buffer = binary.LittleEndian.AppendUint64(buffer, nibbles+'0'*eachByte+isLetter*('a'-'0'-10))
	}
	return hex.AppendEncode(buffer, value)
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
