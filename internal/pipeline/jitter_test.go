package pipeline_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/pipeline"
)

func TestJitterCausesNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startConfiguredFixture(t, pipeline.Config{MinWindowSize: 256}, echoTarget)
		go func() { // The round trip is log-normal, with a median of 6 ms and a p99 of 60 ms.
			for random := rand.New(rand.NewPCG(1, 2)); t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				f.roundTrip.Store(int64(float64(6*time.Millisecond) * math.Exp(random.NormFloat64())))
			}
		}()
		result := f.sendRequests(10_000, time.Millisecond, 1)
		if result.maxLatency > maxFailureLatency || result.answerCount < 4*result.failureCount {
			t.Errorf("the outcome is %+v, expected 80%% answered and all ended within %s", result, maxFailureLatency)
		}
	})
}

func TestWindowGrowsFromItsMinimumAfterTheRoundTripRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startConfiguredFixture(t, pipeline.Config{MinWindowSize: 256}, echoTarget)
		f.roundTrip.Store(int64(time.Millisecond))
		time.AfterFunc(50*time.Millisecond, func() { f.roundTrip.Store(int64(20 * time.Millisecond)) })
		// 256 requests per round trip are 12,800 a second, so 25,000 would leave a backlog of MaxBacklogDuration.
		if result := f.sendRequests(25_000, 40*time.Microsecond, 1); result.failureCount > 0 ||
			result.maxLatency > pipeline.MaxBacklogDuration/5 {
			t.Errorf("the outcome is %+v, expected no failure and no lasting backlog", result)
		}
	})
}

// 256 requests take this server 51 ms, which exceeds the timeout.
func TestWindowShrinksBelowItsMinimumForASaturatedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startConfiguredFixture(t, pipeline.Config{MinWindowSize: 256}, echoTarget)
		f.serviceTime.Store(int64(200 * time.Microsecond))
		f.roundTrip.Store(int64(time.Millisecond))
		if result := f.sendRequests(400, 100*time.Microsecond, 50); result.answerCount < 9*result.failureCount {
			t.Errorf("the outcome is %+v, expected 90%% answered", result)
		}
	})
}
