// Package beaconhttp implements upstream.Client with the Beacon API. Each call is one HTTP request.
package beaconhttp

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/net/http/httpguts"

	"bifrost.internal/dutyd/upstream"
)

// Client talks to one beacon node. It is safe for concurrent use.
type Client struct {
	name       string
	baseURL    *url.URL
	headers    http.Header
	httpClient http.Client
	secrets    secretList
	link       linkMeter
	// disconnectCount is the result of GetDisconnectCount.
	disconnectCount atomic.Uint64
}

var _ upstream.Client = (*Client)(nil)

// NewClient validates its arguments and returns a client that sends headers with every request. It uses a copy of
// httpClient that has no timeout and follows no redirect. Its errors contain no credentials.
func NewClient(rawURL string, headers http.Header, httpClient *http.Client) (*Client, error) {
	baseURL, name, err := parseBaseURL(rawURL)
	if err != nil {
		return nil, err
	}
	if httpClient == nil {
		return nil, fmt.Errorf("beacon node %s: httpClient is nil", name)
	}
	client := &Client{name: name, baseURL: baseURL, httpClient: *httpClient, secrets: listSecrets(baseURL, headers)}
	client.headers, err = copyHeaders(headers)
	if err != nil {
		return nil, fmt.Errorf("beacon node %s: %w", name, err)
	}
	// A timeout would end event streams, and a redirect would forward custom headers to another host.
	client.httpClient.Timeout = 0
	client.httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return client, nil
}

// NewHTTPClient returns the default HTTP client, with a transport of its own. It uses HTTP/1.1, so that a hedge
// never shares a connection with the request that it hedges. Call CloseIdleConnections to end its goroutines.
func NewHTTPClient() *http.Client {
	const connectTimeout, maxIdleConnectionCount, maxHeaderBytes = 10 * time.Second, 8, 64 << 10
	dialer := &net.Dialer{
		Timeout: connectTimeout,
		// Some servers send no keep-alive comments, so only TCP can detect a dead event stream.
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 4},
	}
	return &http.Client{Transport: &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            dialer.DialContext,
		TLSHandshakeTimeout:    connectTimeout,
		IdleConnTimeout:        time.Minute,
		MaxIdleConnsPerHost:    maxIdleConnectionCount,
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}}
}

// GetName returns scheme://host:port, which identifies the node in logs, metrics and the status.
func (c *Client) GetName() string { return c.name }

// GetDisconnectCount increases whenever the node can have restarted: when an event stream of FollowEvents ends, and
// when a request other than a forwarded one fails without a response, or with a proxy's status 502.
func (c *Client) GetDisconnectCount() uint64 { return c.disconnectCount.Load() }

// parseBaseURL returns the URL and its name. Errors do not quote rawURL, since any part of it can be a credential.
func parseBaseURL(rawURL string) (*url.URL, string, error) {
	parsed, err := url.Parse(strings.TrimSpace(rawURL))
	// An unescaped "/", "?" or "#" in the userinfo would turn a part of it into the host.
	if err != nil || strings.Contains(parsed.EscapedPath()+parsed.RawQuery, "@") || parsed.Fragment != "" {
		return nil, "", errors.New(
			"beacon node URL is malformed: start it with http:// or https://, check the port, and percent-encode special characters in credentials",
		)
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	if defaultPort == "" || parsed.Hostname() == "" {
		return nil, "", errors.New("beacon node URL must start with http://HOST or https://HOST")
	}
	port := cmp.Or(parsed.Port(), defaultPort)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return nil, "", fmt.Errorf("beacon node URL has port %s, expected 1 to 65535", port)
	}
	parsed.Path = cmp.Or(parsed.Path, "/")
	return parsed, parsed.Scheme + "://" + net.JoinHostPort(parsed.Hostname(), port), nil
}

// copyHeaders validates headers and returns a copy with canonical names.
func copyHeaders(headers http.Header) (http.Header, error) {
	copied := http.Header{}
	for name, values := range headers {
		// An invalid name is often a whole "Name: token" line, so the error does not quote it.
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, errors.New("a header name is empty or contains a space, a separator or a non-ASCII character")
		}
		for _, value := range values {
			if strings.ContainsFunc(value, unicode.IsControl) {
				return nil, fmt.Errorf("the value of header %s contains a control character", name)
			}
			copied.Add(name, value)
		}
	}
	return copied, nil
}
