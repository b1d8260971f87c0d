package beacon

import (
	"context"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// fetchForkPTCSet fetches the PTC duties of the Gloas fork epoch e. They depend on R(e), but Nimbus, Lodestar and Teku
// report R(e-1). Such a set is keyed by R(e) if the node has the same R(e) before and after the request. Otherwise it
// keeps the reported root, and the state machine retries.
func (c *Client) fetchForkPTCSet(ctx context.Context, request exchange.Request, onHeaders func()) (*dutyset.Set, error) {
	// findRoot returns R(epoch), or zero if the probe fails: a set with the specified root is valid without probes.
	findRoot := func(epoch duty.Epoch) duty.Root {
		root, err := c.probeRoot(ctx, exchange.Request{Registry: request.Registry, Epoch: epoch + 1})
		if err != nil {
			return duty.Root{}
		}
		return root
	}
	forkRoot := findRoot(request.Epoch)
	set, err := c.fetchSet(ctx, request, "v1", onHeaders)
	if err != nil || forkRoot.IsZero() || set.DependentRoot == forkRoot {
		return set, err
	}
	if findRoot(request.Epoch-1) == set.DependentRoot && findRoot(request.Epoch) == forkRoot {
		return set.ReplaceDependentRoot(forkRoot), nil
	}
	return set, nil
}
