package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/internal/replicas"
)

// maxQueryConnectionCount bounds the connections for queries to one replica, which a hung one would multiply.
const maxQueryConnectionCount = 256

// Config configures a Gateway. Only Replicas is required; a zero field takes its default.
type Config struct {
	// Replicas holds the base URLs of three nodes, each with its own data directory.
	Replicas []string
	// ReplicaTokens holds no bearer token, one for all replicas, or one for each.
	ReplicaTokens []string
	// RootCAs verifies the certificates of https replicas, unless HTTPClient is set. The default is the system's.
	RootCAs *x509.CertPool
	// MaxDrift bounds the error of this host's wall clock. The default is 500 ms.
	MaxDrift time.Duration
	// FaultFile names a JSON file of clock faults to inject in tests. ReloadFaults reads it again.
	FaultFile string

	// Logger receives the logs. The default discards them.
	Logger *slog.Logger
	// Registerer receives the metrics, while Run is running. The default registers none.
	Registerer prometheus.Registerer
	// HTTPClient sends the requests to the replicas. Event streams ignore its Timeout. It needs a dial timeout, and
	// no limit on connections, or queries to a hung replica can keep its event stream from reconnecting.
	HTTPClient *http.Client
}

func (c *Config) validate() error {
	if len(c.Replicas) != replicas.Count {
		return fmt.Errorf("replicas has %d URLs, expected %d", len(c.Replicas), replicas.Count)
	}
	if c.MaxDrift < 0 {
		return fmt.Errorf("max-drift %s is negative", c.MaxDrift)
	}
	return nil
}

// expandTokens returns one token for each replica.
func expandTokens(tokens []string) ([]string, error) {
	switch len(tokens) {
	case 0:
		return make([]string, replicas.Count), nil
	case 1:
		return slices.Repeat(tokens, replicas.Count), nil
	case replicas.Count:
		return tokens, nil
	}
	return nil, fmt.Errorf("the replicas have %d tokens, expected 1 or %d", len(tokens), replicas.Count)
}

// parseURL requires a URL that client.New has accepted. Equal addresses have equal results.
func parseURL(text string) *url.URL {
	parsed, _ := url.Parse(strings.TrimRight(text, "/"))
	parsed.Host = strings.ToLower(parsed.Host)
	return parsed
}

// newHTTPClient uses no proxy, which would be one machine that all votes depend on. A maxConnectionCount of 0 is
// no limit.
func (g *Gateway) newHTTPClient(maxConnectionCount int) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: dialTCP, DialTLSContext: g.dialTLS,
		MaxConnsPerHost: maxConnectionCount, MaxIdleConnsPerHost: maxConnectionCount, IdleConnTimeout: time.Minute,
		DisableCompression: true,
	}}
}

func dialTCP(ctx context.Context, _, address string) (net.Conn, error) {
	return dialReplica(ctx, address, nil)
}

func (g *Gateway) dialTLS(ctx context.Context, _, address string) (net.Conn, error) {
	return dialReplica(ctx, address, &tls.Config{RootCAs: g.rootCAs.Load()})
}

// SetRootCAs replaces Config.RootCAs for later connections.
func (g *Gateway) SetRootCAs(rootCAs *x509.CertPool) { g.rootCAs.Store(rootCAs) }
