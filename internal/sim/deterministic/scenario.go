package deterministic

import (
	"fmt"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const (
	// OperatorCount is the number of operators in the simulated cluster.
	OperatorCount = 4
	// MaxDrift is each operator's max-drift setting.
	MaxDrift = 500 * time.Millisecond
)

// Scenario describes one run. Its times are true times.
type Scenario struct {
	// Seed selects latencies, jitter and interleavings.
	Seed      uint64
	Chain     chain.Config
	Start     time.Time
	SlotCount int
	// HasSlowNetwork selects an upstream latency of p50 150 ms and p99 3 s instead of 5 ms and 30 ms.
	HasSlowNetwork bool
	Upstreams      []Upstream
	TimeSources    []TimeSource
	Operators      [OperatorCount]Operator
	Faults         []Fault
}

// Upstream describes a beacon node that all operators use.
type Upstream struct {
	ClockOffset time.Duration
	V1Only      bool
	// OmitsDate leaves the Date header out of health responses.
	OmitsDate bool
	// SendsHeadFirst sends a reorg's head event before its chain_reorg event.
	SendsHeadFirst bool
	// Faults must have a Start and an End.
	Faults []beaconnode.Fault
}

// Operator describes a host and its dutyd configuration.
type Operator struct {
	ClockOffset  time.Duration
	ClockRatePPM float64
	// InitialClockError is added to the wall clock from before the store's creation until InitialErrorDuration has passed.
	InitialClockError, InitialErrorDuration time.Duration
	TrustStore                              bool
}

// TimeSource describes an NTP server that all operators use.
type TimeSource struct {
	Faults []TimeSourceFault
}

// TimeSourceFault makes a time source wrong by Error, or unreachable if Error is zero, during [Start, End).
type TimeSourceFault struct {
	Start, End time.Time
	Error      time.Duration
}

func (s *Scenario) getDuration() time.Duration {
	return time.Duration(s.SlotCount+1) * s.Chain.SlotDuration
}

func (s *Scenario) getEnd() time.Time { return s.Start.Add(s.getDuration()) }

func (s *Scenario) getEpochDuration() time.Duration {
	return time.Duration(s.Chain.SlotsPerEpoch) * s.Chain.SlotDuration
}

func (s *Scenario) getNextEpochStart(instant time.Time) time.Time {
	return instant.Add(s.getEpochDuration() - instant.Sub(s.Chain.GenesisTime)%s.getEpochDuration())
}

// getClockOffsetRange returns the offsets at which a clock with ratePPM stays within MaxDrift for the whole run.
func (s *Scenario) getClockOffsetRange(ratePPM float64) (minimum, maximum time.Duration) {
	accumulated := getRateError(s.getDuration()+s.Chain.SlotDuration, ratePPM)
	return -MaxDrift - min(accumulated, 0), MaxDrift - max(accumulated, 0)
}

// String describes the scenario, with times in seconds since Start.
func (s *Scenario) String() string {
	var text strings.Builder
	getSeconds := func(instant time.Time) float64 { return instant.Sub(s.Start).Seconds() }
	config := s.Chain
	config.Reorgs = nil
	fmt.Fprintf(&text, "chain %+v\nstart %s after genesis, slow network %t, %d time sources, operators %+v\n",
		config, s.Start.Sub(config.GenesisTime), s.HasSlowNetwork, len(s.TimeSources), s.Operators)
	for _, reorg := range s.Chain.Reorgs {
		fmt.Fprintf(&text, "%.6f plan: reorg of depth %d, lower head %t, revert %t\n", getSeconds(reorg.Time), reorg.Depth, reorg.LowerHead, reorg.Revert)
	}
	for index, upstream := range s.Upstreams {
		fmt.Fprintf(&text, "upstream %d: clock offset %s, v1 only %t, omits date %t\n", index, upstream.ClockOffset, upstream.V1Only, upstream.OmitsDate)
		for _, f := range upstream.Faults {
			fmt.Fprintf(&text, "%.6f plan: until %.3f upstream %d %s, endpoint %q, status %d, depth %d, delay %s\n",
				getSeconds(f.Start), getSeconds(f.End), index, f.Kind, f.Endpoint, f.StatusCode, f.Depth, f.Delay)
		}
	}
	for index, source := range s.TimeSources {
		for _, f := range source.Faults {
			fmt.Fprintf(&text, "%.6f plan: until %.3f time source %d error %s\n", getSeconds(f.Start), getSeconds(f.End), index, f.Error)
		}
	}
	return text.String()
}
