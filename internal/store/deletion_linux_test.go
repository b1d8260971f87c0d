package store

import (
	"os"
	"testing"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestCommitToADeletedLogFailsOnce(t *testing.T) {
	n := newDiskNode(t)
	n.fireSlots(1, 2)
	require.NoError(t, os.RemoveAll(n.options.DataDir))
	requireErrorText(t, n.Commit(record.Commit{}), "deleted")
	expected := n.fireSlots(3, 3)
	requireErrorText(t, Init(n.options), "locked")
	n.reopenStore()
	events, err := n.loadEvents(0)
	requireErrorText(t, err, errCorrupt.Error())
	requireEqual(t, "history", events, expected)
}
