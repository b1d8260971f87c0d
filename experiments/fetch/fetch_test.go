package fetch

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/experiments/internal/dutyfixture"
	"bifrost.internal/dutyd/internal/beaconhttp"
)

const (
	// operatorCount fetches start at the same instant, as after a reorg.
	operatorCount = 200
	// virtualValidatorCount is small because transfer and decoding take no virtual time. BenchmarkBatches covers them.
	virtualValidatorCount = 40
)

var fetchCount = flag.Int("fetches", operatorCount, "fetches per policy")

// measurePolicy logs the latency and the request count of fetches in virtual time.
func measurePolicy(t *testing.T, requestsPerSecond float64, batchCount int, hedgeMilliseconds ...int) {
	synctest.Test(t, func(t *testing.T) {
		f := &fetcher{batches: dutyfixture.NewRequests(t, virtualValidatorCount, batchCount)}
		for _, delay := range hedgeMilliseconds {
			f.hedgeDelays = append(f.hedgeDelays, time.Duration(delay)*time.Millisecond)
		}
		latencies := make([]time.Duration, *fetchCount)
		config := beacontest.NodeConfig{
			LatencyP50: 150 * time.Millisecond, LatencyP99: 3 * time.Second,
			Capacity: beacontest.Capacity{RequestsPerSecond: requestsPerSecond},
		}
		for round := range slices.Chunk(latencies, operatorCount) {
			config.Seed++
			f.client = dutyfixture.NewClient(t, "http://node.test",
				dutyfixture.NewNode(t, virtualValidatorCount, config).NewHTTPClient())
			measureRound(t, f, round)
		}
		slices.Sort(latencies)
		getQuantile := func(quantile float64) int64 { return latencies[int(quantile*float64(len(latencies)))].Milliseconds() }
		t.Logf(
			"capacity %4.0f/s, %2d batches, hedges at %-15s p50 %5d ms, p99 %5d ms, p99.9 %5d ms, %5.2f requests per fetch",
			requestsPerSecond,
			batchCount,
			fmt.Sprint(hedgeMilliseconds),
			getQuantile(0.5),
			getQuantile(0.99),
			getQuantile(0.999),
			float64(f.requestCount.Load())/float64(len(latencies)),
		)
	})
}

func measureRound(t *testing.T, f *fetcher, latencies []time.Duration) {
	var operators sync.WaitGroup
	start := time.Now()
	for index := range latencies {
		operators.Go(func() {
			// One log-normal draw in 600,000 exceeds the client's timeout, and counts with that latency.
			if err := f.fetchBatches(t.Context()); err != nil && !errors.Is(err, context.DeadlineExceeded) {
				t.Error(err)
			}
			latencies[index] = time.Since(start)
		})
	}
	operators.Wait()
}

func TestBatchCounts(t *testing.T) {
	for _, batchCount := range []int{1, 2, 4, 10} {
		measurePolicy(t, 0, batchCount)
		measurePolicy(t, 0, batchCount, 200, 400, 800)
	}
}

func TestHedgeSchedules(t *testing.T) {
	for _, requestsPerSecond := range []float64{0, 1000, 300, 100} {
		for _, schedule := range [][]int{
			{}, {0}, {200}, {1000}, {200, 400}, {100, 200, 400}, {200, 400, 800}, {280, 560, 1120}, {300, 400, 500},
			{500, 600, 700},
		} {
			measurePolicy(t, requestsPerSecond, 1, schedule...)
		}
	}
}

// BenchmarkBatches fetches 40,000 duties over loopback with no added latency. The node runs in this process.
func BenchmarkBatches(b *testing.B) {
	const validatorCount = 40_000
	server := httptest.NewServer(dutyfixture.NewNode(b, validatorCount, beacontest.NodeConfig{}))
	defer server.Close()
	for _, batchCount := range []int{1, 2, 4, 10} {
		b.Run(fmt.Sprint(batchCount), func(b *testing.B) {
			f := &fetcher{
				client:  dutyfixture.NewClient(b, server.URL, beaconhttp.NewHTTPClient()),
				batches: dutyfixture.NewRequests(b, validatorCount, batchCount),
			}
			for b.Loop() {
				if err := f.fetchBatches(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
