package gateway

import "net/http"

// SetMaxQueryConnections replaces maxQueryConnectionCount. It must precede Run.
func (g *Gateway) SetMaxQueryConnections(count int) {
	g.queryHTTPClient.Transport.(*http.Transport).MaxConnsPerHost = count
}
