package adapter

import (
	"context"

	"bifrost.internal/dutyd/duty"
)

// fetchForkPTCSet fetches the PTC duties of the Gloas fork epoch e. They depend on R(e), but Nimbus, Lodestar and Teku
// report R(e-1). Such a set is keyed by R(e) if the node has the same R(e) before and after the request. Otherwise it
// keeps the reported root, and the state machine retries.
func (a *attempt) fetchForkPTCSet(ctx context.Context) error {
	// findRoot returns R(epoch), or zero if the probe fails: a set with the specified root is valid without probes.
	findRoot := func(epoch duty.Epoch) duty.Root {
		root, err := a.fetchAttesterRoot(ctx, epoch+1)
		if err != nil {
			return duty.Root{}
		}
		return root
	}
	epoch := a.request.Epoch
	forkRoot := findRoot(epoch)
	if err := a.fetchSet(ctx); err != nil || forkRoot.IsZero() || a.response.Set.DependentRoot == forkRoot {
		return err
	}
	if findRoot(epoch-1) == a.response.Set.DependentRoot && findRoot(epoch) == forkRoot {
		a.response.Set = a.response.Set.ReplaceDependentRoot(forkRoot)
	}
	return nil
}
