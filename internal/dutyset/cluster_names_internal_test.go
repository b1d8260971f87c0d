package dutyset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/internal/record"
)

// rapid prefers small integers, so the keys are far from the uniform ones that findRank expects.
func TestFindRankEqualsBinarySearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		generator := rapid.Map(rapid.Uint64(), func(value uint64) record.ClusterKey { return record.ClusterKey(value) })
		count, mask := rapid.IntRange(0, 2000).Draw(t, "count"), generator.Draw(t, "mask")<<56
		keys := rapid.SliceOfN(generator, count, count).Draw(t, "keys")
		for index := range keys {
			keys[index] ^= mask
		}
		names := clusterNames{keys: slices.Compact(slices.Sorted(slices.Values(keys)))}
		for _, listed := range append(keys, 0) {
			for _, key := range []record.ClusterKey{listed, listed - 1, ^listed} {
				expectedRank, isExpected := slices.BinarySearch(names.keys, key)
				if rank, found := names.findRank(key); rank != expectedRank || found != isExpected {
					t.Fatalf("key %d has rank %d and found %t, expected %d and %t", key, rank, found, expectedRank, isExpected)
				}
			}
		}
	})
}
