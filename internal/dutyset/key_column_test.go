package dutyset_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/test/require"
)

func deriveKey(index duty.ValidatorIndex) (key duty.PublicKey) {
	binary.LittleEndian.PutUint64(key[:], uint64(index)+1)
	return key
}

// replaceAndLookUp returns the registry of the validators for which isListed is true.
func replaceAndLookUp(t *testing.T, previous *dutyset.Registry, isListed []bool) *dutyset.Registry {
	var validators []duty.Validator
	for index := range duty.ValidatorIndex(len(isListed)) {
		if isListed[index] {
			validators = append(validators, duty.Validator{Index: index})
		}
	}
	next, err := previous.ReplaceValidators(context.Background(), validators)
	require.NoError(t, err)
	var rows []dutyset.LookupRow
	for validator := range next.GetLookupIDs(nil) {
		rows = append(rows, dutyset.LookupRow{Index: validator.Index, PublicKey: deriveKey(validator.Index)})
	}
	return dutysettest.ApplyLookup(next, rows)
}

func TestChangedListsShareTheirKeysAndKeepThem(t *testing.T) {
	const validatorCount = 20_000
	random, isListed := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]bool{true}, validatorCount)
	empty, err := dutyset.NewRegistry(nil)
	require.NoError(t, err)
	registries, sharedCount := []*dutyset.Registry{replaceAndLookUp(t, empty, isListed)}, 0
	for change := range 60 {
		previous := registries[change]
		for range 1 + random.IntN(3) {
			index := []int{0, validatorCount - 1, random.IntN(validatorCount)}[random.IntN(3)]
			isListed[index] = !isListed[index]
		}
		next := replaceAndLookUp(t, previous, isListed)
		_, _, previousKeys := previous.GetColumns()
		_, _, keys := next.GetColumns()
		for position := validatorCount/2 - 3; position <= validatorCount/2+3; position++ {
			if keys.At(validatorCount/2) == previousKeys.At(position) {
				sharedCount++
			}
		}
		registries = append(registries, next)
	}
	for _, registry := range registries {
		indices, _, keys := registry.GetColumns()
		listed := slices.Concat(slices.Collect(keys.ListRuns())...)
		for position, index := range indices {
			expected := deriveKey(index)
			if *keys.At(position) != expected || listed[position] != expected || len(listed) != len(indices) {
				t.Fatalf("validator %d has key %s and listed key %s, expected %s",
					index, keys.At(position), listed[position], expected)
			}
		}
	}
	if sharedCount < 50 || sharedCount == 60 {
		t.Errorf("%d of 60 changes share their keys, expected all but a few that have too many runs", sharedCount)
	}
}

func TestShortenedListDoesNotKeepTheFormerKeysInMemory(t *testing.T) {
	const validatorCount = 20_000
	empty, err := dutyset.NewRegistry(nil)
	require.NoError(t, err)
	isListed := slices.Repeat([]bool{true}, validatorCount)
	registry := replaceAndLookUp(t, empty, isListed)
	_, _, keys := registry.GetColumns()
	former := weak.Make(keys.At(0))
	for count := validatorCount; count > validatorCount/2; count -= 1000 {
		registry = replaceAndLookUp(t, registry, isListed[:count])
	}
	runtime.GC()
	if former.Value() != nil {
		t.Errorf("a list of %d validators refers to the keys of %d", registry.GetValidatorCount(), validatorCount)
	}
	runtime.KeepAlive(registry)
}
