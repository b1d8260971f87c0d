package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// maxMilliseconds is 100 years. A sum of two such durations still fits in a time.Duration.
const maxMilliseconds = 100 * 365 * 24 * 3600 * 1000

// maxRatePPM keeps the wall clock at a rate from 0 to twice the true rate.
const maxRatePPM = 1e6

// Settings holds the values of a fault file. The zero value injects no fault.
type Settings struct {
	// ClockOffset is added to the wall clock (clock_offset_ms).
	ClockOffset time.Duration
	// ClockRatePPM, times the time since process start, is added to the wall clock (clock_rate_ppm).
	ClockRatePPM float64
	// ClockSlewPPM is how much faster the wall and monotonic clocks run than the unadjusted counter (clock_slew_ppm).
	ClockSlewPPM float64
	// EarlyWakeup is how early a timer expires (early_wakeup_ms).
	EarlyWakeup time.Duration
	// EarlyWakeupProbability is the fraction of timers that expire early (early_wakeup_probability).
	EarlyWakeupProbability float64
	// SyncLatency is added to each sync (sync_latency_ms).
	SyncLatency time.Duration
	// SyncStalled blocks syncs (sync_stalled).
	SyncStalled bool
	// DiskFull fails writes with ENOSPC (disk_full).
	DiskFull bool
	// ReadError fails reads with EIO (read_error).
	ReadError bool
	// SyncError fails syncs with EIO (sync_error).
	SyncError bool
}

func parseSettings(content []byte) (Settings, error) {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(content, &values); err != nil {
		return Settings{}, fmt.Errorf("expected one JSON object: %w", err)
	}
	var settings Settings
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := settings.setValue(key, values[key]); err != nil {
			return Settings{}, fmt.Errorf("key %.40q: %w", key, err)
		}
	}
	if sum := settings.ClockRatePPM + settings.ClockSlewPPM; sum < -maxRatePPM {
		return Settings{}, fmt.Errorf(
			"clock_rate_ppm + clock_slew_ppm is %.0f, which would run the monotonic clock backwards",
			sum,
		)
	}
	return settings, nil
}

func (s *Settings) setValue(key string, value json.RawMessage) (err error) {
	switch key {
	case "clock_offset_ms":
		s.ClockOffset, err = parseMilliseconds(value, -maxMilliseconds)
	case "clock_rate_ppm":
		s.ClockRatePPM, err = parseNumber(value, -maxRatePPM, maxRatePPM)
	case "clock_slew_ppm":
		s.ClockSlewPPM, err = parseNumber(value, -maxRatePPM, maxRatePPM)
	case "early_wakeup_ms":
		s.EarlyWakeup, err = parseMilliseconds(value, 0)
	case "early_wakeup_probability":
		s.EarlyWakeupProbability, err = parseNumber(value, 0, 1)
	case "sync_latency_ms":
		s.SyncLatency, err = parseMilliseconds(value, 0)
	case "sync_stalled":
		s.SyncStalled, err = parseBoolean(value)
	case "disk_full":
		s.DiskFull, err = parseBoolean(value)
	case "read_error":
		s.ReadError, err = parseBoolean(value)
	case "sync_error":
		s.SyncError, err = parseBoolean(value)
	default:
		err = errors.New("unknown key")
	}
	return err
}

func parseNumber(value json.RawMessage, minimum, maximum float64) (float64, error) {
	var number *float64
	isNumber := json.Unmarshal(value, &number) == nil && number != nil // JSON null leaves number nil.
	if !isNumber || *number < minimum || *number > maximum {
		return 0, fmt.Errorf("value %.40s is not a number from %.0f to %.0f", value, minimum, maximum)
	}
	return *number, nil
}

func parseMilliseconds(value json.RawMessage, minimum float64) (time.Duration, error) {
	milliseconds, err := parseNumber(value, minimum, maxMilliseconds)
	return time.Duration(math.Round(milliseconds * float64(time.Millisecond))), err
}

func parseBoolean(value json.RawMessage) (bool, error) {
	var boolean *bool
	if err := json.Unmarshal(value, &boolean); err != nil || boolean == nil {
		return false, fmt.Errorf("value %.40s is not true or false", value)
	}
	return *boolean, nil
}
