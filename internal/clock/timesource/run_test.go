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
)

// recordPollIntervals runs a source whose polls all return pollError and returns the times between its polls.
func recordPollIntervals(t *testing.T, injector *fault.Injector, duration time.Duration, pollError error) (intervals []time.Duration) {
	source := Source{pollInterval: ntpPollInterval, measure: func(context.Context, *host.Clock) (clock.Measurement, error) {
		return clock.Measurement{}, pollError
	}}
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	start, previous := time.Now(), time.Now()
	Run(ctx, []Source{source}, host.New(injector), func(measurement clock.Measurement) {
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

func TestPollIntervalGrowsFromTheMinimum(t *testing.T) {
	for _, pollError := range []error{nil, os.ErrDeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			intervals := recordPollIntervals(t, nil, time.Hour, pollError)
			if slices.Min(intervals) < minPollInterval || intervals[0] > 5*time.Second ||
				slices.Min(intervals[3:]) < 16*time.Second || slices.Min(intervals[18:]) < ntpPollInterval {
				t.Fatalf("poll intervals %v", intervals)
			}
		})
	}
}

func TestKissOfDeathSlowsOrStopsPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if intervals := recordPollIntervals(t, nil, 24*time.Hour, errAccessDenied); len(intervals) != 0 {
			t.Errorf("poll intervals %v after DENY, expected none", intervals)
		}
		var multiples []time.Duration
		for _, interval := range recordPollIntervals(t, nil, 2100*time.Second, errRateExceeded) {
			multiples = append(multiples, interval/ntpPollInterval)
		}
		if expected := []time.Duration{2, 4, 8, 16}; !slices.Equal(multiples, expected) {
			t.Errorf("multiples of the poll interval after RATE: %d, expected %d", multiples, expected)
		}
	})
}

func TestForwardStepsTriggerPollsAtTheMinimumInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "faults.json")
		writeOffset := func(milliseconds int) error {
			return os.WriteFile(path, fmt.Appendf(nil, `{"clock_offset_ms": %d}`, milliseconds), 0o600)
		}
		writeError := writeOffset(0)
		injector, err := fault.Load(path)
		if err != nil {
			t.Fatal(errors.Join(writeError, err))
		}
		go func() {
			time.Sleep(time.Hour)
			for index := range 19 {
				if err := errors.Join(writeOffset(10*(index+1)), injector.Reload()); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Second)
			}
		}()
		intervals := recordPollIntervals(t, injector, time.Hour+20*time.Second, nil)
		if last := intervals[len(intervals)-4:]; slices.Min(intervals) != minPollInterval || slices.Max(last) != minPollInterval {
			t.Fatalf("last poll intervals %v, expected %s", last, minPollInterval)
		}
	})
}
