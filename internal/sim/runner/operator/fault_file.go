package operator

import (
	"encoding/json"
	"os"
	"time"

	"bifrost.internal/dutyd/internal/sim/scenario"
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
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// computeFaultSettings folds the drift before the daemon's start into the offset, because the daemon
// applies the rate from its own start, and subtracts the host's own offset from true time.
func (s *Supervisor) computeFaultSettings() faultSettings {
	config := s.shard.Plan.Scenario
	clockOffset := s.operator.Clock.GetErrorAfter(s.startedAt-config.GetLaunchTime()) - s.shard.Clock.GetHostOffset()
	settings := faultSettings{
		ClockOffsetMilliseconds: convertToMilliseconds(clockOffset),
		ClockRatePPM:            s.operator.Clock.RatePPM,
		EarlyWakeupMilliseconds: convertToMilliseconds(config.Clocks.EarlyWakeup),
		EarlyWakeupProbability:  config.Clocks.EarlyWakeupProbability,
	}
	for _, fault := range s.activeFaults {
		settings.ClockOffsetMilliseconds += convertToMilliseconds(fault.Step)
		settings.SyncLatencyMilliseconds += convertToMilliseconds(fault.Latency)
		settings.SyncStalled = settings.SyncStalled || fault.Kind == scenario.FaultStalledDisk
		settings.DiskFull = settings.DiskFull || fault.Kind == scenario.FaultFullDisk
	}
	return settings
}

// writeFaultFile replaces the fault file atomically if its content changes.
func (s *Supervisor) writeFaultFile() (isChanged bool, err error) {
	settings := s.computeFaultSettings()
	if s.writtenSettings != nil && *s.writtenSettings == settings {
		return false, nil
	}
	content, err := json.Marshal(settings)
	if err != nil {
		return false, err
	}
	path := s.getFaultFilePath()
	if err := os.WriteFile(path+".new", content, 0o644); err != nil {
		return false, err
	}
	s.writtenSettings = &settings
	return true, os.Rename(path+".new", path)
}
