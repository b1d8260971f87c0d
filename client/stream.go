package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/rowreference"
	"bifrost.internal/dutyd/internal/timeout"
)

// idleTimeout is how long a stream can be silent. The daemon sends a heartbeat at least every 3 s.
const idleTimeout = 10 * time.Second

// stream is the body of one event stream response. Its timer runs only during a read, so a slow consumer is never
// taken for a silent daemon.
type stream struct {
	body      io.ReadCloser
	header    http.Header
	idleTimer *timeout.Timer
	cancel    context.CancelCauseFunc
}

func buildEventsTarget(options *duty.SubscribeOptions) string {
	query := url.Values{}
	if options.FromSlot != nil {
		query.Set("from_slot", fmt.Sprint(*options.FromSlot))
	}
	if options.ToSlot != nil {
		query.Set("to_slot", fmt.Sprint(*options.ToSlot))
	}
	for _, dutyType := range options.Types {
		query.Add("types", dutyType.String())
	}
	query["cluster"] = options.ListClusters()
	if options.OmitDefinitions {
		query.Set("definitions", "false")
	}
	if options.ClusterKeys {
		query.Set("cluster_keys", "true")
	}
	if len(options.Notices) > 0 {
		var names []string
		for _, kind := range options.Notices {
			names = append(names, string(kind))
		}
		query.Set("notices", strings.Join(names, ","))
	}
	if options.Name != "" {
		query.Set("subscriber", options.Name)
	}
	return (&url.URL{Path: "/v1/events", RawQuery: query.Encode()}).String()
}

func (c *Client) openStream(ctx context.Context, options *duty.SubscribeOptions) (*stream, error) {
	return c.openStreamWithin(ctx, options, idleTimeout)
}

// openStreamWithin fails if it has no connection connectTimeout after the start of a dial. net/http keeps the connection
// of a slower dial for a later request.
func (c *Client) openStreamWithin(
	ctx context.Context, options *duty.SubscribeOptions, connectTimeout time.Duration,
) (*stream, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var connection atomic.Pointer[net.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { connection.Store(&info.Conn) },
		ConnectStart: func(string, string) {
			time.AfterFunc(connectTimeout, func() {
				if connection.Load() == nil {
					cancel(fmt.Errorf("no connection to the daemon within %s", connectTimeout))
				}
			})
		},
	})
	idleTimer := timeout.AfterFunc(idleTimeout, func() {
		// What silenced this connection, such as lost NAT state, can have silenced the pooled ones. With HTTP/2, cancel
		// only resets the stream, and the next attempt would use the same connection.
		c.options.HTTPClient.CloseIdleConnections()
		c.requestClient.CloseIdleConnections()
		cancel(fmt.Errorf("no data from the daemon for %s", idleTimeout))
		if silent := connection.Load(); silent != nil {
			(*silent).Close()
		}
	})
	defer idleTimer.Stop()
	response, err := c.requestEvents(ctx, options) //nolint:bodyclose // stream.Close closes it.
	if err != nil {
		cancel(err)
		return nil, err
	}
	return &stream{body: response.Body, header: response.Header, idleTimer: idleTimer, cancel: cancel}, nil
}

func (c *Client) requestEvents(ctx context.Context, options *duty.SubscribeOptions) (*http.Response, error) {
	request, err := c.newRequest(ctx, http.MethodGet, buildEventsTarget(options))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "text/event-stream")
	request.Header.Set("Accept-Encoding", "identity") // A compressing proxy would buffer events.
	request.Header.Set(rowreference.RequestHeader, "true")
	if !options.Cursor.IsZero() {
		request.Header.Set("Last-Event-ID", options.Cursor.String())
	}
	httpClient := *c.options.HTTPClient
	httpClient.Timeout = 0
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusNoContent && options.ToSlot != nil { // Nothing is left up to to_slot.
		defer response.Body.Close()
		response.Body = io.NopCloser(strings.NewReader(": end\n"))
		return response, nil
	}
	err = checkStatus(response)
	contentType := response.Header.Get("Content-Type")
	if err == nil && !strings.HasPrefix(contentType, "text/event-stream") {
		err = fmt.Errorf("%w %.100q, expected text/event-stream", errContentType, contentType)
	}
	if err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.idleTimer.Restart()
	defer s.idleTimer.Stop()
	return s.body.Read(buffer)
}

func (s *stream) Close() error {
	s.cancel(nil)
	return s.body.Close()
}
