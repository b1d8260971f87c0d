// Package dutyset holds the managed validators and their duties in immutable columns.
//
// Invariant: the validators of a Registry and the duties of a Set never change once they are built.
package dutyset

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Registry is the immutable list of managed validators, with what lookups have confirmed about them.
type Registry struct {
	*members
	// lifetimes and listedNames are parallel to the columns of members.
	lifetimes   []lifetime
	listedNames []nameKinds
	// unconfirmed holds the validators that no lookup has found, sorted by compareNames.
	unconfirmed []listEntry
	// notFound is unconfirmed as the last lookup left it. The other unconfirmed validators have not been looked up.
	notFound     []listEntry
	clusterNames clusterNames
	// conflicts holds the validators that a lookup found listed by public key and by index in different clusters.
	conflicts map[duty.ValidatorIndex]clusterConflict

	// preparedMerge is nil, or the result of PrepareMerge with this registry as its argument. It is set before
	// the actor receives the registry, and only the actor reads it.
	preparedMerge *preparedMerge
	// getCleared is nil unless the registry is a result of DeferClearLookups.
	getCleared func() *Registry

	// computeSummary derives the remaining fields.

	// token is a pointer that no other registry has.
	token *byte
	// isLookupPending is true if some unconfirmed validator has not been looked up yet.
	isLookupPending bool
	// unconfirmedClusters has the clusters of the unconfirmed validators, and isLookupPending for each.
	unconfirmedClusters map[record.ClusterKey]bool
	// unscheduledCount counts the confirmed validators that have no activation epoch yet.
	unscheduledCount int
}

// clusterConflict holds the clusters of a validator's entry by public key and of its entry by index, in this order.
type clusterConflict [2]record.ClusterKey

// members holds the confirmed validators in parallel columns, in increasing index. Registries with equal members
// share one value, so that a pointer comparison tells whether a duty set matches a registry.
type members struct {
	indices    []duty.ValidatorIndex
	publicKeys KeyColumn
	clusters   []record.ClusterKey
	// positionsByKey holds the positions in increasing public key.
	positionsByKey []uint32
	directory      indexDirectory
}

// nameKinds says by which of its names the list has a confirmed validator.
type nameKinds uint8

const (
	listedByKey nameKinds = 1 << iota
	listedByIndex
)

func (n *validatorName) getKind() nameKinds {
	if n.publicKey.IsZero() {
		return listedByIndex
	}
	return listedByKey
}

type lifetime struct{ activationEpoch, exitEpoch duty.Epoch }

func (l lifetime) containsEpoch(epoch duty.Epoch) bool {
	return l.activationEpoch <= epoch && epoch < l.exitEpoch
}

// validatorName has either a public key and index 0, or an index and the zero key.
type validatorName struct {
	publicKey duty.PublicKey
	index     duty.ValidatorIndex
}

func newValidatorName(validator duty.Validator) validatorName {
	if validator.PublicKey.IsZero() {
		return validatorName{index: validator.Index}
	}
	return validatorName{publicKey: validator.PublicKey}
}

func compareNames(a, b *validatorName) int {
	if a.index != b.index {
		return cmp.Compare(a.index, b.index)
	}
	return bytes.Compare(a.publicKey[:], b.publicKey[:])
}

// getSortPrefix preserves the order of compareNames. Public keys have the lower half of its range, and indices the
// upper.
func (n *validatorName) getSortPrefix() uint32 {
	if n.index != 0 {
		return 1<<31 | uint32(min(n.index, math.MaxInt32))
	}
	return binary.BigEndian.Uint32(n.publicKey[:]) >> 1
}

type listEntry struct {
	validatorName
	cluster record.ClusterKey
}

// GetIndices returns the confirmed indices in increasing order. The caller must not modify them.
func (r *Registry) GetIndices() []duty.ValidatorIndex { return r.indices }

// GetValidatorCount returns the number of managed validators, confirmed or not.
func (r *Registry) GetValidatorCount() int { return len(r.indices) + len(r.unconfirmed) }

// IsLookupPending reports whether a validator has never been looked up.
func (r *Registry) IsLookupPending() bool { return r.isLookupPending }

// IsValidatorLookupPending reports whether the validator, named as in the list, has never been looked up.
func (r *Registry) IsValidatorLookupPending(validator duty.Validator) bool {
	_, wasLookedUp := findEntry(r.notFound, newValidatorName(validator))
	return !wasLookedUp && r.IsUnconfirmed(validator)
}

// GetClusterLookupState reports whether a cluster has an unconfirmed validator, and one that was never looked up.
func (r *Registry) GetClusterLookupState(cluster record.ClusterKey) (hasUnconfirmed, isLookupPending bool) {
	isLookupPending, hasUnconfirmed = r.unconfirmedClusters[cluster]
	return hasUnconfirmed, isLookupPending
}

// NeedsRefresh reports whether a validator is unknown to the chain or has no activation epoch yet.
func (r *Registry) NeedsRefresh() bool { return len(r.unconfirmed) > 0 || r.unscheduledCount > 0 }

// FindIndex returns the index of a managed validator that a lookup has confirmed.
func (r *Registry) FindIndex(validator duty.Validator) (duty.ValidatorIndex, bool) {
	position, found := r.findPosition(newValidatorName(validator))
	if !found {
		return 0, false
	}
	return r.indices[position], true
}

// FindCluster returns the cluster of a managed validator that a lookup has confirmed.
func (r *Registry) FindCluster(index duty.ValidatorIndex) (record.ClusterKey, bool) {
	position, found := r.findPosition(newValidatorName(duty.Validator{Index: index}))
	if !found {
		return 0, false
	}
	return r.clusters[position], true
}

// IsUnconfirmed reports whether the validator is managed, but no lookup has found it.
func (r *Registry) IsUnconfirmed(validator duty.Validator) bool {
	_, found := findEntry(r.unconfirmed, newValidatorName(validator))
	return found
}

// HasName reports whether the validator is confirmed, or is listed by this name.
func (r *Registry) HasName(validator duty.Validator) bool {
	_, isConfirmed := r.FindIndex(validator)
	return isConfirmed || r.IsUnconfirmed(validator)
}

// MayBeUnconfirmed reports whether a lookup can show that the validator is one of the unconfirmed ones. Until then,
// a validator that is listed by public key can have any index, and the reverse.
func (r *Registry) MayBeUnconfirmed(validator duty.Validator) bool {
	last := len(r.unconfirmed) - 1
	if last < 0 {
		return false
	}
	// The order is index 0, the public keys, the other indices: these positions show each kind of name that occurs.
	for _, position := range [...]int{0, min(1, last), last} {
		if r.unconfirmed[position].publicKey.IsZero() != validator.PublicKey.IsZero() {
			return true
		}
	}
	return r.IsUnconfirmed(validator)
}

// IsActive reports whether the validator is managed and must attest in epoch.
func (r *Registry) IsActive(index duty.ValidatorIndex, epoch duty.Epoch) bool {
	position, found := slices.BinarySearch(r.indices, index)
	return found && r.lifetimes[position].containsEpoch(epoch)
}

// CountValidators counts the managed validators by their state in epoch.
func (r *Registry) CountValidators(epoch duty.Epoch) duty.ValidatorCounts {
	counts := duty.ValidatorCounts{Total: r.GetValidatorCount(), Unknown: len(r.unconfirmed)}
	for _, lifetime := range r.lifetimes {
		switch {
		case lifetime.containsEpoch(epoch):
			counts.Active++
		case epoch < lifetime.activationEpoch:
			counts.Pending++
		default:
			counts.Exited++
		}
	}
	return counts
}

func (m *members) findPosition(name validatorName) (int, bool) {
	if name.publicKey.IsZero() {
		return slices.BinarySearch(m.indices, name.index)
	}
	rank, found := m.findKeyRank(name.publicKey)
	if !found {
		return 0, false
	}
	return int(m.positionsByKey[rank]), true
}

// FindSortedKeys returns the indices of the confirmed validators among publicKeys, which is sorted. It is an exponential
// search from each key to the next.
func (r *Registry) FindSortedKeys(publicKeys []duty.PublicKey) (indices []duty.ValidatorIndex) {
	remaining := r.positionsByKey
	for _, publicKey := range publicKeys {
		end := 1
		for end < len(remaining) && r.compareKey(remaining[end-1], publicKey) < 0 {
			end *= 2
		}
		rank, found := slices.BinarySearchFunc(remaining[:min(end, len(remaining))], publicKey, r.compareKey)
		if found {
			indices = append(indices, r.indices[remaining[rank]])
		}
		remaining = remaining[rank:]
	}
	return indices
}

func (m *members) compareKey(position uint32, publicKey duty.PublicKey) int {
	return bytes.Compare(m.publicKeys.At(int(position))[:], publicKey[:])
}

// findKeyRank searches positionsByKey.
func (m *members) findKeyRank(publicKey duty.PublicKey) (int, bool) {
	return slices.BinarySearchFunc(m.positionsByKey, publicKey, m.compareKey)
}

// seekIndex returns the first position from start whose index is at least index. It is an exponential search, so a
// pass over increasing indices reads the column about once however many it seeks.
func (m *members) seekIndex(start int, index duty.ValidatorIndex) int {
	end := start
	for step := 1; end < len(m.indices) && m.indices[end] < index; step *= 2 {
		start, end = end+1, end+step
	}
	offset, _ := slices.BinarySearch(m.indices[start:min(end, len(m.indices))], index)
	return start + offset
}

// findPositionsNotIn iterates over the positions of the validators that other lacks, in increasing order.
func (m *members) findPositionsNotIn(other *members) iter.Seq[int] {
	return func(yield func(int) bool) {
		if m == other {
			return
		}
		remaining := other.indices
		for position, index := range m.indices {
			for len(remaining) > 0 && remaining[0] < index {
				remaining = remaining[1:]
			}
			if (len(remaining) == 0 || remaining[0] != index) && !yield(position) {
				return
			}
		}
	}
}

func (m *members) checkPublicKey(position int, publicKey duty.PublicKey) error {
	if publicKey != *m.publicKeys.At(position) {
		return fmt.Errorf("validator %d: public key is %s, expected %s: %w",
			m.indices[position], publicKey, *m.publicKeys.At(position), ErrKeyMismatch)
	}
	return nil
}

// findEntry searches entries that are sorted by compareNames.
func findEntry(entries []listEntry, name validatorName) (int, bool) {
	return sort.Find(len(entries), func(position int) int { return compareNames(&name, &entries[position].validatorName) })
}

// HasCluster reports whether the validator list names the cluster.
func (r *Registry) HasCluster(cluster record.ClusterKey) bool {
	_, found := slices.BinarySearch(r.clusterNames.keys, cluster)
	return found
}

// HasSameLookups reports whether other certainly has the same lookup results.
func (r *Registry) HasSameLookups(other *Registry) bool {
	if r == other {
		return true
	}
	return r.members == other.members && slices.Equal(r.lifetimes, other.lifetimes) &&
		slices.Equal(r.notFound, other.notFound)
}

// HasSameMembers reports whether other certainly has the same confirmed validators.
func (r *Registry) HasSameMembers(other *Registry) bool { return r.members == other.members }
