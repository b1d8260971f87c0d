package beaconhttp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/upstream"
)

// httpCall describes one HTTP request.
type httpCall struct {
	path  string
	query string
	// body is the JSON of a POST. Without it the method is GET.
	body *idList
	// maxRowCount is zero for a response without rows.
	maxRowCount int
	// accept is the expected media type. The default is JSON.
	accept string
	// date, if set, receives the Date header of a response with status 200, unless it is missing or malformed.
	date *time.Time
}

func (c *Client) buildRequest(ctx context.Context, call httpCall) *http.Request {
	target := c.baseURL.JoinPath(call.path)
	target.RawQuery = strings.Trim(target.RawQuery+"&"+call.query, "&")
	request := &http.Request{
		Method: http.MethodGet, URL: target, Host: c.headers.Get("Host"), Header: http.Header{"User-Agent": {"dutyd"}},
	}
	maps.Copy(request.Header, c.headers)
	request.Header.Set("Accept", cmp.Or(call.accept, "application/json"))
	if call.body != nil {
		request.Method, request.ContentLength = http.MethodPost, call.body.getLength()
		request.Header.Set("Content-Type", "application/json")
		// This header is not sent. It lets the transport resend a POST that met a closed idle connection.
		request.Header["Idempotency-Key"] = nil
		request.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(monitorBody(ctx, call.body.newReader(), request.ContentLength)), nil
		}
		request.Body, _ = request.GetBody()
	}
	if call.maxRowCount > 0 {
		c.link.offerCompression(request.Header)
	} else if request.Header.Get("Accept-Encoding") != "" {
		request.Header.Set("Accept-Encoding", "identity") // Only a response with rows passes decodeContent.
	}
	return request.WithContext(ctx)
}

// sendRequest performs call and passes a response with status 200 to readResponse. All text that a server or a
// transport controls passes through here, and is redacted.
func (c *Client) sendRequest(ctx context.Context, call httpCall, readResponse func(*http.Response) error) error {
	var monitor atomic.Pointer[activityMonitor]
	ctx = traceSharedConnection(ctx, func(_ *tls.Conn, shared *activityMonitor) { monitor.Store(shared) })
	response, err := c.httpClient.Do(c.buildRequest(ctx, call))
	if (err != nil && ctx.Err() == nil) || (err == nil && response.StatusCode == http.StatusBadGateway) {
		c.disconnectCount.Add(1)
	}
	if err != nil {
		// Do wraps every cause in a url.Error, which quotes the URL.
		return fmt.Errorf("%s: %w", call.path, c.redactError(ctx, errors.Unwrap(err)))
	}
	if call.maxRowCount > 0 {
		response.Body = &meteredBody{ReadCloser: response.Body, meter: &c.link}
	}
	defer response.Body.Close()
	if shared := monitor.Load(); shared != nil {
		response.Body = monitoredBody{response.Body, shared}
	}
	if call.body != nil {
		call.body.release()
	}
	if call.maxRowCount > 0 {
		// The status of a rejection is its result, even if the body is invalid.
		err := decodeContent(response, getMaxBodySize(call.maxRowCount))
		if err != nil && response.StatusCode == http.StatusOK {
			return fmt.Errorf("%s: %w: %w", call.path, upstream.ErrInvalidResponse, c.redactError(ctx, err))
		}
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %w", call.path, c.readStatusError(response))
	}
	if call.date != nil {
		*call.date, _ = http.ParseTime(response.Header.Get("Date"))
	}
	err = readResponse(response)
	if failure, ok := errors.AsType[*upstream.StatusError](err); ok {
		return fmt.Errorf("%s: %w",
			call.path, &upstream.StatusError{StatusCode: failure.StatusCode, Message: c.secrets.redactText(failure.Message)})
	} else if errors.Is(err, errStreamClosed) && ctx.Err() == nil {
		return fmt.Errorf("%s: %w", call.path, errStreamClosed)
	} else if err != nil {
		return fmt.Errorf("%s: %w: %w", call.path, upstream.ErrInvalidResponse, c.redactError(ctx, err))
	}
	return nil
}

// fetchJSON performs call, and reads the members of its response. The body can have at most maxRowCount rows.
func (c *Client) fetchJSON(
	ctx context.Context, call httpCall, maxRowCount int, listMembers func(*responseBody) []member,
) error {
	call.maxRowCount = maxRowCount
	return c.sendRequest(ctx, call, func(response *http.Response) error {
		body := &responseBody{reader: response.Body, maxRowCount: maxRowCount}
		return body.readDocument(listMembers(body))
	})
}

// fetchDocument is fetchJSON for a response without rows.
func (c *Client) fetchDocument(ctx context.Context, call httpCall, members ...member) error {
	ctx, stop := watchSharedConnection(ctx)
	defer stop()
	return c.fetchJSON(ctx, call, 0, func(*responseBody) []member { return members })
}
