package operator

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/process"
)

// terminationTimeout is the time from SIGTERM to SIGKILL.
const terminationTimeout = 5 * time.Second

func (s *Supervisor) buildRunArguments() []string {
	config, placement := s.shard.Plan.Scenario.Daemon, s.shard.Placement
	var upstreamURLs, timeSources []string
	for _, index := range s.operator.Upstreams {
		upstreamURLs = append(upstreamURLs, placement.Upstreams[index].Address.GetURL())
	}
	for _, server := range placement.TimeServers {
		timeSources = append(timeSources, "ntp://"+server.Address.String())
	}
	flags := map[string]any{
		"beacon-nodes": strings.Join(upstreamURLs, ","), "time-sources": strings.Join(timeSources, ","),
		"validators": s.validatorFile.path, "fault-file": s.faultFile.path, "auth-token-file": s.shard.AuthTokenPath,
		"data-dir": s.getDataDirectory(s.host), "runtime-dir": s.getRuntimeDirectory(s.host),
		"listen":    placement.Operators[s.index].Address.GetListenAddress(),
		"max-drift": config.MaxDrift, "retention": config.Retention, "commit-lead": config.CommitLead,
	}
	if config.KnowsNetwork {
		flags["network"] = s.shard.Chain.GetGenesisValidatorsRoot()
	}
	return formatArguments("run", flags)
}

func (s *Supervisor) buildGatewayArguments() []string {
	var replicaURLs []string
	for _, replica := range s.operator.Replicas {
		replicaURLs = append(replicaURLs, s.shard.ReplicaURLs[replica])
	}
	return formatArguments("gateway", map[string]any{
		"replicas": strings.Join(replicaURLs, ","), "replica-token-files": s.shard.AuthTokenPath,
		"listen": s.shard.Placement.Operators[s.index].Address.GetListenAddress(), "auth-token-file": s.shard.AuthTokenPath,
		"fault-file": s.faultFile.path, "max-drift": s.shard.Plan.Scenario.Daemon.MaxDrift,
	})
}

func formatArguments(command string, flags map[string]any) []string {
	arguments := []string{command}
	for _, name := range slices.Sorted(maps.Keys(flags)) {
		if !reflect.ValueOf(flags[name]).IsZero() { // An earlier release may lack the flag.
			arguments = append(arguments, fmt.Sprintf("--%s=%v", name, flags[name]))
		}
	}
	return arguments
}

// buildEnvironment omits the user's DUTYD_ variables, which could name real time sources or credentials.
func (s *Supervisor) buildEnvironment() []string {
	variables := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "DUTYD_")
	})
	return append(variables, fmt.Sprintf("GOMAXPROCS=%d", s.shard.Plan.Scenario.Daemon.MaxProcs))
}

// getDaemon returns nil unless a daemon runs.
func (s *Supervisor) getDaemon() *process.Process {
	if daemon := s.daemon.Load(); daemon != nil && !daemon.HasExited() {
		return daemon
	}
	return nil
}

func (s *Supervisor) startDaemon() error {
	s.startedAt = s.shard.Clock.Now()
	if err := s.writeInputFiles(); err != nil {
		return err
	}
	path := s.shard.PreviousDaemonPath
	if s.faults.ListStarted(s.startedAt).HasKind(plan.FaultTerminate) {
		path = s.shard.DaemonPath
	}
	buildArguments := s.buildRunArguments
	if s.shard.IsGateway() {
		buildArguments = s.buildGatewayArguments
	}
	command := s.shard.Processes.NewCommand(path, buildArguments()...)
	command.Env = s.buildEnvironment()
	s.recordAction(history.ProcessStarted, 0)
	daemon, err := process.Start(command, s.getStatePath("dutyd.log"), s.handleExit)
	s.executedAt = s.shard.Clock.Now()
	s.daemon.Store(daemon)
	return err
}

// handleExit aborts the run if a daemon without a fault exits by itself during the warmup. The checker evaluates all
// other exits.
func (s *Supervisor) handleExit(exitCode int, unexpectedExit error) {
	s.recordAction(history.ProcessExited, exitCode)
	if now := s.shard.Clock.Now(); now < s.shard.Plan.Scenario.GetStartTime() && len(s.faults.ListStarted(now)) == 0 {
		s.shard.AbortRun(unexpectedExit)
	}
}

func (s *Supervisor) killDaemon() { s.stopDaemon(history.ProcessKilled, syscall.SIGKILL) }

// TerminateDaemon sends SIGTERM to the daemon, if it runs, and waits for its exit.
func (s *Supervisor) TerminateDaemon() { s.stopDaemon(history.ProcessTerminated, syscall.SIGTERM) }

func (s *Supervisor) stopDaemon(action history.ProcessAction, signal syscall.Signal) {
	if daemon := s.getDaemon(); daemon != nil {
		s.recordAction(action, 0)
		daemon.Stop(signal, terminationTimeout)
	}
}

func (s *Supervisor) recordAction(action history.ProcessAction, exitCode int) {
	s.shard.Recorder.Append(&history.Process{
		Operator: s.index, At: s.shard.Clock.Now(), Action: action, ExitCode: exitCode,
	})
}
