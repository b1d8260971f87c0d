package dutyset_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/test/require"
)

func BenchmarkRegistry(b *testing.B) {
	for _, validatorCount := range []int{40_000, 400_000, 1_000_000} {
		validators, rows := make([]duty.Validator, validatorCount), make([]dutyset.LookupRow, validatorCount)
		for position, index := range rand.New(rand.NewPCG(1, 1)).Perm(validatorCount) {
			rows[position] = newActiveRow(duty.ValidatorIndex(index))
			validators[position] = duty.Validator{PublicKey: rows[position].PublicKey, Cluster: strconv.Itoa(position / 4)}
		}
		unconfirmed := newRegistry(b, validators...)
		confirmed := dutysettest.ApplyLookup(unconfirmed, rows)
		suffix := "/" + strconv.Itoa(validatorCount)
		b.Run("create"+suffix, func(b *testing.B) {
			for b.Loop() {
				newRegistry(b, validators...)
			}
		})
		b.Run("lookup"+suffix, func(b *testing.B) {
			for b.Loop() {
				if count := len(dutysettest.ApplyLookup(unconfirmed, rows).GetIndices()); count != validatorCount {
					b.Fatalf("confirmed %d validators, expected %d", count, validatorCount)
				}
			}
		})
		b.Run("reload"+suffix, func(b *testing.B) {
			for b.Loop() {
				reduced, err := confirmed.ReplaceValidators(context.Background(), validators[1:])
				if err != nil || len(reduced.ListChanges(confirmed).Removed) != 1 {
					b.Fatalf("ReplaceValidators did not remove one validator: %v", err)
				}
			}
		})
		b.Run("lookup-one"+suffix, func(b *testing.B) {
			added := newActiveRow(duty.ValidatorIndex(validatorCount))
			extended, err := confirmed.ReplaceValidators(
				context.Background(),
				append(validators, duty.Validator{Index: added.Index}),
			)
			require.NoError(b, err)
			for b.Loop() {
				dutysettest.ApplyLookup(extended, []dutyset.LookupRow{added})
			}
		})
	}
}
