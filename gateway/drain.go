package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// drainTimeout is how long the response to an abandoned query can still take before its connection is closed.
const drainTimeout = 250 * time.Millisecond

// sendDrainingRequest is RoundTrip, but the end of the request's context does not close its connection. The response is
// then discarded without being decoded. Otherwise a replica whose first response on a connection takes longer than a
// query's timeout would never answer one. A request that has no connection yet is cancelled at once.
func sendDrainingRequest(
	lifetime context.Context, transport http.RoundTripper, request *http.Request,
) (*http.Response, error) {
	ctx, cancel := context.WithCancel(lifetime)
	var hasConnection atomic.Bool
	ctx = httptrace.WithClientTrace(ctx,
		&httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection.Store(true) }})
	stop := context.AfterFunc(request.Context(), func() {
		if hasConnection.Load() {
			time.AfterFunc(drainTimeout, cancel)
		} else {
			cancel()
		}
	})
	release := func() {
		stop()
		cancel()
	}
	response, err := transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		release()
		return nil, err
	}
	response.Body = &drainingBody{
		body: response.Body, getQueryError: request.Context().Err, release: release,
		maxDrainBytes: getMaxDrainBytes(request.Context()),
	}
	return response, nil
}

type drainingBody struct {
	body          io.ReadCloser
	getQueryError func() error
	release       func()
	maxDrainBytes int64
}

func (b *drainingBody) Read(buffer []byte) (int, error) {
	if err := b.getQueryError(); err != nil {
		return 0, err
	}
	return b.body.Read(buffer)
}

func (b *drainingBody) Close() error {
	defer b.release()
	if b.getQueryError() != nil {
		_, _ = io.CopyN(io.Discard, b.body, b.maxDrainBytes) // Before the body's end, Close closes the connection.
	}
	return b.body.Close()
}
