package dutyset

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

func TestSortEntriesMatchesAComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 1, 2, 5000} {
		for _, prefixMask := range []uint32{0, 0x81818181, 0xffffffff} {
			values, order := make([]uint64, count), make([]sortEntry, count)
			for position := range values {
				prefix := random.Uint32() & prefixMask
				values[position], order[position] = uint64(prefix)<<32|uint64(random.Uint32()), sortEntry{prefix, uint32(position)}
			}
			require.NoError(t,
				sortEntries(t.Context(), order, func(a, b uint32) int { return cmp.Compare(values[a], values[b]) }))
			require.NoError(t, applyOrder(t.Context(), order, func(a, b uint32) { values[a], values[b] = values[b], values[a] }))
			if !slices.IsSorted(values) {
				t.Errorf("%d values with prefix mask %#x are not sorted", count, prefixMask)
			}
		}
	}
}
