package dutyset

import (
	"context"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// Release 0.3.0 stored no entry for a validator that its lookup held inactive.
func TestStoredSetWithoutAnEntryDoesNotCoverAnActiveValidatorWithoutARow(t *testing.T) {
	listed, err := NewRegistry([]duty.Validator{{Index: 1}})
	require.NoError(t, err)
	lookup := NewLookupBuilder(listed)
	require.NoError(t, lookup.AddRow(LookupRow{Index: 1, PublicKey: duty.PublicKey{1}, ExitEpoch: duty.FarFutureEpoch}))
	registry, err := lookup.BuildRegistry(context.Background())
	require.NoError(t, err)
	set, err := NewBuilder(&duty.ChainSpec{SlotsPerEpoch: 4}, registry, AttesterEndpoint, 0).BuildSet(duty.Root{1})
	require.NoError(t, err)
	set.omitted = nil
	decoded, _, err := DecodeSet(set.Encode(), registry)
	require.NoError(t, err)
	if decoded.CoversValidator(registry, 1) {
		t.Error("the set covers validator 1, expected it to be unresolved")
	}
}
