package migration

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

const lookupRowSize = 3*8 + len(duty.PublicKey{})

// DecodeLookupCache decodes a line that names the chain, a 32-bit row count, the rows, and their CRC-32 (IEEE).
func DecodeLookupCache(content []byte, chain record.ChainID) ([]dutyset.LookupRow, error) {
	order := binary.LittleEndian
	body, hasHeader := bytes.CutPrefix(content,
		fmt.Appendf(nil, "dutyd lookup cache 1 %s %d\n", chain.GenesisValidatorsRoot, chain.GenesisUnixSeconds))
	if !hasHeader || len(body) < 8 {
		return nil, codec.ErrCorrupt
	}
	rowCount, encoded, checksum := order.Uint32(body), body[4:len(body)-4], order.Uint32(body[len(body)-4:])
	if int64(len(encoded)) != int64(rowCount)*int64(lookupRowSize) || crc32.ChecksumIEEE(encoded) != checksum {
		return nil, codec.ErrCorrupt
	}
	rows := make([]dutyset.LookupRow, 0, rowCount)
	for row := range slices.Chunk(encoded, lookupRowSize) {
		rows = append(rows, dutyset.LookupRow{
			Index: duty.ValidatorIndex(order.Uint64(row)), PublicKey: duty.PublicKey(row[24:]),
			ActivationEpoch: duty.Epoch(order.Uint64(row[8:])), ExitEpoch: duty.Epoch(order.Uint64(row[16:])),
		})
	}
	return rows, nil
}
