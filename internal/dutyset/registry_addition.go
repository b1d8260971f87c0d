package dutyset

import (
	"context"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// AddValidators returns what ReplaceValidators does for ListEntries followed by added. Unless r already has one of
// those, it shares the columns of r, and copies only the cluster IDs.
func (r *Registry) AddValidators(ctx context.Context, added []duty.Validator) (*Registry, error) {
	if len(added) == 0 || r.GetValidatorCount()+len(added) > MaxValidatorCount || slices.ContainsFunc(added, r.HasName) {
		return r.ReplaceValidators(ctx, append(slices.Collect(r.ListEntries), added...))
	}
	addition, err := NewRegistry(added)
	if err != nil {
		return nil, err
	}
	next := &Registry{
		members: r.members, lifetimes: r.lifetimes, listedNames: r.listedNames, notFound: r.notFound,
		conflicts: r.conflicts, unconfirmed: slices.Concat(r.unconfirmed, addition.unconfirmed),
		clusterNames: r.clusterNames.mergeNames(&addition.clusterNames),
	}
	if err := next.sortUnconfirmed(ctx); err != nil {
		return nil, err
	}
	next.computeSummary()
	return next, nil
}

// mergeNames returns the clusters of n and of other.
func (n *clusterNames) mergeNames(other *clusterNames) (merged clusterNames) {
	count := len(n.keys) + len(other.keys)
	merged.keys, merged.ends = slices.Grow(merged.keys, count), slices.Grow(merged.ends, count)
	var text strings.Builder
	text.Grow(len(n.text) + len(other.text))
	appendName := func(source *clusterNames, rank int) {
		if last := len(merged.keys) - 1; last < 0 || merged.keys[last] != source.keys[rank] {
			text.WriteString(source.getIDAt(rank))
			merged.keys, merged.ends = append(merged.keys, source.keys[rank]), append(merged.ends, uint32(text.Len()))
		}
	}
	otherRank := 0
	for rank, key := range n.keys {
		for ; otherRank < len(other.keys) && other.keys[otherRank] < key; otherRank++ {
			appendName(other, otherRank)
		}
		appendName(n, rank)
	}
	for ; otherRank < len(other.keys); otherRank++ {
		appendName(other, otherRank)
	}
	merged.text = text.String()
	return merged
}
