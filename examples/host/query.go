package host

import (
	"context"
	"time"

	"bifrost.internal/dutyd/duty"
)

// initialQueryTimeout ends a query whose connection has died silently. The daemon answers within 50 ms; the rest is for
// the transfer.
const initialQueryTimeout = 3 * time.Second

// runQuery repeats a query that times out. The timeout doubles, so that a slow link delivers too.
func runQuery[Result any](ctx context.Context, query func(context.Context) (Result, error)) (Result, error) {
	for timeout := initialQueryTimeout; ; timeout *= 2 {
		queryCtx, cancel := context.WithTimeout(ctx, timeout)
		result, err := query(queryCtx)
		hasTimedOut := queryCtx.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil || !hasTimedOut {
			return result, err
		}
	}
}

func readDuties(ctx context.Context, source duty.Source, dutyType duty.Type, slot duty.Slot) (duty.SetResult, error) {
	return runQuery(ctx, func(ctx context.Context) (duty.SetResult, error) {
		return source.ReadDuties(ctx, dutyType, slot, "")
	})
}
