// Package shard holds what the components of one dutysim process share.
package shard

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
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
	// AbortRun ends the run with an error, unless that is nil.
	AbortRun func(error)
	Paths
	// RuntimeDirectory does not survive a restart of the shard, like /run in a reboot.
	RuntimeDirectory string
	// AuthToken is the content of the file at AuthTokenPath.
	AuthToken string
	// ReplicaURLs is set if Plan is the Gateways of the run's plan. It has the indices of that plan's Operators.
	ReplicaURLs []string
}

// Paths locates the files of a run.
type Paths struct {
	// SimulatorPath and DaemonPath are the executables. DaemonPath defaults to dutyd beside dutysim, or else on PATH.
	SimulatorPath, DaemonPath string
	// PreviousDaemonPath runs each operator until its first terminate fault. It defaults to DaemonPath.
	PreviousDaemonPath string
	// StateDirectory receives data directories and logs. It defaults to "state" in the output directory.
	StateDirectory string
	// AuthTokenPath is a file with the daemons' bearer token. A non-loopback operator shard requires it.
	AuthTokenPath string
}

// StatusError is an HTTP status other than 200.
type StatusError int

func (e StatusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// IsGateway reports whether the operators of Plan are gateways.
func (s *Shard) IsGateway() bool { return len(s.ReplicaURLs) > 0 }

// OpenURL sends a GET request with header and the bearer token, and returns the body of a 200 response.
func (s *Shard) OpenURL(
	ctx context.Context, transport http.RoundTripper, url string, header http.Header,
) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	if s.AuthToken != "" {
		request.Header.Set("Authorization", "Bearer "+s.AuthToken)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, StatusError(response.StatusCode)
	}
	return response.Body, nil
}

// ReadURL returns the whole body that OpenURL opens.
func (s *Shard) ReadURL(ctx context.Context, transport http.RoundTripper, url string) ([]byte, error) {
	body, err := s.OpenURL(ctx, transport, url, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// Transition is the start or the end of a fault.
type Transition struct {
	At         time.Duration
	FaultIndex int
	IsEnd      bool
}

// ListActiveFaults returns the faults that the runner applies to one component at sinceGenesis.
func (s *Shard) ListActiveFaults(class plan.TargetClass, target int, sinceGenesis time.Duration) plan.Faults {
	return slices.DeleteFunc(s.Plan.ListFaults(class, target), func(fault plan.Fault) bool {
		return fault.External || !fault.IsActive(sinceGenesis)
	})
}

// RunTransitions calls apply at each transition of one component's faults that are not external, and records it.
// A shard that resumes a run omits the past ones. For any other, those before the launch time are due at it.
func (s *Shard) RunTransitions(ctx context.Context, class plan.TargetClass, target int, apply func(Transition) error) {
	var transitions []Transition
	launchTime := s.Plan.Scenario.GetLaunchTime()
	for index, fault := range s.Plan.Faults {
		if fault.Kind.GetTargetClass() == class && fault.HasTarget(target) && !fault.External {
			transitions = append(transitions, Transition{max(fault.Start, launchTime), index, false},
				Transition{max(fault.End, launchTime), index, true})
		}
	}
	slices.SortStableFunc(transitions, func(a, b Transition) int { return cmp.Compare(a.At, b.At) })
	for _, transition := range transitions {
		if transition.At >= s.StartedAt && s.Clock.WaitUntil(ctx, transition.At) {
			if err := apply(transition); err != nil {
				s.AbortRun(fmt.Errorf("apply %v: %w", s.Plan.Faults[transition.FaultIndex], err))
			}
			s.Recorder.Append(&history.Fault{
				Index: transition.FaultIndex, Target: target, At: s.Clock.Now(), IsEnd: transition.IsEnd,
			})
		}
	}
}
