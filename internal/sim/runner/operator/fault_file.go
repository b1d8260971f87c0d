package operator

import (
	"encoding/json"
	"time"

	"bifrost.internal/dutyd/internal/sim/plan"
)

// faultSettings is the content of dutyd's fault file.
type faultSettings struct {
	ClockOffsetMilliseconds float64 `json:"clock_offset_ms"`
	ClockRatePPM            float64 `json:"clock_rate_ppm"`
	EarlyWakeupMilliseconds float64 `json:"early_wakeup_ms"`
	EarlyWakeupProbability  float64 `json:"early_wakeup_probability"`
	SyncLatencyMilliseconds float64 `json:"sync_latency_ms"`
	SyncStalled             bool    `json:"sync_stalled"`
	DiskFull                bool    `json:"disk_full"`
	// Release 0.1.0 refuses these keys, so they are written only during their faults.
	ClockSlewPPM float64 `json:"clock_slew_ppm,omitempty"`
	ReadError    bool    `json:"read_error,omitempty"`
	SyncError    bool    `json:"sync_error,omitempty"`
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// computeFaultSettings folds the drift and the slew before the daemon's start into the offset, because the daemon
// applies the rates from its own start, and subtracts the host's own offset from true time.
func (s *Supervisor) computeFaultSettings() faultSettings {
	config := s.shard.Plan.Scenario
	atStart := s.shard.Plan.GetClockErrorParts(s.index, s.startedAt)
	clockOffset := atStart.Drift + atStart.Slew - s.shard.Clock.GetHostOffset()
	settings := faultSettings{
		ClockOffsetMilliseconds: convertToMilliseconds(clockOffset),
		ClockRatePPM:            s.operator.Clock.RatePPM,
		EarlyWakeupMilliseconds: convertToMilliseconds(config.Clocks.EarlyWakeup),
		EarlyWakeupProbability:  config.Clocks.EarlyWakeupProbability,
	}
	for _, fault := range s.activeFaults {
		switch fault.Kind {
		case plan.FaultClockStep:
			settings.ClockOffsetMilliseconds += convertToMilliseconds(fault.Step)
		case plan.FaultClockSlew:
			settings.ClockSlewPPM += float64(fault.Step) / float64(fault.End-fault.Start) * 1e6
		case plan.FaultSlowDisk:
			settings.SyncLatencyMilliseconds += convertToMilliseconds(fault.Latency)
		case plan.FaultStalledDisk:
			settings.SyncStalled = true
		case plan.FaultFullDisk:
			settings.DiskFull = true
		case plan.FaultReadError:
			settings.ReadError = true
		case plan.FaultFailingSync:
			settings.SyncError = true
		}
	}
	return settings
}

func (s *Supervisor) writeFaultFile() (isChanged bool, err error) {
	content, err := json.Marshal(s.computeFaultSettings())
	if err != nil {
		return false, err
	}
	return s.faultFile.replaceContent(content)
}
