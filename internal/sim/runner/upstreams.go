package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/placement"
	"bifrost.internal/dutyd/internal/sim/runner/process"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const adminTimeout = 5 * time.Second

// runTimeServer serves the plan's time server at index until ctx is cancelled.
func (r *runner) runTimeServer(ctx context.Context, index int) {
	getBehavior := func(at time.Duration) ntpserver.Behavior {
		config := r.Plan.GetTimeServer(index, at)
		return ntpserver.Behavior{
			Error: config.Error, RequestDelay: config.RequestDelay, ResponseDelay: config.ResponseDelay,
			LossProbability: config.LossProbability,
		}
	}
	address := r.Placement.TimeServers[index].Address.GetListenAddress()
	server, err := ntpserver.Start(ntpserver.Config{
		ListenAddress: address, Now: r.Clock.GetTime, Seed: r.Plan.Scenario.Seed + uint64(index),
		Behavior: getBehavior(r.StartedAt),
	})
	if r.AbortRun(err); err == nil {
		defer server.Close()
		r.RunTransitions(ctx, plan.TargetTimeServer, index, func(transition shard.Transition) error {
			server.SetBehavior(getBehavior(transition.At))
			return nil
		})
		<-ctx.Done()
	}
}

// runBeaconNode runs the plan's upstream at index in a `dutysim beacon` process until ctx is cancelled, except while
// the plan has it down. The node applies the fault modes in its configuration by itself.
func (r *runner) runBeaconNode(ctx context.Context, index int) {
	listenAddress := r.Placement.Upstreams[index].Address
	adminAddress := listenAddress
	if !listenAddress.IsLoopback() { // The node's admin routes answer only on loopback.
		listenAddress.Host, adminAddress.Host = "0.0.0.0", "127.0.0.1"
	}
	var node *process.Process
	reconcileNode := func(transition shard.Transition) (err error) {
		isDown := ctx.Err() != nil ||
			r.ListActiveFaults(plan.TargetUpstream, index, transition.At).HasKind(plan.FaultUpstreamDown)
		if node == nil && !isDown {
			node, err = r.startBeaconNode(index, listenAddress)
		} else if node != nil && isDown {
			err = r.recordRequestCounts(index, adminAddress)
			node.Stop(syscall.SIGKILL, 0)
			node = nil
		}
		return err
	}
	r.AbortRun(reconcileNode(shard.Transition{At: r.StartedAt}))
	r.RunTransitions(ctx, plan.TargetUpstream, index, reconcileNode)
	<-ctx.Done()
	r.AbortRun(reconcileNode(shard.Transition{}))
}

func (r *runner) startBeaconNode(index int, listenAddress placement.Address) (*process.Process, error) {
	pathPrefix := filepath.Join(r.StateDirectory, r.Plan.Upstreams[index].Name)
	config := beacontest.Config{Chain: r.Chain.GetConfig(), NodeConfig: r.Plan.NewNodeConfig(index)}
	config.HostClockOffset = -r.Clock.GetHostOffset()
	document, err := json.Marshal(config)
	if err := cmp.Or(err, os.WriteFile(pathPrefix+".json", document, 0o644)); err != nil {
		return nil, err
	}
	command := r.Processes.NewLowPriorityCommand(r.SimulatorPath, "beacon", "--config", pathPrefix+".json", "--listen",
		listenAddress.String())
	return process.Start(command, pathPrefix+".log", func(_ int, unexpectedExit error) { r.AbortRun(unexpectedExit) })
}

func (r *runner) recordRequestCounts(index int, adminAddress placement.Address) error {
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	var counts []beacontest.RequestCount
	body, err := r.ReadURL(ctx, &http.Transport{DisableKeepAlives: true}, adminAddress.GetURL()+"/admin/requests")
	if err := cmp.Or(err, json.Unmarshal(body, &counts)); err != nil {
		return fmt.Errorf("read the request counts of upstream %d: %w", index, err)
	}
	for _, count := range counts {
		record := history.UpstreamRequests{Upstream: index, At: count.At, RejectedCount: int64(count.RejectedCount)}
		for _, requestCount := range count.Requests {
			record.RequestCount += int64(requestCount)
		}
		r.Recorder.Append(&record)
	}
	return nil
}
