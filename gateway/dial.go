package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync"
	"syscall"
	"time"
)

const (
	// dialTimeout ends a dial, which outlives its request, before TCP's backoff can delay it past a replica's return.
	dialTimeout = time.Second
	// lookupTimeout lets a resolver reach its third name server, after 5 s for each of two dead ones.
	lookupTimeout = 15 * time.Second
)

var errDialTimeout = fmt.Errorf("no connection within %s", dialTimeout)

// dialReplica starts dialTimeout once address has been resolved. The timeout includes the handshake if tlsConfig is set.
func dialReplica(ctx context.Context, address string, tlsConfig *tls.Config) (connection net.Conn, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(lookupTimeout, func() { cancel(errDialTimeout) })
	defer timer.Stop()
	restartTimer := sync.OnceFunc(func() { timer.Reset(dialTimeout) })
	dialer := &net.Dialer{Control: func(string, string, syscall.RawConn) error {
		restartTimer()
		return nil
	}}
	if tlsConfig == nil {
		connection, err = dialer.DialContext(ctx, "tcp", address)
	} else {
		connection, err = (&tls.Dialer{NetDialer: dialer, Config: tlsConfig}).DialContext(ctx, "tcp", address)
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", err, context.Cause(ctx))
	}
	return connection, err
}

// withCertificateCheck closes the connection of a request if its certificate has expired since the handshake. net/http
// then repeats the request on a new one, which fails as those of replays and queries do, unless the certificate is renewed.
func withCertificateCheck(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		secured, isTLS := info.Conn.(*tls.Conn)
		if !isTLS || !info.WasIdle {
			return
		}
		for _, chain := range secured.ConnectionState().VerifiedChains {
			if time.Now().After(chain[0].NotAfter) {
				_ = secured.NetConn().Close()
			}
		}
	}})
}
