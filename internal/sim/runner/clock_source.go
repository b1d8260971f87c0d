package runner

import (
	"context"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/ntpserver"
)

const (
	clockRetryInterval    = 200 * time.Millisecond
	clockTrackingInterval = time.Second
	// clockSourceTimeout is how long after the launch time, or after its own restart, a shard waits for its source.
	clockSourceTimeout = 30 * time.Second
)

// synchronizeClock waits for this shard's clock source, which may start later than this shard.
func (r *runner) synchronizeClock(ctx context.Context) error {
	source, hasSource := r.shard.Placement.ClockSources[r.shard.Address]
	if !hasSource {
		return nil
	}
	clock := r.shard.Clock
	deadline := max(r.shard.StartedAt, r.shard.Plan.Scenario.GetLaunchTime()) + clockSourceTimeout
	for {
		if err := clock.StepToSource(source.String()); err == nil || clock.Now() > deadline {
			return err
		}
		if !clock.WaitUntil(ctx, clock.Now()+clockRetryInterval) {
			return context.Cause(ctx)
		}
	}
}

// trackClockSource keeps the last offset while the source is unreachable.
func (r *runner) trackClockSource(ctx context.Context) {
	source, hasSource := r.shard.Placement.ClockSources[r.shard.Address]
	clock := r.shard.Clock
	for hasSource && clock.WaitUntil(ctx, clock.Now()+clockTrackingInterval) {
		if clock.TrackSource(source.String()) == nil {
			r.shard.Recorder.Append(&history.ClockOffset{At: clock.Now(), Offset: clock.GetHostOffset(), Uncertainty: clock.GetUncertainty()})
		}
	}
}

// serveClock serves this shard's true time and its uncertainty over NTP on the base port.
func (r *runner) serveClock(ctx context.Context) error {
	clock := r.shard.Clock
	getBehavior := func() ntpserver.Behavior { return ntpserver.Behavior{RootDispersion: clock.GetUncertainty()} }
	server, err := ntpserver.Start(ntpserver.Config{
		ListenAddress: r.shard.Address.GetListenAddress(), Now: clock.GetTime, Behavior: getBehavior(),
	})
	if err != nil {
		return err
	}
	defer server.Close()
	for clock.WaitUntil(ctx, clock.Now()+clockTrackingInterval) {
		server.SetBehavior(getBehavior())
	}
	return nil
}
