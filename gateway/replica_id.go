package gateway

import (
	"cmp"
	"context"
	"net/http"

	"bifrost.internal/dutyd/duty"
)

type replicaIDKey struct{}

// withReplicaID makes a client of newIdentifyingClient store in id the replica ID of each response under the result.
func withReplicaID(ctx context.Context, id *string) context.Context {
	return context.WithValue(ctx, replicaIDKey{}, id)
}

// newIdentifyingClient returns a client with the connections of base. The ID in a replica's status would not do: it is
// unknown until the first poll, and stale for a poll's interval once another node answers at the URL.
func (g *Gateway) newIdentifyingClient(base *http.Client) *http.Client {
	identifying := *base
	identifying.Transport = backgroundTransport{identifyingTransport{cmp.Or(base.Transport, http.DefaultTransport), g}}
	return &identifying
}

type identifyingTransport struct {
	base    http.RoundTripper
	gateway *Gateway
}

func (t identifyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	id, isQuery := request.Context().Value(replicaIDKey{}).(*string)
	if !isQuery {
		return t.base.RoundTrip(request)
	}
	response, err := sendDrainingRequest(t.gateway.lifetime, t.base, request)
	if err == nil {
		*id = response.Header.Get(duty.ReplicaIDHeader)
	}
	return response, err
}
