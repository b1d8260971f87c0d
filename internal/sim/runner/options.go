package runner

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/placement"
)

// Options configures a run.
type Options struct {
	Plan *plan.Plan
	// OutputDirectory receives the history, in a subdirectory named after the shard.
	OutputDirectory string
	// StateDirectory receives data directories and logs in the same way. Default: "state" in OutputDirectory.
	StateDirectory string
	// DaemonPath is the dutyd executable. Default: dutyd beside SimulatorPath, or else on PATH.
	DaemonPath string
	// PreviousDaemonPath, if set, replaces DaemonPath for each operator until its first terminate fault.
	PreviousDaemonPath string
	// SimulatorPath is the dutysim executable.
	SimulatorPath string
	// AuthTokenPath is a file with the daemons' bearer token. A non-loopback operator shard requires it.
	AuthTokenPath string
	// Progress receives one line per slot.
	Progress io.Writer
	// Sharding is nil for a run on one machine.
	Sharding *Sharding
}

// Sharding selects one shard of a run. All shards get equal values, except for Local.
type Sharding struct {
	Local  placement.Address
	Shards placement.Shards
	// LaunchTime is the whole second at which the operators start. A shard that starts later resumes the run.
	LaunchTime time.Time
}

// GetHistoryDirectory returns the directory of this shard's history files.
func (o *Options) GetHistoryDirectory() string {
	return filepath.Join(o.OutputDirectory, o.getShardName())
}

func (o *Options) getStateDirectory() string {
	if o.StateDirectory == "" {
		return filepath.Join(o.OutputDirectory, "state", o.getShardName())
	}
	return filepath.Join(o.StateDirectory, o.getShardName())
}

func (o *Options) getShardName() string {
	if o.Sharding == nil {
		return "shard-local"
	}
	return fmt.Sprintf("shard-%s-%d", o.Sharding.Local.Host, o.Sharding.Local.Port)
}

func (o *Options) findDaemon() (string, error) {
	if o.DaemonPath != "" {
		return exec.LookPath(o.DaemonPath)
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(o.SimulatorPath), "dutyd"), "dutyd"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("no dutyd executable in %s or on PATH; run `make build` or pass --dutyd", filepath.Dir(o.SimulatorPath))
}

func (o *Options) findPreviousDaemon() (string, error) {
	if o.PreviousDaemonPath == "" {
		return o.findDaemon()
	}
	if !slices.ContainsFunc(o.Plan.Faults, func(fault plan.Fault) bool { return fault.Kind == plan.FaultTerminate }) {
		return "", errors.New("--upgrade-from requires a scenario with a terminate fault")
	}
	return exec.LookPath(o.PreviousDaemonPath)
}

func (o *Options) validateFaults() error {
	for _, fault := range o.Plan.Faults {
		if fault.Kind == plan.FaultSuspend && !fault.External {
			return fmt.Errorf("fault %v must be external: no signal stops the monotonic clock of a process", fault)
		}
	}
	return nil
}

func (o *Options) readAuthToken() (string, error) {
	if o.AuthTokenPath != "" {
		token, err := os.ReadFile(o.AuthTokenPath)
		return strings.TrimSpace(string(token)), err
	}
	if o.Sharding != nil && slices.ContainsFunc(o.Sharding.Shards.Operators, func(a placement.Address) bool { return !a.IsLoopback() }) {
		return "", errors.New("a non-loopback operator shard requires --auth-token-file")
	}
	return "", nil
}

// placeShard returns the placement, this shard's address in it and the reservation of this shard's ports.
func (o *Options) placeShard() (*placement.Placement, placement.Address, placement.Reservation, error) {
	if o.Sharding == nil {
		result, reservation, err := placement.NewLocal(o.Plan)
		if err != nil {
			return nil, placement.Address{}, nil, err
		}
		return result, result.Reference, reservation, nil
	}
	address := o.Sharding.Local
	result, err := placement.New(o.Plan, o.Sharding.Shards)
	if err != nil {
		return nil, address, nil, err
	}
	if !result.HasShard(address) {
		return nil, address, nil, fmt.Errorf("shard %s is in none of the shard lists", address)
	}
	reservation, err := result.ReservePorts(address)
	return result, address, reservation, err
}
