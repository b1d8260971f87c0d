// Package fetch compares batch sizes and hedge schedules, with the production client against the simulated beacon
// node. See journal/batches-and-hedges.md.
//
//	go test ./fetch -v -fetches 20000 -bench . -timeout 30m
package fetch

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/exchange"
)

// fetcher sends all batches of a fetch concurrently, and hedges each on its own.
type fetcher struct {
	client  *beaconhttp.Client
	batches []exchange.Request
	// hedgeDelays are the times of the additional attempts, measured from the first.
	hedgeDelays  []time.Duration
	requestCount atomic.Int64
}

func (f *fetcher) fetchBatches(ctx context.Context) error {
	var group errgroup.Group
	for _, batch := range f.batches {
		group.Go(func() error { return f.fetchBatch(ctx, batch) })
	}
	return group.Wait()
}

// fetchBatch checks the first response and cancels the other attempts.
func (f *fetcher) fetchBatch(ctx context.Context, request exchange.Request) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan exchange.Response, 1+len(f.hedgeDelays))
	for _, delay := range append([]time.Duration{0}, f.hedgeDelays...) {
		attempts.Go(func() {
			select {
			case <-time.After(delay):
				f.requestCount.Add(1)
				responses <- adapter.Execute(ctx, f.client, request, nil)
			case <-ctx.Done():
				responses <- exchange.Response{Err: ctx.Err()}
			}
		})
	}
	response := <-responses
	if expected := len(request.Registry.GetIndices()); response.Err == nil && response.Set.GetDutyCount() != expected {
		return fmt.Errorf("response has %d duties, expected %d", response.Set.GetDutyCount(), expected)
	}
	return response.Err
}
