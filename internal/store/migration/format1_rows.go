package migration

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

// DecodeFormat1Validators decodes a validator block, which also has the clusters.
func DecodeFormat1Validators(block []byte) (*record.Rows, error) {
	d := codec.NewBlockDecoder(block)
	rows := &record.Rows{Validators: codec.ReadDeltas[duty.ValidatorIndex](d)}
	rows.Clusters = codec.ReadList(d, 8, func(cluster *record.ClusterKey) { *cluster = record.ClusterKey(d.ReadUint64()) })
	d.RequireCondition(len(rows.Clusters) == len(rows.Validators))
	return rows, d.CheckComplete()
}

// DecodeFormat1Definitions decodes the block after a validator block. The result is nil or parallel to validators.
func DecodeFormat1Definitions(block []byte, validators []duty.ValidatorIndex) ([]duty.Definition, error) {
	d := codec.NewBlockDecoder(block)
	var slot duty.Slot
	definitions := codec.ReadList(d, len(duty.PublicKey{}), func(definition *duty.Definition) {
		d.ReadBytes(definition.PublicKey[:])
		slot += duty.Slot(d.ReadUvarint())
		definition.Slot, definition.CommitteeIndex, definition.CommitteeLength = slot, d.ReadUvarint(), d.ReadUvarint()
		definition.CommitteesAtSlot, definition.ValidatorCommitteeIndex = d.ReadUvarint(), d.ReadUvarint()
		definition.SyncCommitteeIndices = codec.ReadList(d, 1, func(index *duty.SyncCommitteeIndex) {
			*index = duty.SyncCommitteeIndex(d.ReadUvarint())
		})
	})
	if d.RequireCondition(definitions == nil || len(definitions) == len(validators)) {
		for index := range definitions {
			definitions[index].ValidatorIndex = validators[index]
		}
	}
	return definitions, d.CheckComplete()
}
