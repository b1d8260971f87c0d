package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const (
	queryTimeout                  = time.Second
	maxIdleConnectionsPerOperator = 64
)

// RunQueries sends the queries for the operators that this shard observes. The loop is open: each query
// is sent at its scheduled time, however many earlier ones are unanswered.
func RunQueries(ctx context.Context, localShard *shard.Shard) {
	generator := newQueryGenerator(localShard.Plan, localShard.Chain)
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: queryTimeout}).DialContext, MaxIdleConnsPerHost: maxIdleConnectionsPerOperator,
		DisableCompression: true,
	}
	defer transport.CloseIdleConnections()
	var pending sync.WaitGroup
	defer pending.Wait()
	for query, ok := generator.drawQuery(); ok; query, ok = generator.drawQuery() {
		if localShard.Placement.Observers[query.Operator] != localShard.Address || query.ScheduledAt < localShard.StartedAt {
			continue
		}
		if !localShard.Clock.WaitUntil(ctx, query.ScheduledAt) {
			break
		}
		record := query
		pending.Go(func() {
			if err := sendQuery(ctx, localShard, transport, &record); err != nil {
				record.Error = findRootCause(err).Error()
			}
			localShard.Recorder.Append(&record)
		})
	}
}

func sendQuery(ctx context.Context, localShard *shard.Shard, transport http.RoundTripper, query *history.Query) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	url := buildQueryURL(localShard, query)
	query.SentAt = localShard.Clock.Now()
	body, err := localShard.ReadURL(ctx, transport, url)
	query.ReceivedAt = localShard.Clock.Now()
	if err != nil {
		return err
	}
	var answer struct {
		Status        duty.Status       `json:"status"`
		Reason        duty.Reason       `json:"reason"`
		DependentRoot duty.Root         `json:"dependent_root"`
		Definition    *duty.Definition  `json:"definition"`
		Definitions   []duty.Definition `json:"definitions"`
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	if answer.Definition != nil {
		answer.Definitions = append(answer.Definitions, *answer.Definition)
	}
	query.Status, query.Reason, query.DependentRoot = answer.Status, answer.Reason, answer.DependentRoot
	query.Digest = history.ComputeDigest(answer.Definitions...)
	return nil
}

func buildQueryURL(localShard *shard.Shard, query *history.Query) string {
	plan, baseURL := localShard.Plan, localShard.Placement.Operators[query.Operator].Address.GetURL()
	if query.IsSlotQuery {
		return fmt.Sprintf("%s/v1/duties/%s/%d", baseURL, query.Type, query.Slot)
	}
	if query.IsClusterQuery {
		return fmt.Sprintf("%s/v1/duties/%s/%d?cluster=%s",
			baseURL, query.Type, query.Slot, plan.Clusters[plan.GetClusterIndex(query.Validator)].Name)
	}
	return fmt.Sprintf("%s/v1/duties/%s/%d/%d", baseURL, query.Type, query.Slot, query.Validator)
}

// findRootCause drops the wrappers that name ports, so that equal failures compress in the history.
func findRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}
