package workload

import (
	"context"
	"errors"
	"net/http"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const readinessInterval = 250 * time.Millisecond

// PollReadiness records the answers of an operator's /readyz until ctx is cancelled.
func PollReadiness(ctx context.Context, localShard *shard.Shard, operator int) {
	transport, clock := &http.Transport{DisableKeepAlives: true}, localShard.Clock
	for clock.WaitUntil(ctx, clock.Now()+readinessInterval) {
		sentAt := clock.Now()
		_, err := localShard.ReadURL(ctx, transport, localShard.Placement.Operators[operator].Address.GetURL()+"/readyz")
		if err == nil || errors.Is(err, shard.StatusError(http.StatusServiceUnavailable)) {
			localShard.Recorder.Append(&history.Readiness{
				Operator: operator, SentAt: sentAt, ReceivedAt: clock.Now(), IsReady: err == nil,
			})
		}
	}
}
