package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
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
	// maxWaitingLargeListCount lists of that size take about as long.
	maxWaitingLargeListCount = 16
)

// ListValidators returns the validators that two replicas list, in one cluster or in all if clusterID is empty.
// The error wraps [duty.ErrUnavailable] if fewer than two answer, or if too many other lists are waiting.
func (g *Gateway) ListValidators(ctx context.Context, clusterID string) ([]duty.ValidatorStatus, error) {
	return g.ListFilteredValidators(ctx, clusterset.ListID(clusterID))
}

// ListFilteredValidators is ListValidators for several clusters, or for all validators if clusterIDs is empty.
func (g *Gateway) ListFilteredValidators(ctx context.Context, clusterIDs []string) ([]duty.ValidatorStatus, error) {
	shared, err := g.ListSharedValidators(ctx, clusterIDs)
	if err != nil {
		return nil, err
	}
	validators := make([]duty.ValidatorStatus, len(shared))
	for index := range shared {
		validators[index] = shared[index].Clone()
	}
	return validators, nil
}

// ListSharedValidators is ListFilteredValidators without a copy. Concurrent calls can share the result, so it must not
// be modified.
func (g *Gateway) ListSharedValidators(ctx context.Context, clusterIDs []string) ([]duty.ValidatorStatus, error) {
	query := client.ValidatorQuery{Clusters: slices.Clone(clusterIDs)}
	return g.lists.runRequest(ctx, formatClusterKey(clusterIDs), len(clusterIDs) == 0,
		func(ctx context.Context, policy bodyPolicy) ([]duty.ValidatorStatus, error) {
			return g.fetchValidators(ctx, policy, query)
		})
}

func (g *Gateway) fetchValidators(
	ctx context.Context, policy bodyPolicy, query client.ValidatorQuery,
) ([]duty.ValidatorStatus, error) {
	var common commonValidators
	if len(query.Clusters) == 0 { // A growing slice is copied without preemption, and a collection waits for that.
		common.rows = slices.Grow(common.rows, min(max(g.status.Load().Validators.Total, 0), dutyset.MaxValidatorCount))
	}
	answerCount := 0
	validators, err := mergeAnswers(ctx, g, listTimeout,
		func(ctx context.Context, replica *client.Client) ([]duty.ValidatorStatus, error) {
			list := replicaValidators{common: &common}
			err := replica.VisitValidators(withBodyPolicy(ctx, policy), query, list.appendRow)
			return slices.Clip(list.rows), err
		},
		func(answers []replicas.Answer[[]duty.ValidatorStatus]) ([]duty.ValidatorStatus, bool) {
			answerCount = len(answers)
			return replicas.MergeValidators(answers, *g.unableReplicas.Load()...)
		})
	if err == nil && answerCount < replicas.QuorumSize {
		return nil, fmt.Errorf("%w: %d replicas have sent their validators, expected %d",
			duty.ErrUnavailable, answerCount, replicas.QuorumSize)
	}
	return validators, err
}

// commonValidators holds each row as the first replica to reach its index has sent it, so that equal lists take the
// memory of one. A row never changes.
type commonValidators struct {
	mutex sync.Mutex
	rows  []duty.ValidatorStatus
}

// matchRow returns the rows up to and including index, or nil if that one differs from next. index is at most len(rows).
func (c *commonValidators) matchRow(index int, next *duty.ValidatorStatus) []duty.ValidatorStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index == len(c.rows) {
		c.rows = append(c.rows, next.Clone())
	} else if !replicas.IsSameValidatorStatus(c.rows[index], *next) {
		return nil
	}
	return c.rows[:index+1]
}

// replicaValidators is one replica's list. Its rows are a prefix of common, or its own copy once common is nil.
type replicaValidators struct {
	common *commonValidators
	rows   []duty.ValidatorStatus
}

func (l *replicaValidators) appendRow(next *duty.ValidatorStatus) {
	if l.common != nil {
		if prefix := l.common.matchRow(len(l.rows), next); prefix != nil {
			l.rows = prefix
			return
		}
		l.common = nil
		l.rows = slices.AppendSeq(make([]duty.ValidatorStatus, 0, cap(l.rows)), slices.Values(l.rows))
	}
	l.rows = append(l.rows, next.Clone())
}
