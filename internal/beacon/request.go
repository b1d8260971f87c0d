package beacon

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
)

// httpCall describes one HTTP request.
type httpCall struct {
	path  string
	query string
	// bodyParts are concatenated into the body of a POST. Without them the method is GET.
	bodyParts [][]byte
	// accept is the expected media type. The default is JSON.
	accept string
	// maxRowCount is the largest number of rows that the response can have. It scales the size limit.
	maxRowCount int
	// onHeaders, if set, is called when a response with status 200 starts.
	onHeaders func()
	// date, if set, receives the Date header of a response with status 200, unless it is missing or malformed.
	date *time.Time
}

func (call httpCall) openBody() io.ReadCloser {
	readers := make([]io.Reader, len(call.bodyParts))
	for index, part := range call.bodyParts {
		readers[index] = bytes.NewReader(part)
	}
	return io.NopCloser(io.MultiReader(readers...))
}

func (c *Client) buildRequest(ctx context.Context, call httpCall) *http.Request {
	target := c.baseURL.JoinPath(call.path)
	target.RawQuery = strings.Trim(target.RawQuery+"&"+call.query, "&")
	request := &http.Request{Method: http.MethodGet, URL: target, Host: c.headers.Get("Host"), Header: http.Header{"User-Agent": {"dutyd"}}}
	maps.Copy(request.Header, c.headers)
	request.Header.Set("Accept", cmp.Or(call.accept, "application/json"))
	if call.bodyParts != nil {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
		// This header is not sent. It lets the transport resend a POST that met a closed idle connection.
		request.Header["Idempotency-Key"] = nil
		request.Body = call.openBody()
		request.GetBody = func() (io.ReadCloser, error) { return call.openBody(), nil }
		for _, part := range call.bodyParts {
			request.ContentLength += int64(len(part))
		}
	}
	return request.WithContext(ctx)
}

// sendRequest performs call and passes a response with status 200 to readResponse. All text that a server or a
// transport controls passes through here, and is redacted.
func (c *Client) sendRequest(ctx context.Context, call httpCall, readResponse func(*http.Response) error) error {
	response, err := c.httpClient.Do(c.buildRequest(ctx, call))
	if err != nil {
		// Do wraps every cause in a url.Error, which quotes the URL.
		return c.wrapError(ctx, call.path, 0, errors.Unwrap(err))
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return c.readStatusError(call, response)
	}
	if call.onHeaders != nil {
		call.onHeaders()
	}
	if call.date != nil {
		*call.date, _ = http.ParseTime(response.Header.Get("Date"))
	}
	if err := readResponse(response); err != nil {
		return c.wrapError(ctx, call.path, http.StatusOK, err)
	}
	return nil
}

// fetchJSON performs call within exchange.RequestTimeout, and requires that decode consumes the whole response body.
func (c *Client) fetchJSON(ctx context.Context, call httpCall, decode func(*decoder) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, exchange.RequestTimeout, errTimeout)
	defer cancel()
	return c.sendRequest(ctx, call, func(response *http.Response) error {
		return decodeBody(response.Body, call.maxRowCount, decode)
	})
}

// fetchData gets a small document and passes its "data" member to use, which validates it.
func fetchData[T any](ctx context.Context, client *Client, call httpCall, use func(data T) error) error {
	return client.fetchJSON(ctx, call, func(d *decoder) error {
		document, err := d.tokens.ReadValue()
		if err != nil {
			return err
		}
		var envelope struct{ Data *T }
		if err := json.Unmarshal(document, &envelope); err != nil {
			return err
		}
		if envelope.Data == nil {
			return errNoData
		}
		return use(*envelope.Data)
	})
}
