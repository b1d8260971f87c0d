package scheduler

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/beacon"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/exchange"
)

// upstreamPool holds a client and a unique name per configured beacon node.
type upstreamPool struct {
	clients []*beacon.Client
	names   []string
	// ownedClient is nil if the host supplied the HTTP client.
	ownedClient *http.Client
}

func newUpstreamPool(config Config) (*upstreamPool, error) {
	for rawURL := range config.BeaconHeaders {
		if !slices.Contains(config.BeaconNodes, rawURL) {
			return nil, errors.New("a key of BeaconHeaders is not an element of BeaconNodes")
		}
	}
	pool, httpClient := &upstreamPool{}, config.HTTPClient
	if httpClient == nil {
		httpClient = beacon.NewHTTPClient()
		pool.ownedClient = httpClient
	}
	for index, rawURL := range config.BeaconNodes {
		isSameURL := func(other string) bool { return strings.TrimRight(other, "/") == strings.TrimRight(rawURL, "/") }
		if firstIndex := slices.IndexFunc(config.BeaconNodes, isSameURL); firstIndex < index {
			return nil, fmt.Errorf("beacon-nodes: URL %d repeats URL %d, which would give one node two votes", index+1, firstIndex+1)
		}
		client, err := beacon.NewClient(rawURL, config.BeaconHeaders[rawURL], httpClient)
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
	if p.ownedClient != nil {
		p.ownedClient.CloseIdleConnections()
	}
}

// SendRequest runs the request in a goroutine of its own.
func (d *driver) SendRequest(request exchange.Request) {
	ctx, cancel := context.WithCancel(d.ctx)
	d.cancelRequest[request.ID] = cancel
	d.workers.Go(func() { d.executeRequest(ctx, request) })
}

// OpenStream follows the event stream in a goroutine of its own.
func (d *driver) OpenStream(subscription exchange.Subscription) {
	index := subscription.Upstream
	ctx, cancel := context.WithCancel(d.ctx)
	d.cancelStream[index] = cancel
	d.workers.Go(func() {
		defer cancel()
		d.upstreams.clients[index].FollowEvents(ctx, func(event exchange.Event) {
			event.Upstream = index
			d.sendInput(event)
		})
	})
}

func (d *driver) CloseStream(index int) { d.cancelStream[index]() }

func (d *driver) executeRequest(ctx context.Context, request exchange.Request) {
	startedAt := time.Now()
	response := d.upstreams.clients[request.Upstream].Execute(ctx, request, func() { d.sendInput(core.ResponseStarted{RequestID: request.ID}) })
	if ctx.Err() == nil {
		duration := time.Since(startedAt)
		d.sendInput(response)
		d.telemetry.ObserveRequest(d.upstreams.names[request.Upstream], request, response, duration)
	}
}

// CancelRequest cancels a request's context, or releases it after the response.
func (d *driver) CancelRequest(requestID uint64) {
	if cancel := d.cancelRequest[requestID]; cancel != nil {
		cancel()
		delete(d.cancelRequest, requestID)
	}
}
