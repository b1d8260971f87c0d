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
	"bifrost.internal/dutyd/internal/record"
)

// The methods in this file modify a registry, and run only before it is published.

// copyColumns replaces the shared members with a copy that has capacity for extraCount more validators.
func (r *Registry) copyColumns(extraCount int) {
	r.lifetimes = copyColumn(r.lifetimes, extraCount)
	r.members = &members{indices: copyColumn(r.indices, extraCount), publicKeys: copyColumn(r.publicKeys, extraCount), clusters: copyColumn(r.clusters, extraCount)}
}

func copyColumn[T any](column []T, extraCount int) []T {
	return append(make([]T, 0, len(column)+extraCount), column...)
}

func (r *Registry) appendRow(row LookupRow, cluster record.ClusterKey) {
	r.indices, r.publicKeys, r.clusters = append(r.indices, row.Index), append(r.publicKeys, row.PublicKey), append(r.clusters, cluster)
	r.lifetimes = append(r.lifetimes, lifetime{row.ActivationEpoch, row.ExitEpoch})
}

// keepMembers sets the confirmed validators to those of previous with isKept, in clusters. Both slices are parallel
// to the columns of previous, whose members are shared if nothing changes.
func (r *Registry) keepMembers(previous *Registry, isKept []bool, clusters []record.ClusterKey) {
	if !slices.Contains(isKept, false) && slices.Equal(clusters, previous.clusters) {
		r.members, r.lifetimes = previous.members, previous.lifetimes
		return
	}
	newPositions := make([]uint32, len(isKept))
	keptCount := 0
	for position := range isKept {
		if newPositions[position] = uint32(keptCount); isKept[position] {
			keptCount++
		}
	}
	r.members = &members{}
	r.copyColumns(keptCount)
	for position, lifetime := range previous.lifetimes {
		if isKept[position] {
			r.appendRow(LookupRow{previous.indices[position], previous.publicKeys[position], lifetime.activationEpoch, lifetime.exitEpoch}, clusters[position])
		}
	}
	r.positionsByKey = make([]uint32, 0, keptCount)
	for _, position := range previous.positionsByKey {
		if isKept[position] {
			r.positionsByKey = append(r.positionsByKey, newPositions[position])
		}
	}
}

func (r *Registry) countUnscheduled() {
	for _, lifetime := range r.lifetimes {
		if lifetime.activationEpoch == duty.FarFutureEpoch {
			r.unscheduledCount++
		}
	}
}

// sortColumns sorts the columns by index and builds positionsByKey. Indices and public keys must be unique.
func (r *Registry) sortColumns(ctx context.Context) error {
	order := make([]sortEntry, len(r.indices))
	for position, index := range r.indices {
		order[position] = sortEntry{uint32(min(index, math.MaxUint32)), uint32(position)}
	}
	if err := r.sortUnique(ctx, order, func(a, b uint32) int { return cmp.Compare(r.indices[a], r.indices[b]) }); err != nil {
		return err
	}
	if err := applyOrder(ctx, order, r.swapRows); err != nil {
		return err
	}
	for position := range r.publicKeys {
		order[position] = sortEntry{binary.BigEndian.Uint32(r.publicKeys[position][:]), uint32(position)}
	}
	if err := r.sortUnique(ctx, order, func(a, b uint32) int { return bytes.Compare(r.publicKeys[a][:], r.publicKeys[b][:]) }); err != nil {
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
			err = fmt.Errorf("validator %d with public key %s conflicts with validator %d with public key %s",
				m.indices[a.position], m.publicKeys[a.position], m.indices[b.position], m.publicKeys[b.position])
		}
	}
	return err
}

func (r *Registry) swapRows(a, b uint32) {
	r.indices[a], r.indices[b] = r.indices[b], r.indices[a]
	r.publicKeys[a], r.publicKeys[b] = r.publicKeys[b], r.publicKeys[a]
	r.clusters[a], r.clusters[b] = r.clusters[b], r.clusters[a]
	r.lifetimes[a], r.lifetimes[b] = r.lifetimes[b], r.lifetimes[a]
}
