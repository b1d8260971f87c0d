package deterministic

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

// operatorRandomStream is the first of the operators' random streams. Package plan uses lower ones.
const operatorRandomStream = 1000

// operator applies one operator's faults and supervises its process.
type operator struct {
	component
	// host is primaryHost, except during a plan.FaultStandby.
	host, primaryHost *host
	// process is nil while none exists.
	process *process
	// restartAt is the earliest start after an exit with an error.
	restartAt time.Duration
	// links holds the open streams of gateways, and linkFaults their active faults.
	links      []*link
	linkFaults plan.Faults
	// replacedDiskCount stands for the replica ID, which the daemon keeps in its data directory and out of a backup.
	replacedDiskCount int
	// stalledDeliveries wait for the end of a plan.FaultLinkStalled.
	stalledDeliveries []func()
}

func newOperator(s *simulation, index int) *operator {
	o := &operator{component: newComponent(s, index, operatorRandomStream)}
	o.scheduleRead = func() {
		if o.process != nil {
			o.process.scheduleAction(o.now, o.process.readLog)
		}
	}
	o.primaryHost = newHost(o)
	o.host = o.primaryHost
	if err := actor.InitStore(o.host.getStoreOptions(), o.host); err != nil {
		o.failRun("init", err)
	}
	for _, fault := range o.faults {
		o.scheduleFault(fault)
	}
	for _, fault := range s.plan.ListFaults(plan.TargetLink, index) {
		o.scheduleLinkFault(fault)
	}
	o.scheduleAt(o.now, o.superviseProcess)
	o.scheduleQuery(len(s.plan.Operators), o.findQueryTarget)
	o.scheduleListing()
	return o
}

func (o *operator) scheduleFault(fault plan.Fault) {
	var backup memfs.Snapshot
	if fault.Kind == plan.FaultRestore {
		o.scheduleAt(fault.Start-fault.BackupAge, func() { backup = o.host.fileSystem.TakeSnapshot(dataDirectory) })
	}
	o.scheduleAt(fault.Start, func() {
		o.writeTrace("FAULT starts: %s", fault)
		o.stopProcessFor(fault.Kind)
		o.activeFaults = append(o.activeFaults, fault)
		o.changeHost(fault.Kind, backup)
		o.notifyProcess(fault.Kind, func() {})
	})
	o.scheduleAt(fault.End, func() {
		o.removeFault(fault)
		if o.host != o.primaryHost && !o.hasFault(plan.FaultStandby) {
			o.stopProcessFor(plan.FaultStandby)
			o.host = o.primaryHost
		}
		o.notifyProcess(fault.Kind, func() { o.recordFaultEnd(fault) })
	})
}

// stopProcessFor ends the process if a fault of kind does, and lists the store if that fault makes it unreadable.
// A paused process is killed instead of terminated, as by a supervisor after its timeout.
func (o *operator) stopProcessFor(kind plan.FaultKind) {
	switch p := o.process; {
	case p == nil || !kind.GetTraits().StopsProcess:
	case kind == plan.FaultTerminate && !o.isPaused():
		p.recordAction(history.ProcessTerminated, 0)
		p.stopActor(0)
	default:
		p.recordAction(history.ProcessKilled, 0)
		p.exitProcess(-1)
	}
	if kind.GetTraits().LosesData || kind == plan.FaultStandby {
		o.listStore()
	}
}

// changeHost applies the part of a fault that happens once, at its start.
func (o *operator) changeHost(kind plan.FaultKind, backup memfs.Snapshot) {
	switch kind {
	case plan.FaultWipe, plan.FaultRestore:
		o.host.fileSystem.RestoreSnapshot(dataDirectory, backup)
		o.replacedDiskCount++
	case plan.FaultCorrupt:
		o.host.corruptData()
	case plan.FaultReboot:
		o.host.rebootHost()
	case plan.FaultLoseMarker:
		o.host.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
	case plan.FaultStandby:
		if o.host == o.primaryHost {
			o.host = newHost(o)
		}
	}
}

// recordFaultEnd tells the checker that the reload which returns the validators of fault has returned, as a driver in
// real time does. Queries can use the previous list until then.
func (o *operator) recordFaultEnd(fault plan.Fault) {
	for index, planned := range o.plan.Faults {
		hasSamePeriod := planned.Start == fault.Start && planned.End == fault.End
		if planned.Kind == fault.Kind && hasSamePeriod {
			o.history.Append(&history.Fault{Index: index, Target: o.index, At: o.now, IsEnd: true})
		}
	}
}

// notifyProcess is called after the start or end of a fault of kind. onReloaded follows the reload that this causes.
func (o *operator) notifyProcess(kind plan.FaultKind, onReloaded func()) {
	o.host.updateSuspension()
	if p := o.process; p != nil {
		p.resumeActions()
		switch kind {
		case plan.FaultRemoveValidators:
			p.scheduleAction(o.now, func() { p.reloadValidators(onReloaded) })
		case plan.FaultClockStep, plan.FaultClockSlew, plan.FaultSuspend:
			p.sendInput(o.now, core.Wakeup{})
		}
	}
	o.scheduleAt(o.now, o.superviseProcess) // This follows the other faults of the same instant.
}

func (p *process) reloadValidators(onReloaded func()) {
	p.stepActor(actor.Reload{Validators: p.listValidators(), Done: func(_ duty.ValidatorChanges, err error) {
		if err != nil {
			p.failRun("reload", err)
		}
		onReloaded()
	}})
}

// superviseProcess starts a process if none exists and no fault prevents it. A start on a stalled disk would block.
func (o *operator) superviseProcess() {
	isRestartDue := o.process == nil && o.now >= o.restartAt && !o.activeFaults.IsProcessDown()
	if isRestartDue && !o.isPaused() && !o.hasFault(plan.FaultStalledDisk) {
		o.startProcess()
	}
}

// listValidators returns the validator file's content. It names even indices by public key and odd ones by index.
func (o *operator) listValidators() []duty.Validator {
	validators := o.plan.ListValidators(o.index, o.activeFaults.ListRemovedValidators())
	for position, validator := range validators {
		if validator.Index%2 == 0 {
			validators[position] = duty.Validator{
				PublicKey: beacontest.GetPublicKey(validator.Index), Cluster: validator.Cluster,
			}
		}
	}
	return validators
}

func (o *operator) newActorConfig() actor.Config {
	daemon := o.plan.Scenario.Daemon
	machine := core.Config{MaxDrift: daemon.MaxDrift, Retention: daemon.Retention, Seed: o.random.Uint64()}
	for _, upstream := range o.plan.Operators[o.index].Upstreams {
		machine.UpstreamNames = append(machine.UpstreamNames, o.plan.Upstreams[upstream].Name)
	}
	for index := range o.plan.Scenario.TimeServers {
		machine.TimeSourceNames = append(machine.TimeSourceNames, fmt.Sprint("ntp://time-server-", index))
	}
	machine.Firing.CommitLead = daemon.CommitLead
	if daemon.KnowsNetwork {
		machine.Network.GenesisValidatorsRoot = o.chain.GetSpec().GenesisValidatorsRoot
	}
	return actor.Config{Machine: machine, Store: o.host.getStoreOptions(), Validators: o.listValidators(), Clock: o.host}
}
