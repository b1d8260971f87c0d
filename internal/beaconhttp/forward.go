package beaconhttp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"github.com/tmaxmax/go-sse"
)

const maxForwardedEventBytes = 1 << 20

// Forwarded is a request of a client of dutyd's own Beacon API.
type Forwarded struct {
	Method, Path string
	Query        url.Values
	Header       http.Header
	Body         []byte
}

// Forward sends request with the node's credentials over transport. A redirect and a refusal of the credentials are
// errors, because they are no answer to the client. Pass the body of any other error status to RedactBody.
func (c *Client) Forward(ctx context.Context, transport http.RoundTripper, request Forwarded) (*http.Response, error) {
	outgoing := c.buildRequest(ctx, httpCall{path: request.Path, query: request.Query.Encode()})
	outgoing.Method = request.Method
	maps.Copy(outgoing.Header, request.Header)
	// This header is not sent. It lets the transport resend a POST that met a closed idle connection.
	outgoing.Header["Idempotency-Key"] = nil
	if len(request.Body) > 0 {
		outgoing.ContentLength = int64(len(request.Body))
		outgoing.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(request.Body)), nil }
		outgoing.Body, _ = outgoing.GetBody()
	}
	client := c.httpClient
	client.Transport = transport
	response, err := client.Do(outgoing)
	if err != nil {
		return nil, c.redactError(ctx, errors.Unwrap(err)) // Do wraps every cause in a url.Error, which quotes the URL.
	}
	switch code := response.StatusCode; {
	case code < http.StatusOK, code/100 == 3:
	case code == http.StatusUnauthorized, code == http.StatusForbidden, code == http.StatusProxyAuthRequired:
	default:
		return response, nil
	}
	defer response.Body.Close()
	return nil, c.readStatusError(response)
}

// ForwardEvents passes on the events of any topics without decoding them, and returns why the stream has ended.
func (c *Client) ForwardEvents(
	ctx context.Context, transport http.RoundTripper, query url.Values, onOpen func(), onEvent func(sse.Event),
) error {
	request := Forwarded{Method: http.MethodGet, Path: "/eth/v1/events", Query: query}
	request.Header = http.Header{"Accept": {eventStreamType}}
	response, err := c.Forward(ctx, transport, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return c.readStatusError(response)
	}
	onOpen()
	stream := bufio.NewReader(response.Body)
	if err := readErrorDocument(stream); err != nil {
		return err
	}
	for event, err := range sse.Read(stream, &sse.ReadConfig{MaxEventSize: maxForwardedEventBytes}) {
		if err != nil {
			return fmt.Errorf("read event of at most %d bytes: %w", maxForwardedEventBytes, err)
		}
		onEvent(event)
	}
	return errStreamClosed
}

// RedactBody removes the node's address and credentials from an error response, which can quote the request.
func (c *Client) RedactBody(body []byte) []byte {
	addresses := []string{c.baseURL.Host, c.baseURL.Hostname()}
	if !strings.ContainsAny(c.baseURL.Hostname(), ".:") { // A name such as "beacon" is also a word of many messages.
		addresses = []string{"//" + c.baseURL.Host, c.baseURL.Hostname() + ":"}
	}
	text := string(body)
	for _, address := range addresses {
		text = strings.ReplaceAll(text, address, "[redacted]")
	}
	return []byte(c.secrets.redactDocument(text))
}
