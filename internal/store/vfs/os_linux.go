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
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without time namespaces lacks the file.
	return appendClockOffsets(strings.TrimSpace(string(content)), string(offsets)), err
}

// appendClockOffsets makes a time namespace with another uptime count as another boot, because the marker, the fences
// and the clock record store uptimes. offsets is the content of timens_offsets.
func appendClockOffsets(bootID, offsets string) string {
	for line := range strings.Lines(offsets) {
		if _, values, _ := strings.Cut(line, " "); strings.ContainsAny(values, "123456789") {
			bootID += " " + strings.Join(strings.Fields(line), " ")
		}
	}
	return bootID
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
