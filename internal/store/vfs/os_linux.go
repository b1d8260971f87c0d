package vfs

import (
	"errors"
	"os"
	"strings"
	"syscall"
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
