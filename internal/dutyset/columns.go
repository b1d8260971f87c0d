package dutyset

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
)

// The methods in this file modify a registry, and run only before it is published.

// allocateColumns sets the confirmed validators to none, with capacity for count in each column but the public keys.
func (r *Registry) allocateColumns(count int) {
	r.lifetimes, r.listedNames = make([]lifetime, 0, count), make([]nameKinds, 0, count)
	r.members = &members{indices: make([]duty.ValidatorIndex, 0, count), clusters: make([]record.ClusterKey, 0, count)}
}

// newAddedRegistry returns a registry for count calls of appendRow.
func newAddedRegistry(count int) *Registry {
	added := &Registry{}
	added.allocateColumns(count)
	added.publicKeys.first = make([]duty.PublicKey, 0, count)
	return added
}

func (r *Registry) appendRow(row LookupRow, cluster record.ClusterKey, names nameKinds) {
	r.publicKeys.Append(row.PublicKey)
	r.appendMember(row.Index, lifetime{row.ActivationEpoch, row.ExitEpoch}, cluster, names)
}

// appendMember appends to each column but the public keys.
func (r *Registry) appendMember(index duty.ValidatorIndex, l lifetime, cluster record.ClusterKey, names nameKinds) {
	r.indices, r.clusters = append(r.indices, index), append(r.clusters, cluster)
	r.lifetimes, r.listedNames = append(r.lifetimes, l), append(r.listedNames, names)
}

// copyMembers sets the confirmed validators to those of previous that have names, in clusters. Both slices are parallel
// to the columns of previous, whose members are shared if nothing changes.
func (r *Registry) copyMembers(
	ctx context.Context, previous *Registry, names []nameKinds, clusters []record.ClusterKey,
) error {
	if !slices.Contains(names, 0) && slices.Equal(clusters, previous.clusters) {
		r.members, r.lifetimes, r.listedNames = previous.members, previous.lifetimes, names
		return nil
	}
	newPositions := make([]uint32, len(names))
	retainedCount := 0
	for position := range names {
		newPositions[position] = uint32(retainedCount)
		if names[position] != 0 {
			retainedCount++
		}
	}
	r.allocateColumns(retainedCount)
	var keys keyColumnBuilder
	err := pacing.ForEach(ctx, len(names), func(position int) {
		if names[position] != 0 {
			r.appendMember(previous.indices[position], previous.lifetimes[position], clusters[position], names[position])
			keys.addKey(&previous.publicKeys, position)
		}
	})
	if err != nil {
		return err
	}
	r.publicKeys = keys.buildColumn(&previous.publicKeys)
	r.positionsByKey = make([]uint32, 0, retainedCount)
	return pacing.ForEach(ctx, len(previous.positionsByKey), func(rank int) {
		if position := previous.positionsByKey[rank]; names[position] != 0 {
			r.positionsByKey = append(r.positionsByKey, newPositions[position])
		}
	})
}

// mergeMembers adds the confirmed validators of added, whose columns are sorted and have none of r's indices.
// Beyond one copy of the narrow columns, its cost follows the number of added validators.
func (r *Registry) mergeMembers(ctx context.Context, added *Registry) error {
	if len(r.indices) == 0 {
		r.members, r.lifetimes, r.listedNames = added.members, added.lifetimes, added.listedNames
		return nil
	}
	sources := [...]*Registry{{members: r.members, lifetimes: r.lifetimes, listedNames: r.listedNames}, added}
	// newPositions[n][p] is the merged position of position p of sources[n].
	newPositions := [...][]uint32{make([]uint32, 0, len(r.indices)), make([]uint32, 0, len(added.indices))}
	count := len(r.indices) + len(added.indices)
	var keys keyColumnBuilder
	for r.allocateColumns(count); len(r.indices) < count; {
		if err := pacing.YieldAt(ctx, len(r.indices)); err != nil {
			return err
		}
		first, second, next := len(newPositions[0]), len(newPositions[1]), 0
		if first == len(sources[0].indices) ||
			second < len(added.indices) && added.indices[second] < sources[0].indices[first] {
			next = 1
		}
		source, position := sources[next], len(newPositions[next])
		newPositions[next] = append(newPositions[next], uint32(len(r.indices)))
		r.appendMember(source.indices[position], source.lifetimes[position], source.clusters[position],
			source.listedNames[position])
		keys.addKey(&source.publicKeys, position)
	}
	r.publicKeys = keys.buildColumn(&sources[0].publicKeys, &added.publicKeys)
	r.positionsByKey = make([]uint32, 0, count)
	retained, retainedRank := sources[0].members, 0
	appendRetained := func(endRank int) {
		for ; retainedRank < endRank; retainedRank++ {
			r.positionsByKey = append(r.positionsByKey, newPositions[0][retained.positionsByKey[retainedRank]])
		}
	}
	for addedRank, position := range added.positionsByKey {
		if err := pacing.YieldAt(ctx, addedRank); err != nil {
			return err
		}
		rank, found := retained.findKeyRank(added.publicKeys.first[position])
		if found {
			return fmt.Errorf("%w: %w",
				r.newConflictError(newPositions[0][retained.positionsByKey[rank]], newPositions[1][position]), ErrKeyMismatch)
		}
		appendRetained(rank)
		r.positionsByKey = append(r.positionsByKey, newPositions[1][position])
	}
	appendRetained(len(retained.positionsByKey))
	return nil
}

func (r *Registry) getRow(position int) LookupRow {
	return LookupRow{
		r.indices[position], *r.publicKeys.At(position), r.lifetimes[position].activationEpoch,
		r.lifetimes[position].exitEpoch,
	}
}

// computeSummary sets the fields that follow from lifetimes, unconfirmed and notFound.
func (r *Registry) computeSummary() {
	r.token = new(byte)
	r.unscheduledCount, r.isLookupPending, r.unconfirmedClusters = 0, false, map[record.ClusterKey]bool{}
	for _, lifetime := range r.lifetimes {
		if lifetime.activationEpoch == duty.FarFutureEpoch {
			r.unscheduledCount++
		}
	}
	for position := range r.unconfirmed {
		entry := &r.unconfirmed[position]
		_, wasLookedUp := findEntry(r.notFound, entry.validatorName)
		r.unconfirmedClusters[entry.cluster] = r.unconfirmedClusters[entry.cluster] || !wasLookedUp
		r.isLookupPending = r.isLookupPending || !wasLookedUp
	}
}

// sortColumns sorts the columns by index and builds positionsByKey. Indices and public keys must be unique.
func (r *Registry) sortColumns(ctx context.Context) error {
	order := make([]sortEntry, len(r.indices))
	for position, index := range r.indices {
		order[position] = sortEntry{uint32(min(index, math.MaxUint32)), uint32(position)}
	}
	if err := r.sortUnique(ctx, order, func(a, b uint32) int {
		return cmp.Compare(r.indices[a], r.indices[b])
	}); err != nil {
		return err
	}
	if err := applyOrder(ctx, order, r.swapRows); err != nil {
		return err
	}
	keys := r.publicKeys.first
	for position := range keys {
		order[position] = sortEntry{binary.BigEndian.Uint32(keys[position][:]), uint32(position)}
	}
	err := r.sortUnique(ctx, order, func(a, b uint32) int { return bytes.Compare(keys[a][:], keys[b][:]) })
	if err != nil {
		return err
	}
	r.positionsByKey = make([]uint32, len(order))
	for rank, entry := range order {
		r.positionsByKey[rank] = entry.position
	}
	return nil
}

// sortUnique sorts order by prefix, then by comparePositions. It fails if two validators compare equal.
func (m *members) sortUnique(ctx context.Context, order []sortEntry, comparePositions func(a, b uint32) int) error {
	err := sortEntries(ctx, order, comparePositions)
	for rank := 1; rank < len(order) && err == nil; rank++ {
		if a, b := order[rank-1], order[rank]; a.prefix == b.prefix && comparePositions(a.position, b.position) == 0 {
			err = m.newConflictError(a.position, b.position)
		}
	}
	return err
}

func (m *members) newConflictError(a, b uint32) error {
	return fmt.Errorf("validator %d with public key %s conflicts with validator %d with public key %s",
		m.indices[a], m.publicKeys.At(int(a)), m.indices[b], m.publicKeys.At(int(b)))
}

func (r *Registry) swapRows(a, b uint32) {
	r.indices[a], r.indices[b] = r.indices[b], r.indices[a]
	keys := r.publicKeys.first
	keys[a], keys[b] = keys[b], keys[a]
	r.clusters[a], r.clusters[b] = r.clusters[b], r.clusters[a]
	r.lifetimes[a], r.lifetimes[b] = r.lifetimes[b], r.lifetimes[a]
	r.listedNames[a], r.listedNames[b] = r.listedNames[b], r.listedNames[a]
}
