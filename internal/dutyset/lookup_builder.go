package dutyset

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
)

var errNotRequested = errors.New("was not requested")

// LookupRow is one validator in the response to a lookup.
type LookupRow struct {
	Index                      duty.ValidatorIndex
	PublicKey                  duty.PublicKey
	ActivationEpoch, ExitEpoch duty.Epoch
}

// LookupBuilder validates the rows of one lookup as they are decoded, and builds the next registry from them.
type LookupBuilder struct {
	previous *Registry
	// next has the confirmed validators of previous, and added the newly confirmed ones in response order.
	next, added *Registry
	// isConfirmed is parallel to previous.unconfirmed.
	isConfirmed    []bool
	confirmedCount int
	// bucketStarts[n] is the first position in previous.unconfirmed whose bucket is at least n.
	bucketStarts []uint32
	// A bucket is the bucketBits bits of a public key after the sharedBits that all listed keys start with.
	bucketBits, sharedBits int
}

// NewLookupBuilder starts the registry that results from looking up registry.GetLookupIDs.
func NewLookupBuilder(registry *Registry) *LookupBuilder {
	next := &Registry{
		members: registry.members, lifetimes: slices.Clone(registry.lifetimes), listedNames: registry.listedNames,
		clusterNames: registry.clusterNames,
	}
	next.conflicts = maps.Collect(maps.All(registry.conflicts))
	count := len(registry.unconfirmed)
	builder := &LookupBuilder{
		previous: registry, next: next, isConfirmed: make([]bool, count), bucketBits: bits.Len(uint(count / 2)),
	}
	builder.sharedBits = countSharedBits(registry.unconfirmed)
	builder.bucketStarts = make([]uint32, 1<<builder.bucketBits+2)
	for position := range registry.unconfirmed {
		builder.bucketStarts[builder.getBucket(&registry.unconfirmed[position].validatorName)+1]++
	}
	for bucket := range len(builder.bucketStarts) - 1 {
		builder.bucketStarts[bucket+1] += builder.bucketStarts[bucket]
	}
	return builder
}

// countSharedBits returns how many of the first 32 bits are equal in all public keys of the sorted entries.
func countSharedBits(entries []listEntry) int {
	keyCount, _ := findEntry(entries, validatorName{index: 1})
	if keyCount == 0 {
		return 0
	}
	return bits.LeadingZeros32(
		binary.BigEndian.Uint32(entries[0].publicKey[:]) ^ binary.BigEndian.Uint32(entries[keyCount-1].publicKey[:]),
	)
}

// getBucket preserves the listed names' order. Public keys are uniform except for their flag bits, so a bucket
// holds only a few, which saves most cache misses of a binary search. Indices share the last bucket.
func (b *LookupBuilder) getBucket(name *validatorName) uint32 {
	if name.index != 0 {
		return 1 << b.bucketBits
	}
	return binary.BigEndian.Uint32(name.publicKey[:]) << b.sharedBits >> (32 - b.bucketBits)
}

func (b *LookupBuilder) findUnconfirmed(name validatorName) (int, bool) {
	bucket := b.getBucket(&name)
	start, end := b.bucketStarts[bucket], b.bucketStarts[bucket+1]
	offset, found := findEntry(b.previous.unconfirmed[start:end], name)
	return int(start) + offset, found
}

// AddRow validates and adds one row. It ignores a repeated row.
func (b *LookupBuilder) AddRow(row LookupRow) error {
	if row.PublicKey.IsZero() {
		return fmt.Errorf("validator %d: public key is zero", row.Index)
	}
	if position, found := slices.BinarySearch(b.previous.indices, row.Index); found {
		b.next.lifetimes[position] = lifetime{row.ActivationEpoch, row.ExitEpoch}
		return b.previous.checkPublicKey(position, row.PublicKey)
	}
	var cluster record.ClusterKey
	isManaged, newNames := false, nameKinds(0)
	for _, name := range [...]validatorName{{publicKey: row.PublicKey}, {index: row.Index}} {
		position, found := b.findUnconfirmed(name)
		isManaged = isManaged || found
		if found && !b.isConfirmed[position] {
			listedCluster := b.previous.unconfirmed[position].cluster
			// An error here would leave every other validator of the list without duties.
			if newNames != 0 && listedCluster != cluster {
				b.next.conflicts[row.Index] = clusterConflict{cluster, listedCluster}
			}
			b.isConfirmed[position], newNames = true, newNames|name.getKind()
			b.confirmedCount++
			cluster = cmp.Or(cluster, listedCluster)
		}
	}
	if !isManaged {
		return fmt.Errorf("validator %d %w", row.Index, errNotRequested)
	}
	if newNames != 0 {
		if b.added == nil {
			b.added = newAddedRegistry(len(b.previous.unconfirmed))
		}
		b.added.appendRow(row, cluster, newNames)
	}
	return nil
}

// BuildRegistry returns the registry after the last row. Sorting a million validators takes longer than a shutdown
// may, so it stops when ctx is cancelled. The builder must not be used afterwards.
func (b *LookupBuilder) BuildRegistry(ctx context.Context) (*Registry, error) {
	next := b.next
	next.unconfirmed = make([]listEntry, 0, len(b.isConfirmed)-b.confirmedCount)
	for position, isConfirmed := range b.isConfirmed {
		if !isConfirmed {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			next.unconfirmed = append(next.unconfirmed, b.previous.unconfirmed[position])
		}
	}
	if b.added != nil {
		if err := b.added.sortColumns(ctx); err != nil {
			return nil, err
		}
		if err := next.mergeMembers(ctx, b.added); err != nil {
			return nil, err
		}
	}
	next.notFound = next.unconfirmed
	next.computeSummary()
	return next, nil
}

// ApplyStoredLookups confirms the listed validators that rows has. The others still count as never looked up.
func (r *Registry) ApplyStoredLookups(ctx context.Context, rows []LookupRow) (*Registry, error) {
	return r.applyRows(ctx, rows, nil)
}

// applyRows confirms the listed validators that rows has. Of the others, only those in notFound count as looked up.
func (r *Registry) applyRows(ctx context.Context, rows []LookupRow, notFound []listEntry) (*Registry, error) {
	builder := NewLookupBuilder(r)
	for _, row := range rows {
		if err := cmp.Or(ctx.Err(), builder.AddRow(row)); err != nil && !errors.Is(err, errNotRequested) {
			return nil, err
		}
	}
	next, err := builder.BuildRegistry(ctx)
	if err != nil {
		return nil, err
	}
	next.notFound = notFound
	next.computeSummary()
	return next, nil
}

// preparedMerge is the result of MergeLookups for the registry with baseToken. Both inputs are immutable.
type preparedMerge struct {
	baseToken *byte
	merged    *Registry
}

// PrepareMerge computes r.MergeLookups(other) at the priority of ctx, so that the actor's call takes constant time. It
// returns nil after an error.
func (r *Registry) PrepareMerge(ctx context.Context, other *Registry) *Registry {
	merged, err := r.mergeLookups(ctx, other)
	if err == nil {
		other.preparedMerge = &preparedMerge{r.token, merged}
	}
	return merged
}

// MergeLookups confirms the unconfirmed validators of r that other has confirmed. The others keep their lookup state.
func (r *Registry) MergeLookups(other *Registry) (*Registry, error) {
	prepared := other.preparedMerge
	other.preparedMerge = nil
	if prepared != nil && prepared.baseToken == r.token {
		return prepared.merged, nil
	}
	return r.mergeLookups(context.Background(), other)
}

func (r *Registry) mergeLookups(ctx context.Context, other *Registry) (*Registry, error) {
	var rows []LookupRow
	for entry := range pacing.PaceValues(ctx, slices.Values(r.unconfirmed)) {
		if position, found := other.findPosition(entry.validatorName); found {
			rows = append(rows, other.getRow(position))
		}
	}
	return r.applyRows(ctx, rows, r.notFound)
}
