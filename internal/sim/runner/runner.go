// Package runner executes a plan with real dutyd and beacon node processes, and writes what it observes
// to a history. Only the checker evaluates that history.
package runner

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/runner/operator"
	"bifrost.internal/dutyd/internal/sim/runner/process"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
	"bifrost.internal/dutyd/internal/sim/runner/truetime"
	"bifrost.internal/dutyd/internal/sim/runner/workload"
)

const (
	// upstreamStartupTime is the least time by which the upstreams of a local run start before its operators.
	upstreamStartupTime = 200 * time.Millisecond
	// drainTime is how long the daemons run after the slowest clock has ended the last checked slot.
	drainTime = 750 * time.Millisecond
	// remoteStopTime is how long a shard's clients and upstreams keep running after the start of the other shards'
	// shutdown.
	remoteStopTime = 3 * time.Second
)

type runner struct {
	*shard.Shard
	options     *Options
	supervisors []*operator.Supervisor
	// gateways is the shard of the plan's Gateways, or nil if they run elsewhere.
	gateways *shard.Shard
}

// Run executes one shard of a run, or all of it. No child process outlives the call or the calling process.
func Run(ctx context.Context, options *Options) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &runner{options: options, Shard: &shard.Shard{Plan: options.Plan, Paths: options.Paths,
		AbortRun: func(err error) {
			if err != nil {
				cancel(err)
			}
		}}}
	if err := cmp.Or(options.validate(), r.resolvePaths()); err != nil {
		return err
	}
	reservation, err := r.placeShard()
	if err != nil {
		return err
	}
	defer reservation.Close()
	if err := os.MkdirAll(options.OutputDirectory, 0o755); err != nil {
		return err
	}
	lockFile, err := os.Create(options.GetHistoryDirectory() + ".lock")
	if err != nil {
		return err
	}
	defer lockFile.Close()
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("output directory %s is in use by another run: %w", options.OutputDirectory, err)
	}
	r.RuntimeDirectory, err = os.MkdirTemp("", "dutysim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(r.RuntimeDirectory)
	r.Processes, err = process.NewGroup()
	if err != nil {
		return err
	}
	defer r.Processes.Close()
	if err := r.prepareFiles(ctx, options.Sharding == nil || time.Now().Before(options.Sharding.LaunchTime)); err != nil {
		return err
	}
	return r.recordRun(ctx)
}

// prepareFiles creates the shard's directories and its operators' files. A first start deletes those of an earlier run.
func (r *runner) prepareFiles(ctx context.Context, isFirstStart bool) (err error) {
	for _, directory := range []string{r.options.GetHistoryDirectory(), r.StateDirectory} {
		if isFirstStart {
			err = os.RemoveAll(directory)
		}
		if err := cmp.Or(err, os.MkdirAll(directory, 0o755)); err != nil {
			return err
		}
	}
	for index, service := range r.Placement.Operators {
		if service.Shard == r.Address {
			r.supervisors = append(r.supervisors, operator.NewSupervisor(r.Shard, index))
		}
	}
	r.prepareGateways()
	return r.visitSupervisors(ctx, func(supervisor *operator.Supervisor) error {
		return supervisor.PrepareFiles(isFirstStart)
	})
}

// visitSupervisors calls visit for each supervisor, with one call per CPU at a time, until the run is aborted.
func (r *runner) visitSupervisors(ctx context.Context, visit func(*operator.Supervisor) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(r.supervisors) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			r.AbortRun(visit(r.supervisors[index]))
			return nil
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// recordRun fixes the genesis time, opens the history and executes the plan.
func (r *runner) recordRun(ctx context.Context) (err error) {
	launchTime := time.Now().Add(upstreamStartupTime + time.Second).Truncate(time.Second)
	if r.options.Sharding != nil {
		launchTime = r.options.Sharding.LaunchTime
	}
	genesisTime := launchTime.Add(-r.Plan.Scenario.GetLaunchTime())
	r.Clock = truetime.NewClock(genesisTime)
	r.StartedAt = r.Clock.Now()
	document, err := r.Plan.Scenario.Marshal()
	if err != nil {
		return err
	}
	r.Chain, err = beacontest.NewChain(r.Plan.NewChainConfig(genesisTime))
	if err != nil {
		return err
	}
	manifest := history.Manifest{
		Scenario: string(document), Seed: r.Plan.Scenario.Seed, GenesisTime: genesisTime, Shard: r.options.getShardName(),
		StartedAt: r.StartedAt,
	}
	manifest.IsUpgrade = r.PreviousDaemonPath != r.DaemonPath
	writer, err := history.Create(r.options.GetHistoryDirectory(), manifest)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, writer.Close()) }()
	if r.gateways != nil {
		manifest.Shard, manifest.IsGateway = manifest.Shard+"-gateways", true
		gatewayWriter, createErr := history.Create(r.options.GetHistoryDirectory(), manifest)
		if createErr != nil {
			return createErr
		}
		defer func() { err = cmp.Or(err, gatewayWriter.Close()) }()
		r.gateways.Clock, r.gateways.Chain, r.gateways.StartedAt = r.Clock, r.Chain, r.StartedAt
		r.gateways.Recorder = gatewayWriter
	}
	progress := &progressPrinter{
		Shard: r.Shard, history: writer, output: r.options.Progress, slots: map[duty.Slot]*slotProgress{},
	}
	r.Recorder = progress
	progress.printHeader()
	if r.AbortRun(r.synchronizeClock(ctx)); ctx.Err() == nil {
		r.runComponents(ctx, progress)
	}
	return r.visitSupervisors(ctx, (*operator.Supervisor).ListRecords)
}

// runComponents returns after the end of the run, or once ctx is cancelled.
func (r *runner) runComponents(ctx context.Context, progress *progressPrinter) {
	var services, supervisors sync.WaitGroup
	defer services.Wait()
	serviceContext, stopServices := context.WithCancel(ctx)
	defer stopServices()
	services.Go(func() { progress.printSlots(serviceContext) })
	r.startServices(serviceContext, &services)
	supervisorContext, stopSupervisors := context.WithCancel(ctx)
	for _, supervisor := range r.supervisors {
		supervisors.Go(func() { supervisor.Run(supervisorContext) })
	}

	stopTime := r.Plan.Scenario.GetEndTime() + r.Plan.Scenario.Clocks.MaxError + drainTime
	r.Clock.WaitUntil(ctx, stopTime)
	stopSupervisors()
	supervisors.Wait()
	// One at a time, so that each exit time is the daemon's own and not that of a queue for the CPU.
	for index := 0; index < len(r.supervisors) && ctx.Err() == nil; index++ {
		r.supervisors[index].TerminateDaemon()
	}
	if r.options.Sharding != nil {
		r.Clock.WaitUntil(ctx, stopTime+remoteStopTime)
	}
}

func (r *runner) startServices(ctx context.Context, services *sync.WaitGroup) {
	services.Go(func() { r.measureLateness(ctx) })
	services.Go(func() { workload.RunQueries(ctx, r.Shard) })
	if r.options.Sharding != nil {
		services.Go(func() { r.relayClock(ctx) })
	}
	if r.gateways != nil {
		r.startGatewayServices(ctx, services)
	}
	for index, service := range r.Placement.TimeServers {
		if service.Shard == r.Address {
			services.Go(func() { r.runTimeServer(ctx, index) })
		}
	}
	for index, service := range r.Placement.Upstreams {
		if service.Shard == r.Address {
			services.Go(func() { r.runBeaconNode(ctx, index) })
		}
	}
	for index, subscriber := range r.Plan.Subscribers {
		if r.Placement.Observers[subscriber.Operator] == r.Address {
			services.Go(func() { workload.RunSubscriber(ctx, r.Shard, index) })
		}
	}
}
