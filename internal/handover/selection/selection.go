// Package selection matches validators by either of their names, for both sides of a handover and its command.
package selection

import (
	"fmt"
	"iter"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Names is a set of validators, in which an index and a public key each identify one.
type Names struct {
	indices    map[duty.ValidatorIndex]bool
	publicKeys map[duty.PublicKey]bool
}

// NewNames returns the names by which a list has its validators.
func NewNames(validators []duty.Validator) Names { return CollectEntries(slices.Values(validators)) }

// CollectEntries is NewNames for an iterator.
func CollectEntries(validators iter.Seq[duty.Validator]) Names {
	names := Names{map[duty.ValidatorIndex]bool{}, map[duty.PublicKey]bool{}}
	for validator := range validators {
		if validator.PublicKey.IsZero() {
			names.indices[validator.Index] = true
		} else {
			names.publicKeys[validator.PublicKey] = true
		}
	}
	return names
}

// CollectNames returns all known names of validators.
func CollectNames(validators iter.Seq[duty.ValidatorStatus]) Names {
	names := NewNames(nil)
	for validator := range validators {
		if validator.Index != nil {
			names.indices[*validator.Index] = true
		}
		if !validator.PublicKey.IsZero() {
			names.publicKeys[validator.PublicKey] = true
		}
	}
	return names
}

// Contains reports whether n has either name of validator.
func (n Names) Contains(validator duty.ValidatorStatus) bool {
	return validator.Index != nil && n.indices[*validator.Index] || n.publicKeys[validator.PublicKey]
}

// ContainsEntry reports whether n has the name by which a list has validator.
func (n Names) ContainsEntry(validator duty.Validator) bool {
	if validator.PublicKey.IsZero() {
		return n.indices[validator.Index]
	}
	return n.publicKeys[validator.PublicKey]
}

// ListContained returns the elements of validators that n contains.
func (n Names) ListContained(validators []duty.ValidatorStatus) (contained []duty.ValidatorStatus) {
	for _, validator := range validators {
		if n.Contains(validator) {
			contained = append(contained, validator)
		}
	}
	return contained
}

// GetName returns validator as a list entry: by public key if that is known, and otherwise by index.
func GetName(validator duty.ValidatorStatus) duty.Validator {
	if validator.PublicKey.IsZero() && validator.Index != nil {
		return duty.Validator{Index: *validator.Index, Cluster: validator.Cluster}
	}
	return duty.Validator{PublicKey: validator.PublicKey, Cluster: validator.Cluster}
}

// ListNames returns an element for each index and each public key of validators.
func ListNames(validators []duty.ValidatorStatus) (names []duty.Validator) {
	for _, validator := range validators {
		if validator.Index != nil {
			names = append(names, duty.Validator{Index: *validator.Index})
		}
		if !validator.PublicKey.IsZero() {
			names = append(names, duty.Validator{PublicKey: validator.PublicKey})
		}
	}
	return names
}

// SelectValidators returns the selected elements of validators. The error names a part of request that matches none.
func SelectValidators(
	validators iter.Seq[duty.ValidatorStatus], request duty.Selection,
) (selected []duty.ValidatorStatus, err error) {
	names, hasValidator := NewNames(request.Validators), map[string]bool{}
	for _, cluster := range request.Clusters {
		hasValidator[cluster] = false
	}
	for validator := range validators {
		_, isClusterSelected := hasValidator[validator.Cluster]
		if isClusterSelected {
			hasValidator[validator.Cluster] = true
		}
		if isClusterSelected || names.Contains(validator) {
			selected = append(selected, validator)
		}
	}
	if index := slices.IndexFunc(request.Clusters,
		func(cluster string) bool { return !hasValidator[cluster] }); index >= 0 {
		return selected, fmt.Errorf("no validator of cluster %.100q is in use", request.Clusters[index])
	}
	found := CollectNames(slices.Values(selected))
	for _, validator := range request.Validators {
		if !found.publicKeys[validator.PublicKey] &&
			(!validator.PublicKey.IsZero() || !found.indices[validator.Index]) {
			return selected, fmt.Errorf("validator %s is not in use", validator)
		}
	}
	return selected, nil
}

// CheckRequest refuses an empty selection, and the empty cluster ID, which would select every validator without a
// cluster.
func CheckRequest(request duty.Selection) error {
	if slices.Contains(request.Clusters, "") || len(request.Clusters)+len(request.Validators) == 0 {
		return fmt.Errorf(
			"the selection has the clusters %.100q and %d validators, expected a validator or non-empty cluster IDs",
			request.Clusters, len(request.Validators))
	}
	return nil
}

// DescribeValidators returns the count of validators, which has an element, and the name of the first.
func DescribeValidators(validators []duty.ValidatorStatus) string {
	name := validators[0].PublicKey.String()
	if index := validators[0].Index; index != nil {
		name = fmt.Sprint(*index)
	}
	if len(validators) == 1 {
		return "validator " + name
	}
	return fmt.Sprintf("%d of the validators, such as %s", len(validators), name)
}
