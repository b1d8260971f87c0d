package frame

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

// DecodeOutcomes returns the outcomes in a file of frames without key tables, up to its first torn frame,
// and the ID of their store.
func DecodeOutcomes(content []byte) (outcomes []record.Record, storeID uint64) {
	for offset := int64(0); ; {
		header, err := DecodeHeader(sliceBlock(content, offset, HeaderSize), offset)
		if err != nil || offset > 0 && header.FileID != storeID {
			return outcomes, storeID
		}
		records, err := decodeFrame(content, &header)
		if err != nil {
			return outcomes, storeID
		}
		outcomes = append(outcomes, records...)
		storeID, offset = header.FileID, header.GetEndOffset()
	}
}

// sliceBlock returns nil, which no decoder accepts, if the range is outside content.
func sliceBlock(content []byte, offset, length int64) []byte {
	if offset < 0 || length < 0 || length > int64(len(content))-offset {
		return nil
	}
	return content[offset:][:length]
}

func decodeFrame(content []byte, header *Header) (records []record.Record, err error) {
	metadata, err := DecodeMetadata(sliceBlock(content, header.Offset+HeaderSize,
		int64(header.MetadataLength)))
	for _, event := range metadata.Events {
		var rows *record.Rows
		if event.Rows != (RowsLocation{}) && err == nil {
			rows, err = decodeInlineRows(content, event.Rows)
		}
		records = append(records, event.NewRecord(rows))
	}
	return records, err
}

// decodeInlineRows decodes rows that refer to no key table.
func decodeInlineRows(content []byte, location RowsLocation) (*record.Rows, error) {
	validators, rowCount, err := DecodeValidators(sliceBlock(content, location.Offset, location.ValidatorLength))
	if err != nil {
		return nil, err
	}
	detailBlock := sliceBlock(content, location.Offset+location.ValidatorLength, location.DetailLength)
	details, err := DecodeDetails(detailBlock, rowCount)
	if err != nil {
		return nil, err
	}
	rows := &record.Rows{Validators: make([]duty.ValidatorIndex, rowCount)}
	codec.UnpackColumn(&validators, 0, rows.Validators)
	for rowIndex, validator := range rows.Validators {
		cluster, publicKey, isInline := details.FindInlineName(rowIndex)
		if !isInline {
			return nil, codec.ErrCorrupt
		}
		rows.Clusters = append(rows.Clusters, cluster)
		if details.HasDefinitions {
			definition := duty.Definition{PublicKey: publicKey, ValidatorIndex: validator}
			details.FillDefinition(&definition, rowIndex)
			rows.Definitions = append(rows.Definitions, definition)
		}
	}
	return rows, nil
}
