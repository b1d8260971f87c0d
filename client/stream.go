package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
)

// idleTimeout is how long a stream can be silent. The daemon sends a heartbeat at least every 3 s.
const idleTimeout = 10 * time.Second

// stream is the body of one event stream response. Its timer runs only during a read, so a slow consumer is never
// taken for a silent daemon.
type stream struct {
	body      io.ReadCloser
	idleTimer *time.Timer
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
	if options.Cluster != "" {
		query.Set("cluster", options.Cluster)
	}
	if options.OmitDefinitions {
		query.Set("definitions", "false")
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

func (c *Client) openStream(ctx context.Context, target string, cursor duty.EventID) (*stream, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	idleTimer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("no data from the daemon for %s", idleTimeout)) })
	defer idleTimer.Stop()
	body, err := c.requestEvents(ctx, target, cursor)
	if err != nil {
		cancel(err)
		return nil, err
	}
	return &stream{body: body, idleTimer: idleTimer, cancel: cancel}, nil
}

func (c *Client) requestEvents(ctx context.Context, target string, cursor duty.EventID) (io.ReadCloser, error) {
	request, err := c.newRequest(ctx, http.MethodGet, target)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "text/event-stream")
	request.Header.Set("Accept-Encoding", "identity") // A compressing proxy would buffer events.
	if !cursor.IsZero() {
		request.Header.Set("Last-Event-ID", cursor.String())
	}
	httpClient := *c.options.HTTPClient
	httpClient.Timeout = 0
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusNoContent { // Nothing is left up to to_slot.
		return io.NopCloser(strings.NewReader(": end\n")), response.Body.Close()
	}
	err = checkStatus(response)
	if contentType := response.Header.Get("Content-Type"); err == nil && !strings.HasPrefix(contentType, "text/event-stream") {
		err = fmt.Errorf("%w: Content-Type is %.100q, expected text/event-stream", ErrProtocol, contentType)
	}
	if err != nil {
		response.Body.Close()
		return nil, err
	}
	return response.Body, nil
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.idleTimer.Reset(idleTimeout)
	defer s.idleTimer.Stop()
	return s.body.Read(buffer)
}

func (s *stream) Close() error {
	s.cancel(nil)
	return s.body.Close()
}
