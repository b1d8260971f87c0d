package beaconapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/net/netutil"
)

const (
	maxConnections = 4096
	// descriptorsPerConnection leaves the store its file descriptors. The HTTP API can use three quarters of them,
	// and the connections to the upstreams an eighth.
	descriptorsPerConnection = 16
	readTimeout              = 30 * time.Second
)

func readFileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or address.
	return limit.Cur
}

// Serve answers requests until ctx is cancelled, and then returns nil. It does not wait for the handlers. tlsConfig is
// nil for plain HTTP.
func Serve(
	ctx context.Context, listener net.Listener, tlsConfig *tls.Config, handler http.Handler, logger *slog.Logger,
) error {
	server := &http.Server{
		Handler:        handler,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ReadTimeout:    readTimeout,
		WriteTimeout:   requestTimeout + readTimeout, // An error can still be written after requestTimeout.
		IdleTimeout:    requestTimeout,
		MaxHeaderBytes: 2 * maxTargetBytes,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	listener = netutil.LimitListener(listener, int(min(maxConnections, readFileLimit()/descriptorsPerConnection)))
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the Beacon API on %s: %w", listener.Addr(), err)
	}
	return nil
}
