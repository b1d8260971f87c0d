package vfs

import (
	"errors"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// GetBootID implements FileSystem.
func (OS) GetBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}

// syncData calls fdatasync, which needs no journal commit if the file's size and block allocation are unchanged.
func (f osFile) syncData() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

func isInMemory(status *syscall.Statfs_t) bool {
	return uint32(status.Type) == unix.TMPFS_MAGIC || uint32(status.Type) == unix.RAMFS_MAGIC
}
