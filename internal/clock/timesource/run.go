package timesource

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
)

const (
	// A source's first burstLength polls are burstInterval apart, so that the clock's rate is known soon.
	burstLength   = 3
	burstInterval = 4 * time.Second
	// minPollInterval applies after the burst. RFC 4330, section 10, requires 15 s.
	minPollInterval = 16 * time.Second
	// steadyPollInterval is the default minimum of ntpd and chrony.
	steadyPollInterval = 64 * time.Second
	maxPollInterval    = 1024 * time.Second
)

// Run polls each NTP source until ctx is cancelled, and returns after its goroutines have exited.
// deliver is called concurrently for different sources and must return once ctx is cancelled.
func Run(ctx context.Context, sources []Source, hostClock *host.Clock, deliver func(clock.Measurement)) {
	var goroutines sync.WaitGroup
	for index, source := range sources {
		if source.hostname == "" {
			continue
		}
		client := &ntpClient{hostname: source.hostname, port: source.port}
		goroutines.Go(func() {
			runPolls(ctx, hostClock, client.measure, func(measurement clock.Measurement) {
				measurement.Source = index
				deliver(measurement)
			})
		})
	}
	<-ctx.Done()
	goroutines.Wait()
}

// pollSchedule computes the intervals between the polls of one source.
type pollSchedule struct {
	// pollCount counts the polls of the burst. A failure ends the burst.
	pollCount int
	// backoff is a lower bound on the interval. It doubles with each failed request and halves with each answered one.
	backoff time.Duration
}

// getNextInterval records the result of a poll. historyDuration is the time since the start or the last step.
func (s *pollSchedule) getNextInterval(pollError error, historyDuration time.Duration) time.Duration {
	s.pollCount++
	switch {
	case pollError == nil:
		s.backoff /= 2
	case errors.Is(pollError, errAccessDenied), errors.Is(pollError, errNoServer):
		// No server is loaded by the next poll: it goes to another address, or to none.
	case errors.Is(pollError, errRateExceeded):
		s.backoff, s.pollCount = min(2*max(s.backoff, steadyPollInterval), maxPollInterval), burstLength
	default:
		s.backoff, s.pollCount = min(max(2*s.backoff, minPollInterval), maxPollInterval), burstLength
	}
	if s.pollCount < burstLength {
		return burstInterval
	}
	return max(min(clock.ComputePollInterval(historyDuration), steadyPollInterval), minPollInterval, s.backoff)
}

func runPolls(
	ctx context.Context,
	hostClock *host.Clock,
	measure func(context.Context, *host.Clock) (clock.Measurement, error),
	deliver func(clock.Measurement),
) {
	var schedule pollSchedule
	for historyStart := hostClock.Now().Counter; ; {
		pollStart := hostClock.Now()
		measurement, err := measure(ctx, hostClock)
		if ctx.Err() != nil {
			return
		}
		measurement.Err = err
		deliver(measurement)
		interval := schedule.getNextInterval(err, pollStart.Counter.Sub(historyStart))
		minInterval := max(min(interval, minPollInterval), schedule.backoff)
		// A step outdates the measurements, so it ends the wait as soon as minInterval allows.
		for remaining, delay := interval+rand.N(interval/16), minInterval; remaining > 0; delay = min(remaining,
			minPollInterval) {
			if remaining -= delay; !waitForDelay(ctx, delay) {
				return
			}
			if now := hostClock.Now(); now.HasSteppedSince(pollStart) {
				historyStart, remaining = now.Counter, 0
			}
		}
	}
}

// waitForDelay reports whether delay passed before ctx was cancelled.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
