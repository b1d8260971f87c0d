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
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

var testClusters = []string{"a", "b", "c", "d", "e"}

// drawClusters returns a successor of registry with random validators in random clusters, and each one's cluster.
func drawClusters(t *rapid.T, registry *dutyset.Registry) (*dutyset.Registry, map[duty.ValidatorIndex]string) {
	clusters := map[duty.ValidatorIndex]string{}
	var validators []duty.Validator
	var rows []dutyset.LookupRow
	for _, index := range slices.Compact(slices.Sorted(slices.Values(drawIndices(t)))) {
		clusters[index] = rapid.SampledFrom(testClusters).Draw(t, "cluster")
		validators, rows = append(validators, duty.Validator{Index: index, Cluster: clusters[index]}), append(rows,
			newActiveRow(index))
	}
	registry, err := registry.ReplaceValidators(context.Background(), validators)
	if err != nil {
		t.Fatal(err)
	}
	return dutysettest.ApplyLookup(registry, rows), clusters
}

func TestClusterAnswersDependOnlyOnTheClustersValidators(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		registry, clusters := drawClusters(t, newRegistry(t))
		definitions := map[duty.ValidatorIndex]duty.Definition{}
		var response []duty.Definition
		for _, index := range registry.GetIndices() {
			if slot := duty.Slot(rapid.IntRange(4, 8).Draw(t, "slot")); slot < 8 { // The response omits the others.
				definitions[index] = newAttestation(index, slot)
				response = append(response, definitions[index])
			}
		}
		set, err := buildSet(registry, dutyset.AttesterEndpoint, response...)
		if err != nil {
			t.Fatal(err)
		}
		for range 4 {
			for _, cluster := range testClusters {
				key, isCovered, expected := record.NewClusterKey(cluster), true, map[duty.Slot][]duty.Definition{}
				for _, index := range registry.GetIndices() {
					if definition, found := definitions[index]; clusters[index] == cluster {
						isCovered, expected[definition.Slot] = isCovered && found, append(expected[definition.Slot], definition)
					}
				}
				if set.CoversCluster(registry, key) != isCovered {
					t.Fatalf("CoversCluster(%s) = %t", cluster, !isCovered)
				}
				for slot := duty.Slot(4); slot < 8; slot++ {
					actual := slices.Collect(duty.NewDefinitionList(set.GetClusterView(registry, slot, key)).Values())
					if !reflect.DeepEqual(actual, expected[slot]) {
						t.Fatalf("cluster %s has %+v in slot %d, expected %+v", cluster, actual, slot, expected[slot])
					}
				}
			}
			registry, clusters = drawClusters(t, registry)
		}
	})
}

func TestRemovalDoesNotMakeQueriesCopyRows(t *testing.T) {
	registry := confirmIndices(t, newRegistry(t), 1, 2, 3)
	set, err := buildSet(registry, dutyset.AttesterEndpoint, newAttestation(1, 4), newAttestation(2, 4),
		newAttestation(3, 4))
	require.NoError(t, err)
	registry = confirmIndices(t, registry, 1, 3)
	allocationCount := testing.AllocsPerRun(100, func() {
		if !set.CoversRegistry(registry) || !set.CoversCluster(registry, 0) || set.GetView(registry, 4).Len() != 2 {
			t.Fatal("the set does not have the duties of validators 1 and 3")
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func TestAddedValidatorMakesOnlyItsClustersLookupPending(t *testing.T) {
	validators := []duty.Validator{{Index: 1, Cluster: "confirmed"}, {Index: 2, Cluster: "unknown"}}
	registry := dutysettest.ApplyLookup(newRegistry(t, validators...), []dutyset.LookupRow{newActiveRow(1)})
	if unchanged, err := registry.ReplaceValidators(context.Background(), validators); unchanged != registry {
		t.Errorf("an unchanged list yields another registry, and error %v", err)
	}
	validators = append(validators, duty.Validator{Index: 3, Cluster: "added"})
	registry, err := registry.ReplaceValidators(context.Background(), validators)
	require.NoError(t, err)
	for _, validator := range validators {
		hasUnconfirmed, isPending := registry.GetClusterLookupState(record.NewClusterKey(validator.Cluster))
		if hasUnconfirmed != (validator.Index > 1) || isPending != (validator.Index == 3) ||
			registry.IsValidatorLookupPending(validator) != isPending {
			t.Errorf("cluster %s: hasUnconfirmed = %t, isLookupPending = %t", validator.Cluster, hasUnconfirmed, isPending)
		}
	}
}
