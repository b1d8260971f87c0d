// Package operator runs one dutyd process as a black box: it applies the plan's faults to the process and
// records its lifecycle, its resource use and its stored records.
package operator

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"bifrost.internal/dutyd/internal/sim/runner/process"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

const (
	// signalHandlerDelay is the time that a new daemon gets to install its SIGUSR1 handler.
	signalHandlerDelay = 250 * time.Millisecond
	// The fault file is rewritten when the host's offset from true time has changed by maxHostOffsetChange.
	hostOffsetInterval  = 2 * time.Second
	maxHostOffsetChange = 200 * time.Microsecond
)

// Supervisor controls the daemon of one operator.
type Supervisor struct {
	shard    *shard.Shard
	index    int
	operator *scenario.Operator
	tasks    sync.WaitGroup
	// daemon is nil while the plan has the operator down.
	daemon atomic.Pointer[process.Process]
	// dataMutex keeps the data directory from being replaced while it is listed or copied.
	dataMutex sync.RWMutex

	mutex        sync.Mutex // Guards the fields below.
	activeFaults []scenario.Fault
	startedAt    time.Duration
	// executedAt is when the fork returned, which is over a second later if hundreds of daemons start at once.
	executedAt      time.Duration
	writtenSettings *faultSettings
}

// NewSupervisor returns the supervisor of the plan's operator at index.
func NewSupervisor(shard *shard.Shard, index int) *Supervisor {
	return &Supervisor{shard: shard, index: index, operator: &shard.Plan.Operators[index]}
}

// Run starts the daemon at the launch time and applies its faults until ctx is cancelled.
// It leaves the daemon running.
func (s *Supervisor) Run(ctx context.Context) {
	launchTime := max(s.shard.StartedAt, s.shard.Plan.Scenario.GetLaunchTime())
	if !s.shard.Clock.WaitUntil(ctx, launchTime) {
		return
	}
	s.reportError(s.reconcileDaemon(launchTime))
	s.tasks.Go(func() { s.sampleResources(ctx) })
	s.tasks.Go(func() { s.trackHostOffset(ctx) })
	s.tasks.Go(func() { s.listRecordsPeriodically(ctx) })
	s.scheduleBackups(ctx)
	s.reportError(s.shard.RunTransitions(ctx, scenario.TargetOperator, s.index, s.applyTransition))
	s.tasks.Wait()
}

func (s *Supervisor) reportError(err error) {
	if err != nil {
		s.shard.AbortRun(fmt.Errorf("%s: %w", s.operator.Name, err))
	}
}

func (s *Supervisor) applyTransition(transition shard.Transition) error {
	if kind := s.shard.Plan.Faults[transition.FaultIndex].Kind; kind.StopsOperator() && !transition.IsEnd {
		if err := s.applyStoppingFault(kind, transition.FaultIndex); err != nil {
			return err
		}
	}
	return s.reconcileDaemon(transition.At)
}

func (s *Supervisor) applyStoppingFault(kind scenario.FaultKind, faultIndex int) error {
	if kind == scenario.FaultTerminate {
		s.TerminateDaemon()
		return nil
	}
	s.killDaemon()
	switch kind {
	case scenario.FaultReboot:
		return os.RemoveAll(s.getRuntimeDirectory())
	case scenario.FaultWipe, scenario.FaultRestore:
		return s.replaceDataDirectory(faultIndex)
	default:
		return nil
	}
}

// reconcileDaemon brings the daemon into the state that the plan has at sinceGenesis.
func (s *Supervisor) reconcileDaemon(sinceGenesis time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeFaults = s.shard.ListActiveFaults(scenario.TargetOperator, s.index, sinceGenesis)
	if slices.ContainsFunc(s.activeFaults, func(fault scenario.Fault) bool { return fault.Kind.StopsOperator() }) {
		return nil
	}
	update := s.reloadFaultFile
	if s.daemon.Load() == nil {
		update = s.startDaemon
	}
	if err := update(); err != nil {
		return err
	}
	signal := syscall.SIGCONT
	if slices.ContainsFunc(s.activeFaults, func(fault scenario.Fault) bool { return fault.Kind == scenario.FaultPause }) {
		signal = syscall.SIGSTOP
	}
	s.daemon.Load().SendSignal(signal)
	return nil
}

func (s *Supervisor) reloadFaultFile() error {
	isChanged, err := s.writeFaultFile()
	if daemon := s.daemon.Load(); isChanged && daemon != nil {
		time.Sleep(s.executedAt + signalHandlerDelay - s.shard.Clock.Now())
		daemon.SendSignal(syscall.SIGUSR1)
	}
	return err
}

// trackHostOffset keeps the daemon's clock error at the plan's value while the host drifts from the reference.
func (s *Supervisor) trackHostOffset(ctx context.Context) {
	clock := s.shard.Clock
	appliedOffset := clock.GetHostOffset()
	for clock.WaitUntil(ctx, s.getNextPeriodicTime(hostOffsetInterval)) {
		if offset := clock.GetHostOffset(); (offset - appliedOffset).Abs() >= maxHostOffsetChange {
			s.mutex.Lock()
			// In a mass start, a daemon can need longer than signalHandlerDelay. An external full disk fails the write.
			// The next iteration repeats both cases.
			if clock.Now() >= s.executedAt+hostOffsetInterval && s.reloadFaultFile() == nil {
				appliedOffset = offset
			}
			s.mutex.Unlock()
		}
	}
}

// getNextPeriodicTime returns the next time of a periodic task.
func (s *Supervisor) getNextPeriodicTime(interval time.Duration) time.Duration {
	phase := s.getPhase(interval)
	return (s.shard.Clock.Now() + interval - phase).Truncate(interval) + phase
}

// getPhase spreads the operators evenly over interval.
func (s *Supervisor) getPhase(interval time.Duration) time.Duration {
	return interval / time.Duration(len(s.shard.Plan.Operators)) * time.Duration(s.index)
}
