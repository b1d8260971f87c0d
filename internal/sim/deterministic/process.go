package deterministic

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

const (
	maxSchedulingDelay     = 200 * time.Microsecond
	earlyWakeup            = 2 * time.Millisecond
	earlyWakeupProbability = 0.1
	retentionSlots         = 100
	// restartDelay is how long a supervisor waits after the process has exited with an error.
	restartDelay = 5 * time.Second
	// maxUnnoticedPause is the machine's longest sleep plus the wake-up delay from which it assumes a pause.
	maxUnnoticedPause = 1500 * time.Millisecond
	// maxStepsPerSecond detects a busy loop. Catching up after a pause takes one step per slot.
	maxStepsPerSecond = 2000
)

// process is one dutyd process. It applies the machine's effects as the actor in package scheduler does.
type process struct {
	*operator
	machine   *core.Machine
	log       *eventlog.Log
	snapshot  *core.Snapshot
	reading   clock.Reading
	writer    storeWriter
	network   network
	polls     pollState
	startedAt time.Time
	// timerID identifies the last armed timer. Earlier ones are ignored.
	timerID int

	// delayedReorg is the last chain_reorg without a head event that waited during a pause, until delayedReorgAt.
	delayedReorg   sentEvent
	delayedReorgAt time.Time

	isPaused bool
	// lastShortPause is the last pause of at most maxUnnoticedPause.
	lastShortPause struct{ start, end time.Time }
	// blockedTasks became runnable during the pause.
	blockedTasks []func()

	// managed is the validator list that the process has loaded, and addedAt is when it added each at run time.
	managed validatorSet
	addedAt [chainValidatorCount]time.Time
	// foreignValidators holds, for each submitted record, the validators that it must not fire for. A record that is
	// already being written when a validator is removed still fires.
	foreignValidators map[duty.EventID]validatorSet

	hasConfirmedClock bool
	// stepCount counts the steps since stepWindowStart.
	stepCount       int
	stepWindowStart time.Duration
}

func (o *operator) startProcess() {
	p := &process{operator: o, startedAt: o.now, managed: o.validators, foreignValidators: map[duty.EventID]validatorSet{}, network: newNetwork(len(o.upstreams))}
	registry, err := dutyset.NewRegistry(o.listValidators())
	if err == nil {
		p.writer.store, err = o.disk.openStore()
	}
	if err != nil {
		o.reportViolation("P5 start", "%v", err)
		return
	}
	o.writeTrace("process starts, history loss %q", p.writer.store.GetHistoryLoss())
	p.snapshot, p.log = core.NewSnapshot(registry), eventlog.New(p.readClock)
	p.machine = core.New(core.Config{
		UpstreamNames: make([]string, len(o.upstreams)), TimeSourceNames: make([]string, len(o.scenario.TimeSources)),
		MaxDrift: MaxDrift, Retention: retentionSlots * o.getSlotDuration(), Registry: registry,
		StoreChain: p.writer.store.GetChain(), Firing: firing.Config{HistoryLoss: p.writer.store.GetHistoryLoss()}, Seed: o.random.Uint64(),
		ClockRecord: o.disk.clockRecord,
	})
	o.process = p
	o.exemptStart(p.writer.store.GetHistoryLoss())
	p.stepMachine(core.Wakeup{})
	if len(o.scenario.TimeSources) > 0 {
		p.pollTimeSources()
	}
}

func (p *process) readClock() clock.Reading { return p.reading.Advance(p.clock.readSample()) }

func (p *process) drawSchedulingDelay() time.Duration {
	return p.random.drawDuration(time.Microsecond, maxSchedulingDelay)
}

// scheduleTask runs task after delay, later if the process is paused then, and never if it has stopped.
func (p *process) scheduleTask(delay time.Duration, task func()) {
	p.scheduleAfter(delay, func() {
		switch {
		case p.process != p:
		case p.isPaused:
			p.blockedTasks = append(p.blockedTasks, task)
		default:
			task()
		}
	})
}

func (p *process) sendInput(delay time.Duration, input core.Input) {
	p.scheduleTask(delay, func() { p.stepMachine(input) })
}

// resumeTasks ends a pause. Clients run before the actor, and the blocked tasks follow in random order.
func (p *process) resumeTasks() {
	p.isPaused = false
	p.checkQueries()
	p.fastSubscriber.readEvents()
	for _, task := range p.blockedTasks {
		p.scheduleTask(p.drawSchedulingDelay(), task)
	}
	p.blockedTasks = nil
}

func (p *process) stepMachine(input core.Input) {
	p.countStep()
	effects := p.machine.Step(p.clock.readSample(), input)
	p.traceStep(input, effects)
	p.reading = effects.Reading
	p.checkReading()
	p.updateClockRecord()
	if snapshot := effects.Snapshot; snapshot != nil {
		p.installSnapshot(snapshot)
	}
	if len(effects.Publish) > 0 {
		p.checkPublished(effects.Publish)
		p.log.Publish(effects.Publish)
		p.scheduleTask(p.drawSchedulingDelay(), p.fastSubscriber.readEvents)
	}
	if effects.Store != nil {
		p.submitOperation(effects.Store)
	}
	p.applyNetworkEffects(effects)
	p.armTimer(effects.WakeAfter)
	if effects.Fatal != nil {
		p.exitWithError(effects.Fatal)
	}
}

func (p *process) countStep() {
	p.counts[CountSteps]++
	if p.elapsed > p.stepWindowStart+time.Second {
		p.stepWindowStart, p.stepCount = p.elapsed, 0
	}
	if p.stepCount++; p.stepCount > maxStepsPerSecond {
		p.reportViolation("P5 busy loop", "more than %d steps in one second", maxStepsPerSecond)
	}
}

func (p *process) installSnapshot(snapshot *core.Snapshot) {
	if snapshot.Spec != nil && p.snapshot.Spec == nil {
		p.log.Start(snapshot.Spec, p.writer.store)
	}
	hasChanged := snapshot.Version != p.snapshot.Version
	p.snapshot = snapshot
	if hasChanged {
		p.checkQueries()
		p.checkStatus()
	}
}

func (p *process) armTimer(delay time.Duration) {
	if delay > earlyWakeup && p.random.drawBool(earlyWakeupProbability) {
		delay -= earlyWakeup
	}
	p.timerID++
	timerID := p.timerID
	p.scheduleTask(delay+p.drawSchedulingDelay(), func() {
		if timerID == p.timerID {
			p.stepMachine(core.Wakeup{})
		}
	})
}

func (p *process) reloadValidators() {
	registry, err := p.snapshot.Registry.ReplaceValidators(p.listValidators())
	if err != nil {
		p.reportViolation("P5 reload", "%v", err)
		return
	}
	input := core.ReplaceValidators{Registry: registry}
	if added := registry.ListChanges(p.snapshot.Registry).Added; len(added) > 0 {
		input.Change.Added = new(record.NewFence(added))
	}
	for _, index := range (p.validators &^ p.managed).listIndices() {
		p.addedAt[index] = p.now
		p.exemptValidator(int(index))
	}
	p.managed = p.validators
	p.stepMachine(input)
}

func (p *process) killProcess() { p.disk.crashStore(p.writer.store, p.writer.pending) }

// cancelProcess kills a paused process, as a supervisor does after its timeout.
func (p *process) cancelProcess() {
	if !p.isPaused {
		p.log.Close()
		effects := p.machine.Step(p.clock.readSample(), core.Cancel{})
		p.traceStep(core.Cancel{}, effects)
		finalOperation := effects.Store
		p.checkCancellation(effects)
		p.flushOperations(finalOperation)
	}
	p.killProcess()
}

// exitWithError accepts a fatal error only from a process all of whose upstreams have served another chain.
func (p *process) exitWithError(err error) {
	if slices.ContainsFunc(p.upstreams, func(u *upstreamServer) bool { return !u.hadFault(p.scenario.Start, beaconnode.FaultOtherChain) }) {
		p.reportViolation("P5 fatal error", "%v", err)
	}
	p.scheduleAfter(restartDelay, p.stopProcess((*process).cancelProcess))
}
