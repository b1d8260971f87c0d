package duty

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// layoutReader decodes lists of duties that have the exact layout of this package's encoders, in a fraction of a JSON
// decoder's time. After hasFailed its results are invalid, and the caller decodes the same text as JSON. See
// journal/gateway-votes.md.
type layoutReader struct {
	text      []byte
	hasFailed bool
}

// decodeRowsLayout reports whether it has set the event's rows to the members that end its object, with the brace.
func decodeRowsLayout(rows []byte, event *Event) bool {
	reader := layoutReader{text: rows}
	if reader.skipPrefix(clusterKeysKey) {
		event.ClusterKeys = readDecimalArray[ClusterKey](&reader)
	}
	reader.requirePrefix(validatorsKey)
	event.Validators = readDecimalArray[ValidatorIndex](&reader)
	if reader.skipPrefix(definitionsKey) {
		event.Definitions = reader.readDefinitions()
	}
	return reader.isAtClosingBrace()
}

func (r *layoutReader) isAtClosingBrace() bool { return !r.hasFailed && string(r.text) == "}" }

func (r *layoutReader) skipPrefix(prefix string) bool {
	hasPrefix := len(r.text) >= len(prefix) && string(r.text[:len(prefix)]) == prefix
	if hasPrefix {
		r.text = r.text[len(prefix):]
	}
	return hasPrefix
}

func (r *layoutReader) requirePrefix(prefix string) {
	if !r.skipPrefix(prefix) {
		r.hasFailed = true
	}
}

// powersOfTen is indexed by the number of digits in a word.
var powersOfTen = [9]uint64{1, 10, 100, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// readDecimal reads the digits of an unsigned 64-bit integer.
func (r *layoutReader) readDecimal() (value uint64) {
	text := r.text
	for digitCount := 8; digitCount == 8; text = text[digitCount:] {
		var word, part uint64
		if len(text) >= 8 {
			word = binary.LittleEndian.Uint64(text)
		} else {
			var padded [8]byte
			copy(padded[:], text)
			word = binary.LittleEndian.Uint64(padded[:])
		}
		part, digitCount = parseDigits(word)
		overflow, product := bits.Mul64(value, powersOfTen[digitCount])
		value = product + part
		if overflow != 0 || value < product {
			r.hasFailed = true
		}
	}
	if len(text) == len(r.text) {
		r.hasFailed = true
	}
	r.text = text
	return value
}

// readDecimalArray reads the quoted elements of an open array, at least one, and its closing bracket.
func readDecimalArray[T ~uint64](r *layoutReader) []T {
	length := bytes.IndexByte(r.text, ']')
	if r.hasFailed || length < 0 {
		r.hasFailed = true
		return nil
	}
	values := make([]T, 0, min(bytes.Count(r.text[:length], []byte(","))+1, length/len(`"0",`)+1))
	r.requirePrefix(`"`)
	for hasNext := true; hasNext && !r.hasFailed; hasNext = r.skipPrefix(`","`) {
		values = append(values, T(r.readDecimal()))
	}
	r.requirePrefix(`"]`)
	return values
}

// readDefinitions reads the elements of an open array, at least one, and its closing bracket.
func (r *layoutReader) readDefinitions() []Definition {
	if r.hasFailed {
		return nil
	}
	definitions := make([]Definition, min(bytes.Count(r.text, []byte("{")), len(r.text)/(2*len(PublicKey{}))))
	for index := range definitions {
		r.readDefinition(&definitions[index])
		if r.hasFailed || r.skipPrefix("]") {
			return definitions[:index+1]
		}
		r.requirePrefix(",")
	}
	r.hasFailed = true
	return nil
}

// readDefinition is the inverse of Definition.AppendJSON.
func (r *layoutReader) readDefinition(d *Definition) {
	r.requirePrefix(`{"pubkey":"0x`)
	if !parseLowercaseHex(d.PublicKey[:], r.text) {
		r.hasFailed = true
		return
	}
	r.text = r.text[2*len(d.PublicKey):]
	r.requirePrefix(`","validator_index":"`)
	d.ValidatorIndex = ValidatorIndex(r.readDecimal())
	switch {
	case r.skipPrefix(`","committee_index":"`):
		d.CommitteeIndex = r.readDecimal()
		r.requirePrefix(`","committee_length":"`)
		d.CommitteeLength = r.readDecimal()
		r.requirePrefix(`","committees_at_slot":"`)
		d.CommitteesAtSlot = r.readDecimal()
		r.requirePrefix(`","validator_committee_index":"`)
		d.ValidatorCommitteeIndex = r.readDecimal()
	case r.skipPrefix(`","validator_sync_committee_indices":[`):
		d.SyncCommitteeIndices = readDecimalArray[SyncCommitteeIndex](r)
		r.requirePrefix("}")
		return
	}
	r.requirePrefix(`","slot":"`)
	d.Slot = Slot(r.readDecimal())
	r.requirePrefix(`"}`)
}
