// Package truetime is a run's reference time. It follows the monotonic clock, so a step of the host's wall
// clock does not move it, and in a sharded run it tracks the clock of one reference shard.
package truetime

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/beevik/ntp"
)

// Clock reads true time as a duration since genesis. It is safe for concurrent use.
type Clock struct {
	genesisTime time.Time
	createdAt   time.Time
	hostOffset  atomic.Int64
	uncertainty atomic.Int64
}

// NewClock returns a clock that equals the host's wall clock at the time of the call.
func NewClock(genesisTime time.Time) *Clock {
	return &Clock{genesisTime: genesisTime.Round(0), createdAt: time.Now()}
}

// Now returns the true time since genesis.
func (c *Clock) Now() time.Duration {
	return c.createdAt.Sub(c.genesisTime) + time.Since(c.createdAt) - c.GetHostOffset()
}

// GetTime returns the true time.
func (c *Clock) GetTime() time.Time { return c.genesisTime.Add(c.Now()) }

// GetGenesisTime returns the time at which Now is zero.
func (c *Clock) GetGenesisTime() time.Time { return c.genesisTime }

// GetHostOffset returns the host's wall clock minus true time, without the steps since NewClock.
func (c *Clock) GetHostOffset() time.Duration { return time.Duration(c.hostOffset.Load()) }

// GetUncertainty returns the bound on this clock's difference from the reference shard's.
func (c *Clock) GetUncertainty() time.Duration { return time.Duration(c.uncertainty.Load()) }

// WaitUntil blocks until Now reaches sinceGenesis. It returns false if ctx is cancelled.
func (c *Clock) WaitUntil(ctx context.Context, sinceGenesis time.Duration) bool {
	for ctx.Err() == nil && c.Now() < sinceGenesis {
		select {
		case <-time.After(sinceGenesis - c.Now()):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

const (
	samplesPerMeasurement = 8
	sampleTimeout         = 500 * time.Millisecond
	// A tracking step applies 1/trackingDivisor of the measured difference, and at most maxTrackingStep,
	// so that one measurement on a congested link cannot move true time noticeably.
	trackingDivisor = 4
	maxTrackingStep = 200 * time.Microsecond
)

// StepToSource sets the clock to that of the NTP server at address.
func (c *Clock) StepToSource(address string) error {
	return c.adjustOffset(address, 1, math.MaxInt64)
}

// TrackSource moves the clock a bounded step towards that of the NTP server at address.
func (c *Clock) TrackSource(address string) error {
	return c.adjustOffset(address, trackingDivisor, maxTrackingStep)
}

// adjustOffset uses the sample with the shortest round trip. The uncertainty is half of that round trip,
// plus the server's own uncertainty, plus the part of the difference that is not corrected.
func (c *Clock) adjustOffset(address string, divisor, maxStep time.Duration) error {
	var best *ntp.Response
	for range samplesPerMeasurement {
		response, err := ntp.QueryWithOptions(address, ntp.QueryOptions{Timeout: sampleTimeout, GetSystemTime: c.GetTime})
		if err != nil {
			return fmt.Errorf("measure the clock of shard %s: %w", address, err)
		}
		if best == nil || response.RTT < best.RTT {
			best = response
		}
	}
	correction := max(-maxStep, min(maxStep, best.ClockOffset/divisor))
	c.hostOffset.Add(-int64(correction))
	c.uncertainty.Store(int64(best.RTT/2 + best.RootDispersion + (best.ClockOffset - correction).Abs()))
	return nil
}
