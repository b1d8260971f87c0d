package httpapi

import (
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

func setBacklog(listener *net.TCPListener) error {
	return controlSocket(listener, func(descriptor int) error { return unix.Listen(descriptor, listenBacklog) })
}

// growDescriptorTable blocks for about 20 ms. It has no effect if RLIMIT_NOFILE keeps the table small anyway.
func growDescriptorTable(count int) {
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, count-1); err == nil {
		unix.Close(duplicate)
	}
}

// closedPeerFilter closes abandoned connections without serving them.
type closedPeerFilter struct{ *net.TCPListener }

func (l closedPeerFilter) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if !isClosedByPeer(connection) {
			disableLoopbackPacing(connection, connection.RemoteAddr())
			return connection, nil
		}
		connection.Close()
	}
}
