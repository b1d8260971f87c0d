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

// Sync calls fdatasync, which needs no journal commit if the file's size and block allocation are unchanged.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); !errors.Is(err, syscall.EINTR) {
			return errors.Join(os.NewSyscallError("fdatasync", err), f.checkLinked())
		}
	}
}

// checkLinked fails for a deleted file, whose sync succeeds although nothing in it is durable.
func (f osFile) checkLinked() error {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(f.Fd()), &status); err != nil || status.Nlink > 0 {
		return os.NewSyscallError("fstat", err)
	}
	return &os.PathError{Op: "sync", Path: f.Name(), Err: errors.New("file has been deleted")}
}
