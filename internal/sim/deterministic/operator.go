package deterministic

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/sim/chain"
)

// operator is a host: what outlives its dutyd processes, and what the oracle remembers about them.
type operator struct {
	*simulation
	index int
	clock hostClock
	disk  *disk
	// validators is the validator list. With an even index it also names a validator that the chain never knows.
	validators validatorSet

	// process is nil while stopCount faults keep it stopped.
	process     *process
	stopCount   int
	armedFaults [triggerCount][]Fault
	// fastSubscriber reads each event at once, and slowSubscriber reads rarely.
	fastSubscriber, slowSubscriber subscriber

	firings  firingHistory
	liveness livenessState
}

func newOperator(s *simulation, index int) (o *operator, err error) {
	config := &s.scenario.Operators[index]
	o = &operator{simulation: s, index: index, validators: initialValidators, firings: newFiringHistory()}
	o.clock = hostClock{trueTime: &s.eventQueue, ratePPM: config.ClockRatePPM, offset: config.ClockOffset}
	o.fastSubscriber.operator, o.slowSubscriber.operator = o, o
	if o.disk, err = newDisk(s, config.TrustStore); err != nil {
		return nil, err
	}
	if o.clock.faultOffset = config.InitialClockError; config.InitialClockError != 0 {
		s.scheduleAfter(config.InitialErrorDuration, func() { o.stepClockBeyondDrift(-config.InitialClockError) })
	}
	s.scheduleAfter(0, o.startProcess)
	o.scheduleSlowRead()
	o.scheduleQueries()
	return o, nil
}

// stopProcess applies stop to the running process, if any, and returns the function that allows a restart.
func (o *operator) stopProcess(stop func(*process)) (restart func()) {
	if p := o.process; p != nil {
		stop(p)
		o.process, o.fastSubscriber.cursor, o.slowSubscriber.cursor = nil, nil, nil
	}
	o.stopCount++
	return func() {
		if o.stopCount--; o.stopCount == 0 {
			o.startProcess()
		}
	}
}

func (o *operator) stopAndDamage(damageDisk func()) (restart func()) {
	restart = o.stopProcess((*process).killProcess)
	damageDisk()
	o.liveness.mayLackHistory = true
	return restart
}

// pauseProcess has no effect on a process that is stopped or already paused.
func (o *operator) pauseProcess(isSuspend bool) (resume func()) {
	p := o.process
	if p == nil || p.isPaused {
		return func() {}
	}
	p.isPaused = true
	start := o.now
	isCheckingClock := o.now.Before(o.liveness.clockRecoveryEnd)
	pausedAt, endExemption := o.clock.readSample().Monotonic, o.beginExemption()
	return func() {
		if o.process == p {
			if isSuspend || isCheckingClock { // A paused process sends no slot check.
				o.exemptForClockRecovery()
			}
			if isSuspend {
				o.clock.suspendedDuration += o.clock.readSample().Monotonic - pausedAt
			}
			if !p.hasConfirmedClock && o.needsSlotBoundary() {
				// A paused process observes no slot boundary, so it cannot confirm its first clock before the next one.
				o.exemptFor(o.chain.GetSlotStart(o.chain.GetSlot(o.now)+1).Sub(o.now) + 2*MaxDrift + o.getProcessRecoveryTime())
			}
			if o.now.Sub(start) <= maxUnnoticedPause {
				p.lastShortPause.start, p.lastShortPause.end = start, o.now
			}
			p.resumeTasks()
		}
		endExemption(o.getProcessRecoveryTime())
	}
}

func (o *operator) stepClockWithinDrift() {
	o.clock.offset = o.random.drawExtremeDuration(o.scenario.getClockOffsetRange(o.clock.ratePPM))
	o.exemptFor(o.getProcessRecoveryTime())
	o.notifyClockStep()
}

func (o *operator) stepClockBeyondDrift(step time.Duration) {
	if o.clock.faultOffset += step; step > 0 {
		o.clock.steppedForwardAt = o.now
	}
	o.exemptForClockRecovery()
	o.notifyClockStep()
}

func (o *operator) notifyClockStep() {
	if p := o.process; p != nil {
		p.sendInput(p.drawSchedulingDelay(), core.Wakeup{})
	}
}

func (o *operator) toggleValidator(index int) {
	o.validators ^= 1 << index
	o.writeTrace("fault sets the validators to %s", o.validators)
	o.exemptValidator(index)
	if p := o.process; p != nil {
		p.scheduleTask(0, p.reloadValidators)
	}
}

// listValidators names even indices by public key and odd ones by index.
func (o *operator) listValidators() []duty.Validator {
	validators := []duty.Validator{{PublicKey: chain.GetPublicKey(chainValidatorCount)}}
	for _, index := range o.validators.listIndices() {
		if index%2 == 0 {
			validators = append(validators, duty.Validator{PublicKey: chain.GetPublicKey(index)})
		} else {
			validators = append(validators, duty.Validator{Index: index})
		}
	}
	return validators[o.index%2:]
}

func (o *operator) reportViolation(rule, format string, arguments ...any) {
	if o.err == nil {
		o.err = &Violation{Rule: rule, Operator: o.index, Elapsed: o.elapsed, Message: fmt.Sprintf(format, arguments...)}
	}
}
