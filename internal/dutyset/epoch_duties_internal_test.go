package dutyset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
)

func TestSearchBatchFindsEachPresentIndex(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indices := rapid.Map(rapid.OneOf(rapid.Uint64Max(100), rapid.Uint64()), func(value uint64) duty.ValidatorIndex {
			return duty.ValidatorIndex(value)
		})
		sorted := slices.Compact(slices.Sorted(slices.Values(rapid.SliceOfN(indices, 1, 100).Draw(t, "members"))))
		batch := rapid.SliceOfN(indices, 0, BatchLength).Draw(t, "batch")
		var positions [BatchLength]int
		(&members{indices: sorted}).searchBatch(batch, &positions)
		for number, index := range batch {
			if (sorted[positions[number]] == index) != slices.Contains(sorted, index) {
				t.Fatalf("index %d has position %d in %v", index, positions[number], sorted)
			}
		}
	})
}
