// Package client is the Go client of dutyd's HTTP API. It returns the same types as the scheduler library.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/directjson"
)

// DefaultMaxDrift is the default of Options.MaxDrift.
const DefaultMaxDrift = 500 * time.Millisecond

// Options configures a Client. A zero field takes its default.
type Options struct {
	// AuthToken is the daemon's bearer token.
	AuthToken string
	// MaxDrift bounds the error of this host's wall clock. An event that is received later than MaxDrift before
	// its slot's end has passed its deadline, unless its Deadline and the daemon's clock both show otherwise.
	MaxDrift time.Duration
	// HTTPClient sends the requests. Subscriptions ignore its Timeout. By default, they use http.DefaultClient, and
	// queries share up to 64 connections of a copy of http.DefaultTransport. Further concurrent ones share requests.
	HTTPClient *http.Client
	// RootCAs verifies the certificate of an https daemon, instead of the system's CAs. It excludes HTTPClient.
	RootCAs *x509.CertPool
	// Logger receives one line when a subscription loses its connection, and one when it resumes.
	Logger *slog.Logger
}

// Client sends requests to one daemon. It is safe for concurrent use.
type Client struct {
	baseURL string
	options Options
	// requestClient is Options.HTTPClient if that was set. It sends everything but the requests of subscriptions.
	requestClient *http.Client
	// batcher is nil with Options.HTTPClient.
	batcher       *queryBatcher
	clockRequests clockRequests
	clock         atomic.Pointer[clockReading]
}

// New returns a client of the daemon at baseURL, such as "http://127.0.0.1:3700". It opens no connection.
func New(baseURL string, options Options) (*Client, error) {
	parsed, err := url.Parse(baseURL)
	switch {
	case strings.ContainsAny(baseURL, "@?#"):
		return nil, errors.New("the daemon's URL must not contain credentials, a query or a fragment")
	case err != nil || parsed.Host == "" || !slices.Contains([]string{"http", "https"}, parsed.Scheme):
		return nil, fmt.Errorf("the daemon's URL is %.100q, expected the scheme http or https, and a host", baseURL)
	case options.RootCAs != nil && options.HTTPClient != nil:
		return nil, errors.New("RootCAs and HTTPClient are both set; set the CAs in the transport of HTTPClient")
	case options.MaxDrift < 0:
		return nil, fmt.Errorf("MaxDrift %s is negative", options.MaxDrift)
	}
	options.MaxDrift = cmp.Or(options.MaxDrift, DefaultMaxDrift)
	defaultClient := http.DefaultClient
	if options.RootCAs != nil {
		defaultClient = &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: options.RootCAs},
			DialContext: (&net.Dialer{Timeout: idleTimeout}).DialContext, TLSHandshakeTimeout: idleTimeout,
			IdleConnTimeout: time.Minute,
		}}
	}
	var batcher *queryBatcher
	if options.HTTPClient == nil {
		batcher = newQueryBatcher()
	}
	requestClient := preserveRedirectedRequests(cmp.Or(options.HTTPClient, newRequestClient(defaultClient)))
	options.HTTPClient = preserveRedirectedRequests(cmp.Or(options.HTTPClient, defaultClient))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	baseURL = strings.TrimRight(baseURL, "/")
	return &Client{baseURL: baseURL, options: options, requestClient: requestClient, batcher: batcher}, nil
}

// QueryDuty returns one validator's duty.
func (c *Client) QueryDuty(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, index duty.ValidatorIndex,
) (duty.Result, error) {
	return c.queryDuty(ctx, dutyType, slot, duty.Validator{Index: index})
}

func (c *Client) queryDuty(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, validator duty.Validator,
) (duty.Result, error) {
	return fetchJSON[duty.Result](ctx, c, http.MethodGet, fmt.Sprintf("/v1/duties/%s/%d/%s", dutyType, slot, validator))
}

// QueryDutyByPublicKey returns the duty of the validator with publicKey.
func (c *Client) QueryDutyByPublicKey(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, publicKey duty.PublicKey,
) (duty.Result, error) {
	return fetchJSON[duty.Result](ctx, c, http.MethodGet, fmt.Sprintf("/v1/duties/%s/%d/%s", dutyType, slot, publicKey))
}

// QueryDuties returns all of a slot's duties of one type.
func (c *Client) QueryDuties(ctx context.Context, dutyType duty.Type, slot duty.Slot) (duty.SetResult, error) {
	return fetchJSON[duty.SetResult](ctx, c, http.MethodGet, fmt.Sprintf("/v1/duties/%s/%d", dutyType, slot))
}

// QueryClusterDuties is QueryDuties for the validators of one cluster, or for all if cluster is empty.
func (c *Client) QueryClusterDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, cluster string,
) (duty.SetResult, error) {
	if cluster == "" {
		return c.QueryDuties(ctx, dutyType, slot)
	}
	target := fmt.Sprintf("/v1/duties/%s/%d?cluster=%s", dutyType, slot, url.QueryEscape(cluster))
	return fetchJSON[duty.SetResult](ctx, c, http.MethodGet, target)
}

// GetStatus describes the daemon.
func (c *Client) GetStatus(ctx context.Context) (duty.NodeStatus, error) {
	return fetchJSON[duty.NodeStatus](ctx, c, http.MethodGet, "/v1/status")
}

// Reload makes the daemon read its validator list again. If the list is invalid, the daemon keeps the previous one.
func (c *Client) Reload(ctx context.Context) (duty.ValidatorChanges, error) {
	return fetchJSON[duty.ValidatorChanges](ctx, c, http.MethodPost, "/v1/reload")
}

func fetchJSON[T any](ctx context.Context, client *Client, method, target string) (T, error) {
	var value, zero T
	body, err := client.fetchBatchedBody(ctx, method, target)
	if err != nil {
		return zero, err
	}
	if err := directjson.Unmarshal(body, &value); err != nil {
		return zero, fmt.Errorf("decode response to %s %s: %w", method, target, err)
	}
	return value, nil
}
