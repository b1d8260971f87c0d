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

// buildSet builds a set of epoch 1.
func buildSet(
	registry *dutyset.Registry, endpoint dutyset.Endpoint, definitions ...duty.Definition,
) (*dutyset.Set, error) {
	builder := dutyset.NewBuilder(testSpec, registry, endpoint, 1)
	for _, definition := range definitions {
		if err := builder.AddDuty(&definition); err != nil {
			return nil, err
		}
	}
	return builder.BuildSet(duty.Root{1})
}

func newDefinition(index duty.ValidatorIndex, slot duty.Slot) duty.Definition {
	return duty.Definition{PublicKey: getPublicKey(index), ValidatorIndex: index, Slot: slot}
}

func newAttestation(index duty.ValidatorIndex, slot duty.Slot) duty.Definition {
	definition := newDefinition(index, slot)
	definition.CommitteeIndex, definition.CommitteesAtSlot = uint64(index)+1, 64
	definition.ValidatorCommitteeIndex, definition.CommitteeLength = uint64(index)+300, 2048
	return definition
}

func TestSetReturnsItsRowsInAnyOrderAndAfterListChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		requested, managed := drawIndices(t), drawIndices(t)
		registry := confirmIndices(t, newRegistry(t), requested...)
		var definitions []duty.Definition
		for index := range duty.ValidatorIndex(modelValidatorCount) {
			definitions = append(definitions, newAttestation(index, duty.Slot(rapid.IntRange(4, 7).Draw(t, "slot"))))
		}
		set, err := buildSet(registry, dutyset.AttesterEndpoint,
			rapid.Permutation(slices.Concat(definitions, definitions[:5])).Draw(t, "rows")...)
		if err != nil {
			t.Fatal(err)
		}
		for _, current := range []*dutyset.Registry{registry, confirmIndices(t, registry, managed...)} {
			expected, coversAll := map[duty.Slot][]duty.Definition{}, true
			for _, index := range current.GetIndices() {
				definition, isRequested := definitions[index], slices.Contains(requested, index)
				actual, found := set.FindDuty(definition.Slot, index)
				if set.CoversValidator(current, index) != isRequested || found != isRequested ||
					found && !reflect.DeepEqual(actual, definition) {
					t.Fatalf("validator %d, requested: %t: FindDuty = %+v, %t", index, isRequested, actual, found)
				}
				if _, found := set.FindDuty(definition.Slot^1, index); found {
					t.Fatalf("validator %d has a duty in slot %d", index, definition.Slot^1)
				}
				if coversAll = coversAll && isRequested; isRequested {
					expected[definition.Slot] = append(expected[definition.Slot], definition)
				}
			}
			if set.CoversRegistry(current) != coversAll {
				t.Fatalf("CoversRegistry = %t", !coversAll)
			}
			for slot := duty.Slot(4); slot < 8; slot++ {
				actual := slices.Collect(duty.NewDefinitionList(set.GetView(current, slot)).Values())
				if !reflect.DeepEqual(actual, expected[slot]) {
					t.Fatalf("slot %d has %+v, expected %+v", slot, actual, expected[slot])
				}
			}
		}
	})
}

func TestInconsistentDutiesAreRejected(t *testing.T) {
	registry := confirmIndices(t, newRegistry(t), 1, 2)
	modifyAttestation := func(modify func(*duty.Definition)) []duty.Definition {
		definition := newAttestation(1, 4)
		modify(&definition)
		return []duty.Definition{definition}
	}
	for expected, definitions := range map[string][]duty.Definition{
		"slot 3 is outside epoch 1":  {newAttestation(1, 3)},
		"slot 8 is outside epoch 1":  {newAttestation(1, 8)},
		"two different attestations": {newAttestation(1, 4), newAttestation(1, 5)},
		"public key is":              modifyAttestation(func(d *duty.Definition) { d.PublicKey = getPublicKey(2) }),
		"committee 64 of 64":         modifyAttestation(func(d *duty.Definition) { d.CommitteeIndex = 64 }),
		"position 2048 of 2048":      modifyAttestation(func(d *duty.Definition) { d.ValidatorCommitteeIndex = 2048 }),
		"of 65536":                   modifyAttestation(func(d *duty.Definition) { d.CommitteeLength = 65536 }),
	} {
		_, err := buildSet(registry, dutyset.AttesterEndpoint, definitions...)
		checkError(t, err, expected)
	}
	_, err := buildSet(registry, dutyset.ProposerEndpoint, newDefinition(8, 4), newDefinition(9, 4))
	checkError(t, err, "slot 4 has more than one proposer")
	_, err = buildSet(registry, dutyset.ProposerEndpoint, newDefinition(1, 5), newDefinition(1, 6), newDefinition(1, 7))
	checkError(t, err, "slot 4 has no proposer")
	_, err = dutyset.NewBuilder(testSpec, registry, dutyset.PTCEndpoint, 1).BuildSet(duty.Root{})
	checkError(t, err, "dependent_root")
}

func TestOmittedAttesterIsUncoveredUntilItsExitIsKnown(t *testing.T) {
	registry := confirmIndices(t, newRegistry(t), 1, 2)
	set, err := buildSet(registry, dutyset.AttesterEndpoint, newAttestation(1, 4))
	require.NoError(t, err)
	if count := testing.AllocsPerRun(10, func() { set.ListOmitted(registry) }); count != 0 {
		t.Errorf("a repeated ListOmitted makes %v allocations, expected 0: the actor calls it in each step", count)
	}
	if set.CoversValidator(registry, 2) || set.CoversRegistry(registry) ||
		!slices.Equal(set.ListOmitted(registry), []duty.ValidatorIndex{2}) {
		t.Error("the set covers active validator 2, which has no attestation")
	}
	registry = dutysettest.ApplyLookup(registry, []dutyset.LookupRow{{Index: 2, PublicKey: getPublicKey(2), ExitEpoch: 1}})
	if !set.CoversValidator(registry, 2) || !set.CoversRegistry(registry) {
		t.Error("the set does not cover exited validator 2")
	}
}

func TestBuildRowsUsesCurrentClusters(t *testing.T) {
	registry := confirmIndices(t, newRegistry(t), 1, 2)
	set, err := buildSet(registry, dutyset.PTCEndpoint, newDefinition(2, 4), newDefinition(1, 4))
	require.NoError(t, err)
	if registry, err = registry.ReplaceValidators(
		context.Background(),
		[]duty.Validator{{Index: 2, Cluster: "b"}},
	); err != nil {
		t.Fatal(err)
	}
	rows := set.GetView(registry, 4).BuildRows(registry)
	if !slices.Equal(rows.Validators, []duty.ValidatorIndex{2}) ||
		!slices.Equal(rows.Clusters, []record.ClusterKey{record.NewClusterKey("b")}) {
		t.Errorf("validators %v in clusters %v, expected validator 2 in cluster b", rows.Validators, rows.Clusters)
	}
	if set.GetView(registry, 5).BuildRows(registry) != nil {
		t.Error("slot 5 has rows, expected nil")
	}
}

func TestQueriesDoNotAllocate(t *testing.T) {
	registry := confirmIndices(t, newRegistry(t), 1)
	set, err := buildSet(registry, dutyset.AttesterEndpoint, newAttestation(1, 4))
	require.NoError(t, err)
	name := duty.Validator{PublicKey: getPublicKey(1)}
	allocationCount := testing.AllocsPerRun(100, func() {
		index, _ := registry.FindIndex(name)
		_, found := set.FindDuty(4, index)
		if !found || registry.IsUnconfirmed(name) || !set.CoversRegistry(registry) || set.GetView(registry, 4).Len() != 1 {
			t.Fatal("validator 1 has no duty in slot 4")
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}
