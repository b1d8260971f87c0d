package dutyset_test

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
)

// buildResponseSet returns the set of epoch 1 that a request for registry yields. slotMasks has a bit per slot with a
// duty.
func buildResponseSet(t reporter, registry *dutyset.Registry, endpoint dutyset.Endpoint, slotMasks []int) *dutyset.Set {
	builder := dutyset.NewBuilder(testSpec, registry, endpoint, 1)
	for _, index := range registry.GetIndices() {
		for offset := range duty.Slot(testSpec.SlotsPerEpoch) {
			if slotMasks[index]>>offset&1 == 0 {
				continue
			}
			if err := builder.AddDuty(&duty.Definition{
				PublicKey: getPublicKey(index), ValidatorIndex: index, Slot: testSpec.FirstSlot(1) + offset, CommitteesAtSlot: 1,
				CommitteeLength: 64, ValidatorCommitteeIndex: uint64(index),
				SyncCommitteeIndices: []duty.SyncCommitteeIndex{duty.SyncCommitteeIndex(index)},
			}); err != nil {
				t.Fatal(err)
			}
			if endpoint != dutyset.PTCEndpoint {
				break
			}
		}
	}
	set, err := builder.BuildSet(duty.Root{1})
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestMergeEqualsARequestForTheWholeList(t *testing.T) {
	const indexCount = 24
	rapid.Check(t, func(t *rapid.T) {
		endpoint := rapid.SampledFrom([]dutyset.Endpoint{
			dutyset.AttesterEndpoint, dutyset.SyncEndpoint, dutyset.PTCEndpoint,
		}).Draw(t, "endpoint")
		slotMasks := rapid.SliceOfN(rapid.IntRange(0, 15), indexCount, indexCount).Draw(t, "slotMasks")
		lists := rapid.SliceOfDistinct(rapid.Map(rapid.IntRange(0, indexCount-1), func(i int) duty.ValidatorIndex {
			return duty.ValidatorIndex(i)
		}), rapid.ID)
		registry := confirmIndices(t, newRegistry(t), lists.Draw(t, "first list")...)
		merged := buildResponseSet(t, registry, endpoint, slotMasks)
		for range 2 {
			registry = confirmIndices(t, registry, lists.Draw(t, "next list")...)
			uncovered := merged.ListUncovered(registry)
			for _, index := range uncovered { // An attestation that the last response omitted can be in the next one.
				slotMasks[index] = rapid.IntRange(0, 15).Draw(t, "slotMask")
			}
			merged = mergeSets(merged, buildResponseSet(t, registry.SelectValidators(uncovered), endpoint, slotMasks), registry)

			expected := buildResponseSet(t, registry, endpoint, slotMasks)
			if merged.GetDutyCount() != expected.GetDutyCount() || merged.DependentRoot != expected.DependentRoot ||
				merged.Epoch != expected.Epoch ||
				!slices.Equal(merged.ListUncovered(registry), expected.ListUncovered(registry)) {
				t.Fatalf("the merged set has %d duties and lacks %v, expected %d and %v",
					merged.GetDutyCount(), merged.ListUncovered(registry), expected.GetDutyCount(), expected.ListUncovered(registry))
			}
			for slot := testSpec.FirstSlot(1); slot < testSpec.FirstSlot(2); slot++ {
				rows, expectedRows := merged.GetView(registry, slot).BuildRows(registry), expected.GetView(registry,
					slot).BuildRows(registry)
				if !reflect.DeepEqual(rows, expectedRows) {
					t.Fatalf("slot %d has the rows %+v, expected %+v", slot, rows, expectedRows)
				}
			}
		}
	})
}

func TestMergedSetDoesNotCoverAValidatorThatIsActivatedEarlierThanItsLookupShowed(t *testing.T) {
	slotMasks, index := []int{1, 1, 1}, duty.ValidatorIndex(2)
	first := confirmIndices(t, newRegistry(t), 0)
	listed, err := first.ReplaceValidators(context.Background(), []duty.Validator{{Index: 0}, {Index: 1}, {Index: index}})
	if err != nil {
		t.Fatal(err)
	}
	pendingRow := newActiveRow(index)
	pendingRow.ActivationEpoch = duty.FarFutureEpoch
	registry := dutysettest.ApplyLookup(listed, []dutyset.LookupRow{newActiveRow(1), pendingRow})
	base := buildResponseSet(t, first, dutyset.AttesterEndpoint, slotMasks)
	merged := mergeSets(base, buildResponseSet(t, registry.SelectValidators(base.ListUncovered(registry)),
		dutyset.AttesterEndpoint, slotMasks), registry)
	activated := dutysettest.ApplyLookup(registry, []dutyset.LookupRow{newActiveRow(index)})
	if !merged.CoversRegistry(registry) || merged.CoversValidator(activated, index) {
		t.Fatalf("the merged set lacks %v, and %v after the activation, expected none and %d",
			merged.ListUncovered(registry), merged.ListUncovered(activated), index)
	}
}

func mergeSets(base, addition *dutyset.Set, registry *dutyset.Registry) *dutyset.Set {
	merged, _ := base.Merge(context.Background(), addition, registry) // Only a cancellation fails it.
	return merged
}
