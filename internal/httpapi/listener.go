package httpapi

import (
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// reservedDescriptorCount is the initial size of the descriptor table, which holds Linux's default accept queue of
	// 4,096. Linux blocks the accepting thread for about 10 ms each time that the table doubles.
	reservedDescriptorCount = 8192
	// tableGrowthConnectionCount connections grow the table to its limit, before a storm would wait for each doubling.
	tableGrowthConnectionCount = 1024
)

// growDescriptorTable blocks for about 20 ms. It has no effect if RLIMIT_NOFILE keeps the table small anyway.
func growDescriptorTable(count int) {
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, count-1); err == nil {
		unix.Close(duplicate)
	}
}

// drainingListener empties the kernel's queue at each Accept, which takes a tenth of the time of serving a connection.
// So a burst does not overflow that queue, which would cost the excess a second. It returns the newest connection
// first, because the older ones are those of a storm or of a pause, and closes abandoned ones without serving them.
// See journal/accept-queue.md.
type drainingListener struct {
	*net.TCPListener
	// getFreeCount returns how many further connections the server can hold, which bounds pending.
	getFreeCount func() int

	mutex sync.Mutex
	// pending holds descriptors, oldest first.
	pending []int
}

// Accept must not be called concurrently with itself.
func (l *drainingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.acceptNewest()
		if err != nil {
			return nil, err
		}
		if connection != nil {
			disableLoopbackPacing(connection, connection.RemoteAddr())
			return connection, nil
		}
	}
}

// acceptNewest returns nil if it has closed a connection instead.
func (l *drainingListener) acceptNewest() (*net.TCPConn, error) {
	if descriptor, isFound := l.takeNewest(); isFound {
		file := os.NewFile(uintptr(descriptor), "connection")
		defer file.Close()
		if isClosedByPeer(descriptor) {
			return nil, nil
		}
		duplicate, _ := net.FileConn(file) // An error concerns only this connection.
		connection, _ := duplicate.(*net.TCPConn)
		return connection, nil
	}
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	isAbandoned := false
	_ = controlSocket(connection, func(descriptor int) error {
		isAbandoned = isClosedByPeer(descriptor)
		return nil
	})
	if isAbandoned {
		connection.Close()
		return nil, nil
	}
	return connection, nil
}

func (l *drainingListener) takeNewest() (descriptor int, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// AcceptTCP meets a lasting error again.
	_ = controlSocket(l.TCPListener, func(listener int) error {
		for freeCount := l.getFreeCount(); len(l.pending) < freeCount; {
			accepted, err := acceptDescriptor(listener)
			if err != nil {
				return err
			}
			l.pending = append(l.pending, accepted)
		}
		return nil
	})
	if len(l.pending) == 0 {
		return 0, false
	}
	descriptor, l.pending = l.pending[len(l.pending)-1], l.pending[:len(l.pending)-1]
	return descriptor, true
}

func (l *drainingListener) Close() error {
	err := l.TCPListener.Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, descriptor := range l.pending {
		unix.Close(descriptor)
	}
	l.pending = nil
	return err
}
