package httpapi

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// minBulkWriteBytes is the size from which a write is bulk work.
	minBulkWriteBytes = 32 << 10
	// maxBulkWriteBytes bounds one system call, which the kernel completes in about 200 µs.
	maxBulkWriteBytes = 512 << 10
)

// connection is an accepted connection. Whether it is refused is decided once, so the limit affects no earlier one.
type connection struct {
	net.Conn
	server    *server
	isRefused bool
	closeOnce sync.Once
}

// limitingListener counts connections, and closes those that exceed the limit of refused ones too.
type limitingListener struct {
	net.Listener
	server *server
}

func (l limitingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		admitted := l.server.admitConnection(accepted)
		if !admitted.isRefused || l.server.refusalCount.Load() <= l.server.limits.refusalConnections {
			return admitted, nil
		}
		admitted.Close()
	}
}

// admitConnection must not be called concurrently with itself.
func (s *server) admitConnection(accepted net.Conn) *connection {
	admitted := &connection{Conn: accepted, server: s, isRefused: s.connectionCount.Load() >= s.limits.maxConnections}
	admitted.getCounter().Add(1)
	return admitted
}

func (c *connection) getCounter() *atomic.Int64 {
	if c.isRefused {
		return &c.server.refusalCount
	}
	return &c.server.connectionCount
}

func (c *connection) Close() error {
	defer c.closeOnce.Do(func() { c.getCounter().Add(-1) })
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}

// Write makes each system call of a large write under bulkWork, and waits for the client outside it.
func (c *connection) Write(data []byte) (written int, err error) {
	socket, isTCP := c.Conn.(*net.TCPConn)
	if !isTCP || len(data) < minBulkWriteBytes {
		return c.Conn.Write(data)
	}
	var rawSocket syscall.RawConn
	if rawSocket, err = socket.SyscallConn(); err != nil {
		return 0, err
	}
	pollErr := rawSocket.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; written < len(data) && (err == nil || errors.Is(err, unix.EINTR)); {
			var count int
			c.server.bulkWork.runTask(func() {
				count, err = unix.Write(int(descriptor), data[written:min(written+maxBulkWriteBytes, len(data))])
			})
			written += max(count, 0)
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	if pollErr != nil {
		return written, pollErr
	}
	return written, err
}

type connectionKey struct{}

func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, accepted)
}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}
