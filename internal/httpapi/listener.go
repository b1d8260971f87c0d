package httpapi

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// Both values bound the wait of a query behind a burst of connections. See journal/accept-queue.md.
const (
	// listenBacklog is how many connections the kernel queues while the process is paused.
	listenBacklog = 511
	// reservedDescriptorCount is the initial size of the descriptor table. Linux blocks the accepting thread for
	// about 10 ms each time that the table doubles.
	reservedDescriptorCount = 2048
)

// prepareListener sets the backlog of a TCP listener and grows the process's descriptor table.
func prepareListener(listener *net.TCPListener) error {
	rawListener, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawListener.Control(func(descriptor uintptr) {
		err = unix.Listen(int(descriptor), listenBacklog)
		// This fails if RLIMIT_NOFILE is lower, in which case the table stays small anyway.
		if duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, reservedDescriptorCount-1); err == nil {
			unix.Close(duplicate)
		}
	})
	return errors.Join(controlErr, err)
}
