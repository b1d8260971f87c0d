package history

import (
	"encoding/binary"

	"bifrost.internal/dutyd/duty"
)

// Digest is a hash of a set of definitions. The digest of a union of disjoint sets is the sum of their digests.
type Digest uint32

// ComputeDigest hashes every field of the definitions, in any order. It returns zero for no definitions.
func ComputeDigest(definitions ...duty.Definition) (digest Digest) {
	for index := range definitions {
		definition := &definitions[index]
		hash := mixWords(1, uint64(definition.ValidatorIndex), uint64(definition.Slot), definition.CommitteeIndex,
			definition.CommitteeLength, definition.CommitteesAtSlot, definition.ValidatorCommitteeIndex)
		for offset := 0; offset < len(definition.PublicKey); offset += 8 {
			hash = mixWords(hash, binary.LittleEndian.Uint64(definition.PublicKey[offset:]))
		}
		for _, committeeIndex := range definition.SyncCommitteeIndices {
			hash = mixWords(hash, uint64(committeeIndex))
		}
		digest += Digest(hash)
	}
	return digest
}

func mixWords(hash uint64, words ...uint64) uint64 {
	for _, word := range words {
		hash = (hash + word + 1) * 0x9e3779b97f4a7c15
		hash ^= hash >> 32
	}
	return hash
}
