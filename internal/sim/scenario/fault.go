package scenario

import (
	"fmt"
	"slices"
	"time"
)

// FaultKind names what a fault does.
type FaultKind string

// The fault kinds. The first five stop the process at Fault.Start and restart it at Fault.End.
const (
	FaultKill      FaultKind = "kill"      // SIGKILL
	FaultTerminate FaultKind = "terminate" // SIGTERM, with the exit time measured
	FaultWipe      FaultKind = "wipe"      // SIGKILL; the data directory is deleted
	FaultRestore   FaultKind = "restore"   // SIGKILL; the data directory is replaced by a copy BackupAge old
	FaultReboot    FaultKind = "reboot"    // SIGKILL; the runtime directory, and so the marker, is deleted

	FaultPause       FaultKind = "pause"        // SIGSTOP, then SIGCONT
	FaultSlowDisk    FaultKind = "slow_disk"    // each sync takes Latency longer
	FaultStalledDisk FaultKind = "stalled_disk" // syncs block
	FaultFullDisk    FaultKind = "full_disk"    // writes fail with ENOSPC
	FaultClockStep   FaultKind = "clock_step"   // the wall clock steps by Step, and back at the end
	FaultPartition   FaultKind = "partition"    // external only: no traffic to or from other machines

	FaultUpstream     FaultKind = "upstream"      // the upstream behaves as Mode says
	FaultUpstreamDown FaultKind = "upstream_down" // the upstream process is killed, and restarted at the end

	FaultTimeServerError FaultKind = "time_server_error" // Step is added to the server's error
	FaultTimeServerDown  FaultKind = "time_server_down"  // the server drops every request

	FaultReorg FaultKind = "reorg" // the chain replaces the blocks of the last Depth slots
)

// TargetClass is the kind of component that a fault's Targets index.
type TargetClass string

// The target classes.
const (
	TargetOperator   TargetClass = "operator"
	TargetUpstream   TargetClass = "upstream"
	TargetTimeServer TargetClass = "time server"
	TargetChain      TargetClass = "chain"
)

var faultKinds = []FaultKind{
	FaultKill, FaultTerminate, FaultWipe, FaultRestore, FaultReboot, FaultPause, FaultSlowDisk, FaultStalledDisk,
	FaultFullDisk, FaultClockStep, FaultPartition, FaultUpstream, FaultUpstreamDown, FaultTimeServerError,
	FaultTimeServerDown, FaultReorg,
}

// ListUpstreamModes returns the valid values of Fault.Mode.
func ListUpstreamModes() []string {
	return []string{
		"hang", "cut_off", "error_400", "error_429", "error_500", "error_503", "syncing", "frozen", "minority_fork",
		"other_chain", "stream_stalled", "stream_dropped", "stream_lossy", "old_branch", "reorg_without_head",
		"truncated_body", "oversized_body", "inconsistent_body",
	}
}

// GetTargetClass returns the kind of component that faults of this kind apply to.
func (k FaultKind) GetTargetClass() TargetClass {
	switch k {
	case FaultUpstream, FaultUpstreamDown:
		return TargetUpstream
	case FaultTimeServerError, FaultTimeServerDown:
		return TargetTimeServer
	case FaultReorg:
		return TargetChain
	default:
		return TargetOperator
	}
}

// StopsOperator reports whether the operator's process does not exist during the fault.
func (k FaultKind) StopsOperator() bool {
	return k == FaultKill || k == FaultTerminate || k == FaultWipe || k == FaultRestore || k == FaultReboot
}

// Trigger postpones a fault to the next occurrence of an event.
type Trigger string

// The triggers. The empty trigger postpones nothing.
const (
	TriggerFiring        Trigger = "firing"         // 0 to 3 ms after a duty is due on the first target's clock
	TriggerEpochBoundary Trigger = "epoch_boundary" // 0 to 3 ms after the first target enters an epoch
	TriggerRefetch       Trigger = "refetch"        // within the median upstream latency after a reorg
)

// Fault is one fault of a plan.
type Fault struct {
	Kind FaultKind
	// Start and End are true times since genesis. End equals Start for a reorg. End is after the plan's
	// end time for a fault that is still active when the run ends.
	Start, End time.Duration
	// Targets are sorted indices of the class Kind.GetTargetClass().
	Targets []int
	// External marks a fault that the runner does not apply. Another tool starts and ends it
	// at unknown times between Start and End, and it may also hit the runner on the targets' machines.
	External bool

	Step      time.Duration // FaultClockStep, FaultTimeServerError
	Latency   time.Duration // FaultSlowDisk
	BackupAge time.Duration // FaultRestore
	Mode      string        // FaultUpstream
	Depth     uint64        // FaultReorg
}

// IsActive reports whether sinceGenesis is in [Start, End).
func (f Fault) IsActive(sinceGenesis time.Duration) bool {
	return f.Start <= sinceGenesis && sinceGenesis < f.End
}

// String describes the fault's kind, parameter and targets.
func (f Fault) String() string {
	description := string(f.Kind)
	switch f.Kind {
	case FaultReorg:
		return fmt.Sprintf("reorg of depth %d", f.Depth)
	case FaultUpstream:
		description = f.Mode
	case FaultClockStep, FaultTimeServerError:
		description += " " + f.Step.String()
	case FaultSlowDisk:
		description += " " + f.Latency.String()
	}
	if len(f.Targets) == 1 {
		return fmt.Sprintf("%s on %s %d", description, f.Kind.GetTargetClass(), f.Targets[0])
	}
	return fmt.Sprintf("%s on %d %ss", description, len(f.Targets), f.Kind.GetTargetClass())
}

// HasTarget reports whether Targets contains index.
func (f Fault) HasTarget(index int) bool {
	_, found := slices.BinarySearch(f.Targets, index)
	return found
}
