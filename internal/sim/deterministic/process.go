package deterministic

import (
	"context"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

const (
	maxSchedulingDelay = 200 * time.Microsecond
	maxDiskLatency     = 3 * time.Millisecond
	// exitTimeout is how long a stopped actor's tasks can delay the exit.
	exitTimeout = 70 * time.Millisecond
	// restartDelay is how long the supervisor waits after an exit with an error.
	restartDelay = time.Second
	// maxStepsPerSecond detects a busy loop. Catching up after a pause takes one step per slot.
	maxStepsPerSecond = 5000
)

// process is one dutyd process. It implements actor.Driver.
type process struct {
	*operator
	actor  *actor.Actor
	ctx    context.Context
	cancel context.CancelFunc
	// exitCode applies once ctx is cancelled.
	exitCode int
	// requests and streams are the connections, by request ID and by position in the operator's list of upstreams.
	requests map[uint64]*call
	streams  map[int]*call
	// notices holds the last recorded root by upstream, boundary and channel.
	notices map[history.Notice]duty.Root
	// taskQueues holds the waiting tasks. The first of each queue is in progress, and takes effect when it completes.
	taskQueues [actor.QueueCount][]actor.Task
	// blockedActions became runnable during a pause or on a stalled disk.
	blockedActions []func()
	// timerDeadline is on the monotonic clock. timerCheckAt is the true time of its next check, or zero.
	timerDeadline, timerCheckAt time.Duration
	snapshotVersion             uint64
	tracedStatus                string
	// noticesDueAt is the true time of the next update of the notices.
	noticesDueAt time.Duration
	steps        stepCounter
}

func (o *operator) startProcess() {
	p := &process{
		operator: o, requests: map[uint64]*call{}, streams: map[int]*call{}, notices: map[history.Notice]duty.Root{},
	}
	o.process = p
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.recordAction(history.ProcessStarted, 0)
	var err error
	p.actor, err = actor.New(o.newActorConfig())
	if err == nil {
		err = p.actor.Start(p.ctx, p)
	}
	if err != nil {
		p.writeTrace("start fails: %v", err)
		p.exitProcess(1)
		return
	}
	p.scheduleAction(p.now, p.readLog)
	for index := range p.plan.Scenario.TimeServers {
		p.pollTimeServer(index, p.now)
	}
}

// stopActor cancels the actor. The process exits when its tasks have completed, or after exitTimeout.
func (p *process) stopActor(exitCode int) {
	if p.ctx.Err() == nil {
		p.exitCode = exitCode
		p.cancel()
		p.actor.Stop()
		p.scheduleAction(p.now, p.readLog)
		p.scheduleAction(p.now+exitTimeout, func() { p.exitProcess(exitCode) })
	}
}

// exitProcess interrupts the tasks in progress.
func (p *process) exitProcess(exitCode int) {
	p.process = nil
	p.host.crashProcess(func() {
		for _, queue := range p.taskQueues {
			if len(queue) > 0 {
				queue[0].Run()
			}
		}
	})
	p.cancel()
	p.closeConnections()
	p.recordAction(history.ProcessExited, exitCode)
	for _, s := range p.subscribers {
		s.cursor = nil
	}
	for _, l := range slices.Clone(p.links) {
		l.failStream("the process has exited")
	}
	if exitCode > 0 {
		p.restartAt = p.now + restartDelay
	}
	p.scheduleAt(p.restartAt, p.superviseProcess)
}

// scheduleAction runs action shortly after at, later if the process is paused then, and never if it has exited.
func (p *process) scheduleAction(at time.Duration, action func()) {
	p.scheduleAt(at+p.drawDuration(time.Microsecond, maxSchedulingDelay), func() {
		switch {
		case p.process != p:
		case p.isPaused():
			p.blockedActions = append(p.blockedActions, action)
		default:
			action()
		}
	})
}

// resumeActions schedules the blocked actions in random order. Clients run before them.
func (p *process) resumeActions() {
	if !p.isPaused() {
		p.queryAllSets()
		p.readLog()
		for _, action := range p.blockedActions {
			p.scheduleAction(p.now, action)
		}
		p.blockedActions = nil
	}
}

func (p *process) sendInput(at time.Duration, input core.Input) {
	p.scheduleAction(at, func() { p.stepActor(input) })
}

func (p *process) stepActor(input core.Input) {
	if p.ctx.Err() != nil {
		return
	}
	p.countStep(&p.steps)
	p.traceInput(input)
	if err := p.actor.Step(input); err != nil {
		p.writeTrace("fatal error: %v", err)
		p.stopActor(1)
	} else if err := p.actor.CheckInvariants(); err != nil {
		p.failRun("invariant", err)
	}
	p.traceStatus()
	if version := p.actor.GetSnapshot().Version; version != p.snapshotVersion {
		p.snapshotVersion = version
		p.queryAllSets()
		p.updateNotices()
	}
}

// ObserveStep implements actor.Driver.
func (p *process) ObserveStep(_ core.Input, effects *core.Effects) {
	if len(effects.Publish) > 0 {
		p.scheduleAction(p.now, p.readLog)
	}
}

// ArmTimer implements actor.Driver.
func (p *process) ArmTimer(delay time.Duration) {
	clocks := &p.plan.Scenario.Clocks
	if delay > clocks.EarlyWakeup && p.random.Float64() < clocks.EarlyWakeupProbability {
		delay -= clocks.EarlyWakeup
	}
	p.timerDeadline = p.host.Now().Monotonic + delay
	p.scheduleTimerCheck(delay)
}

// scheduleTimerCheck keeps a pending check that is early enough, so most steps add nothing to the event queue.
func (p *process) scheduleTimerCheck(remaining time.Duration) {
	if p.hasFault(plan.FaultClockSlew) {
		remaining /= 2 // The monotonic clock can run faster than true time.
	}
	at := p.now + max(remaining, 1)
	if p.timerCheckAt != 0 && p.timerCheckAt <= at {
		return
	}
	p.timerCheckAt = at
	p.scheduleAction(at, func() {
		if p.timerCheckAt != at {
			return
		}
		p.timerCheckAt = 0
		if remaining := p.timerDeadline - p.host.Now().Monotonic; remaining > 0 {
			p.scheduleTimerCheck(remaining)
		} else {
			p.stepActor(core.Wakeup{})
		}
	})
}

// RunTask implements actor.Driver.
func (p *process) RunTask(task actor.Task) {
	p.taskQueues[task.Queue] = append(p.taskQueues[task.Queue], task)
	if len(p.taskQueues[task.Queue]) == 1 {
		p.startTask(task.Queue)
	}
}

func (p *process) startTask(queue actor.Queue) {
	var latency time.Duration
	if queue.UsesDataDirectory() {
		latency = p.drawDuration(0, maxDiskLatency) + p.activeFaults.SumSyncLatency()
	}
	p.scheduleAction(p.now+latency, func() { p.completeTask(queue) })
}

func (p *process) completeTask(queue actor.Queue) {
	if queue.UsesDataDirectory() && p.hasFault(plan.FaultStalledDisk) {
		p.blockedActions = append(p.blockedActions, func() { p.completeTask(queue) })
		return
	}
	task := p.taskQueues[queue][0]
	if input := task.Run(); input != nil {
		p.sendInput(p.now, input)
	}
	p.taskQueues[queue] = slices.Delete(p.taskQueues[queue], 0, 1)
	if len(p.taskQueues[queue]) > 0 {
		p.startTask(queue)
	} else if p.ctx.Err() != nil && len(slices.Concat(p.taskQueues[:]...)) == 0 {
		p.exitProcess(p.exitCode)
	}
}
