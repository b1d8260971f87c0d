package host_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newFaultyClock returns a clock with the given fault file content, and a function that replaces the content.
func newFaultyClock(t *testing.T, content string) (hostClock *host.Clock, reload func(content string)) {
	path := filepath.Join(t.TempDir(), "faults.json")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	injector, err := fault.Load(path)
	require.NoError(t, err)
	return host.New(injector), func(content string) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, injector.Reload())
	}
}

func newTimer(t *testing.T, hostClock *host.Clock) *host.Timer {
	timer, err := hostClock.NewTimer()
	require.NoError(t, err)
	t.Cleanup(timer.Close)
	return timer
}

func TestRateAffectsBothClocksAndOffsetOnlyTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hostClock, reload := newFaultyClock(t, `{"clock_offset_ms": -500, "clock_rate_ppm": 100}`)
		first := hostClock.Now()
		time.Sleep(100 * time.Second)
		second := hostClock.Now()
		if first.Monotonic <= 0 || second.Monotonic-first.Monotonic != 100010*time.Millisecond ||
			time.Until(second.Wall) != -490*time.Millisecond {
			t.Fatalf("samples %+v and %+v at %s", first, second, time.Now())
		}
		reload(`{"clock_offset_ms": 4500, "clock_rate_ppm": 100}`)
		third := hostClock.Now()
		if third.Monotonic != second.Monotonic || third.Counter != second.Counter ||
			third.Wall.Sub(second.Wall) != 5*time.Second {
			t.Fatalf("sample %+v after %+v, expected a step of 5s", third, second)
		}
	})
}

func TestSlewAccumulatesOnAllClocksButTheCounter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hostClock, reload := newFaultyClock(t, `{"clock_slew_ppm": 80000}`)
		first := hostClock.Now()
		time.Sleep(10 * time.Second)
		reload(`{"clock_slew_ppm": -10000}`)
		time.Sleep(10 * time.Second)
		second := hostClock.Now()
		const expected = 20700 * time.Millisecond
		counterError := second.Counter.Sub(first.Counter) - 20*time.Second
		if second.Wall.Sub(first.Wall) != expected || second.Monotonic-first.Monotonic != expected ||
			counterError.Abs() > 100*time.Millisecond {
			t.Fatalf("samples %+v and %+v, expected %s between them and 20s on the counter", first, second, expected)
		}
	})
}

func TestClocksOfOneBootShareTheCounter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := host.New(nil).Now()
		time.Sleep(time.Hour)
		if elapsed := host.New(nil).Now().Counter.Sub(first.Counter); (elapsed - time.Hour).Abs() > 100*time.Millisecond {
			t.Fatalf("the counter advanced by %s, expected 1h", elapsed)
		}
	})
}

func TestNowDoesNotAllocateOrKeepAMonotonicReading(t *testing.T) {
	hostClock := host.New(nil)
	if allocationCount := testing.AllocsPerRun(100, func() { hostClock.Now() }); allocationCount != 0 {
		t.Errorf("Now made %v allocations, expected 0", allocationCount)
	}
	if wall := hostClock.Now().Wall; wall.String() != wall.Round(0).String() {
		t.Errorf("Wall = %s, expected no monotonic reading", wall)
	}
}

func waitForWakeup(t *testing.T, timer *host.Timer) {
	host.ReceiveInput[struct{}](t.Context(), timer, nil)
}

func TestTimerExpiresAfterItsDelayUnderInjectedFaults(t *testing.T) {
	for _, test := range []struct {
		faults          string
		delay, expected time.Duration
	}{
		{`{}`, time.Second, time.Second},
		{`{}`, -time.Second, 0},
		{`{}`, 1<<63 - 1, 24 * time.Hour},
		{`{"clock_rate_ppm": 250000}`, 5 * time.Second, 4 * time.Second},
		{`{"clock_rate_ppm": -1000000}`, time.Second, 24 * time.Hour},
		{`{"early_wakeup_ms": 2, "early_wakeup_probability": 1}`, time.Second, 998 * time.Millisecond},
		{`{"early_wakeup_ms": 2, "early_wakeup_probability": 1}`, 2 * time.Millisecond, 2 * time.Millisecond},
		{`{"early_wakeup_ms": 2}`, time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			hostClock, _ := newFaultyClock(t, test.faults)
			timer, start := newTimer(t, hostClock), time.Now()
			timer.Reset(time.Microsecond)
			timer.Reset(test.delay)
			waitForWakeup(t, timer)
			if elapsed := time.Since(start); elapsed != test.expected {
				t.Errorf("faults %s: Reset(%s) expired after %s, expected %s", test.faults, test.delay, elapsed, test.expected)
			}
		})
	}
}

func TestTimerIsNotLateOnTheCounterDuringABackwardSlew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hostClock, _ := newFaultyClock(t, `{"clock_slew_ppm": -83333}`)
		timer, start := newTimer(t, hostClock), time.Now().Add(time.Second)
		time.Sleep(time.Second)
		timer.Reset(time.Second)
		waitForWakeup(t, timer)
		if time.Since(start) > time.Second {
			t.Fatalf("expired after %s, expected at most 1s", time.Since(start))
		}
	})
}

func TestClockWithAnInjectedErrorIsNotSynchronized(t *testing.T) {
	for _, faults := range []string{`{"clock_offset_ms": 1}`, `{"clock_rate_ppm": 1}`, `{"clock_slew_ppm": 100000}`} {
		hostClock, _ := newFaultyClock(t, faults)
		if err := hostClock.NowWithKernel().Kernel.Err; err == nil || !strings.Contains(err.Error(), "fault file") {
			t.Errorf("faults %s: error %v, expected one that names the fault file", faults, err)
		}
	}
}

func TestEachReloadCausesAWakeup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hostClock, reload := newFaultyClock(t, `{}`)
		timer := newTimer(t, hostClock)
		for index := range 3 {
			reload(`{}`)
			if _, isTimeout := host.ReceiveInput(t.Context(), timer, time.After(time.Nanosecond)); isTimeout {
				t.Fatalf("no wake-up after reload %d", index)
			}
		}
	})
}

func TestTimerExpiresInRealTime(t *testing.T) {
	const delay = 5 * time.Millisecond
	timer, start := newTimer(t, host.New(nil)), time.Now()
	timer.Reset(delay)
	waitForWakeup(t, timer)
	if elapsed := time.Since(start); elapsed < delay {
		t.Fatalf("expired after %s, expected at least %s", elapsed, delay)
	}
}

func BenchmarkNow(b *testing.B) {
	hostClock := host.New(nil)
	for b.Loop() {
		hostClock.Now()
	}
}
