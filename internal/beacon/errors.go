package beacon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
)

const (
	maxErrorBodyBytes = 4 << 10
	maxRetryAfter     = time.Hour
)

var (
	errTimeout = fmt.Errorf("timeout of %s: %w", exchange.RequestTimeout, context.DeadlineExceeded)
	errNoData  = errors.New(`"data" is missing or null`)
	errNoIndex = errors.New("no validator is confirmed, and the request needs at least one index")
)

// requestError describes a failed HTTP request. It contains no credentials.
type requestError struct {
	path string
	// statusCode is 0 if no response arrived, and 200 if the body was invalid.
	statusCode int
	retryAfter time.Duration
	cause      error
}

func (e *requestError) Error() string {
	if e.statusCode == 0 {
		return fmt.Sprintf("%s: %v", e.path, e.cause)
	}
	return fmt.Sprintf("%s: HTTP %d: %v", e.path, e.statusCode, e.cause)
}

func (e *requestError) Unwrap() error { return e.cause }

// wrapError keeps only the redacted text of cause, or the cause of ctx if that ended the request.
func (c *Client) wrapError(ctx context.Context, path string, statusCode int, cause error) error {
	wrapped := &requestError{path: path, statusCode: statusCode, cause: context.Cause(ctx)}
	if wrapped.cause == nil {
		wrapped.cause = errors.New(c.secrets.redactText(cause.Error()))
	}
	return wrapped
}

// readStatusError describes a response whose status is not 200. Its body is JSON or plain text.
func (c *Client) readStatusError(call httpCall, response *http.Response) error {
	failure := &requestError{path: call.path, statusCode: response.StatusCode, retryAfter: parseRetryAfter(response.Header, time.Now())}
	if response.StatusCode/100 == 3 {
		failure.cause = errors.New("redirects are not followed: configure the final URL")
		return failure
	}
	// The status is the result, even if the body is truncated.
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	var document struct{ Message string }
	if json.Unmarshal(body, &document) != nil || document.Message == "" {
		document.Message = strings.TrimSpace(string(body))
	}
	failure.cause = errors.New(strconv.Quote(c.secrets.redactText(document.Message)))
	return failure
}

// parseRetryAfter accepts seconds or a date. A date is relative to the Date header if there is one, so that the
// server's clock error cancels out.
func parseRetryAfter(header http.Header, now time.Time) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 64); err == nil {
		return time.Duration(min(seconds, uint64(maxRetryAfter/time.Second))) * time.Second
	}
	retryAt, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	if serverTime, err := http.ParseTime(header.Get("Date")); err == nil {
		now = serverTime
	}
	return min(max(retryAt.Sub(now), 0), maxRetryAfter)
}

func getErrorDetails(err error) (statusCode int, retryAfter time.Duration) {
	if failure, ok := errors.AsType[*requestError](err); ok {
		return failure.statusCode, failure.retryAfter
	}
	return 0, 0
}

func hasStatus(err error, statusCodes ...int) bool {
	statusCode, _ := getErrorDetails(err)
	return slices.Contains(statusCodes, statusCode)
}

func isMissingRoute(err error) bool {
	return hasStatus(err, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented)
}
