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
func newIdentifyingClient(base *http.Client) *http.Client {
	identifying := *base
	identifying.Transport = identifyingTransport{cmp.Or(base.Transport, http.DefaultTransport)}
	return &identifying
}

type identifyingTransport struct{ base http.RoundTripper }

func (t identifyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	if id, isRequested := request.Context().Value(replicaIDKey{}).(*string); isRequested && err == nil {
		*id = response.Header.Get(duty.ReplicaIDHeader)
	}
	return response, err
}
