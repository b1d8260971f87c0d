package beaconhttp

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// deadConnectionTimeout is the time in which the default client's TCP keep-alive detects a dead connection.
const deadConnectionTimeout = 13 * time.Second

// watchSharedConnection closes the HTTP/2 connection of a request that has not ended after deadConnectionTimeout. A host's
// transport can send every request on that one connection, and cancelling a request does not close it. Use it only for
// requests that a working server answers at once.
func watchSharedConnection(ctx context.Context) (_ context.Context, stop func() bool) {
	var shared atomic.Pointer[tls.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isTLS := info.Conn.(*tls.Conn); isTLS && connection.ConnectionState().NegotiatedProtocol == "h2" {
			shared.Store(connection)
		}
	}})
	return ctx, time.AfterFunc(deadConnectionTimeout, func() {
		if connection := shared.Load(); connection != nil {
			_ = connection.NetConn().Close() // A TLS close alert could block. The request reports the failure.
		}
	}).Stop
}
