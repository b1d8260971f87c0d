// Package shard holds what the components of one dutysim process share.
package shard

import (
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/placement"
	"bifrost.internal/dutyd/internal/sim/runner/process"
	"bifrost.internal/dutyd/internal/sim/runner/truetime"
)

// MaxEventSize is the size in bytes of the largest encoded event that the runner reads.
const MaxEventSize = 256 << 20

// Shard is the part of a run that one dutysim process executes. A run on one machine has one shard.
type Shard struct {
	Plan *plan.Plan
	// Chain and Clock are set once the genesis time is fixed.
	Chain     *beacontest.Chain
	Clock     *truetime.Clock
	Placement *placement.Placement
	Address   placement.Address
	Recorder  history.Recorder
	Processes *process.Group
	// StartedAt is the time since genesis at which this process started the shard.
	StartedAt time.Duration
	// AbortRun ends the run with an error.
	AbortRun func(error)

	DaemonPath, SimulatorPath string
	// PreviousDaemonPath is the executable before an upgrade. It equals DaemonPath in a run without one.
	PreviousDaemonPath string
	// StateDirectory survives a restart of the shard. RuntimeDirectory does not, like /run in a reboot.
	StateDirectory, RuntimeDirectory string
	// AuthToken is the content of the file at AuthTokenPath. Both are empty if the daemons need no token.
	AuthToken, AuthTokenPath string
}
