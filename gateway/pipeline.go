package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pipeline"
)

// pipelineKind selects one of a replica's pipelines. A large response delays only the queries of its own kind.
type pipelineKind int

const (
	validatorPipeline pipelineKind = iota
	clusterPipeline
	// largePipeline carries the long requests, those that a batch has deferred, and those that largeQueries lists.
	// It sends no batches.
	largePipeline
	pipelineCount
)

func (g *Gateway) newPipelines(index int, baseURL *url.URL) (pipelines [pipelineCount]*pipeline.Client) {
	config, defaultPort := pipeline.Config{Index: index, BaseURL: baseURL, Timeout: queryTimeout}, "80"
	config.MaxWindowWait = maxQueueWait
	config.MaxBodyBytes = maxSetBytes
	config.Header = http.Header{duty.NameClusterHeader: {"true"}}
	if baseURL.Scheme == "https" {
		defaultPort = "443"
		config.GetTLSConfig = func() *tls.Config {
			return &tls.Config{RootCAs: g.rootCAs.Load(), ServerName: baseURL.Hostname()}
		}
	}
	address := net.JoinHostPort(baseURL.Hostname(), cmp.Or(baseURL.Port(), defaultPort))
	config.Dial = func(ctx context.Context) (net.Conn, error) { return dialReplica(ctx, address, nil) }
	for kind := range pipelineCount {
		config.BatchPath = pipeline.DutiesPath
		config.InitialWindowSize = 256
		config.MinWindowSize = config.InitialWindowSize
		if kind == largePipeline {
			config.BatchPath = ""
			config.InitialWindowSize = 8 // A request can take a replica 15 ms.
			config.MinWindowSize = 0
		}
		pipelines[kind] = pipeline.NewClient(config)
	}
	return pipelines
}

// canUsePipelines is false with Config.HTTPClient, whose transport must see every request.
func (g *Gateway) canUsePipelines() bool { return g.config.HTTPClient == nil && g.hasStarted.Load() }
