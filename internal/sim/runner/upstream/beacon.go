// Package upstream runs the servers that operators depend on: simulated beacon nodes and time servers.
package upstream

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/placement"
	"bifrost.internal/dutyd/internal/sim/runner/process"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const adminTimeout = 5 * time.Second

type beaconSupervisor struct {
	shard *shard.Shard
	index int
	// node is nil while the plan has the upstream down.
	node *process.Process
}

// RunBeaconNode runs the plan's upstream at index in a `dutysim beacon` process until ctx is cancelled.
func RunBeaconNode(ctx context.Context, localShard *shard.Shard, index int) error {
	s := &beaconSupervisor{shard: localShard, index: index}
	if err := s.reconcileNode(shard.Transition{At: localShard.StartedAt}); err != nil {
		return err
	}
	if err := localShard.RunTransitions(ctx, plan.TargetUpstream, index, s.reconcileNode); err != nil {
		return err
	}
	<-ctx.Done()
	return s.stopNode()
}

// reconcileNode starts or stops the process. The node applies the fault modes in its configuration by itself.
func (s *beaconSupervisor) reconcileNode(transition shard.Transition) error {
	faults := s.shard.ListActiveFaults(plan.TargetUpstream, s.index, transition.At)
	if slices.ContainsFunc(faults, func(fault plan.Fault) bool { return fault.Kind == plan.FaultUpstreamDown }) {
		return s.stopNode()
	}
	if s.node != nil {
		return nil
	}
	return s.startNode()
}

func (s *beaconSupervisor) startNode() error {
	name := s.shard.Plan.Upstreams[s.index].Name
	pathPrefix := filepath.Join(s.shard.StateDirectory, name)
	config := beacontest.Config{Chain: s.shard.Chain.GetConfig(), NodeConfig: s.shard.Plan.NewNodeConfig(s.index)}
	config.HostClockOffset = -s.shard.Clock.GetHostOffset()
	document, err := json.Marshal(config)
	if err != nil {
		return err
	}
	if err := os.WriteFile(pathPrefix+".json", document, 0o644); err != nil {
		return err
	}
	command := s.shard.Processes.NewLowPriorityCommand(s.shard.SimulatorPath,
		"beacon", "--config", pathPrefix+".json", "--listen", s.getLocalAddress("0.0.0.0").String())
	s.node, err = process.Start(command, pathPrefix+".log", func(_ int, unexpectedExit error) {
		if unexpectedExit != nil {
			s.shard.AbortRun(fmt.Errorf("%s: %w", name, unexpectedExit))
		}
	})
	return err
}

// getLocalAddress replaces a non-loopback host by localHost, because the node's admin endpoints answer only on loopback.
func (s *beaconSupervisor) getLocalAddress(localHost string) placement.Address {
	address := s.shard.Placement.Upstreams[s.index].Address
	if !address.IsLoopback() {
		address.Host = localHost
	}
	return address
}

func (s *beaconSupervisor) stopNode() error {
	if s.node == nil {
		return nil
	}
	err := s.recordRequestCounts()
	s.node.Stop(syscall.SIGKILL, 0)
	s.node = nil
	if err != nil {
		return fmt.Errorf("read the request counts of upstream %d: %w", s.index, err)
	}
	return nil
}

func (s *beaconSupervisor) recordRequestCounts() error {
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	body, err := s.shard.ReadURL(ctx, &http.Transport{DisableKeepAlives: true}, s.getLocalAddress("127.0.0.1").GetURL()+"/admin/requests")
	if err != nil {
		return err
	}
	var counts []beacontest.RequestCount
	if err := json.Unmarshal(body, &counts); err != nil {
		return err
	}
	for _, count := range counts {
		record := history.UpstreamRequests{Upstream: s.index, At: count.At, RejectedCount: int64(count.RejectedCount)}
		for _, requestCount := range count.Requests {
			record.RequestCount += int64(requestCount)
		}
		s.shard.Recorder.Append(&record)
	}
	return nil
}
