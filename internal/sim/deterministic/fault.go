package deterministic

import (
	"errors"
	"time"
)

var errInjected = errors.New("injected fault")

// FaultKind names a fault of an operator's host or process.
type FaultKind string

// The fault kinds. The first six stop the process, and restart it after Fault.Duration.
const (
	FaultKill      FaultKind = "kill"
	FaultCancel    FaultKind = "cancel"
	FaultPowerLoss FaultKind = "power_loss" // Unsynced writes are lost or torn, and the host reboots.
	FaultWipe      FaultKind = "wipe"
	FaultRestore   FaultKind = "restore" // A backup is taken, and replaces the data directory after Fault.Duration.
	FaultCorrupt   FaultKind = "corrupt" // One stored bit is inverted.

	FaultPause            FaultKind = "pause"
	FaultSuspend          FaultKind = "suspend"     // A pause that also stops the monotonic clock.
	FaultClockStep        FaultKind = "clock_step"  // The wall clock steps to another offset within MaxDrift.
	FaultWrongClock       FaultKind = "wrong_clock" // The wall clock steps by Fault.Step, and back at the end.
	FaultSlowDisk         FaultKind = "slow_disk"
	FaultStalledDisk      FaultKind = "stalled_disk"
	FaultFullDisk         FaultKind = "full_disk"
	FaultFailingSync      FaultKind = "failing_sync"
	FaultChangeValidators FaultKind = "change_validators" // One validator is added or removed, and the reverse at the end.
)

func listFaultKinds() []FaultKind {
	return []FaultKind{
		FaultKill, FaultCancel, FaultPowerLoss, FaultWipe, FaultRestore, FaultCorrupt, FaultPause, FaultSuspend, FaultClockStep,
		FaultWrongClock, FaultSlowDisk, FaultStalledDisk, FaultFullDisk, FaultFailingSync, FaultChangeValidators,
	}
}

// Trigger postpones a fault to the operator's next effect of one kind.
type Trigger uint8

// The triggers. The fault follows within maxDiskLatency, so it can land before, inside or after a sync.
const (
	TriggerNone    Trigger = iota
	TriggerCommit          // Due records are submitted to the store.
	TriggerPublish         // A fired record is published, and its outcome is not stored yet.
	TriggerFetch           // Duties are requested.
	triggerCount
)

// Fault is a fault of one operator.
type Fault struct {
	Kind     FaultKind
	Operator int
	Start    time.Time
	Trigger  Trigger
	Duration time.Duration
	Step     time.Duration
}

func (o *operator) armFault(fault Fault) {
	if fault.Trigger == TriggerNone {
		o.runFault(fault)
	} else {
		o.armedFaults[fault.Trigger] = append(o.armedFaults[fault.Trigger], fault)
	}
}

func (o *operator) triggerFaults(trigger Trigger) {
	for _, fault := range o.armedFaults[trigger] {
		o.scheduleAfter(o.random.drawLogDuration(minDiskLatency/2, maxDiskLatency), func() { o.runFault(fault) })
	}
	o.armedFaults[trigger] = nil
}

func (o *operator) runFault(fault Fault) {
	o.counts[CountOperatorFaults]++
	o.writeTrace("fault %s starts for %s, step %s", fault.Kind, fault.Duration, fault.Step)
	endFault := o.startFault(fault)
	o.scheduleAfter(fault.Duration, func() {
		o.writeTrace("fault %s ends", fault.Kind)
		endFault()
	})
}

// startFault applies fault and returns the function that ends it.
func (o *operator) startFault(fault Fault) (endFault func()) {
	switch fault.Kind {
	case FaultKill:
		return o.stopProcess((*process).killProcess)
	case FaultCancel:
		return o.stopProcess((*process).cancelProcess)
	case FaultPowerLoss:
		return o.stopAndDamage(o.disk.losePower)
	case FaultWipe:
		return o.stopAndDamage(o.disk.wipeData)
	case FaultCorrupt:
		return o.stopAndDamage(o.disk.corruptData)
	case FaultRestore:
		restoreBackup := o.disk.takeBackup()
		return func() { o.stopAndDamage(restoreBackup)() }
	case FaultPause, FaultSuspend:
		return o.pauseProcess(fault.Kind == FaultSuspend)
	case FaultClockStep:
		o.stepClockWithinDrift()
		return o.stepClockWithinDrift
	case FaultWrongClock:
		o.stepClockBeyondDrift(fault.Step)
		return func() { o.stepClockBeyondDrift(-fault.Step) }
	case FaultChangeValidators:
		index := o.random.IntN(chainValidatorCount)
		o.toggleValidator(index)
		return func() { o.toggleValidator(index) }
	}
	return o.startDiskFault(fault)
}

func (o *operator) startDiskFault(fault Fault) (endFault func()) {
	endExemption, endDiskFault := o.beginExemption(), o.disk.startFault(fault)
	return func() {
		endDiskFault()
		endExemption(maxSlowDiskLatency + o.getProcessRecoveryTime())
	}
}
