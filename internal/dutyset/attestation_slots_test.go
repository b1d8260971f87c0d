package dutyset_test

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

const maxDrawnIndex = 63

func drawDistinctIndices(t *rapid.T, label string, maxIndex uint64) (indices []duty.ValidatorIndex) {
	for _, index := range rapid.SliceOfDistinct(rapid.Uint64Range(0, maxIndex), rapid.ID).Draw(t, label) {
		indices = append(indices, duty.ValidatorIndex(index))
	}
	return indices
}

func TestSlotsOfValidatorsAreThoseOfTheViews(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		requested := confirmIndices(t, newRegistry(t), drawDistinctIndices(t, "requested", maxDrawnIndex)...)
		slotMasks := rapid.SliceOfN(rapid.IntRange(0, 15), maxDrawnIndex+1, maxDrawnIndex+1).Draw(t, "slotMasks")
		set := buildResponseSet(t, requested, dutyset.AttesterEndpoint, slotMasks)
		listed := confirmIndices(t, requested, drawDistinctIndices(t, "listed", maxDrawnIndex)...)
		queried := slices.Repeat(drawDistinctIndices(t, "queried", 2*maxDrawnIndex), 20)
		expectedSlots, expectedDuties := map[int]duty.Slot{}, []duty.Definition{}
		for slot := testSpec.FirstSlot(1); slot < testSpec.FirstSlot(2); slot++ {
			for position, index := range queried {
				if _, isFound := set.FindDuty(slot, index); isFound {
					expectedSlots[position] = slot
				}
			}
			for view, rowIndex := set.GetView(listed, slot), 0; rowIndex < view.Len(); rowIndex++ {
				expectedDuties = append(expectedDuties, view.At(rowIndex))
			}
		}
		if actual := maps.Collect(set.FindSlots(queried)); !maps.Equal(actual, expectedSlots) {
			t.Fatalf("FindSlots(%v) = %v, expected %v", queried, actual, expectedSlots)
		}
		slices.SortFunc(
			expectedDuties,
			func(a, b duty.Definition) int { return cmp.Compare(a.ValidatorIndex, b.ValidatorIndex) },
		)
		actual := slices.Collect(set.ListAttestations(listed))
		if !slices.EqualFunc(actual, expectedDuties, func(a dutyset.Attestation, d duty.Definition) bool {
			return a.Index == d.ValidatorIndex && a.Slot == d.Slot && a.GetPublicKey() == d.PublicKey
		}) {
			t.Fatalf("ListAttestations yields %v, expected %v", actual, expectedDuties)
		}
	})
}

func TestIndexSetHasExactlyTheAddedIndices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxIndex := rapid.SampledFrom([]uint64{100, 5000, 1<<64 - 1}).Draw(t, "maxIndex")
		added, queried := drawDistinctIndices(t, "added", maxIndex), drawDistinctIndices(t, "queried", maxIndex)
		queried = append(queried, added...)
		var set dutyset.IndexSet
		set.AddIndices(slices.Repeat(added, 2)...)
		expected := slices.DeleteFunc(slices.Clone(queried), func(index duty.ValidatorIndex) bool {
			return !slices.Contains(added, index)
		})
		if actual := set.SelectIndices(queried); !slices.Equal(actual, expected) || set.GetCount() != len(added) {
			t.Fatalf("a set of %d selects %v, expected %d and %v", set.GetCount(), actual, len(added), expected)
		}
	})
}

func TestSortedKeysAreFoundAsSingleOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		registry := confirmIndices(t, newRegistry(t), drawDistinctIndices(t, "listed", maxDrawnIndex)...)
		var keys []duty.PublicKey
		for _, index := range drawDistinctIndices(t, "queried", maxDrawnIndex) {
			keys = append(keys, getPublicKey(index))
		}
		slices.SortFunc(keys, func(a, b duty.PublicKey) int { return bytes.Compare(a[:], b[:]) })
		var expected []duty.ValidatorIndex
		for _, key := range keys {
			if index, isFound := registry.FindIndex(duty.Validator{PublicKey: key}); isFound {
				expected = append(expected, index)
			}
		}
		if actual := registry.FindSortedKeys(keys); !slices.Equal(actual, expected) {
			t.Fatalf("FindSortedKeys = %v, expected %v", actual, expected)
		}
	})
}
