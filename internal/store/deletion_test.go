package store

import (
	"os"
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestCommitToADeletedLogFailsOnce(t *testing.T) {
	for name, test := range map[string]struct{ isRotating, isDirectoryReplaced bool }{
		"deleted":                  {},
		"deleted during rotation":  {isRotating: true},
		"replaced":                 {isDirectoryReplaced: true},
		"replaced during rotation": {isRotating: true, isDirectoryReplaced: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newDiskNode(t)
			n.fireSlots(1, 2)
			if test.isRotating {
				require.NoError(t, n.Maintain(2))
				requireEqual(t, "next log is prepared", n.shared.nextLog != nil, true)
			}
			require.NoError(t, os.RemoveAll(n.options.DataDir))
			if test.isDirectoryReplaced {
				require.NoError(t, os.Mkdir(n.options.DataDir, 0o700))
			}
			requireErrorText(t, n.Commit(record.Commit{}), "deleted")
			requireRecreatedDirectory(t, n)
		})
	}
}

func TestCommitToALogReplacedByItsCopyFailsOnce(t *testing.T) {
	n := newDiskNode(t)
	expected := n.fireSlots(1, 2)
	require.NoError(t, n.Maintain(2))
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(n.options.DataDir)))
	require.NoError(t, os.RemoveAll(n.options.DataDir))
	require.NoError(t, os.Rename(copyDirectory, n.options.DataDir))
	requireErrorText(t, n.Commit(record.Commit{}), "deleted")
	expected = append(expected, n.fireSlots(3, 3)...)
	requireErrorText(t, Init(n.options), "locked")
	n.reopenStore()
	events, err := n.loadEvents(0)
	require.NoError(t, err)
	requireEqual(t, "history", events, expected)
}
