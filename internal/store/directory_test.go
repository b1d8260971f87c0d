package store

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func TestInitSyncsTheEntryOfEachNewDirectory(t *testing.T) {
	disk := memfs.New(1)
	require.NoError(t, disk.MakeDirectory("/var"))
	var syncedPaths []string
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Sync {
			syncedPaths = append(syncedPaths, path)
		}
		return nil
	})
	require.NoError(t, Init(Options{DataDir: "/var/a/b/c", RuntimeDir: testRuntimeDir, FileSystem: disk}))
	slices.Sort(syncedPaths)
	requireEqual(t, "synced paths", syncedPaths,
		[]string{"/var", "/var/a", "/var/a/b", "/var/a/b/c", "/var/a/b/c/0000000001.log"})
}
