package dutyset

import (
	"context"
	"hash/fnv"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// ListDigest holds a 64-bit value for each name in a validator list, in increasing order. Only a store of
// release 0.1.0 has one.
type ListDigest []uint64

// NewListDigest returns the digest of validators.
func NewListDigest(validators []duty.Validator) ListDigest {
	digest := make(ListDigest, len(validators))
	for index, validator := range validators {
		digest[index] = hashName(newValidatorName(validator))
	}
	slices.Sort(digest)
	return digest
}

// Intersect returns the values that both digests hold.
func (d ListDigest) Intersect(other ListDigest) ListDigest {
	return slices.DeleteFunc(slices.Clone(d), func(value uint64) bool {
		for len(other) > 0 && other[0] < value {
			other = other[1:]
		}
		return len(other) == 0 || other[0] != value
	})
}

// NewFenceOfAdded returns a fence of the validators that registry, which has confirmed none yet, names and the digest
// does not. It is nil if there are none, and global, which stores no names, if they are all. It stops at once when
// ctx is cancelled, so it neither sorts nor grows a slice of public keys: the entries are already in a fence's order.
func (d ListDigest) NewFenceOfAdded(ctx context.Context, registry *Registry) (*record.Fence, error) {
	var fence record.Fence
	var keyEntryIndices []int32
	for entryIndex, entry := range registry.unconfirmed {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		switch _, found := slices.BinarySearch(d, hashName(entry.validatorName)); {
		case found:
		case entry.publicKey.IsZero():
			fence.Indices = append(fence.Indices, entry.index)
		default:
			keyEntryIndices = append(keyEntryIndices, int32(entryIndex))
		}
	}
	switch len(fence.Indices) + len(keyEntryIndices) {
	case 0:
		return nil, nil
	case len(registry.unconfirmed):
		return &record.Fence{}, nil
	}
	fence.PublicKeys = make([]duty.PublicKey, 0, len(keyEntryIndices))
	for _, entryIndex := range keyEntryIndices {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		fence.PublicKeys = append(fence.PublicKeys, registry.unconfirmed[entryIndex].publicKey)
	}
	return &fence, nil
}

func hashName(name validatorName) uint64 {
	if name.publicKey.IsZero() {
		return uint64(name.index)
	}
	hash := fnv.New64a()
	hash.Write(name.publicKey[:])
	return hash.Sum64()
}
