package runner

import (
	"context"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
)

const (
	latenessInterval = 2 * time.Millisecond
	// stallThreshold is the delay from which a sample is recorded even if it is not the worst of its second.
	stallThreshold = 10 * time.Millisecond
)

// measureLateness records how late the runner's own timers are served, which bounds the error of its timestamps.
func (r *runner) measureLateness(ctx context.Context) {
	clock := r.shard.Clock
	var worst history.Lateness
	dueAt := max(clock.Now(), r.shard.Plan.Scenario.GetStartTime())
	for flushTime := dueAt + time.Second; clock.WaitUntil(ctx, dueAt); dueAt = clock.Now() + latenessInterval {
		if sample := (history.Lateness{At: dueAt, Delay: clock.Now() - dueAt}); sample.Delay >= stallThreshold {
			r.shard.Recorder.Append(&sample)
		} else if sample.Delay > worst.Delay {
			worst = sample
		}
		if dueAt >= flushTime && worst.Delay > 0 {
			r.shard.Recorder.Append(&worst)
			worst, flushTime = history.Lateness{}, dueAt+time.Second
		}
	}
}
