package migration

import (
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/store/codec"
)

// MaxListRecordSize is the size of the list record of the longest list.
const MaxListRecordSize = 8 + 8*dutyset.MaxValidatorCount + codec.ChecksumSize

// DecodeListRecord decodes the list record of the runtime directory. The end of a longer, earlier one can follow it.
func DecodeListRecord(content []byte) (dutyset.ListDigest, error) {
	digest := make(dutyset.ListDigest, min(codec.NewDecoder(content).ReadUint64(), uint64(len(content)/8)))
	d := codec.NewBlockDecoder(content[:min(len(content), 8+8*len(digest)+codec.ChecksumSize)])
	d.RequireCondition(d.ReadUint64() == uint64(len(digest)))
	for index := range digest {
		digest[index] = d.ReadUint64()
	}
	if err := d.CheckComplete(); err != nil {
		return nil, err
	}
	return digest, nil
}
