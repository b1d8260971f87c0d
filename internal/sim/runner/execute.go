package runner

import (
	"context"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/sim/runner/operator"
	"bifrost.internal/dutyd/internal/sim/runner/upstream"
	"bifrost.internal/dutyd/internal/sim/runner/workload"
)

const (
	// drainTime is how long the daemons run after the slowest clock has ended the last checked slot.
	drainTime = 750 * time.Millisecond
	// remoteStopTime is how long a shard's clients and upstreams outlast the start of the other shards' shutdown.
	remoteStopTime = 3 * time.Second
)

// executePlan returns when the stores are listed, or when ctx is cancelled.
func (r *runner) executePlan(ctx context.Context) error {
	if err := r.runComponents(ctx); err != nil {
		return err
	}
	return r.visitSupervisors(ctx, (*operator.Supervisor).ListRecords)
}

func (r *runner) runComponents(ctx context.Context) error {
	config, clock := r.shard.Plan.Scenario, r.shard.Clock
	r.progress.printHeader()
	if err := r.synchronizeClock(ctx); err != nil {
		return err
	}
	services, supervisors := r.newTaskGroup(ctx), r.newTaskGroup(ctx)
	r.startServices(services)
	for _, supervisor := range r.supervisors {
		supervisors.startTask(supervisor.Run)
	}

	stopTime := config.GetEndTime() + config.Clocks.MaxError + drainTime
	clock.WaitUntil(ctx, stopTime)
	supervisors.stopTasks()
	// One at a time, so that each exit time is the daemon's own and not that of a queue for the CPU.
	for _, supervisor := range r.supervisors {
		if ctx.Err() == nil {
			supervisor.TerminateDaemon()
		}
	}
	if r.options.Sharding != nil {
		clock.WaitUntil(ctx, stopTime+remoteStopTime)
	}
	services.stopTasks()
	return context.Cause(ctx)
}

func (r *runner) startServices(services *taskGroup) {
	localShard, placement := r.shard, r.shard.Placement
	services.startTask(r.progress.printSlots)
	services.startTask(r.measureLateness)
	if r.options.Sharding != nil {
		services.startFallibleTask(r.serveClock)
		services.startTask(r.trackClockSource)
	}
	for index, service := range placement.TimeServers {
		if service.Shard == localShard.Address {
			services.startFallibleTask(func(ctx context.Context) error { return upstream.RunTimeServer(ctx, localShard, index) })
		}
	}
	for index, service := range placement.Upstreams {
		if service.Shard == localShard.Address {
			services.startFallibleTask(func(ctx context.Context) error { return upstream.RunBeaconNode(ctx, localShard, index) })
		}
	}
	for index, subscriber := range localShard.Plan.Subscribers {
		if placement.Observers[subscriber.Operator] == localShard.Address {
			services.startTask(func(ctx context.Context) { workload.RunSubscriber(ctx, localShard, index) })
		}
	}
	services.startTask(func(ctx context.Context) { workload.RunQueries(ctx, localShard) })
}

// taskGroup is a set of goroutines that are cancelled together. A task that fails aborts the run.
type taskGroup struct {
	ctx      context.Context
	cancel   context.CancelFunc
	abortRun func(error)
	tasks    sync.WaitGroup
}

func (r *runner) newTaskGroup(ctx context.Context) *taskGroup {
	ctx, cancel := context.WithCancel(ctx)
	return &taskGroup{ctx: ctx, cancel: cancel, abortRun: r.shard.AbortRun}
}

func (g *taskGroup) startTask(task func(context.Context)) { g.tasks.Go(func() { task(g.ctx) }) }

func (g *taskGroup) startFallibleTask(task func(context.Context) error) {
	g.startTask(func(ctx context.Context) {
		if err := task(ctx); err != nil {
			g.abortRun(err)
		}
	})
}

func (g *taskGroup) stopTasks() {
	g.cancel()
	g.tasks.Wait()
}
