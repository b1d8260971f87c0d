package dutyset_test

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/test/require"
)

// The comparison is by reflection, so it fails for a new field of Registry that is set here and not stored.
func TestStoredRegistryEqualsTheOriginal(t *testing.T) {
	validators := []duty.Validator{{Index: 1, Cluster: "a"}, {PublicKey: getPublicKey(2), Cluster: "bb"},
		{Index: 2, Cluster: "c"},
		{PublicKey: getPublicKey(3)}, {Index: 4}, {PublicKey: getPublicKey(5), Cluster: "a"}}
	unscheduled := newActiveRow(3)
	unscheduled.ActivationEpoch = duty.FarFutureEpoch
	registry := dutysettest.ApplyLookup(newRegistry(t, validators...),
		[]dutyset.LookupRow{newActiveRow(1), newActiveRow(2), unscheduled})
	registry, err := registry.ReplaceValidators(context.Background(), append(validators, duty.Validator{Index: 6}))
	require.NoError(t, err)
	var file bytes.Buffer
	stream := &codec.Stream{Writer: &file, Reader: &file}
	dutyset.WriteRegistry(stream, registry)
	if loaded := dutyset.ReadRegistry(stream); stream.Err != nil || !reflect.DeepEqual(loaded, registry) {
		t.Fatalf("ReadRegistry = %+v, %v; expected %+v", loaded, stream.Err, registry)
	}
}

func TestStoredSetHasTheDutiesOfTheListedValidators(t *testing.T) {
	covered := []duty.ValidatorIndex{1, 2, 3, 4, 5}
	registry := confirmIndices(t, newRegistry(t), covered...)
	for endpoint := range dutyset.EndpointCount {
		builder := dutyset.NewBuilder(testSpec, registry, endpoint, 1)
		for _, index := range covered[:4] {
			require.NoError(t, builder.AddDuty(&duty.Definition{ValidatorIndex: index, PublicKey: getPublicKey(index),
				Slot: duty.Slot(3 + index), CommitteeIndex: uint64(index),
				CommitteesAtSlot: 64, CommitteeLength: 65535, ValidatorCommitteeIndex: 900,
				SyncCommitteeIndices: []duty.SyncCommitteeIndex{511, duty.SyncCommitteeIndex(index)}}))
		}
		set, err := builder.BuildSet(duty.Root{1})
		require.NoError(t, err)
		for _, listed := range [][]duty.ValidatorIndex{covered, {2, 4}, {0, 1, 3, 5, 9}, nil} {
			later := confirmIndices(t, registry, listed...)
			loaded, dropped, err := dutyset.DecodeSet(set.Encode(), later)
			require.NoError(t, err)
			describeSet := func(s *dutyset.Set) []any {
				values := []any{s.Epoch, s.DependentRoot, append([]duty.ValidatorIndex(nil), s.ListUncovered(later)...)}
				for slot := duty.Slot(4); slot < 8; slot++ {
					values = append(values, slices.Collect(duty.NewDefinitionList(s.GetView(later, slot)).Values()))
				}
				return values
			}
			expectedDropped := slices.DeleteFunc(slices.Clone(covered), func(index duty.ValidatorIndex) bool {
				return slices.Contains(listed, index)
			})
			actual, expected := describeSet(loaded), describeSet(set)
			if !reflect.DeepEqual(actual, expected) || !slices.Equal(dropped, expectedDropped) {
				t.Errorf("%s set with list %v = %v without %v, expected %v", endpoint, listed, actual, dropped, expected)
			}
		}
	}
}
