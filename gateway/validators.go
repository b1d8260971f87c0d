package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/replicas"
)

const (
	// listTimeout bounds the transfer of a validator list, which has 200 MB for 1,000,000 validators.
	listTimeout = 30 * time.Second
	// validatorsPerYield elements of a list are decoded in about 0.2 ms.
	validatorsPerYield = 256
)

// ListValidators returns the validators that two replicas list, in one cluster or in all if clusterID is empty.
// The error wraps [duty.ErrUnavailable] if fewer than two answer.
func (g *Gateway) ListValidators(ctx context.Context, clusterID string) ([]duty.ValidatorStatus, error) {
	return g.ListFilteredValidators(ctx, clusterset.ListID(clusterID))
}

// ListFilteredValidators is ListValidators for several clusters, or for all validators if clusterIDs is empty.
func (g *Gateway) ListFilteredValidators(ctx context.Context, clusterIDs []string) ([]duty.ValidatorStatus, error) {
	if len(clusterIDs) == 0 {
		if err := g.listQueries.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer g.listQueries.Release(1)
	}
	answerCount := 0
	validators, err := mergeAnswers(ctx, g, listTimeout, "",
		func(ctx context.Context, replica *client.Client) ([]duty.ValidatorStatus, error) {
			return g.fetchValidators(ctx, replica, clusterIDs)
		},
		func(answers []replicas.Answer[[]duty.ValidatorStatus]) ([]duty.ValidatorStatus, bool) {
			answerCount = len(answers)
			return replicas.MergeValidators(answers)
		})
	if err == nil && answerCount < replicas.QuorumSize {
		return nil, fmt.Errorf("%w: %d replicas have sent their validators, expected %d",
			duty.ErrUnavailable, answerCount, replicas.QuorumSize)
	}
	return validators, err
}

// fetchValidators decodes a replica's list at a lower priority than votes and queries.
func (g *Gateway) fetchValidators(
	ctx context.Context, replica *client.Client, clusterIDs []string,
) ([]duty.ValidatorStatus, error) {
	validators := []duty.ValidatorStatus{}
	if len(clusterIDs) == 0 { // A growing slice is copied without preemption, and a collection waits for that.
		validators = slices.Grow(validators, min(max(g.status.Load().Validators.Total, 0), dutyset.MaxValidatorCount))
	}
	err := replica.VisitValidators(ctx, client.ValidatorQuery{Clusters: clusterIDs}, func(next *duty.ValidatorStatus) {
		validators = append(validators, next.Clone())
		if len(validators)%validatorsPerYield == 0 {
			g.listWork.YieldProcessor()
		}
	})
	return validators, err
}
