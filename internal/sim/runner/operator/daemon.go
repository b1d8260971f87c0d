package operator

import (
	"fmt"
	"os"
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
	arguments := []string{
		"run",
		"--beacon-nodes", strings.Join(upstreamURLs, ","),
		"--validators", s.validatorFile.path,
		"--data-dir", s.getDataDirectory(s.host),
		"--runtime-dir", s.getRuntimeDirectory(s.host),
		"--fault-file", s.faultFile.path,
		"--listen", placement.Operators[s.index].Address.GetListenAddress(),
		"--max-drift", config.MaxDrift.String(),
		"--retention", config.Retention.String(),
	}
	if len(timeSources) > 0 {
		arguments = append(arguments, "--time-sources", strings.Join(timeSources, ","))
	}
	if config.TrustStore {
		arguments = append(arguments, "--trust-store")
	}
	if config.CommitLead > 0 {
		arguments = append(arguments, "--commit-lead", config.CommitLead.String())
	}
	if config.KnowsNetwork {
		arguments = append(arguments, "--network", s.shard.Chain.GetGenesisValidatorsRoot().String())
	}
	if s.shard.AuthTokenPath != "" {
		arguments = append(arguments, "--auth-token-file", s.shard.AuthTokenPath)
	}
	return arguments
}

// buildEnvironment omits the user's DUTYD_ variables, which could name real time sources or credentials.
func (s *Supervisor) buildEnvironment() []string {
	variables := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "DUTYD_") })
	return append(variables, fmt.Sprintf("GOMAXPROCS=%d", s.shard.Plan.Scenario.Daemon.MaxProcs))
}

// getDaemonPath returns the executable that is installed at sinceGenesis. The first terminate fault upgrades it.
func (s *Supervisor) getDaemonPath(sinceGenesis time.Duration) string {
	for _, fault := range s.shard.Plan.ListFaults(plan.TargetOperator, s.index) {
		if fault.Kind == plan.FaultTerminate && fault.Start <= sinceGenesis {
			return s.shard.DaemonPath
		}
	}
	return s.shard.PreviousDaemonPath
}

func (s *Supervisor) startDaemon() error {
	s.startedAt = s.shard.Clock.Now()
	if _, err := s.writeInputFiles(); err != nil {
		return err
	}
	command := s.shard.Processes.NewCommand(s.getDaemonPath(s.startedAt), s.buildRunArguments()...)
	command.Env = s.buildEnvironment()
	s.recordAction(history.ProcessStarted, 0)
	daemon, err := process.Start(command, s.getStatePath(logFileName), s.handleExit)
	s.executedAt = s.shard.Clock.Now()
	s.daemon.Store(daemon)
	return err
}

// handleExit aborts the run if a daemon without a fault exits by itself during the warmup. Other exits are the checker's to judge.
func (s *Supervisor) handleExit(exitCode int, unexpectedExit error) {
	s.recordAction(history.ProcessExited, exitCode)
	now, faults := s.shard.Clock.Now(), s.shard.Plan.ListFaults(plan.TargetOperator, s.index)
	if unexpectedExit != nil && now < s.shard.Plan.Scenario.GetStartTime() && (len(faults) == 0 || now < faults[0].Start) {
		s.shard.AbortRun(fmt.Errorf("%s: %w", s.operator.Name, unexpectedExit))
	}
}

func (s *Supervisor) killDaemon() { s.stopDaemon(history.ProcessKilled, syscall.SIGKILL) }

// TerminateDaemon sends SIGTERM to the daemon, if it runs, and waits for its exit.
func (s *Supervisor) TerminateDaemon() { s.stopDaemon(history.ProcessTerminated, syscall.SIGTERM) }

func (s *Supervisor) stopDaemon(action history.ProcessAction, signal syscall.Signal) {
	if daemon := s.daemon.Swap(nil); daemon != nil && !daemon.HasExited() {
		s.recordAction(action, 0)
		daemon.Stop(signal, terminationTimeout)
	}
}

func (s *Supervisor) recordAction(action history.ProcessAction, exitCode int) {
	s.shard.Recorder.Append(&history.Process{Operator: s.index, At: s.shard.Clock.Now(), Action: action, ExitCode: exitCode})
}
