package plan

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sort"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// FaultKind names what a fault does.
type FaultKind string

// The fault kinds. The first seven stop the process at Fault.Start, change its disk then, and restart it at Fault.End.
var (
	FaultKill = TargetOperator.defineFault("kill",
		Traits{StopsProcess: true}) // SIGKILL
	FaultTerminate = TargetOperator.defineFault("terminate",
		Traits{StopsProcess: true}) // SIGTERM, with the exit time measured
	FaultWipe = TargetOperator.defineFault("wipe",
		Traits{StopsProcess: true, LosesData: true}) // SIGKILL; the data directory is deleted
	FaultRestore = TargetOperator.defineFault("restore", Traits{
		StopsProcess: true, LosesData: true, requiredKeys: "backup_age",
	}) // SIGKILL; the data directory is replaced by a copy BackupAge old
	FaultReboot = TargetOperator.defineFault("reboot",
		Traits{StopsProcess: true, LosesMarker: true}) // power loss: the runtime directory, and so the marker, is deleted
	FaultCorrupt = TargetOperator.defineFault("corrupt",
		Traits{StopsProcess: true, LosesData: true}) // SIGKILL; one bit of each stored file is inverted
	FaultStandby = TargetOperator.defineFault("standby",
		Traits{StopsProcess: true}) // SIGKILL; until the end, a process on a new host with an empty disk replaces it

	FaultPause = TargetOperator.defineFault("pause",
		Traits{PausesProcess: true}) // SIGSTOP, then SIGCONT
	FaultSuspend = TargetOperator.defineFault("suspend",
		Traits{PausesProcess: true}) // a pause that also stops the monotonic clock
	FaultSlowDisk = TargetOperator.defineFault("slow_disk",
		Traits{requiredKeys: "latency"}) // each sync takes Latency longer
	FaultStalledDisk = TargetOperator.defineFault("stalled_disk",
		Traits{BlocksSync: true}) // syncs block
	FaultFullDisk = TargetOperator.defineFault("full_disk",
		Traits{BlocksSync: true}) // writes fail with ENOSPC
	FaultFailingSync = TargetOperator.defineFault("failing_sync",
		Traits{BlocksSync: true}) // most syncs fail with EIO
	FaultReadError = TargetOperator.defineFault("read_error",
		Traits{BlocksSync: true}) // reads of the data directory fail with EIO
	FaultLoseMarker = TargetOperator.defineFault("lose_marker",
		Traits{IsInstant: true, LosesMarker: true}) // the runtime directory is deleted under the running process
	FaultRemoveValidators = TargetOperator.defineFault("remove_validators",
		Traits{requiredKeys: "validators"}) // a reload removes Validators, and one at the end adds them
	FaultClockStep = TargetOperator.defineFault("clock_step",
		Traits{requiredKeys: "step"}) // the wall clock steps by Step, and back at the end
	FaultClockSlew = TargetOperator.defineFault("clock_slew",
		Traits{requiredKeys: "step"}) // a time daemon slews the clock by Step in all, which then stays
	FaultPartition = TargetOperator.defineFault("partition",
		Traits{}) // external only: no traffic to or from other machines

	FaultUpstream = TargetUpstream.defineFault("upstream", Traits{
		requiredKeys: "mode", optionalKeys: "endpoint backend status_code depth probability delay step rate",
	}) // the upstream behaves as Mode says
	FaultUpstreamDown = TargetUpstream.defineFault("upstream_down",
		Traits{}) // the upstream process is killed, and restarted at the end

	FaultTimeServerError = TargetTimeServer.defineFault("time_server_error",
		Traits{requiredKeys: "step"}) // Step is added to the server's error
	FaultTimeServerDown = TargetTimeServer.defineFault("time_server_down",
		Traits{}) // the server drops every request

	FaultReorg = TargetChain.defineFault("reorg", Traits{
		IsInstant: true, requiredKeys: "depth", optionalKeys: "lower_head",
	}) // the chain replaces the blocks of the last Depth slots
	FaultRevert = TargetChain.defineFault("revert",
		Traits{IsInstant: true}) // the chain returns to the branch that the previous reorg orphaned
	FaultSparseBlocks = TargetChain.defineFault("sparse_blocks",
		Traits{optionalKeys: "block_interval"}) // only every BlockInterval-th slot has a canonical block; 0 means none
	FaultUnjustified = TargetChain.defineFault("unjustified",
		Traits{}) // the epochs are never justified
)

// TargetClass is the kind of component that a fault's Targets index.
type TargetClass string

// The target classes.
const (
	TargetOperator   TargetClass = "operator"
	TargetUpstream   TargetClass = "upstream"
	TargetTimeServer TargetClass = "time server"
	TargetChain      TargetClass = "chain"
	TargetLink       TargetClass = "link"
	TargetGateway    TargetClass = "gateway"
)

// Traits is a fault kind's row in the table that validation, both drivers and the checker read.
type Traits struct {
	Target TargetClass
	// IsInstant marks a kind without a duration.
	IsInstant bool
	// StopsProcess and PausesProcess say that the operator's process does not exist, or does not run, during the fault.
	StopsProcess, PausesProcess bool
	// BlocksSync says that no commit is certain to become durable during the fault.
	BlocksSync bool
	// LosesMarker says that the next start finds no marker of this boot. LosesData says that it may find a store that
	// lacks confirmed commits. After either, the process cannot know what it has fired.
	LosesMarker, LosesData bool

	// requiredKeys and optionalKeys are the YAML keys of the Parameters that the kind uses, separated by spaces.
	requiredKeys, optionalKeys string
}

var faultTable = map[FaultKind]Traits{}

func (c TargetClass) defineFault(kind FaultKind, traits Traits) FaultKind {
	traits.Target = c
	faultTable[kind] = traits
	return kind
}

// ListFaultKinds returns every fault kind in alphabetical order.
func ListFaultKinds() []FaultKind { return slices.Sorted(maps.Keys(faultTable)) }

// GetTraits returns the kind's table row. Validation refuses a kind that has none.
func (k FaultKind) GetTraits() Traits { return faultTable[k] }

// GetTargetClass returns the kind of component that faults of this kind apply to.
func (k FaultKind) GetTargetClass() TargetClass { return faultTable[k].Target }

// hasClock reports whether a trigger can apply to the class.
func (c TargetClass) hasClock() bool {
	return c == TargetOperator || c == TargetLink || c == TargetGateway
}

// isDrawable is false for the kinds that need another tool or an earlier reorg.
func (k FaultKind) isDrawable() bool { return k != FaultPartition && k != FaultRevert }

// Trigger postpones a fault to the next occurrence of an event.
type Trigger string

// The triggers. The empty trigger postpones nothing.
const (
	TriggerFiring        Trigger = "firing"         // 0 to 3 ms after a duty is due on the first target's clock
	TriggerEpochBoundary Trigger = "epoch_boundary" // 0 to 3 ms after the first target enters an epoch
	TriggerRefetch       Trigger = "refetch"        // within the median upstream latency after a reorg
)

// Parameters holds the values that depend on a fault's kind. The others are zero.
type Parameters struct {
	Mode          beacontest.FaultKind  `yaml:"mode,omitempty"`
	Endpoint      beacontest.Endpoint   `yaml:"endpoint,omitempty"`
	Step          time.Duration         `yaml:"step,omitempty" range:"-8760h to 8760h"`
	Latency       time.Duration         `yaml:"latency,omitempty" range:"0s to 1h"`
	BackupAge     time.Duration         `yaml:"backup_age,omitempty"`
	Depth         uint64                `yaml:"depth,omitempty"`
	LowerHead     bool                  `yaml:"lower_head,omitempty"`
	Probability   float64               `yaml:"probability,omitempty" range:"0 to 1"`
	Backend       int                   `yaml:"backend,omitempty"`
	StatusCode    int                   `yaml:"status_code,omitempty"`
	Delay         time.Duration         `yaml:"delay,omitempty"`
	Rate          float64               `yaml:"rate,omitempty"`
	BlockInterval uint64                `yaml:"block_interval,omitempty"`
	Validators    []duty.ValidatorIndex `yaml:"validators,omitempty,flow"`
}

// listValues yields the YAML key and the value of each parameter that is set.
func (p Parameters) listValues(yield func(key string, value any) bool) {
	for field, value := range reflect.ValueOf(p).Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); !value.IsZero() && !yield(key, value.Interface()) {
			return
		}
	}
}

// Fault is one fault of a plan. Faults can overlap.
type Fault struct {
	Kind FaultKind
	// Start and End are true times since genesis. Start precedes the launch time for a fault that is active from the
	// launch, and End follows the end time for one that never ends. They are equal for a kind without a duration.
	Start, End time.Duration
	// Targets are sorted indices of the class Kind.GetTargetClass().
	Targets []int
	// External marks a fault that the runner does not apply. Another tool starts and ends it
	// at unknown times between Start and End, and it may also hit the runner on the targets' machines.
	External bool
	Parameters
}

// IsActive reports whether sinceGenesis is in [Start, End).
func (f *Fault) IsActive(sinceGenesis time.Duration) bool {
	return f.Start <= sinceGenesis && sinceGenesis < f.End
}

// String describes the fault's kind, parameters and targets.
func (f Fault) String() string {
	description := string(f.Kind)
	for key, value := range f.listValues {
		if key == "mode" {
			description = string(f.Mode)
		} else {
			description += fmt.Sprintf(" %s=%v", key, value)
		}
	}
	switch len(f.Targets) {
	case 0:
		return description
	case 1:
		return fmt.Sprintf("%s on %s %d", description, f.Kind.GetTargetClass(), f.Targets[0])
	}
	return fmt.Sprintf("%s on %d %ss", description, len(f.Targets), f.Kind.GetTargetClass())
}

// HasTarget reports whether Targets contains index.
func (f *Fault) HasTarget(index int) bool {
	_, found := slices.BinarySearch(f.Targets, index)
	return found
}

// Faults is a list of faults, with the rules that both drivers apply to those of an operator.
type Faults []Fault

// HasKind reports whether a fault has one of kinds.
func (f Faults) HasKind(kinds ...FaultKind) bool {
	return slices.ContainsFunc(f, func(fault Fault) bool { return slices.Contains(kinds, fault.Kind) })
}

// ListStarted returns the faults that have started at sinceGenesis. f must be ordered by Start.
func (f Faults) ListStarted(sinceGenesis time.Duration) Faults {
	return f[:sort.Search(len(f), func(index int) bool { return f[index].Start > sinceGenesis })]
}

// IsProcessDown reports whether neither the operator's own host nor a standby runs a process during the faults.
func (f Faults) IsProcessDown() bool {
	return slices.ContainsFunc(f, func(fault Fault) bool {
		return fault.Kind.GetTraits().StopsProcess && fault.Kind != FaultStandby
	})
}

// CanLoseStore reports whether a data directory can lack a readable store after the faults.
func (f Faults) CanLoseStore() bool {
	return slices.ContainsFunc(f, func(fault Fault) bool {
		return fault.Kind.GetTraits().LosesData || fault.Kind == FaultStandby
	})
}

// SumSyncLatency returns the time that the faults add to each sync.
func (f Faults) SumSyncLatency() (latency time.Duration) {
	for index := range f {
		latency += f[index].Latency
	}
	return latency
}

// ListRemovedValidators returns the validators that are unlisted during the faults.
func (f Faults) ListRemovedValidators() (removed []duty.ValidatorIndex) {
	for index := range f {
		removed = append(removed, f[index].Validators...)
	}
	return removed
}

// CorruptContent applies FaultCorrupt to one file: it inverts a bit before the zeros with which the store preallocates.
func CorruptContent(random *rand.Rand, content []byte) {
	if content = bytes.TrimRight(content, "\x00"); len(content) > 0 {
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
	}
}
