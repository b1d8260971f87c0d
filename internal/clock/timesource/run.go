package timesource

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
)

const (
	// minPollInterval is the shortest time between two polls of one source.
	minPollInterval = 4 * time.Second
	// maxPollInterval limits the backoff after RATE kiss codes.
	maxPollInterval = 2048 * time.Second
)

// Run polls each source until ctx is cancelled, and returns after its goroutines have exited.
// deliver is called concurrently for different sources and must return once ctx is cancelled.
func Run(ctx context.Context, sources []Source, hostClock *host.Clock, deliver func(clock.Measurement)) {
	var goroutines sync.WaitGroup
	for index, source := range sources {
		goroutines.Go(func() {
			source.runPolls(ctx, hostClock, func(measurement clock.Measurement) {
				measurement.Source = index
				deliver(measurement)
			})
		})
	}
	<-ctx.Done()
	goroutines.Wait()
}

func (s Source) runPolls(ctx context.Context, hostClock *host.Clock, deliver func(clock.Measurement)) {
	timer, err := hostClock.NewTimer()
	if err != nil {
		deliver(clock.Measurement{Err: err})
		return
	}
	defer timer.Close()
	historyStart, minInterval := hostClock.Now(), minPollInterval
	for ctx.Err() == nil {
		pollStart := hostClock.Now()
		measurement := s.pollOnce(ctx, hostClock)
		if ctx.Err() != nil {
			return
		}
		deliver(measurement)
		switch {
		case errors.Is(measurement.Err, errAccessDenied):
			return
		case errors.Is(measurement.Err, errRateExceeded):
			minInterval = min(2*max(minInterval, s.pollInterval), maxPollInterval)
		}
		interval := max(min(clock.ComputePollInterval(pollStart.Monotonic-historyStart.Monotonic), s.pollInterval), minInterval)
		if waitForNextPoll(ctx, hostClock, timer, pollStart, minInterval, interval+rand.N(interval/16)) {
			historyStart = hostClock.Now()
		}
	}
}

func (s Source) pollOnce(ctx context.Context, hostClock *host.Clock) clock.Measurement {
	measurement, err := s.measure(ctx, hostClock)
	if width := measurement.Latest.Sub(measurement.Earliest); err == nil && width < 0 {
		err = fmt.Errorf("the timestamps imply a negative round trip of %s", width)
	}
	measurement.Err = err
	return measurement
}

// waitForNextPoll waits for interval, or only for minInterval if the wall clock has stepped forward since pollStart:
// the step may be a suspend, which only a new measurement can exclude.
func waitForNextPoll(ctx context.Context, hostClock *host.Clock, timer *host.Timer, pollStart clock.Sample, minInterval, interval time.Duration) (stepped bool) {
	previous, waitStart := pollStart, hostClock.Now().Monotonic
	for {
		now := hostClock.Now()
		if now.MayFollowSuspend(previous) {
			stepped, interval = true, minInterval
		}
		previous = now
		remaining := waitStart + interval - now.Monotonic
		if remaining <= 0 {
			return stepped
		}
		timer.Reset(remaining)
		select {
		case <-ctx.Done():
			return stepped
		case <-timer.GetWakeupChannel():
		}
	}
}
