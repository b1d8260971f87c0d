package host

import (
	"context"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
)

// queryTimeout ends a query whose connection has died silently. The daemon answers within 50 ms; the rest is for the transfer.
const queryTimeout = 3 * time.Second

// runQuery returns [duty.ErrUnavailable] if query takes longer than queryTimeout.
func runQuery[Result any](ctx context.Context, query func(context.Context) (Result, error)) (Result, error) {
	queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	result, err := query(queryCtx)
	if err != nil && queryCtx.Err() != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: no answer in %s", duty.ErrUnavailable, queryTimeout)
	}
	return result, err
}

func readDuties(ctx context.Context, source duty.Source, dutyType duty.Type, slot duty.Slot) (duty.SetResult, error) {
	return runQuery(ctx, func(ctx context.Context) (duty.SetResult, error) { return source.ReadDuties(ctx, dutyType, slot, "") })
}
