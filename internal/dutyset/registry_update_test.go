package dutyset_test

import (
	"context"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
)

func checkOnlyValidator(t *testing.T, registry *dutyset.Registry, expected duty.Validator) {
	t.Helper()
	if validators := registry.ListChanges(newRegistry(t)).Added; !slices.Equal(validators, []duty.Validator{expected}) {
		t.Errorf("validators = %#v, expected only %#v", validators, expected)
	}
}

// Only a lookup shows that a public key and an index name one validator, and by then the list is in use.
func TestClusterConflictInUseDoesNotFailReloads(t *testing.T) {
	for _, test := range []struct{ keyCluster, indexCluster, expected string }{{"a", "b", "a"}, {"a", "", "a"}, {"", "b", "b"}} {
		validators := []duty.Validator{
			{PublicKey: getPublicKey(1), Cluster: test.keyCluster}, {Index: 1, Cluster: test.indexCluster},
		}
		registry := newRegistry(t, validators...)
		for range 3 {
			registry = dutysettest.ApplyLookup(registry, []dutyset.LookupRow{newActiveRow(1)})
			checkOnlyValidator(t, registry, duty.Validator{Index: 1, Cluster: test.expected})
			_, err := registry.ReplaceValidators(
				context.Background(),
				append(slices.Clone(validators), duty.Validator{Index: 1, Cluster: "c"}),
			)
			checkError(t, err, `and "c"`)

			slices.Reverse(validators)
			if registry, err = registry.ReplaceValidators(context.Background(), validators); err != nil {
				t.Fatalf("%+v: %v", test, err)
			}
		}

		corrected := duty.Validator{Index: 1, Cluster: test.indexCluster}
		registry, err := registry.ReplaceValidators(context.Background(), []duty.Validator{corrected})
		if err != nil {
			t.Fatalf("%+v: %v", test, err)
		}
		checkOnlyValidator(t, registry, corrected)
		for range 2 {
			slices.Reverse(validators)
			repeated, err := registry.ReplaceValidators(context.Background(), validators)
			if err != nil {
				t.Fatalf("%+v: %v", test, err)
			}
			checkOnlyValidator(t, repeated, duty.Validator{Index: 1, Cluster: test.expected})
		}
	}
}
