package scheduler

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/upstream"
)

// Upstream is a beacon node that the host connects to.
type Upstream struct {
	// Name identifies the node in logs, metrics and the status. It must be unique, and must not contain credentials.
	Name   string
	Client upstream.Client
}

// upstreamPool holds a client and a unique name per configured beacon node.
type upstreamPool struct {
	clients    []upstream.Client
	names      []string
	httpClient *http.Client
	// ownsClient is false if the host or an earlier pool supplied httpClient.
	ownsClient bool
}

func newUpstreamPool(config Config) (*upstreamPool, error) {
	for rawURL := range config.BeaconHeaders {
		if !slices.Contains(config.BeaconNodes, rawURL) {
			return nil, errors.New("a key of BeaconHeaders is not an element of BeaconNodes")
		}
	}
	pool := &upstreamPool{httpClient: config.HTTPClient, ownsClient: config.HTTPClient == nil}
	if pool.ownsClient {
		pool.httpClient = beaconhttp.NewHTTPClient()
	}
	for index, node := range config.Upstreams {
		if node.Name == "" || node.Client == nil || slices.Contains(pool.names, node.Name) {
			return nil, fmt.Errorf("element %d of Upstreams (%q) needs a Client and a unique Name", index, node.Name)
		}
		pool.clients, pool.names = append(pool.clients, node.Client), append(pool.names, node.Name)
	}
	for index, rawURL := range config.BeaconNodes {
		isSameURL := func(other string) bool { return strings.TrimRight(other, "/") == strings.TrimRight(rawURL, "/") }
		if firstIndex := slices.IndexFunc(config.BeaconNodes, isSameURL); firstIndex < index {
			return nil, fmt.Errorf("beacon-nodes: URL %d repeats URL %d, which would give one node two votes",
				index+1, firstIndex+1)
		}
		client, err := beaconhttp.NewClient(rawURL, config.BeaconHeaders[rawURL], pool.httpClient)
		if err != nil {
			return nil, fmt.Errorf("beacon-nodes: URL %d: %w", index+1, err)
		}
		name := client.GetName()
		if slices.Contains(pool.names, name) {
			name = fmt.Sprintf("%s#%d", name, index+1)
		}
		pool.clients, pool.names = append(pool.clients, client), append(pool.names, name)
	}
	return pool, nil
}

func (p *upstreamPool) closeConnections() {
	if p.ownsClient {
		p.httpClient.CloseIdleConnections()
	}
}
