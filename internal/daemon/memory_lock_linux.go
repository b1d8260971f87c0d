package daemon

import (
	"log/slog"

	"golang.org/x/sys/unix"
)

// lockMemory keeps each page resident once it has been used. Under page cache pressure the kernel otherwise evicts
// the program's code, and a wake-up or a query waits for the disk. Under a finite RLIMIT_MEMLOCK it does nothing,
// because the Go runtime's later mappings would exceed the limit and fail. See journal/service-settings.md.
func lockMemory(logger *slog.Logger) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil || limit.Cur != unix.RLIM_INFINITY {
		logger.Info("memory is not locked, because the memlock limit is not unlimited")
	} else if err := unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT); err != nil {
		logger.Warn("memory is not locked", "error", err)
	} else {
		logger.Info("memory is locked")
	}
}
