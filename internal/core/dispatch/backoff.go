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
	// maxRetryAfter bounds the delay that an upstream can ask for.
	maxRetryAfter = 2 * time.Minute
)

// Backoff is exponential backoff with full jitter. The zero value allows an attempt at once.
type Backoff struct {
	failureCount int
	retryAt      clock.Instant
	// followsSuccess is true if the delay only paces a poll.
	followsSuccess bool
	// complement is zero, or what the last delay has left of maxDelay.
	complement time.Duration
}

// AddFailure delays the next attempt by retryAfter plus a random time below a limit that doubles up to maxDelay.
// From there each pair of these times adds up to maxDelay, because independent draws would not bound the retry rate.
func (b *Backoff) AddFailure(now clock.Instant, random *rand.Rand, retryAfter, maxDelay time.Duration) {
	limit := min(MinBackoff<<min(b.failureCount, 16), maxDelay)
	delay := drawDelay(random, limit)
	if b.complement != 0 {
		delay = min(b.complement, limit)
		b.complement = 0
	} else if limit == maxDelay {
		b.complement = maxDelay - delay + 1
	}
	b.failureCount++
	b.retryAt = now.Add(min(retryAfter, maxRetryAfter) + delay)
}

// drawDelay returns a uniform duration in (0, limit].
func drawDelay(random *rand.Rand, limit time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(limit)))
}

// GetRetryTime returns the earliest time of the next attempt.
func (b *Backoff) GetRetryTime() clock.Instant { return b.retryAt }
