// Package truetime is a run's reference time. It follows the monotonic clock, so a step of the host's wall
// clock does not move it, and in a sharded run it tracks the clock of one reference shard.
package truetime

import (
	"context"
	"sync/atomic"
	"time"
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
