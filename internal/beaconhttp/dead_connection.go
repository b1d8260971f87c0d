package beaconhttp

import (
	"context"
	"crypto/tls"
	"io"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// deadConnectionTimeout is the time in which the default client's TCP keep-alive detects a dead connection.
const deadConnectionTimeout = 13 * time.Second

// activityMonitor knows when data last arrived from an upstream.
type activityMonitor struct{ receivedAt atomic.Pointer[time.Time] }

func (m *activityMonitor) recordActivity() { m.receivedAt.Store(new(time.Now())) }

// watchSharedConnection closes the HTTP/2 connection of a request once that has lasted for deadConnectionTimeout, and no
// response has had data for as long. A host's transport can send every request on that one connection, and cancelling a
// request does not close it. Use it only for requests that a working server answers at once.
func (m *activityMonitor) watchSharedConnection(ctx context.Context) (_ context.Context, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isTLS := info.Conn.(*tls.Conn); isTLS && connection.ConnectionState().NegotiatedProtocol == "h2" {
			go m.closeWhenSilent(ctx, connection)
		}
	}}), stop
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
