package dutyset

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
)

// Limits of a validator list.
const (
	MaxValidatorCount  = 2_000_000
	MaxClusterIDLength = 256
)

// NewRegistry returns a registry in which no validator is confirmed.
func NewRegistry(validators []duty.Validator) (*Registry, error) {
	return (&Registry{members: &members{}, token: new(byte)}).ReplaceValidators(context.Background(), validators)
}

// ReplaceValidators returns a registry of validators that keeps what r has confirmed about them, or r itself if
// the list is unchanged.
// A repeated validator counts once, and different clusters for one name are an error. ctx paces the work.
func (r *Registry) ReplaceValidators(ctx context.Context, validators []duty.Validator) (*Registry, error) {
	if len(validators) > MaxValidatorCount {
		return nil, fmt.Errorf("%d validators exceed the limit of %d", len(validators), MaxValidatorCount)
	}
	names, clusterKeys, err := newClusterNames(ctx, validators)
	if err != nil {
		return nil, err
	}
	positions, err := r.findPositions(ctx, validators)
	if err != nil {
		return nil, err
	}
	next := &Registry{notFound: r.notFound, clusterNames: names, conflicts: map[duty.ValidatorIndex]clusterConflict{}}
	next.unconfirmed = make([]listEntry, 0, max(len(validators)-len(r.indices), 0))
	retainedNames, retainedClusters := make([]nameKinds, len(r.indices)), make([]record.ClusterKey, len(r.indices))
	for listIndex, validator := range validators {
		if err := pacing.YieldAt(ctx, listIndex); err != nil {
			return nil, err
		}
		if len(validator.Cluster) > MaxClusterIDLength {
			return nil, fmt.Errorf("validator %s: cluster ID of %d bytes exceeds the limit of %d",
				validator, len(validator.Cluster), MaxClusterIDLength)
		}
		entry := listEntry{newValidatorName(validator), clusterKeys[listIndex]}
		switch position := int(positions[listIndex]) - 1; {
		case position < 0:
			next.unconfirmed = append(next.unconfirmed, entry)
		case retainedNames[position] != 0:
			cluster, err := next.addRepeatedEntry(r.indices[position], retainedNames[position], retainedClusters[position],
				entry)
			if err != nil {
				return nil, err
			}
			retainedNames[position], retainedClusters[position] = retainedNames[position]|entry.getKind(), cluster
		default:
			retainedNames[position], retainedClusters[position] = entry.getKind(), entry.cluster
		}
	}
	if err := next.sortUnconfirmed(ctx); err != nil {
		return nil, err
	}
	if err := next.copyMembers(ctx, r, retainedNames, retainedClusters); err != nil {
		return nil, err
	}
	if next.hasSameList(r) {
		return r, nil
	}
	next.computeSummary()
	return next, nil
}

func (r *Registry) hasSameList(other *Registry) bool {
	hasSameMembers := r.members == other.members && slices.Equal(r.listedNames, other.listedNames) &&
		maps.Equal(r.conflicts, other.conflicts)
	return hasSameMembers && slices.Equal(r.unconfirmed, other.unconfirmed) &&
		slices.Equal(r.clusterNames.keys, other.clusterNames.keys)
}

// ClearLookups returns the registry that NewRegistry would for the same list. Its indices and public keys can belong
// to other validators on another chain. It takes about as long as NewRegistry.
func (r *Registry) ClearLookups() *Registry {
	next := &Registry{
		members: &members{}, clusterNames: r.clusterNames,
		unconfirmed: slices.Grow(slices.Clone(r.unconfirmed), len(r.indices)),
	}
	next.unconfirmed = slices.AppendSeq(next.unconfirmed, r.listConfirmedEntries)
	_ = next.sortUnconfirmed(context.Background()) // No name occurs twice.
	next.computeSummary()
	return next
}

// DeferClearLookups returns a placeholder for the result of ClearLookups in constant time. It is valid only as the
// registry of a lookup request, whose executor calls GetLookupBase outside the actor.
func (r *Registry) DeferClearLookups() *Registry {
	placeholder := *r
	placeholder.getCleared = sync.OnceValue(r.ClearLookups)
	placeholder.isLookupPending = true
	return &placeholder
}

// GetLookupBase returns the registry that a lookup request for r starts from. It is safe for concurrent use.
func (r *Registry) GetLookupBase() *Registry {
	if r.getCleared == nil {
		return r
	}
	return r.getCleared()
}

// listConfirmedEntries yields the confirmed validators by the names and with the clusters that the list has.
func (r *Registry) listConfirmedEntries(yield func(listEntry) bool) {
	for position, index := range r.indices {
		clusters, hasConflict := r.conflicts[index]
		if !hasConflict {
			clusters = clusterConflict{r.clusters[position], r.clusters[position]}
		}
		names := r.listedNames[position]
		if names&listedByKey != 0 && !yield(listEntry{validatorName{publicKey: *r.publicKeys.At(position)}, clusters[0]}) {
			return
		}
		if names&listedByIndex != 0 && !yield(listEntry{validatorName{index: index}, clusters[1]}) {
			return
		}
	}
}

// ListEntries yields a list for which ReplaceValidators returns r.
func (r *Registry) ListEntries(yield func(duty.Validator) bool) {
	for _, entry := range r.unconfirmed {
		if !yield(r.getEntryValidator(entry)) {
			return
		}
	}
	r.listConfirmedEntries(func(entry listEntry) bool { return yield(r.getEntryValidator(entry)) })
}

// addRepeatedEntry returns the cluster of a confirmed validator that the list has had by names in cluster, and now has
// as entry. As in a lookup, the public key's cluster wins unless it is empty.
func (r *Registry) addRepeatedEntry(
	index duty.ValidatorIndex, names nameKinds, cluster record.ClusterKey, entry listEntry,
) (record.ClusterKey, error) {
	clusters, hasConflict := r.conflicts[index]
	if !hasConflict {
		clusters = clusterConflict{cluster, cluster}
	}
	own := &clusters[0]
	if entry.getKind() == listedByIndex {
		own = &clusters[1]
	}
	if *own == entry.cluster {
		return cluster, nil
	}
	if names&entry.getKind() != 0 {
		return 0, r.newClusterConflictError(entry, *own)
	}
	*own = entry.cluster
	r.conflicts[index] = clusters
	return cmp.Or(clusters[0], clusters[1]), nil
}

// Conflict is a validator whose entries by public key and by index name different clusters.
type Conflict struct {
	Index                    duty.ValidatorIndex
	KeyCluster, IndexCluster string
}

// ListNewConflicts returns the conflicts that previous, which can be nil, does not have, in increasing index.
// An entry without a cluster contradicts no other.
func (r *Registry) ListNewConflicts(previous *Registry) (added []Conflict) {
	for _, index := range slices.Sorted(maps.Keys(r.conflicts)) {
		clusters := r.conflicts[index]
		if !slices.Contains(clusters[:], 0) && (previous == nil || previous.conflicts[index] != clusters) {
			added = append(added, Conflict{index, r.clusterNames.getID(clusters[0]), r.clusterNames.getID(clusters[1])})
		}
	}
	return added
}

// sortUnconfirmed also removes repeated entries.
func (r *Registry) sortUnconfirmed(ctx context.Context) error {
	entries, order := r.unconfirmed, make([]sortEntry, len(r.unconfirmed))
	for position := range entries {
		order[position] = sortEntry{entries[position].getSortPrefix(), uint32(position)}
	}
	err := sortEntries(ctx, order, func(a, b uint32) int {
		return compareNames(&entries[a].validatorName, &entries[b].validatorName)
	})
	if err == nil {
		err = applyOrder(ctx, order, func(a, b uint32) { entries[a], entries[b] = entries[b], entries[a] })
	}
	if err != nil {
		return err
	}
	var conflict error
	r.unconfirmed = slices.CompactFunc(r.unconfirmed, func(a, b listEntry) bool {
		if a.validatorName == b.validatorName && a.cluster != b.cluster {
			conflict = r.newClusterConflictError(a, b.cluster)
		}
		return a == b
	})
	return conflict
}

func (r *Registry) newClusterConflictError(entry listEntry, otherCluster record.ClusterKey) error {
	return fmt.Errorf("validator %s is listed in clusters %q and %q",
		r.getEntryValidator(entry), r.clusterNames.getID(otherCluster), r.clusterNames.getID(entry.cluster))
}

// GetLookupIDs returns the validators that a lookup must ask for: the unconfirmed ones, those without an activation
// epoch, and those in recheck.
func (r *Registry) GetLookupIDs(recheck []duty.ValidatorIndex) iter.Seq[duty.Validator] {
	return func(yield func(duty.Validator) bool) {
		for _, entry := range r.unconfirmed {
			if !yield(r.getEntryValidator(entry)) {
				return
			}
		}
		if r.unscheduledCount == 0 && len(recheck) == 0 {
			return
		}
		for position, lifetime := range r.lifetimes {
			_, isRechecked := slices.BinarySearch(recheck, r.indices[position])
			if (isRechecked || lifetime.activationEpoch == duty.FarFutureEpoch) && !yield(r.getMemberValidator(position)) {
				return
			}
		}
	}
}

// ListChanges compares r with the registry whose ReplaceValidators returned it.
func (r *Registry) ListChanges(previous *Registry) duty.ValidatorChanges {
	return duty.ValidatorChanges{
		Added: r.listDifference(previous), Removed: previous.listDifference(r), Pending: slices.Collect(r.GetLookupIDs(nil)),
	}
}

// listDifference returns the validators that r manages and other does not.
func (r *Registry) listDifference(other *Registry) []duty.Validator {
	var difference []duty.Validator
	for position := range r.findPositionsNotIn(other.members) {
		difference = append(difference, r.getMemberValidator(position))
	}
	for _, entry := range r.unconfirmed {
		if _, found := findEntry(other.unconfirmed, entry.validatorName); !found {
			difference = append(difference, r.getEntryValidator(entry))
		}
	}
	return difference
}

func (r *Registry) getEntryValidator(entry listEntry) duty.Validator {
	return duty.Validator{Index: entry.index, PublicKey: entry.publicKey, Cluster: r.clusterNames.getID(entry.cluster)}
}

func (r *Registry) getMemberValidator(position int) duty.Validator {
	return duty.Validator{Index: r.indices[position], Cluster: r.clusterNames.getID(r.clusters[position])}
}
