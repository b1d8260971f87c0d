package dutyset_test

import (
	"bytes"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

var cacheChain = record.ChainID{GenesisUnixSeconds: 1}

// newCache returns the cache of the active validators 1 and 2 and the unscheduled 3, and a new registry of 2 to 4.
func newCache(tb testing.TB) ([]byte, *dutyset.Registry) {
	unscheduled := newActiveRow(3)
	unscheduled.ActivationEpoch = duty.FarFutureEpoch
	registry := newRegistry(tb, duty.Validator{Index: 1}, duty.Validator{Index: 2}, duty.Validator{Index: 3})
	var cache bytes.Buffer
	require.NoError(tb, dutysettest.ApplyLookup(registry, []dutyset.LookupRow{newActiveRow(1), newActiveRow(2), unscheduled}).WriteCache(tb.Context(), &cache, cacheChain))
	return cache.Bytes(), newRegistry(tb, duty.Validator{PublicKey: getPublicKey(2)}, duty.Validator{Index: 3}, duty.Validator{Index: 4})
}

func TestCacheConfirmsOnlyManagedValidatorsWithAnActivationEpoch(t *testing.T) {
	cache, registry := newCache(t)
	registry, err := registry.ApplyCache(t.Context(), bytes.NewReader(cache), cacheChain)
	require.NoError(t, err)
	if !slices.Equal(registry.GetIndices(), []duty.ValidatorIndex{2}) || registry.GetValidatorCount() != 3 || !registry.IsLookupPending() {
		t.Errorf("confirmed %v of %d, lookup pending %t; expected [2] of 3, true", registry.GetIndices(), registry.GetValidatorCount(), registry.IsLookupPending())
	}
}

func TestCacheIsRefusedIfDamagedOrOfAnotherChain(t *testing.T) {
	cache, registry := newCache(t)
	if _, err := registry.ApplyCache(t.Context(), bytes.NewReader(cache), record.ChainID{GenesisUnixSeconds: 2}); err == nil {
		t.Error("accepted the cache of another chain")
	}
	for offset := range cache {
		modified := slices.Clone(cache)
		modified[offset] ^= 2
		for _, damaged := range [][]byte{cache[:offset], modified} {
			if _, err := registry.ApplyCache(t.Context(), bytes.NewReader(damaged), cacheChain); err == nil {
				t.Errorf("accepted a cache of %d bytes with damage at offset %d", len(damaged), offset)
			}
		}
	}
}

func FuzzApplyCache(f *testing.F) {
	cache, registry := newCache(f)
	f.Add(cache)
	f.Fuzz(func(t *testing.T, input []byte) {
		if next, err := registry.ApplyCache(t.Context(), bytes.NewReader(input), cacheChain); err == nil && next.GetValidatorCount() != 3 {
			t.Errorf("%d managed validators, expected 3", next.GetValidatorCount())
		}
	})
}
