package duty

import (
	"slices"

	"github.com/go-faster/jx"
)

// MarshalJSON encodes the Beacon API's duty object.
func (d Definition) MarshalJSON() ([]byte, error) { return d.AppendJSON(nil), nil }

// AppendJSON appends the Beacon API's duty object to buffer.
func (d *Definition) AppendJSON(buffer []byte) []byte {
	buffer = appendHex(append(buffer, `{"pubkey":"`...), d.PublicKey[:])
	buffer = appendDecimal(buffer, `","validator_index":"`, uint64(d.ValidatorIndex))
	if len(d.SyncCommitteeIndices) > 0 {
		prefix := `","validator_sync_committee_indices":["`
		for _, index := range d.SyncCommitteeIndices {
			buffer = appendDecimal(buffer, prefix, uint64(index))
			prefix = `","`
		}
		return append(buffer, `"]}`...)
	}
	if d.CommitteeLength > 0 {
		buffer = appendDecimal(buffer, `","committee_index":"`, d.CommitteeIndex)
		buffer = appendDecimal(buffer, `","committee_length":"`, d.CommitteeLength)
		buffer = appendDecimal(buffer, `","committees_at_slot":"`, d.CommitteesAtSlot)
		buffer = appendDecimal(buffer, `","validator_committee_index":"`, d.ValidatorCommitteeIndex)
	}
	return append(appendDecimal(buffer, `","slot":"`, uint64(d.Slot)), `"}`...)
}

func decodeDefinitions(decoder *jx.Decoder, expectedCount int) ([]Definition, error) {
	definitions := slices.Grow([]Definition(nil), expectedCount)
	err := decoder.Arr(func(decoder *jx.Decoder) error {
		definitions = append(definitions, Definition{})
		return decoder.ObjBytes(definitions[len(definitions)-1].decodeField)
	})
	return definitions, err
}

func (d *Definition) decodeField(decoder *jx.Decoder, key []byte) (err error) {
	switch string(key) {
	case "pubkey":
		err = decodeText(decoder, &d.PublicKey)
	case "validator_index":
		err = decodeText(decoder, &d.ValidatorIndex)
	case "slot":
		err = decodeText(decoder, &d.Slot)
	case "committee_index":
		err = decodeQuotedDecimal(decoder, &d.CommitteeIndex, "committee_index")
	case "committee_length":
		err = decodeQuotedDecimal(decoder, &d.CommitteeLength, "committee_length")
	case "committees_at_slot":
		err = decodeQuotedDecimal(decoder, &d.CommitteesAtSlot, "committees_at_slot")
	case "validator_committee_index":
		err = decodeQuotedDecimal(decoder, &d.ValidatorCommitteeIndex, "validator_committee_index")
	case "validator_sync_committee_indices":
		d.SyncCommitteeIndices, err = decodeDecimals[SyncCommitteeIndex](decoder, "sync committee index")
	default:
		err = decoder.Skip()
	}
	return err
}
