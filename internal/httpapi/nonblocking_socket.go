package httpapi

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// nonblockingSocket lets a write return at once, also from below TLS, which cannot repeat a part of a record.
type nonblockingSocket struct {
	net.Conn
	// isNonblocking makes Write append to unsent whatever the kernel does not take. flushUnsent must follow.
	isNonblocking bool
	unsent        []byte
	// err is that of TLS in a nonblocking write.
	err error

	// raw is nil until the first nonblocking write, or if Conn has no descriptor. The other fields are the
	// arguments and the callback of raw.Control, which would otherwise be allocated for each write.
	raw       syscall.RawConn
	data      []byte
	writeData func(descriptor uintptr)
}

func (s *nonblockingSocket) Write(data []byte) (int, error) {
	if !s.isNonblocking {
		return s.Conn.Write(data)
	}
	s.data = data
	if len(s.unsent) == 0 && s.openRawSocket() {
		_ = s.raw.Control(s.writeData) // flushUnsent meets the same error.
	}
	s.unsent = append(s.unsent, s.data...)
	s.data = nil
	return len(data), nil
}

func (s *nonblockingSocket) openRawSocket() bool {
	if socket, hasDescriptor := s.Conn.(syscall.Conn); s.raw == nil && hasDescriptor {
		s.raw, _ = socket.SyscallConn()
		s.writeData = func(descriptor uintptr) {
			count, _ := unix.Write(int(descriptor), s.data)
			s.data = s.data[max(count, 0):]
		}
	}
	return s.raw != nil
}

func (s *nonblockingSocket) needsFlush() bool { return len(s.unsent) > 0 || s.err != nil }

// flushUnsent blocks until the kernel has taken the rest of the nonblocking writes.
func (s *nonblockingSocket) flushUnsent() error {
	if s.err == nil && len(s.unsent) > 0 {
		_, s.err = s.Conn.Write(s.unsent)
	}
	s.unsent = nil
	return s.err
}
