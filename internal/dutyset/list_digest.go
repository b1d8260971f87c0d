package dutyset

import (
	"hash/fnv"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// ListDigest holds a 64-bit value for each name in a validator list, in increasing order.
type ListDigest []uint64

// NewListDigest returns the digest of validators.
func NewListDigest(validators []duty.Validator) ListDigest {
	digest := make(ListDigest, len(validators))
	for index, validator := range validators {
		digest[index] = hashName(validator)
	}
	slices.Sort(digest)
	return digest
}

// ListAdded returns the validators that registry, which has confirmed none yet, names and the digest does not.
func (d ListDigest) ListAdded(registry *Registry) (added []duty.Validator) {
	for validator := range registry.GetLookupIDs(nil) {
		if _, found := slices.BinarySearch(d, hashName(validator)); !found {
			added = append(added, validator)
		}
	}
	return added
}

func hashName(validator duty.Validator) uint64 {
	if validator.PublicKey.IsZero() {
		return uint64(validator.Index)
	}
	hash := fnv.New64a()
	hash.Write(validator.PublicKey[:])
	return hash.Sum64()
}
