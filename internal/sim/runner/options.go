package runner

import (
	"cmp"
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
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

// Options configures a run.
type Options struct {
	Plan *plan.Plan
	// OutputDirectory receives the history, in a subdirectory named after the shard.
	OutputDirectory string
	shard.Paths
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

func (o *Options) getShardName() string {
	if o.Sharding == nil {
		return "shard-local"
	}
	return fmt.Sprintf("shard-%s-%d", o.Sharding.Local.Host, o.Sharding.Local.Port)
}

func (o *Options) validate() error {
	faults, sharding, config := o.Plan.Faults, o.Sharding, o.Plan.Scenario
	switch {
	case slices.ContainsFunc(faults, func(fault plan.Fault) bool {
		return fault.Kind == plan.FaultSuspend && !fault.External
	}):
		return errors.New("a suspend fault must be external: no signal stops the monotonic clock of a process")
	case o.PreviousDaemonPath != "" && !faults.HasKind(plan.FaultTerminate):
		return errors.New("--upgrade-from requires a scenario with a terminate fault")
	case sharding == nil:
	case time.Since(sharding.LaunchTime) > config.GetEndTime()-config.GetLaunchTime():
		return fmt.Errorf("the start time was %v ago, so the run has ended",
			time.Since(sharding.LaunchTime).Round(time.Second))
	case o.AuthTokenPath == "" &&
		slices.ContainsFunc(sharding.Shards.Operators, func(a placement.Address) bool { return !a.IsLoopback() }):
		return errors.New("a non-loopback operator shard requires --auth-token-file")
	case !slices.Contains(slices.Concat(sharding.Shards.Operators, sharding.Shards.Observers, sharding.Shards.Upstreams),
		sharding.Local):
		return fmt.Errorf("shard %s is in none of the shard lists", sharding.Local)
	}
	return nil
}

// resolvePaths applies the defaults of Paths, and reads the token.
func (r *runner) resolvePaths() (err error) {
	r.StateDirectory = filepath.Join(cmp.Or(r.StateDirectory, filepath.Join(r.options.OutputDirectory, "state")),
		r.options.getShardName())
	besideSimulator, _ := exec.LookPath(filepath.Join(filepath.Dir(r.SimulatorPath), "dutyd"))
	r.DaemonPath, err = exec.LookPath(cmp.Or(r.DaemonPath, besideSimulator, "dutyd"))
	if err != nil {
		return fmt.Errorf("%w; run `make build` or pass --dutyd", err)
	}
	r.PreviousDaemonPath, err = exec.LookPath(cmp.Or(r.PreviousDaemonPath, r.DaemonPath))
	if err != nil || r.AuthTokenPath == "" {
		return err
	}
	token, err := os.ReadFile(r.AuthTokenPath)
	r.AuthToken = strings.TrimSpace(string(token))
	return err
}

// placeShard sets the placement and this shard's address in it, and reserves this shard's ports.
func (r *runner) placeShard() (reservation placement.Reservation, err error) {
	sharding := r.options.Sharding
	if sharding == nil {
		r.Placement, reservation, err = placement.NewLocal(r.Plan)
		if err == nil {
			r.Address = r.Placement.Reference
		}
		return reservation, err
	}
	r.Placement, err = placement.New(r.Plan, sharding.Shards)
	if err != nil {
		return nil, err
	}
	r.Address = sharding.Local
	return r.Placement.ReservePorts(r.Address)
}
