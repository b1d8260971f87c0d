package duty

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"
)

func TestReadDecimalEqualsStrconv(t *testing.T) {
	texts := []string{
		"", "18446744073709551615", "18446744073709551616", "99999999999999999999", "184467440737095516150",
		strings.Repeat("0", 30) + "7",
	}
	for value := uint64(math.MaxUint64); value > 0; value /= 3 {
		texts = append(texts, strconv.FormatUint(value, 10))
	}
	for _, text := range texts {
		expected, err := strconv.ParseUint(text, 10, 64)
		for next := range 256 {
			if '0' <= next && next <= '9' {
				continue
			}
			rest := string([]byte{byte(next)}) + "99999999"[:next%9]
			reader := layoutReader{text: []byte(text + rest)}
			actual := reader.readDecimal()
			if reader.hasFailed != (err != nil) || (err == nil && (actual != expected || string(reader.text) != rest)) {
				t.Fatalf("%q is read as %d and %+v, expected %d (error %v)", text+rest, actual, reader, expected, err)
			}
		}
	}
}

func TestParseLowercaseHexAcceptsOnlyItsDigits(t *testing.T) {
	for offset := range 16 {
		for character := range 256 {
			text := []byte("0123456789abcdef")
			text[offset] = byte(character)
			var value [8]byte
			isValid := parseLowercaseHex(value[:], text)
			isDigit := strings.IndexByte("0123456789abcdef", byte(character)) >= 0
			if isValid != isDigit || (isValid && hex.EncodeToString(value[:]) != string(text)) {
				t.Fatalf("%q is parsed as %x, valid: %t", text, value, isValid)
			}
		}
	}
}

func drawRows(random *rand.Rand) (event Event) {
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(64) }
	for range 1 + random.IntN(3) {
		definition := Definition{ValidatorIndex: ValidatorIndex(drawNumber()), Slot: Slot(drawNumber())}
		for index := range definition.PublicKey {
			definition.PublicKey[index] = byte(random.Uint32())
		}
		switch random.IntN(3) {
		case 0:
			definition.Slot = 0
			definition.SyncCommitteeIndices = []SyncCommitteeIndex{3, SyncCommitteeIndex(drawNumber())}
		case 1:
			definition.CommitteeIndex = drawNumber()
			definition.CommitteeLength = drawNumber() | 1
			definition.CommitteesAtSlot = drawNumber()
			definition.ValidatorCommitteeIndex = drawNumber()
		}
		event.Definitions = append(event.Definitions, definition)
		event.Validators = append(event.Validators, definition.ValidatorIndex)
		event.ClusterKeys = append(event.ClusterKeys, ClusterKey(drawNumber()))
	}
	return event
}

// TestLayoutIsThatOfTheEncoder fails if a change of the encoder leaves all rows to the slower JSON decoder.
func TestLayoutIsThatOfTheEncoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		expected := drawRows(random)
		data := expected.AppendJSON(nil)
		var actual Event
		if !decodeRowsLayout(data[findRows(data):], &actual) || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s is decoded to %+v", data, actual)
		}
	}
}

func TestChangedByteIsDecodedAsJSON(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	changeByte := func(data []byte) []byte {
		const characters = `"{}[],: 09afAFx\`
		data[random.IntN(len(data))] = characters[random.IntN(len(characters))]
		return data
	}
	for range 20_000 {
		rows := drawRows(random)
		data := changeByte(rows.AppendJSON(nil))
		var actual, expected Event
		err, expectedErr := new(EventDecoder).Decode(data, &actual), expected.UnmarshalJSON(data)
		if (err == nil) != (expectedErr == nil) || (err == nil && !reflect.DeepEqual(actual, expected)) {
			t.Fatalf("%s is decoded to %+v (error %v), expected %+v (error %v)", data, actual, err, expected, expectedErr)
		}
		data = changeByte((&SetResult{Status: Assigned, Definitions: WrapDefinitions(rows.Definitions)}).AppendJSON(nil))
		var actualSet, expectedSet SetResult
		err, expectedErr = actualSet.UnmarshalJSON(data), expectedSet.decodeObject(data)
		if (err == nil) != (expectedErr == nil) || (err == nil && !reflect.DeepEqual(actualSet, expectedSet)) {
			t.Fatalf("%s is decoded to %+v (error %v), expected error %v", data, actualSet, err, expectedErr)
		}
	}
}
