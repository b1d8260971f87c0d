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

	latenessInterval = 2 * time.Millisecond
	// stallThreshold is the delay from which a sample is recorded even if it is not the worst of its second.
	stallThreshold = 10 * time.Millisecond
)

// synchronizeClock waits for this shard's clock source, which may start later than this shard.
func (r *runner) synchronizeClock(ctx context.Context) (err error) {
	source, hasSource := r.Placement.ClockSources[r.Address]
	deadline := max(r.StartedAt, r.Plan.Scenario.GetLaunchTime()) + clockSourceTimeout
	for at := r.StartedAt; hasSource && r.Clock.WaitUntil(ctx, at); at = r.Clock.Now() + clockRetryInterval {
		if err = r.Clock.StepToSource(source.String()); err == nil || r.Clock.Now() > deadline {
			return err
		}
	}
	return context.Cause(ctx)
}

// relayClock tracks this shard's clock source, and serves the result with its uncertainty over NTP on the base port.
// It keeps the last offset while the source is unreachable.
func (r *runner) relayClock(ctx context.Context) {
	getBehavior := func() ntpserver.Behavior { return ntpserver.Behavior{RootDispersion: r.Clock.GetUncertainty()} }
	server, err := ntpserver.Start(ntpserver.Config{
		ListenAddress: r.Address.GetListenAddress(), Now: r.Clock.GetTime, Behavior: getBehavior(),
	})
	if r.AbortRun(err); err != nil {
		return
	}
	defer server.Close()
	for r.Clock.WaitUntil(ctx, r.Clock.Now()+clockTrackingInterval) {
		source, hasSource := r.Placement.ClockSources[r.Address]
		if hasSource && r.Clock.TrackSource(source.String()) == nil {
			r.Recorder.Append(&history.ClockOffset{
				At: r.Clock.Now(), Offset: r.Clock.GetHostOffset(), Uncertainty: r.Clock.GetUncertainty(),
			})
			server.SetBehavior(getBehavior())
		}
	}
}

// measureLateness records how late the runner's own timers are served, which bounds the error of its timestamps.
func (r *runner) measureLateness(ctx context.Context) {
	var worst history.Lateness
	dueAt := max(r.Clock.Now(), r.Plan.Scenario.GetStartTime())
	for flushTime := dueAt + time.Second; r.Clock.WaitUntil(ctx, dueAt); dueAt = r.Clock.Now() + latenessInterval {
		if sample := (history.Lateness{At: dueAt, Delay: r.Clock.Now() - dueAt}); sample.Delay >= stallThreshold {
			r.Recorder.Append(&sample)
		} else if sample.Delay > worst.Delay {
			worst = sample
		}
		if dueAt >= flushTime && worst.Delay > 0 {
			r.Recorder.Append(&worst)
			worst, flushTime = history.Lateness{}, dueAt+time.Second
		}
	}
}
