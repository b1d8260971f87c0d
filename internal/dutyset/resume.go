package dutyset

import (
	"context"
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// The methods in this file support requests that name only some validators, or that resume after a failure.

// SelectValidators returns a registry of those of indices that r has confirmed. It serves only to build a set, which
// then covers only them.
func (r *Registry) SelectValidators(indices []duty.ValidatorIndex) *Registry {
	names := make([]nameKinds, len(r.indices))
	for _, index := range indices {
		if position, found := slices.BinarySearch(r.indices, index); found {
			names[position] = r.listedNames[position]
		}
	}
	selection := &Registry{token: new(byte)}
	_ = selection.copyMembers(context.Background(), r, names, r.clusters) // Only a cancellation fails it.
	return selection
}

// MayBeActiveBetween reports whether the validator is managed, and either is active in any epoch from firstEpoch to
// lastEpoch or had no activation epoch at its lookup.
func (r *Registry) MayBeActiveBetween(index duty.ValidatorIndex, firstEpoch, lastEpoch duty.Epoch) bool {
	position, found := slices.BinarySearch(r.indices, index)
	if !found {
		return false
	}
	l := r.lifetimes[position]
	return (l.activationEpoch <= lastEpoch || l.activationEpoch == duty.FarFutureEpoch) && firstEpoch < l.exitEpoch
}

// ExcludeValidators records that the request leaves out these validators. The set covers one of them only while the
// registry does not show it active.
func (b *Builder) ExcludeValidators(indices []duty.ValidatorIndex) {
	b.set.omitted = append(b.set.omitted, indices...)
}

// Clone returns an independent builder with the same rows.
func (b *Builder) Clone() *Builder {
	clone, set := *b, b.set.ReplaceDependentRoot(b.set.DependentRoot)
	clone.set, clone.hasProposer = set, slices.Clone(b.hasProposer)
	set.omitted, set.slots, set.syncIndices = slices.Clone(
		set.omitted,
	), slices.Clone(
		set.slots,
	), maps.Clone(
		set.syncIndices,
	)
	for offset := range set.slots {
		view := &set.slots[offset]
		view.set, view.rows = set, slices.Clone(view.rows)
	}
	return &clone
}

// Clone returns an independent builder with the same rows.
func (b *LookupBuilder) Clone() *LookupBuilder {
	clone, next := *b, *b.next
	clone.next, clone.isConfirmed = &next, slices.Clone(b.isConfirmed)
	next.conflicts, next.lifetimes = maps.Clone(next.conflicts), slices.Clone(next.lifetimes)
	if b.added != nil {
		clone.added = newAddedRegistry(len(b.previous.unconfirmed))
		for position, cluster := range b.added.clusters {
			clone.added.appendRow(b.added.getRow(position), cluster, b.added.listedNames[position])
		}
	}
	return &clone
}
