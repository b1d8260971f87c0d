package gateway

import (
	"context"
	"time"

	"bifrost.internal/dutyd/internal/pipeline"
	"bifrost.internal/dutyd/internal/replicas"
)

// keepaliveInterval is half of the time after which the gateway or a proxy closes an idle connection.
const keepaliveInterval = 30 * time.Second

// keepConnectionsOpen sends a request on each kind of connection for queries, until ctx ends. With a distant replica, a
// query that has to connect exceeds queryTimeout.
func keepConnectionsOpen(ctx context.Context, target *replica) {
	for ctx.Err() == nil {
		delay := keepaliveInterval
		if !sendKeepalives(ctx, target) { // A request can have timed out during its connection's handshake.
			delay = replicas.PollInterval
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func sendKeepalives(ctx context.Context, target *replica) (areSent bool) {
	request := pipeline.NewRequest("/livez", "", len(target.pipelines))
	defer request.Cancel()
	for _, queries := range target.pipelines {
		queries.SendRequest(request)
	}
	statusCtx, cancel := context.WithTimeout(ctx, replicas.ResponseTimeout)
	defer cancel()
	_, err := target.setClient.Load().GetStatus(statusCtx)
	areSent = err == nil
	for range target.pipelines {
		select {
		case response := <-request.GetResponses():
			areSent = areSent && response.Err == nil
		case <-ctx.Done():
		}
	}
	return areSent
}
