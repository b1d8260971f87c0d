package beaconhttp

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/upstream"
)

const (
	maxErrorBodyBytes = 4 << 10
	maxRetryAfter     = time.Hour
)

// statusDocument is the body of an error response.
type statusDocument struct {
	code    int
	message string
}

// parseStatusDocument accepts JSON or plain text. The code is 0 unless the JSON has one.
func parseStatusDocument(body []byte) statusDocument {
	var document statusDocument
	err := readObject(jx.DecodeBytes(body), []member{
		{name: "code", isOptional: true, read: func(d *jx.Decoder) (err error) {
			text, err := readScalar(d)
			document.code, _ = strconv.Atoi(string(text)) // Some proxies send a name instead.
			return err
		}},
		{name: "message", read: func(d *jx.Decoder) (err error) {
			document.message, err = d.Str()
			return err
		}},
	})
	if err != nil || document.message == "" {
		document.message = strings.TrimSpace(string(body))
	}
	return document
}

// readStatusError describes a response whose status is not 200.
func (c *Client) readStatusError(response *http.Response) error {
	failure := &upstream.StatusError{
		StatusCode: response.StatusCode, RetryAfter: parseRetryAfter(response.Header, time.Now()),
	}
	if response.StatusCode/100 == 3 {
		failure.Message = "redirects are not followed: configure the final URL"
		return failure
	}
	// The status is the result, even if the body is truncated.
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	failure.Message = c.secrets.redactText(parseStatusDocument(body).message)
	return failure
}

// redactError keeps only the redacted text of cause, or the cause of ctx if that ended the request.
func (c *Client) redactError(ctx context.Context, cause error) error {
	return cmp.Or(context.Cause(ctx), errors.New(c.secrets.redactText(cause.Error())))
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
