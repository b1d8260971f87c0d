package dutyset_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
)

// Validators 1 to 3 are confirmed, and 4 and 5 are not.
func TestListedValidatorsHaveTheirClusterAndCanBeSelectedByIt(t *testing.T) {
	validators := []duty.Validator{{Index: 1, Cluster: "a"}, {Index: 2}, {Index: 3, Cluster: "bb"}, {Index: 4, Cluster: "a"}, {Index: 5, Cluster: "ccc"}}
	registry := dutysettest.ApplyLookup(newRegistry(t, validators...), []dutyset.LookupRow{newActiveRow(1), newActiveRow(2), newActiveRow(3)})
	for cluster, expected := range map[string][]duty.Validator{"": validators, "a": {validators[0], validators[3]}, "bb": {validators[2]}, "absent": nil} {
		var actual []duty.Validator
		for status := range registry.ListValidators(0, clusterset.New(clusterset.ListID(cluster))) {
			actual = append(actual, duty.Validator{Index: *status.Index, Cluster: status.Cluster})
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("cluster %q has %v, expected %v", cluster, actual, expected)
		}
	}
}
