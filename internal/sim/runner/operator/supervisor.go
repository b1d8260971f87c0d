// Package operator runs one dutyd process as a black box: it applies the plan's faults to the process and
// records its lifecycle, its resource use and its stored records.
package operator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/process"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const (
	// signalHandlerDelay is the time that a new daemon gets to install its SIGUSR1 and SIGHUP handlers.
	signalHandlerDelay = 250 * time.Millisecond
	// The fault file is rewritten when the host's offset from true time has changed by maxHostOffsetChange.
	hostOffsetInterval  = 2 * time.Second
	maxHostOffsetChange = 200 * time.Microsecond
)

// Supervisor controls the daemon of one operator.
type Supervisor struct {
	shard    *shard.Shard
	index    int
	operator *plan.Operator
	// faults includes the external ones, and activeFaults does not.
	faults plan.Faults
	tasks  sync.WaitGroup
	// isFirstStart is set before Run.
	isFirstStart bool
	// daemon is the last process that was started.
	daemon atomic.Pointer[process.Process]
	// dataMutex keeps the data directory from being replaced while it is listed or copied.
	dataMutex sync.RWMutex

	mutex        sync.Mutex // Guards the fields below.
	activeFaults plan.Faults
	startedAt    time.Duration
	// executedAt is when the fork returned, which is over a second later if hundreds of daemons start at once.
	executedAt               time.Duration
	host                     host
	faultFile, validatorFile inputFile
}

// NewSupervisor returns the supervisor of the plan's operator at index.
func NewSupervisor(shard *shard.Shard, index int) *Supervisor {
	s := &Supervisor{
		shard: shard, index: index, operator: &shard.Plan.Operators[index],
		faults: shard.Plan.ListFaults(plan.TargetOperator, index),
	}
	s.faultFile.path, s.validatorFile.path = s.getRuntimeDirectory(primaryHost)+
		".faults.json", s.getStatePath("validators.txt")
	return s
}

// Run starts the daemon at the launch time and applies its faults until ctx is cancelled.
// It leaves the daemon running.
func (s *Supervisor) Run(ctx context.Context) {
	launchTime := max(s.shard.StartedAt, s.shard.Plan.Scenario.GetLaunchTime())
	if !s.shard.Clock.WaitUntil(ctx, launchTime) {
		return
	}
	if err := s.initStore(); err != nil {
		s.shard.AbortRun(err)
		return
	}
	s.shard.AbortRun(s.reconcileDaemon(launchTime))
	s.tasks.Go(func() { s.sampleResources(ctx) })
	s.tasks.Go(func() { s.trackHostOffset(ctx) })
	s.tasks.Go(func() { s.listRecordsPeriodically(ctx) })
	s.scheduleBackups(ctx)
	s.shard.RunTransitions(ctx, plan.TargetOperator, s.index, s.applyTransition)
	s.tasks.Wait()
}

// applyTransition stops the daemon and changes the primary host's directories, as far as the start of a fault does
// either.
func (s *Supervisor) applyTransition(transition shard.Transition) (err error) {
	kind, replacement := s.shard.Plan.Faults[transition.FaultIndex].Kind, s.getBackupPath(transition.FaultIndex)
	if transition.IsEnd {
		return s.reconcileDaemon(transition.At)
	}
	if kind == plan.FaultTerminate {
		s.TerminateDaemon()
	} else if kind.GetTraits().StopsProcess {
		s.killDaemon()
	}
	switch {
	case kind.GetTraits().LosesMarker:
		err = os.RemoveAll(s.getRuntimeDirectory(primaryHost))
	case kind == plan.FaultCorrupt:
		err = s.writeCorruptCopy(replacement,
			rand.New(rand.NewPCG(s.shard.Plan.Scenario.Seed, uint64(transition.FaultIndex))))
		fallthrough
	case kind.GetTraits().LosesData:
		err = cmp.Or(err, s.replaceDataDirectory(primaryHost, replacement))
	}
	return cmp.Or(err, s.reconcileDaemon(transition.At))
}

// reconcileDaemon brings the daemon into the state that the plan has at sinceGenesis. It also restarts a daemon that
// has exited by itself, such as one that could not read its store at the start.
func (s *Supervisor) reconcileDaemon(sinceGenesis time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeFaults = s.shard.ListActiveFaults(plan.TargetOperator, s.index, sinceGenesis)
	activeHost, signal := primaryHost, syscall.SIGCONT
	for _, fault := range s.activeFaults {
		if fault.Kind == plan.FaultStandby {
			activeHost = host(fmt.Sprintf("-standby-%d", fault.Start))
		} else if fault.Kind.GetTraits().PausesProcess {
			signal = syscall.SIGSTOP
		}
	}
	if err := s.switchHost(activeHost); err != nil || s.activeFaults.IsProcessDown() {
		return err
	}
	update := s.writeInputFiles
	if s.getDaemon() == nil {
		update = s.startDaemon
	}
	if err := update(); err != nil {
		return err
	}
	s.daemon.Load().SendSignal(signal)
	return nil
}

// switchHost kills the daemon of another host than next, and drops the disk of a standby.
func (s *Supervisor) switchHost(next host) error {
	previous := s.host
	s.host = next
	if previous != next {
		s.killDaemon()
	}
	if previous == next || previous == primaryHost {
		return nil
	}
	return s.replaceDataDirectory(previous, "")
}

// writeInputFiles updates the fault file and the validator file, and signals a running daemon to read each that has
// changed.
func (s *Supervisor) writeInputFiles() error {
	for signal, write := range map[syscall.Signal]func() (bool, error){
		syscall.SIGUSR1: s.writeFaultFile, syscall.SIGHUP: s.writeValidatorFile,
	} {
		if isChanged, err := write(); err != nil {
			return err
		} else if daemon := s.getDaemon(); isChanged && daemon != nil {
			time.Sleep(s.executedAt + signalHandlerDelay - s.shard.Clock.Now())
			daemon.SendSignal(signal)
		}
	}
	return nil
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
			if clock.Now() >= s.executedAt+hostOffsetInterval && s.writeInputFiles() == nil {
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
