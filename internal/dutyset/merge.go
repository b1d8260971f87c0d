package dutyset

import (
	"context"
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
)

// Merge returns a set of all confirmed validators of registry. addition has the duties of ListUncovered(registry)
// under the same dependent root, and s has those of the others. It takes time per row, so call it outside the actor.
// It fails only if ctx is cancelled.
func (s *Set) Merge(ctx context.Context, addition *Set, registry *Registry) (*Set, error) {
	merged := &Set{
		Epoch: s.Epoch, DependentRoot: s.DependentRoot, endpoint: s.endpoint, firstSlot: s.firstSlot,
		members: registry.members,
	}
	merged.slots, merged.syncIndices = make([]View, len(s.slots)), maps.Clone(s.syncIndices)
	clear(merged.syncIndices)
	merged.unconfirmed = addition.unconfirmed
	merged.proposers = addition.proposers
	for _, source := range [...]*Set{s, addition} {
		// findPosition returns the merged position of a validator that source decides.
		findPosition := func(from int, index duty.ValidatorIndex) (position int, isFromSource bool) {
			position = registry.seekIndex(from, index)
			_, isAdded := slices.BinarySearch(addition.members.indices, index)
			return position, position < len(registry.indices) && registry.indices[position] == index &&
				isAdded == (source == addition)
		}
		for _, index := range source.omitted {
			if _, isFromSource := findPosition(0, index); isFromSource {
				merged.omitted = append(merged.omitted, index)
			}
		}
		for offset := range source.slots {
			view, position, isFromSource := &merged.slots[offset], 0, false
			view.set, view.slot = merged, s.slots[offset].slot
			view.rows = slices.Grow(view.rows, len(source.slots[offset].rows)+len(addition.slots[offset].rows))
			for rowIndex, r := range source.slots[offset].rows {
				if err := pacing.YieldAt(ctx, rowIndex); err != nil {
					return nil, err
				}
				if position, isFromSource = findPosition(position, source.members.indices[r.position]); !isFromSource {
					continue
				}
				if s.endpoint == SyncEndpoint {
					merged.syncIndices[uint32(position)] = source.syncIndices[r.position]
				}
				r.position = uint32(position)
				view.rows = append(view.rows, r)
			}
		}
	}
	for position := range registry.findPositionsNotIn(s.members) {
		if _, isAdded := slices.BinarySearch(addition.members.indices, registry.indices[position]); !isAdded {
			merged.omitted = append(merged.omitted, registry.indices[position]) // It waits for its activation.
		}
	}
	slices.Sort(merged.omitted)
	merged.sortRows()
	return merged, nil
}
