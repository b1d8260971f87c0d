package dispatch

import (
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

const (
	// MinBackoff is the limit of the first delay.
	MinBackoff = 100 * time.Millisecond
	// maxBackoff keeps the time in which a recovered upstream is noticed within the time that a pending vote lasts.
	maxBackoff = 3 * time.Second
	// lastingFailureCount failures in a row take about 6 s, which a burst of requests does not last.
	lastingFailureCount = 8
	// maxRetryAfter bounds the delay that an upstream can ask for.
	maxRetryAfter = 2 * time.Minute
)

// Backoff is exponential backoff with full jitter. The zero value allows an attempt at once.
type Backoff struct {
	failureCount int
	retryAt      clock.Instant
	// followsSuccess is true if the delay only paces a poll.
	followsSuccess bool
}

// AddFailure delays the next attempt by retryAfter plus a random time below a limit that doubles up to maxDelay.
func (b *Backoff) AddFailure(now clock.Instant, random *rand.Rand, retryAfter, maxDelay time.Duration) {
	limit := min(MinBackoff<<min(b.failureCount, 16), maxDelay)
	b.failureCount++
	b.retryAt = now.Add(min(retryAfter, maxRetryAfter) + drawDelay(random, limit))
}

// drawDelay returns a uniform duration in (0, limit].
func drawDelay(random *rand.Rand, limit time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(limit)))
}

// GetRetryTime returns the earliest time of the next attempt.
func (b *Backoff) GetRetryTime() clock.Instant { return b.retryAt }
