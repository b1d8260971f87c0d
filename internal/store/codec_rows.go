package store

import (
	"encoding/binary"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// rowsPrefixSize is the size of the validator block's length, which starts Rows.StoreEncoding and is not stored.
	rowsPrefixSize = 4
	// typicalValidatorSize and typicalDefinitionSize size the encoding's buffer for mainnet attester duties.
	typicalValidatorSize, typicalDefinitionSize = 10, 57
)

// PrepareRows encodes rows ahead of time, so that Commit only writes them. It is safe for concurrent use.
func PrepareRows(rows *record.Rows) {
	if rows != nil {
		getRowBlocks(rows)
	}
}

// getRowBlocks returns the two blocks of rows. They have separate checksums, so that replay reads no definitions.
func getRowBlocks(rows *record.Rows) (validatorBlock, definitionBlock []byte) {
	encoding := rows.StoreEncoding.GetBytes(func() []byte { return encodeRows(rows) })
	boundary := rowsPrefixSize + binary.LittleEndian.Uint32(encoding)
	return encoding[rowsPrefixSize:boundary], encoding[boundary:]
}

func encodeRows(rows *record.Rows) []byte {
	buffer := make([]byte, rowsPrefixSize, 32+typicalValidatorSize*len(rows.Validators)+typicalDefinitionSize*len(rows.Definitions))
	buffer = appendUvarints(appendIndices(buffer, rows.Validators), uint64(len(rows.Clusters)))
	for _, cluster := range rows.Clusters {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(cluster))
	}
	buffer = appendChecksum(buffer, rowsPrefixSize)
	boundary := len(buffer)
	binary.LittleEndian.PutUint32(buffer, uint32(boundary-rowsPrefixSize))
	return appendChecksum(appendDefinitions(buffer, rows.Definitions), boundary)
}

// appendDefinitions omits ValidatorIndex, which the validator block holds.
func appendDefinitions(buffer []byte, definitions []duty.Definition) []byte {
	buffer = appendUvarints(buffer, uint64(len(definitions)))
	var previousSlot duty.Slot
	for index := range definitions {
		definition := &definitions[index]
		buffer = appendUvarints(append(buffer, definition.PublicKey[:]...), uint64(definition.Slot-previousSlot),
			definition.CommitteeIndex, definition.CommitteeLength, definition.CommitteesAtSlot,
			definition.ValidatorCommitteeIndex, uint64(len(definition.SyncCommitteeIndices)))
		for _, syncIndex := range definition.SyncCommitteeIndices {
			buffer = binary.AppendUvarint(buffer, uint64(syncIndex))
		}
		previousSlot = definition.Slot
	}
	return buffer
}

func decodeValidatorBlock(block []byte) (*record.Rows, error) {
	d := newDecoder(block)
	rows := &record.Rows{Validators: d.readIndices()}
	rows.Clusters = readList(d, 8, func(cluster *record.ClusterKey) { *cluster = record.ClusterKey(d.readUint64()) })
	d.requireCondition(len(rows.Clusters) == len(rows.Validators))
	return rows, d.checkComplete()
}

func decodeDefinitionBlock(block []byte, validators []duty.ValidatorIndex) ([]duty.Definition, error) {
	d := newDecoder(block)
	var slot duty.Slot
	definitions := readList(d, len(duty.PublicKey{}), func(definition *duty.Definition) {
		d.readBytes(definition.PublicKey[:])
		slot += duty.Slot(d.readUvarint())
		definition.Slot, definition.CommitteeIndex, definition.CommitteeLength = slot, d.readUvarint(), d.readUvarint()
		definition.CommitteesAtSlot, definition.ValidatorCommitteeIndex = d.readUvarint(), d.readUvarint()
		definition.SyncCommitteeIndices = readList(d, 1, func(index *duty.SyncCommitteeIndex) {
			*index = duty.SyncCommitteeIndex(d.readUvarint())
		})
	})
	if d.requireCondition(definitions == nil || len(definitions) == len(validators)) {
		for index := range definitions {
			definitions[index].ValidatorIndex = validators[index]
		}
	}
	return definitions, d.checkComplete()
}
