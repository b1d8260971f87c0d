package beaconapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	maxConnections = 4096
	// descriptorsPerConnection divides descriptors.ReadSocketLimit. The HTTP API can use three quarters of that, and the
	// connections to the upstreams an eighth.
	descriptorsPerConnection = 16
	readTimeout              = 30 * time.Second
)

// Serve answers requests until ctx is cancelled, and then returns nil. It does not wait for the handlers. api must be an
// unused result of NewHandler, whose work then counts in budget. tlsConfig is nil for plain HTTP.
func Serve(
	ctx context.Context, listener net.Listener, tlsConfig *tls.Config, api http.Handler, budget *lowpriority.Budget,
) error {
	h := api.(*handler)
	h.setBudget(budget)
	server := &http.Server{
		Handler:        h,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnContext:    attachConnection,
		ConnState:      trackIdleConnection,
		ReadTimeout:    readTimeout,
		WriteTimeout:   requestTimeout + readTimeout, // An error can still be written after requestTimeout.
		IdleTimeout:    requestTimeout,
		MaxHeaderBytes: 2 * maxTargetBytes,
		ErrorLog:       slog.NewLogLogger(h.Logger.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	listener = &connectionTable{
		Listener: listener, node: h.Node, capacity: int(min(maxConnections, max(h.fileLimit/descriptorsPerConnection, 1))),
		acceptWork: lowpriority.NewQueue(1, acceptTimeSlice), changes: make(chan struct{}, 1), closed: ctx.Done(),
	}
	if tlsConfig != nil {
		handshakeWork := budget.NewQueue(1, lowpriority.TimeSlice)
		tlsConfig = tlsConfig.Clone()
		tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, unwrapConnection(hello.Conn).admitHandshake(handshakeWork) // The server's configuration applies.
		}
		listener = tls.NewListener(listener, tlsConfig)
	}
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) && ctx.Err() == nil {
		return fmt.Errorf("serve the Beacon API on %s: %w", listener.Addr(), err)
	}
	return nil
}
