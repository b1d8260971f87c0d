package dispatch

import (
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// latencySampleCount is the number of recent responses whose median latency is used.
	latencySampleCount = 32
	// recentSampleCount is the number of responses in a row that show a drained queue, if all are faster than that
	// median.
	recentSampleCount = 4
	// minHedgeDelay applies to a fast upstream, and twice that to one that has not answered yet.
	minHedgeDelay = 100 * time.Millisecond
	// minTimeout is the least age at which an attempt counts as lost. It stays in flight, since the upstream may only
	// be slow.
	minTimeout = 3 * time.Second
	// costPerValidator is how much longer a server takes for each validator that a request names.
	costPerValidator = 2 * time.Microsecond

	// The retry budget starts with initialTokens. A success adds tokensPerSuccess, and a hedge takes one.
	initialTokens, maxTokens, tokensPerSuccess = 3.0, 16.0, 0.5
	// maxConcurrency is the highest limit on the attempts in flight. A rejection halves the limit, and a success adds
	// one.
	maxConcurrency = 16
	// maxPollInterval leaves two polls in the time that a pending vote lasts.
	maxPollInterval = minTimeout / 4
)

// controller derives one upstream's hedge delay, retry budget and concurrency limit from its responses.
type controller struct {
	negotiation exchange.Negotiation

	// latencies is a ring buffer.
	latencies     [latencySampleCount]time.Duration
	successCount  int
	medianLatency time.Duration
	// lowLatency and highLatency are the quartiles.
	lowLatency, highLatency time.Duration

	tokens           float64
	hedgeCount       int
	concurrencyLimit int
	// rejectedAt is the time of the last response with status 429 or 503.
	rejectedAt clock.Instant
	// pollInterval is the least delay between two polls, which is drawn up to twice as long. A rejection doubles it,
	// and a success takes off a sixteenth, so the processes that share a rate limit leave most of it unused.
	pollInterval time.Duration
	// rateLimitCount is the number of responses in a row with status 429, and isRouteRateLimited marks their routes.
	// Those have no attempt before pausedUntil.
	rateLimitCount     int
	isRouteRateLimited [exchange.RequestKindCount][dutyset.EndpointCount]bool
	pausedUntil        clock.Instant
	// isUnresponsive is true from a request without a response until the next response.
	isUnresponsive bool
	// retryAfter holds the ends of Retry-After delays. Each applies to one route, so that it cannot hold up other duty
	// types.
	retryAfter [exchange.RequestKindCount][dutyset.EndpointCount]clock.Instant
}

func newController() controller {
	return controller{
		tokens: initialTokens, concurrencyLimit: maxConcurrency,
		medianLatency: 2 * minHedgeDelay, pollInterval: MinBackoff,
	}
}

func (c *controller) addSuccess(latency time.Duration) {
	c.latencies[c.successCount%latencySampleCount] = latency
	c.successCount++
	sorted := c.latencies
	count := min(c.successCount, latencySampleCount)
	slices.Sort(sorted[:count])
	c.medianLatency = sorted[count/2]
	c.lowLatency = sorted[count/4]
	c.highLatency = sorted[count*3/4]
	c.tokens, c.concurrencyLimit = min(c.tokens+tokensPerSuccess, maxTokens), min(c.concurrencyLimit+1, maxConcurrency)
	c.pollInterval = max(c.pollInterval*15/16, MinBackoff)
}

func (c *controller) addRejection(now clock.Instant) {
	c.rejectedAt = now
	c.concurrencyLimit = max(c.concurrencyLimit/2, 1)
	c.pollInterval = min(2*c.pollInterval, maxPollInterval)
}

// addRateLimit follows a response to request with status 429. Once more have had it than can be in flight together, the
// upstream refuses retries too. The tasks of the rejected routes then share one backoff, so that the request rate does
// not grow with their number.
func (c *controller) addRateLimit(now clock.Instant, random *rand.Rand, request *exchange.Request) {
	c.rateLimitCount++
	c.isRouteRateLimited[request.Kind][request.Endpoint] = true
	if c.rateLimitCount > maxConcurrency {
		c.pausedUntil = now.Add(drawDelay(random, maxBackoff))
	}
}

// resetRateLimit follows any other response.
func (c *controller) resetRateLimit() {
	c.rateLimitCount = 0
	c.pausedUntil = 0
	clear(c.isRouteRateLimited[:])
}

// getHedgeDelay returns the age at which a request is slower than usual. It exceeds the median, so that an upstream
// with a constant latency gets no hedge. After an overload the median still holds the time in the queue, so the last
// responses cap it.
func (c *controller) getHedgeDelay(cost time.Duration) time.Duration {
	latency := c.medianLatency
	if c.successCount >= recentSampleCount {
		var slowest time.Duration
		for index := c.successCount - recentSampleCount; index < c.successCount; index++ {
			slowest = max(slowest, c.latencies[index%latencySampleCount])
		}
		latency = min(latency, slowest)
	}
	return max(latency*5/4, minHedgeDelay) + cost
}

// getTimeout returns the age at which a request counts as lost.
func (c *controller) getTimeout(cost time.Duration) time.Duration {
	return max(4*c.medianLatency, minTimeout) + 10*cost
}
