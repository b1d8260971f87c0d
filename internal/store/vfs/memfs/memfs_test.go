package memfs

import (
	"errors"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/test/require"
)

// collectResults overwrites a synced "..." with "abc", runs finish, loses power, and returns the contents seen.
func collectResults(t *testing.T, finish func(*FileSystem, vfs.Writer) error) map[string]bool {
	runSeed := func(seed uint64) string {
		disk := New(seed)
		disk.RestoreSnapshot("/data", nil)
		writer, err := disk.OpenWriter("/data/file")
		if err == nil {
			err = errors.Join(writer.WriteBuffers(0, []byte("...")), writer.Sync(), writer.WriteBuffers(0, []byte("abc")),
				finish(disk, writer))
		}
		require.NoError(t, err)
		disk.LosePower()
		if writer.Sync() == nil {
			t.Fatal("a writer from before the power loss still works")
		}
		return string(disk.TakeSnapshot("/data")["file"])
	}
	results := map[string]bool{}
	for seed := range uint64(500) {
		result := runSeed(seed)
		if results[result] = true; result != runSeed(seed) {
			t.Fatalf("seed %d gave two results", seed)
		}
	}
	return results
}

func TestPowerLossLosesTearsOrKeepsUnsyncedState(t *testing.T) {
	results := collectResults(t, func(*FileSystem, vfs.Writer) error { return nil })
	for _, expected := range []string{"", "...", "a..", "..c", "a.c", "abc"} {
		if !results[expected] {
			t.Errorf("results %v lack %q", results, expected)
		}
	}
}

func TestPowerLossKeepsSyncedState(t *testing.T) {
	results := collectResults(t, func(disk *FileSystem, writer vfs.Writer) error {
		return errors.Join(writer.Sync(), disk.SyncDirectory("/data"))
	})
	if len(results) != 1 || !results["abc"] {
		t.Errorf("results = %v, expected only abc", results)
	}
}

func TestSyncAfterAFailedSyncDoesNotRecoverItsWrites(t *testing.T) {
	results := collectResults(t, func(disk *FileSystem, writer vfs.Writer) error {
		disk.SetHook(func(Operation, string) error { return syscall.EIO })
		if writer.Sync() == nil {
			return errors.New("the hook did not fail the sync")
		}
		disk.SetHook(nil)
		return errors.Join(writer.Sync(), disk.SyncDirectory("/data"))
	})
	if !results["..."] {
		t.Errorf("results %v lack the lost write", results)
	}
}
