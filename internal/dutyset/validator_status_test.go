package dutyset_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/test/require"
)

// Validators 1 to 3 are confirmed, and 4 and 5 are not.
func TestListedValidatorsHaveTheirClusterAndCanBeSelectedByIt(t *testing.T) {
	validators := []duty.Validator{
		{Index: 1, Cluster: "a"}, {Index: 2}, {Index: 3, Cluster: "bb"}, {Index: 4, Cluster: "a"}, {Index: 5, Cluster: "ccc"},
	}
	registry := dutysettest.ApplyLookup(newRegistry(t, validators...),
		[]dutyset.LookupRow{newActiveRow(1), newActiveRow(2), newActiveRow(3)})
	for cluster, expected := range map[string][]duty.Validator{
		"": validators, "a": {validators[0], validators[3]}, "bb": {validators[2]}, "absent": nil,
	} {
		var actual []duty.Validator
		for status := range registry.ListValidators(0, clusterset.New(clusterset.ListID(cluster))) {
			actual = append(actual, duty.Validator{Index: *status.Index, Cluster: status.Cluster})
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("cluster %q has %v, expected %v", cluster, actual, expected)
		}
	}
}

// BenchmarkValidatorList times both ends of /v1/validators, with clusters of adjacent and of scattered indices.
func BenchmarkValidatorList(b *testing.B) {
	const validatorCount = 1_000_000
	for _, order := range []string{"adjacent", "scattered"} {
		validators, rows := make([]duty.Validator, validatorCount), make([]dutyset.LookupRow, validatorCount)
		for position, index := range rand.New(rand.NewPCG(1, 1)).Perm(validatorCount) {
			if order == "adjacent" {
				index = position
			}
			rows[position] = newActiveRow(duty.ValidatorIndex(index))
			validators[position] = duty.Validator{Index: rows[position].Index, Cluster: "cluster-" + strconv.Itoa(position/4)}
		}
		registry, encoded := dutysettest.ApplyLookup(newRegistry(b, validators...), rows), make([]byte, 0, 200*validatorCount)
		b.Run("encode/"+order, func(b *testing.B) {
			for b.Loop() {
				encoded = append(encoded[:0], '[')
				for status := range registry.ListValidators(0, nil) {
					encoded = append(status.AppendJSON(encoded), ',')
				}
				encoded[len(encoded)-1] = ']'
			}
		})
		b.Run("decode/"+order, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, duty.DecodeValidators(bytes.NewReader(encoded), func(*duty.ValidatorStatus) {}))
			}
		})
	}
}
