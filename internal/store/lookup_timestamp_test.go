package store

import (
	"testing"

	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/test/require"
)

func TestLookupTimestampIsLoadedOnlyWithItsList(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 2)
	state.LookupTimestamp = stored.LookupTimestamp{IsKnown: true, Epoch: 5, SourceEpoch: 4}
	n.commitState(state)
	n.reopenStore()
	requireEqual(t, "date of the committed list", n.loadStart().LookupTimestamp, state.LookupTimestamp)

	uncommitted := newState(t, 3)
	uncommitted.LookupTimestamp = stored.LookupTimestamp{IsKnown: true, Epoch: 9, SourceEpoch: 9}
	require.NoError(t, n.SaveState(uncommitted).Err)
	n.reopenStore()
	requireEqual(t, "date of a list without a commit", n.loadStart().LookupTimestamp, stored.LookupTimestamp{})
}
