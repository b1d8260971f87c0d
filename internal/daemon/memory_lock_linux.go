package daemon

import (
	"log/slog"

	"golang.org/x/sys/unix"
)

// LockMemory keeps each page resident once it has been used. Under page cache pressure the kernel otherwise evicts
// the program's code, and a wake-up or a query waits for the disk. See journal/busy-host.md.
func LockMemory(logger *slog.Logger) {
	if err := lockWithoutLimit(); err != nil {
		logger.Info("memory is not locked, which needs an unlimited memlock limit or CAP_IPC_LOCK", "error", err)
		return
	}
	logger.Info("memory is locked")
}

// lockWithoutLimit fails if RLIMIT_MEMLOCK applies to this process: the Go runtime's later mappings would exceed the
// limit, which is fatal. A finite limit is lowered to 0, under which mlockall succeeds only with CAP_IPC_LOCK. Reading
// the capability instead would be wrong in a user namespace, where it is shown but does not lift the limit.
func lockWithoutLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return err
	}
	if limit.Cur != unix.RLIM_INFINITY {
		if err := unix.Setrlimit(unix.RLIMIT_MEMLOCK, &unix.Rlimit{Max: limit.Max}); err != nil {
			return err
		}
	}
	return unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT)
}
