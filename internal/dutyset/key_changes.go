package dutyset

import (
	"errors"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// ErrKeyMismatch means that a row pairs an index and a public key differently than the registry does. Either the row or
// the registry's lookup is of another branch.
var ErrKeyMismatch = errors.New("the row contradicts an earlier lookup")

// ListReassignedKeys returns the confirmed validators of previous that r does not have at the same index. Each is named
// by its public key, and by its former index, which another key can take.
func (r *Registry) ListReassignedKeys(previous *Registry) (validators []duty.Validator) {
	own := 0
	for position, index := range previous.indices {
		own = r.seekIndex(own, index)
		found := own < len(r.indices) && r.indices[own] == index
		if !found || *r.publicKeys.At(own) != *previous.publicKeys.At(position) {
			validators = append(validators, duty.Validator{PublicKey: *previous.publicKeys.At(position)},
				duty.Validator{Index: index})
		}
	}
	return validators
}

// ListUnmatchedKeys returns the validators of definitions, by public key, that r does not have at the same index.
func (r *Registry) ListUnmatchedKeys(definitions []duty.Definition) (validators []duty.Validator) {
	for index := range definitions {
		definition := &definitions[index]
		position, found := slices.BinarySearch(r.indices, definition.ValidatorIndex)
		if !found || *r.publicKeys.At(position) != definition.PublicKey {
			validators = append(validators, duty.Validator{PublicKey: definition.PublicKey})
		}
	}
	return validators
}

// HasKeyMismatch reports whether the set has another public key for an index than registry. Only the first call for a
// registry takes time per validator.
func (s *Set) HasKeyMismatch(registry *Registry) bool {
	if s.members == registry.members {
		return false
	}
	b := s.getBinding(registry)
	b.keyOnce.Do(func() { b.hasKeyMismatch = s.findKeyMismatch(registry) })
	return b.hasKeyMismatch
}

func (s *Set) findKeyMismatch(registry *Registry) bool {
	position := 0
	for own, index := range s.members.indices {
		position = registry.seekIndex(position, index)
		if position < len(registry.indices) && registry.indices[position] == index &&
			*registry.publicKeys.At(position) != *s.members.publicKeys.At(own) {
			return true
		}
	}
	return false
}
