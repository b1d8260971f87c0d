package gateway

import "net/http"

// SetMaxQueryConnections replaces maxQueryConnectionCount. It must precede Run.
func (g *Gateway) SetMaxQueryConnections(count int) {
	g.queryHTTPClient.Transport.(*http.Transport).MaxConnsPerHost = count
}

// DisableClusterReads makes every replay read whole slots. It must precede the first subscription.
func (g *Gateway) DisableClusterReads() { g.log.SetClusterReader(nil) }
