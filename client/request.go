package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"bifrost.internal/dutyd/duty"
)

const (
	// maxMessageBytes bounds a response or an event. An attester event of 1,000,000 validators has about 8 MiB.
	maxMessageBytes = 256 << 20
	maxErrorBytes   = 64 << 10
	// maxConnectionCount keeps two of the daemon's processors busy on a local network. See journal/peak-load.md.
	maxConnectionCount = 64
	// maxTargetBytes is the daemon's limit on a path and its query. A longer query goes into the body of a POST.
	maxTargetBytes = 2 << 10
)

// Error is a response with a status code other than 200.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	// isFromProxy is true if the body is not an error of the daemon.
	isFromProxy bool
}

func (e *Error) Error() string { return fmt.Sprintf("HTTP %d: %s", e.Code, e.Message) }

// Unwrap returns [duty.ErrUnavailable] if a retry can succeed, and otherwise [duty.ErrRejected]. Of a proxy's own
// responses, only 401 is a rejection: a proxy can answer 404 while it has no backend.
func (e *Error) Unwrap() error {
	if e.isFromProxy && e.Code != http.StatusUnauthorized {
		return duty.ErrUnavailable
	}
	if e.Code >= http.StatusInternalServerError || e.Code == http.StatusRequestTimeout ||
		e.Code == http.StatusTooManyRequests {
		return duty.ErrUnavailable
	}
	return duty.ErrRejected
}

// newRequestClient returns base with a pool of its own. The default pool keeps two idle connections and
// opens any number, so each query of a burst would connect. A program's own type of transport is kept as it is.
func newRequestClient(base *http.Client) *http.Client {
	pooled := *base
	if transport, isStandard := cmp.Or(pooled.Transport, http.DefaultTransport).(*http.Transport); isStandard {
		transport = transport.Clone()
		transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = maxConnectionCount, maxConnectionCount
		pooled.Transport = transport
	}
	return &pooled
}

func (c *Client) newRequest(ctx context.Context, method, target string) (*http.Request, error) {
	if path, query, hasQuery := strings.Cut(target, "?"); hasQuery && len(target) > maxTargetBytes {
		return c.newRequestWithBody(ctx, http.MethodPost, path, "application/x-www-form-urlencoded", query)
	}
	return c.newRequestWithBody(ctx, method, target, "", "")
}

// newRequestWithBody requires a request with content to be safe to repeat.
func (c *Client) newRequestWithBody(
	ctx context.Context, method, target, contentType, content string,
) (*http.Request, error) {
	var body io.Reader
	if content != "" {
		body = strings.NewReader(content)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+target, body)
	if err == nil && body != nil {
		request.Header.Set("Content-Type", contentType)
		request.Header["Idempotency-Key"] = nil // It is not sent, and lets net/http repeat the request like a GET.
	}
	if err == nil && c.options.AuthToken != "" {
		request.Header.Set("Authorization", "Bearer "+c.options.AuthToken)
	}
	return request, err
}

func (c *Client) fetchBody(ctx context.Context, method, target string) ([]byte, error) {
	request, err := c.newRequest(ctx, method, target)
	if err != nil {
		return nil, err
	}
	return sendRequest(c.requestClient, request)
}

func sendRequest(httpClient *http.Client, request *http.Request) ([]byte, error) {
	method, target := request.Method, request.URL.RequestURI()
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := checkStatus(response); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("read response to %s %s: %w", method, target, err)
	case len(body) > maxMessageBytes:
		return nil, fmt.Errorf("response to %s %s exceeds %d bytes", method, target, maxMessageBytes)
	}
	return body, nil
}

func checkStatus(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	var body Error
	err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&body)
	if err != nil || body.Message == "" {
		body.Message = http.StatusText(response.StatusCode) // A proxy's error page is not JSON.
	}
	return &Error{Code: response.StatusCode, Message: body.Message, isFromProxy: body.Code != response.StatusCode}
}
