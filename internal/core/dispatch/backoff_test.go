package dispatch_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dispatch"
)

func TestRetryRateAtTheMaximumDelayIsBoundedForEverySeed(t *testing.T) {
	const maxDelay, duration, doublingCount = 3 * time.Second, time.Minute, 5
	const minCount, maxCount = 2 * int(duration/maxDelay), 2*int(duration/maxDelay) + doublingCount + 1
	for seed := range uint64(1000) {
		var backoff dispatch.Backoff
		random, count := rand.New(rand.NewPCG(seed, 0)), 0
		for ; backoff.GetRetryTime() < clock.Instant(duration); count++ {
			backoff.AddFailure(backoff.GetRetryTime(), random, 0, maxDelay)
		}
		if count < minCount || count > maxCount {
			t.Fatalf("seed %d: %d attempts in %s, expected %d to %d", seed, count, duration, minCount, maxCount)
		}
	}
}
