package beaconhttp

import (
	"context"
	"crypto/tls"
	"io"
	"net/http/httptrace"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

// deadConnectionTimeout is the time in which the default client's TCP keep-alive detects a dead connection.
const deadConnectionTimeout = 13 * time.Second

// activityMonitor knows when data last arrived on an HTTP/2 connection.
type activityMonitor struct{ receivedAt atomic.Pointer[time.Time] }

// activityMonitors maps a weak.Pointer[tls.Conn] to its *activityMonitor. Upstreams behind one gateway share a
// connection.
var activityMonitors sync.Map

// traceSharedConnection calls onConnection if the request of the returned context uses HTTP/2.
func traceSharedConnection(ctx context.Context, onConnection func(*tls.Conn, *activityMonitor)) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		connection, isTLS := info.Conn.(*tls.Conn)
		if !isTLS || !usesHTTP2(connection) {
			return
		}
		key := any(weak.Make(connection))
		monitor, exists := activityMonitors.LoadOrStore(key, &activityMonitor{})
		if !exists {
			runtime.AddCleanup(connection, activityMonitors.Delete, key)
		}
		onConnection(connection, monitor.(*activityMonitor))
	}})
}

func usesHTTP2(connection *tls.Conn) bool {
	return connection.ConnectionState().NegotiatedProtocol == "h2"
}

func (m *activityMonitor) recordActivity() { m.receivedAt.Store(new(time.Now())) }

// watchSharedConnection closes the HTTP/2 connection of a request once that has lasted for deadConnectionTimeout, and
// no response on it has had data for as long. A host's transport can send every request on that one connection, and
// cancelling a request does not close it. Use it only for requests that a working server answers at once.
func watchSharedConnection(ctx context.Context) (_ context.Context, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	return traceSharedConnection(ctx, func(connection *tls.Conn, monitor *activityMonitor) {
		go monitor.closeWhenSilent(ctx, connection)
	}), stop
}

func (m *activityMonitor) closeWhenSilent(ctx context.Context, connection *tls.Conn) {
	for delay := deadConnectionTimeout; delay > 0; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if delay = 0; m.receivedAt.Load() != nil {
			delay = deadConnectionTimeout - time.Since(*m.receivedAt.Load())
		}
	}
	_ = connection.NetConn().Close() // A TLS close alert could block. The request reports the failure.
}

// monitoredBody records each read that returns data.
type monitoredBody struct {
	io.ReadCloser
	monitor *activityMonitor
}

func (b monitoredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.monitor.recordActivity()
	}
	return count, err
}
