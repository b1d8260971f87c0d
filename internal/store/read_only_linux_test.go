package store

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/test/require"
)

func TestStoreOpensOnAReadOnlyVolume(t *testing.T) {
	for name, prepare := range map[string]func(lockPath string) error{
		"with a lock file": func(string) error { return nil }, "of release 0.1.0": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread() // The thread and its mount namespace end with this goroutine.
			if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
				t.Skipf("a mount namespace needs CAP_SYS_ADMIN: %v", err)
			}
			if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""); err != nil {
				t.Skipf("mounts are not permitted: %v", err)
			}
			n := newDiskNode(t)
			expected, path := n.fireSlots(1, 2), n.options.DataDir
			require.NoError(t,
				errors.Join(n.Close(), prepare(filepath.Join(path, "lock")), syscall.Mount(path, path, "", syscall.MS_BIND, "")))
			defer func() { require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) }()
			require.NoError(t, syscall.Mount("", path, "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY, ""))
			n.openStore()
			n.requireCompleteHistory(expected)
			requireErrorText(t, n.Commit(newCommit()), syscall.EROFS.Error())
			_, err := Open(t.Context(), n.options)
			requireErrorText(t, err, vfs.ErrLocked.Error())
			require.NoError(t,
				errors.Join(syscall.Unmount(path, syscall.MNT_DETACH), syscall.Mount(path, path, "", syscall.MS_BIND, "")))
			n.requireCompleteHistory(append(expected, n.fireSlots(3, 3)...))
		})
	}
}
