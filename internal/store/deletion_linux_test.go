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
	requireRecreatedDirectory(t, n)
}
