// Package runner executes a plan with real dutyd and beacon node processes, and writes what it observes
// to a history. It judges nothing: that is the checker's job.
package runner

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/runner/operator"
	"bifrost.internal/dutyd/internal/sim/runner/process"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
	"bifrost.internal/dutyd/internal/sim/runner/truetime"
)

// upstreamStartupTime is the least time by which the upstreams of a local run start before its operators.
const upstreamStartupTime = 200 * time.Millisecond

type runner struct {
	options     *Options
	shard       *shard.Shard
	supervisors []*operator.Supervisor
	progress    *progressPrinter
}

// Run executes one shard of a run, or all of it. No child process outlives the call or the calling process.
func Run(ctx context.Context, options *Options) error {
	ctx, abortRun := context.WithCancelCause(ctx)
	defer abortRun(nil)
	localShard := &shard.Shard{
		Plan: options.Plan, AbortRun: abortRun, StateDirectory: options.getStateDirectory(),
		SimulatorPath: options.SimulatorPath, AuthTokenPath: options.AuthTokenPath,
	}
	if err := options.validateFaults(); err != nil {
		return err
	}
	isFirstStart, err := checkLaunchTime(options)
	if err != nil {
		return err
	}
	if localShard.AuthToken, err = options.readAuthToken(); err != nil {
		return err
	}
	if localShard.DaemonPath, err = options.findDaemon(); err != nil {
		return err
	}
	if localShard.PreviousDaemonPath, err = options.findPreviousDaemon(); err != nil {
		return err
	}
	placement, address, reservation, err := options.placeShard()
	if err != nil {
		return err
	}
	defer reservation.Close()
	localShard.Placement, localShard.Address = placement, address
	lock, err := prepareDirectories(options, isFirstStart)
	if err != nil {
		return err
	}
	defer lock.Close()
	if localShard.RuntimeDirectory, err = os.MkdirTemp("", "dutysim-"); err != nil {
		return err
	}
	defer os.RemoveAll(localShard.RuntimeDirectory)
	if localShard.Processes, err = process.NewGroup(); err != nil {
		return err
	}
	defer localShard.Processes.Close()

	r := &runner{options: options, shard: localShard}
	if err := r.prepareOperators(ctx, isFirstStart); err != nil {
		return err
	}
	return r.recordRun(ctx)
}

// checkLaunchTime reports whether this is the shard's first start, and rejects a run that has already ended.
func checkLaunchTime(options *Options) (isFirstStart bool, err error) {
	if options.Sharding == nil {
		return true, nil
	}
	config, elapsed := options.Plan.Scenario, time.Since(options.Sharding.LaunchTime)
	if elapsed > config.GetEndTime()-config.GetLaunchTime() {
		return false, fmt.Errorf("the start time was %v ago, so the run has ended", elapsed.Round(time.Second))
	}
	return elapsed < 0, nil
}

func (r *runner) prepareOperators(ctx context.Context, isFirstStart bool) error {
	for index, service := range r.shard.Placement.Operators {
		if service.Shard == r.shard.Address {
			r.supervisors = append(r.supervisors, operator.NewSupervisor(r.shard, index))
		}
	}
	return r.visitSupervisors(ctx, func(supervisor *operator.Supervisor) error { return supervisor.PrepareFiles(isFirstStart) })
}

// visitSupervisors calls visit for each supervisor, with one call per CPU at a time, until a call fails.
func (r *runner) visitSupervisors(ctx context.Context, visit func(*operator.Supervisor) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, supervisor := range r.supervisors {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return visit(supervisor)
		})
	}
	return group.Wait()
}

// recordRun fixes the genesis time, opens the history and executes the plan.
func (r *runner) recordRun(ctx context.Context) error {
	plan := r.shard.Plan
	launchTime := time.Now().Add(upstreamStartupTime + time.Second).Truncate(time.Second)
	if r.options.Sharding != nil {
		launchTime = r.options.Sharding.LaunchTime
	}
	clock := truetime.NewClock(launchTime.Add(-plan.Scenario.GetLaunchTime()))
	r.shard.Clock, r.shard.StartedAt = clock, clock.Now()
	document, err := plan.Scenario.Marshal()
	if err != nil {
		return err
	}
	if r.shard.Chain, err = beacontest.NewChain(plan.NewChainConfig(clock.GetGenesisTime())); err != nil {
		return err
	}
	writer, err := history.Create(r.options.GetHistoryDirectory(), history.Manifest{
		Scenario: string(document), Seed: plan.Scenario.Seed, GenesisTime: clock.GetGenesisTime(),
		Shard: r.options.getShardName(), StartedAt: r.shard.StartedAt,
	})
	if err != nil {
		return err
	}
	r.progress = newProgressPrinter(r.shard, writer, r.options.Progress)
	r.shard.Recorder = r.progress
	return cmp.Or(r.executePlan(ctx), writer.Close())
}
