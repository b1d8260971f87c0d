package timesource

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/test/require"
)

// recordPollIntervals runs a source whose first polls return pollErrors and whose later ones succeed.
func recordPollIntervals(
	t *testing.T, injector *fault.Injector, duration time.Duration, pollErrors ...error,
) (intervals []time.Duration) {
	var pollError error
	measure := func(context.Context, *host.Clock) (clock.Measurement, error) {
		if pollError = nil; len(intervals) < len(pollErrors) {
			pollError = pollErrors[len(intervals)]
		}
		return clock.Measurement{}, pollError
	}
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	start, previous := time.Now(), time.Now()
	runPolls(ctx, host.New(injector), measure, func(measurement clock.Measurement) {
		if !errors.Is(measurement.Err, pollError) {
			t.Errorf("delivered error %v, expected %v", measurement.Err, pollError)
		}
		intervals, previous = append(intervals, time.Since(previous)), time.Now()
	})
	if intervals[0] != 0 || time.Since(start) != duration {
		t.Fatalf("first poll after %s and return after %s, expected 0s and %s", intervals[0], time.Since(start), duration)
	}
	return intervals[1:]
}

func TestPollIntervalFollowsTheBurstAndTheBackoffOfEachError(t *testing.T) {
	timeout := os.ErrDeadlineExceeded
	for name, test := range map[string]struct {
		pollErrors      []error
		expectedSeconds []time.Duration
	}{
		"a burst, then no interval under 16 s": {nil, []time.Duration{4, 4, 16, 16}},
		"dropped requests back off": {
			slices.Repeat([]error{timeout}, 8), []time.Duration{16, 32, 64, 128, 256, 512, 1024, 1024, 512},
		},
		"a dropped request ends the burst": {[]error{nil, timeout}, []time.Duration{4, 16, 16}},
		"the backoff after RATE decays": {
			slices.Repeat([]error{errRateExceeded}, 3), []time.Duration{128, 256, 512, 256, 128, 64, 64},
		},
		"DENY does not delay the next server": {
			[]error{errAccessDenied, errNoServer, errNoServer}, []time.Duration{4, 4, 16, 16},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			intervals := recordPollIntervals(t, nil, 3*time.Hour, test.pollErrors...)
			for index, seconds := range append(test.expectedSeconds, 0) {
				actual, expected := intervals[index], seconds*time.Second
				if seconds == 0 {
					actual, expected = intervals[len(intervals)-1], steadyPollInterval
				}
				if actual < expected || actual > expected+expected/16 {
					t.Fatalf("%s: poll intervals %v, expected %d s and at last %s, plus jitter",
						name, intervals, test.expectedSeconds, steadyPollInterval)
				}
			}
		})
	}
}

func TestStepsTriggerPollsAtTheMinimumInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "faults.json")
		writeOffset := func(milliseconds int) error {
			return os.WriteFile(path, fmt.Appendf(nil, `{"clock_offset_ms": %d}`, milliseconds), 0o600)
		}
		require.NoError(t, writeOffset(0))
		injector, err := fault.Load(path)
		require.NoError(t, err)
		go func() {
			time.Sleep(time.Hour)
			for index := range 99 {
				if err := errors.Join(writeOffset(10*(index+1)), injector.Reload()); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Second)
			}
		}()
		intervals := recordPollIntervals(t, injector, time.Hour+100*time.Second)
		last := intervals[len(intervals)-4:]
		if slices.Min(intervals[burstLength-1:]) != minPollInterval || slices.Max(last) != minPollInterval {
			t.Fatalf("last poll intervals %v, expected %s", last, minPollInterval)
		}
	})
}
