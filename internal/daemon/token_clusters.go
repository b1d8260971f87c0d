package daemon

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/replicas"
)

const (
	// maxLoggedClusterCount bounds the IDs in one log line.
	maxLoggedClusterCount = 20
	// maxFilterClusterCount is the most that a request to a replica can name. More are compared with the whole list.
	maxFilterClusterCount = 10_000
)

// tokenClusterCheck finds the clusters that a token names and the validator list lacks, as after a typing error. They
// are no error, because a cluster can leave the list before its token is revoked, or join it afterwards.
type tokenClusterCheck struct {
	credentials    *credentials
	listValidators func(ctx context.Context, clusterIDs []string) (iter.Seq[duty.ValidatorStatus], error)
	logger         *slog.Logger
}

// reportUnlistedClusters logs those clusters, and returns them sorted.
func (c *tokenClusterCheck) reportUnlistedClusters() []string {
	ctx, unlisted := c.credentials.getContext(), map[string]bool{}
	for _, grant := range c.credentials.GetPolicy() {
		for id := range pacing.PaceValues(ctx, slices.Values(grant.Clusters)) {
			unlisted[id] = true
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	var filter []string
	if len(unlisted) <= maxFilterClusterCount {
		filter = slices.Collect(maps.Keys(unlisted))
	}
	validators, err := c.listValidators(ctx, filter)
	if err != nil {
		c.logger.Warn("the clusters of --access-file are not compared with the validator list", "error", err)
		return nil
	}
	for validator := range pacing.PaceValues(ctx, validators) {
		delete(unlisted, validator.Cluster)
	}
	ids := slices.Collect(pacing.PaceValues(ctx, maps.Keys(unlisted)))
	pacing.SortFunc(ctx, ids, strings.Compare)
	if len(ids) > 0 {
		c.logger.Warn("--access-file names clusters that no listed validator has, so their tokens receive no duty of them",
			"count", len(ids), "clusters", ids[:min(len(ids), maxLoggedClusterCount)])
	}
	return ids
}

// wrapPoll returns a function that calls poll, and checks the tokens if that has replaced them.
func (c *tokenClusterCheck) wrapPoll(poll func() error) func() error {
	return func() error {
		previous := c.credentials.GetPolicy()
		err := poll()
		if !reflect.DeepEqual(previous, c.credentials.GetPolicy()) {
			c.reportUnlistedClusters()
		}
		return err
	}
}

// newClusterCheck bounds each wait for the replicas, because a reload waits for it.
func (d *gatewayDaemon) newClusterCheck(ctx context.Context) tokenClusterCheck {
	listValidators := func(_ context.Context, clusterIDs []string) (iter.Seq[duty.ValidatorStatus], error) {
		ctx, cancel := context.WithTimeout(ctx, replicas.ResponseTimeout)
		defer cancel()
		return gatewayAPI{d.gateway, ctx, d}.ListValidators(ctx, clusterIDs)
	}
	return tokenClusterCheck{&d.reloader.credentials, listValidators, d.reloader.logger}
}

// checkClustersOnceReady checks the tokens of the start, once the replicas can send their lists.
func (d *gatewayDaemon) checkClustersOnceReady(ctx context.Context) {
	for isReady := false; !isReady; isReady = d.gateway.GetStatus().Ready {
		select {
		case <-time.After(replicas.PollInterval):
		case <-ctx.Done():
			return
		}
	}
	d.reloader.tokenClusters.reportUnlistedClusters()
}
