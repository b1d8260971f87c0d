package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"

	"bifrost.internal/dutyd/internal/access"
)

// connection is an accepted connection. Whether it is refused is decided once. A refused connection carries one
// request, and a subscription only in the place of a connection for queries.
type connection struct {
	// Conn is socket, or the *tls.Conn on it.
	net.Conn
	socket    nonblockingSocket
	server    *server
	isRefused bool
	closeOnce sync.Once
	// pendingBody is set while the handler's goroutine is in writePagedBody.
	pendingBody *pagedBody
	// grant is that of the request in progress.
	grant *access.Grant
	// reservations holds the counted bodies of that request.
	reservations []*bodyReservation
	admissionState
	eviction evictionState
}

// limitingListener counts connections, and bounds the refused ones by closing the oldest.
type limitingListener struct {
	net.Listener
	server *server
}

func (l limitingListener) Accept() (net.Conn, error) {
	// A storm of connections waits in the listener, where it delays no query on an established one.
	l.server.acceptWork.YieldProcessor()
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.server.registerConnection(accepted), nil
}

func (s *server) getFreeConnectionCount() int {
	return int(s.limits.maxConnections - s.connectionCount.Load())
}

// delayHandshake gives a TLS handshake a low priority, between the client's hello and the key exchange.
// Accept waits in the same queue, so that few handshakes hold memory at once.
func (s *server) delayHandshake(*tls.ClientHelloInfo) (*tls.Config, error) {
	s.acceptWork.RunTask(func() {
		if log := s.eventLog.Load(); log != nil {
			log.WaitForLiveDeliveries()
		}
	})
	return nil, nil // The server's own configuration applies.
}

// registerConnection must not be called concurrently with itself.
func (s *server) registerConnection(accepted net.Conn) *connection {
	registered := &connection{Conn: accepted, socket: nonblockingSocket{Conn: accepted}, server: s}
	registered.isRefused = s.connectionCount.Load() >= s.limits.maxConnections
	if s.tlsConfig != nil {
		registered.Conn = tls.Server(&registered.socket, s.tlsConfig) // Its first Read performs the handshake.
	}
	if registered.isRefused {
		if oldest := s.refused.addConnection(registered, s.limits.refusalConnections); oldest != nil {
			oldest.Close()
		}
	} else if s.connectionCount.Add(1) == tableGrowthConnectionCount {
		s.tableGrowth.Do(func() { go growDescriptorTable(int(s.limits.maxConnections)) })
	}
	return registered
}

func (c *connection) Close() error {
	defer c.closeOnce.Do(func() {
		c.server.evictable.removeClosed(c)
		if !c.isRefused || !c.server.refused.removeConnection(c) {
			c.server.connectionCount.Add(-1)
		}
	})
	return c.socket.Close() // A TLS alert could wait 5 s for a peer that does not read.
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *connection) CloseWrite() error {
	if socket, canCloseWrite := c.Conn.(interface{ CloseWrite() error }); canCloseWrite {
		return socket.CloseWrite()
	}
	return nil
}

// Read gives a subscription's request a low priority, before net/http spends time on it. In a reconnect storm,
// thousands of connections are accepted before their requests arrive, and a query would wait until all of those are
// served.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) > 1 { // net/http reads one byte concurrently with the handler, to notice a disconnect.
		c.admitNextRequest()
	}
	count, err := c.Conn.Read(buffer)
	if err != nil {
		answerPlainRequest(err)
	}
	if bytes.HasPrefix(buffer[:count], []byte("GET "+eventsPath)) {
		c.server.subscribeWork.YieldProcessor()
	}
	return count, err
}

// Write adds data to the header of pendingBody, if there is one.
func (c *connection) Write(data []byte) (int, error) {
	if c.pendingBody == nil {
		return c.Conn.Write(data)
	}
	c.pendingBody.header = append(c.pendingBody.header, data...)
	return len(data), nil
}

// writeWithoutBlocking reports whether the kernel has taken all of data. Otherwise socket.flushUnsent must follow.
func (c *connection) writeWithoutBlocking(data []byte) bool {
	var writer io.Writer = &c.socket
	if c.server.tlsConfig != nil {
		writer = c.Conn
	}
	c.socket.isNonblocking = true
	_, c.socket.err = writer.Write(data)
	c.socket.isNonblocking = false
	return !c.socket.needsFlush()
}

// ReadFrom is how net/http hands over the body of a response whose length is known.
func (c *connection) ReadFrom(source io.Reader) (int64, error) {
	if body := c.pendingBody; body != nil {
		return body.writeToSocket(c.Conn.(*net.TCPConn))
	}
	return io.Copy(c.Conn, source)
}

// writePagedBody sends the response's header and the first page with one system call. An error means that the client
// has disconnected.
func (c *connection) writePagedBody(writer http.ResponseWriter, body *pagedBody) {
	if _, isTCP := c.Conn.(*net.TCPConn); isTCP {
		c.pendingBody = body
		defer func() { c.pendingBody = nil }()
	}
	_ = http.NewResponseController(writer).Flush() // After the header, net/http passes the whole body to ReadFrom.
	_, _ = io.Copy(writer, body)
}

type connectionKey struct{}

func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, accepted)
}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}
