package gateway

import (
	"context"
	"errors"
	"fmt"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/replicas"
)

var _ duty.Source = (*Gateway)(nil)

// OpenSubscription opens a subscription, which the caller must close. It can be called before Run. A cursor in the
// slot in progress selects only that slot, whose duty events then repeat.
func (g *Gateway) OpenSubscription(ctx context.Context, options duty.SubscribeOptions) (duty.Subscription, error) {
	if err := g.checkAvailable(ctx); err != nil {
		return nil, err
	}
	switch cursor, err := g.log.Subscribe(options); {
	case err == nil:
		return cursor, nil
	case errors.Is(err, duty.ErrUnavailable):
		return nil, err
	default:
		return nil, fmt.Errorf("%w: %w", duty.ErrRejected, err)
	}
}

// ReadDuty returns the answer on which two replicas agree within 30 ms. Otherwise the duty is unresolved, with reason
// [duty.ReasonNoQuorum]. A pause of this process does not count, nor do up to 10 ms behind other queries.
func (g *Gateway) ReadDuty(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, validator duty.Validator,
) (duty.Result, error) {
	return g.ReadFilteredDuty(ctx, dutyType, slot, validator, nil)
}

// ReadFilteredDuty is ReadDuty as if only the validators of clusterIDs were listed, or all if that is empty.
func (g *Gateway) ReadFilteredDuty(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string,
) (duty.Result, error) {
	if err := dutyType.Check(); err != nil {
		return duty.Result{}, err
	}
	send := func(ctx context.Context, replica *client.Client) (duty.Result, error) {
		return replica.ReadFilteredDuty(ctx, dutyType, slot, validator, clusterIDs)
	}
	path := formatSlotPath(dutyType, slot) + "/" + validator.String()
	if len(clusterIDs) > maxSentClusterCount && g.canUsePipelines() {
		if result, isFinal, err := g.readDutyInClusters(ctx, path, clusterIDs, send); isFinal {
			return result, err
		}
	}
	query := dutyQuery[duty.Result]{
		kind: validatorPipeline, path: path, parameters: formatClusters(clusterIDs), send: send, merge: replicas.MergeResults,
	}
	return query.readQuorum(ctx, g)
}

// ReadDuties is ReadDuty for the duties of one cluster, or of all validators if clusterID is empty.
func (g *Gateway) ReadDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterID string,
) (duty.SetResult, error) {
	return g.ReadFilteredDuties(ctx, dutyType, slot, clusterset.ListID(clusterID))
}

// ReadFilteredDuties is ReadDuties for several clusters, or for all validators if clusterIDs is empty.
func (g *Gateway) ReadFilteredDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterIDs []string,
) (duty.SetResult, error) {
	if err := dutyType.Check(); err != nil {
		return duty.SetResult{}, err
	}
	if len(clusterIDs) == 0 || len(clusterIDs) > maxSmallClusterCount {
		return g.readLargeSet(ctx, setQuery{dutyType, slot, clusterIDs})
	}
	send := func(ctx context.Context, replica *client.Client) (duty.SetResult, error) {
		return replica.ReadFilteredDuties(ctx, dutyType, slot, clusterIDs)
	}
	parameters := formatClusters(clusterIDs)
	key := newSelection(dutyType, parameters)
	query := dutyQuery[duty.SetResult]{
		kind: clusterPipeline, path: formatSlotPath(dutyType, slot), parameters: parameters, send: send,
		merge: replicas.MergeSetResults, recordLength: func(byteCount int) { g.largeQueries.recordLength(key, byteCount) },
	}
	switch byteCount := g.largeQueries.getLength(key); {
	case byteCount >= minCopiedBytes:
		return g.readLargeSet(ctx, setQuery{dutyType, slot, clusterIDs})
	case byteCount >= minLargeBytes:
		query.kind = largePipeline
	}
	return query.readQuorum(ctx, g)
}

// ReadStatus is GetStatus for [duty.Source].
func (g *Gateway) ReadStatus(ctx context.Context) (duty.NodeStatus, error) {
	if err := g.checkAvailable(ctx); err != nil {
		return duty.NodeStatus{}, err
	}
	return g.GetStatus(), nil
}

func (g *Gateway) checkAvailable(ctx context.Context) error {
	if g.lifetime.Err() != nil {
		return eventlog.ErrStopped
	}
	return ctx.Err()
}
