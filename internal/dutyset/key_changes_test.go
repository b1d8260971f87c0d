package dutyset_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestFenceOfAReassignmentCoversTheKeyThatTakesTheIndex(t *testing.T) {
	formerKey, nextKey, unchangedKey := duty.PublicKey{1}, duty.PublicKey{2}, duty.PublicKey{3}
	list, err := dutyset.NewRegistry([]duty.Validator{
		{PublicKey: formerKey}, {PublicKey: nextKey}, {PublicKey: unchangedKey},
	})
	require.NoError(t, err)
	lookUpKey := func(publicKey duty.PublicKey) *dutyset.Registry {
		return dutysettest.ApplyLookup(list,
			[]dutyset.LookupRow{{Index: 5, PublicKey: publicKey}, {Index: 6, PublicKey: unchangedKey}})
	}
	fence := record.NewFence(lookUpKey(nextKey).ListReassignedKeys(lookUpKey(formerKey)))
	if !fence.CoversValidator(7, formerKey) || !fence.CoversValidator(5, nextKey) ||
		fence.CoversValidator(6, unchangedKey) {
		t.Errorf("the fence is %+v, expected it to cover exactly the former key and index 5", fence)
	}
}
