package frame

import (
	"encoding/binary"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/keytable"
)

const (
	// typicalRowSize sizes the buffer for mainnet attester duties whose names are in a key table.
	typicalRowSize = 5
	// rowsPrefixSize is the size of the validator block's length, which starts an EncodedRows and is not stored.
	rowsPrefixSize = 4
	// definitionColumnCount is the number of columns of getColumnField.
	definitionColumnCount = 5
)

// EncodedRows holds a validator block and a detail block. They have separate checksums, so that a start reads only
// the validators.
type EncodedRows []byte

// GetBlocks returns the blocks in the order of the file.
func (e EncodedRows) GetBlocks() (validatorBlock, detailBlock []byte) {
	boundary := rowsPrefixSize + binary.LittleEndian.Uint32(e)
	return e[rowsPrefixSize:boundary], e[boundary:]
}

// GetContents returns the key tables that the rows refer to, and whether they have inline names.
func (e EncodedRows) GetContents() Contents {
	_, detailBlock := e.GetBlocks()
	return readContents(codec.NewDecoder(detailBlock))
}

func getColumnField(d *duty.Definition, column int) *uint64 {
	switch column {
	case 0:
		return (*uint64)(&d.Slot)
	case 1:
		return &d.CommitteeIndex
	case 2:
		return &d.CommitteeLength
	case 3:
		return &d.CommitteesAtSlot
	default:
		return &d.ValidatorCommitteeIndex
	}
}

// EncodeRows encodes rows. The name of a row, which is its cluster and public key, is inline unless tables give it.
func EncodeRows(rows *record.Rows, tables keytable.Stack) EncodedRows {
	buffer := make([]byte, rowsPrefixSize, 128+typicalRowSize*len(rows.Validators))
	buffer = codec.AppendSequence(buffer, rows.Validators)
	buffer = codec.AppendChecksum(buffer, rowsPrefixSize)
	boundary := len(buffer)
	binary.LittleEndian.PutUint32(buffer, uint32(boundary-rowsPrefixSize))

	inlineRows := tables.ListUnnamedRows(rows)
	buffer = codec.AppendDeltas(appendContents(buffer,
		&Contents{HasInlineNames: len(inlineRows) > 0, KeyTables: tables.ListIDs()}), inlineRows)
	values := make([]uint64, len(rows.Validators))
	for index, rowIndex := range inlineRows {
		values[index] = uint64(rows.Clusters[rowIndex])
	}
	buffer = codec.AppendColumn(buffer, values[:len(inlineRows)])
	if rows.Definitions != nil {
		inlineKeys := make([]duty.PublicKey, len(inlineRows))
		for index, rowIndex := range inlineRows {
			inlineKeys[index] = rows.Definitions[rowIndex].PublicKey
		}
		buffer = appendPublicKeys(buffer, inlineKeys)
		for column := range definitionColumnCount {
			for rowIndex := range rows.Definitions {
				values[rowIndex] = *getColumnField(&rows.Definitions[rowIndex], column)
			}
			buffer = codec.AppendColumn(buffer, values)
		}
		var syncRows []uint64
		for rowIndex := range rows.Definitions {
			if len(rows.Definitions[rowIndex].SyncCommitteeIndices) > 0 {
				syncRows = append(syncRows, uint64(rowIndex))
			}
		}
		buffer = codec.AppendDeltas(buffer, syncRows)
		for _, rowIndex := range syncRows {
			buffer = codec.AppendDeltas(buffer, rows.Definitions[rowIndex].SyncCommitteeIndices)
		}
	}
	return codec.AppendChecksum(buffer, boundary)
}

// DecodeValidators gives random access to the indices of a validator block, whose bytes it shares.
func DecodeValidators(block []byte) (validators codec.Column, rowCount int, err error) {
	d := codec.NewBlockDecoder(block)
	validators, rowCount = d.ReadSequence(dutyset.MaxValidatorCount)
	return validators, rowCount, d.CheckComplete()
}

// Details gives random access to a detail block, whose bytes it shares.
type Details struct {
	// KeyTables holds the IDs of the stack that gives the names that are not inline.
	KeyTables      []uint64
	HasDefinitions bool

	inlineRows, syncRows []uint64
	inlineClusters       codec.Column
	inlineKeys           []duty.PublicKey
	columns              [definitionColumnCount]codec.Column
	syncIndices          [][]duty.SyncCommitteeIndex
}

// DecodeDetails decodes the detail block of rowCount rows.
func DecodeDetails(block []byte, rowCount int) (*Details, error) {
	d := codec.NewBlockDecoder(block)
	details := &Details{KeyTables: readContents(d).KeyTables, inlineRows: codec.ReadDeltas[uint64](d)}
	details.inlineClusters = d.ReadColumn(len(details.inlineRows))
	details.HasDefinitions = !d.IsAtEnd()
	if details.HasDefinitions {
		details.inlineKeys = readPublicKeys(d)
		d.RequireCondition(len(details.inlineKeys) == len(details.inlineRows))
		for column := range details.columns {
			details.columns[column] = d.ReadColumn(rowCount)
		}
		details.syncRows = codec.ReadDeltas[uint64](d)
		for range details.syncRows {
			details.syncIndices = append(details.syncIndices, codec.ReadDeltas[duty.SyncCommitteeIndex](d))
		}
	}
	return details, d.CheckComplete()
}

// FindInlineName returns the cluster of a row and, if HasDefinitions, its public key, unless a key table has them.
func (d *Details) FindInlineName(rowIndex int) (cluster record.ClusterKey, publicKey duty.PublicKey, isInline bool) {
	position, isInline := slices.BinarySearch(d.inlineRows, uint64(rowIndex))
	if !isInline {
		return 0, publicKey, false
	}
	if d.HasDefinitions {
		publicKey = d.inlineKeys[position]
	}
	return record.ClusterKey(d.inlineClusters.GetValue(position)), publicKey, true
}

// FillDefinition sets the fields of a row's definition other than the validator's index and public key.
func (d *Details) FillDefinition(definition *duty.Definition, rowIndex int) {
	for column := range d.columns {
		*getColumnField(definition, column) = d.columns[column].GetValue(rowIndex)
	}
	if position, isFound := slices.BinarySearch(d.syncRows, uint64(rowIndex)); isFound {
		definition.SyncCommitteeIndices = d.syncIndices[position]
	}
}
