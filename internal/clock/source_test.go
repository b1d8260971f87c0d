package clock_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/test/knownbug"
)

var threeSources = []string{"ntp://a", "ntp://b", "ntp://c"}

const millisecond = time.Millisecond

func TestStrictMajorityOfTheSourcesNarrowsTheInterval(t *testing.T) {
	for name, test := range map[string]struct {
		sourceErrors  []time.Duration
		expectedError time.Duration
		problem       string
	}{
		"all right": {nil, 0, ""},
		"one wrong": {[]time.Duration{100 * millisecond}, 0, ""},
		"no majority": {
			[]time.Duration{100 * millisecond, -100 * millisecond}, 400 * millisecond, "no majority",
		},
		"a majority beyond the max": {
			[]time.Duration{time.Second, time.Second}, 400 * millisecond, "differ from the wall clock",
		},
	} {
		f := newAcceptedFixture(t, mainnetSlot, 1, 400*millisecond, threeSources...)
		f.measure(test.sourceErrors...)
		f.assertContainsTrueTime()
		f.assertNear(name, f.getError(), test.expectedError, millisecond)
		status := f.GetStatus()
		if status.Synchronized != (test.problem == "") || status.Synchronized != (status.Problem == "") ||
			!strings.Contains(status.Problem, test.problem) ||
			status.Synchronized != (status.UncertaintySeconds < 0.001) ||
			(status.Sources[0].State == duty.TimeSourceSelected) != (test.sourceErrors == nil) {
			t.Errorf("%s: status %+v", name, status)
		}
	}
}

func TestSilentSourceCountsForEveryOffset(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, threeSources...)
	f.AddMeasurement(clock.Measurement{
		Source: 0, Sample: f.sample, Earliest: f.trueTime.Add(-millisecond), Latest: f.trueTime.Add(90 * millisecond),
	})
	f.assertNear("the margin with one of three", f.read().Estimate.Sub(f.reading.Earliest), maxDrift, 0)
	f.AddMeasurement(clock.Measurement{
		Source: 1, Sample: f.sample, Earliest: f.trueTime.Add(80 * millisecond), Latest: f.trueTime.Add(81 * millisecond),
	})
	f.assertNear("Earliest", f.read().Earliest.Sub(f.trueTime), -millisecond, 0)
}

func TestNoSourceMovesTheDeadlineOrDelaysTheLastDutyBeyondIt(t *testing.T) {
	const wallError = 400 * millisecond
	for _, test := range []struct {
		slotDuration, aggregatorOffset, expectedError time.Duration
		source                                        string
	}{
		{mainnetSlot, 8 * time.Second, 0, "ntp://a"},
		{mainnetSlot, 11 * time.Second, wallError, "ntp://a"},
		{mainnetSlot, 11900 * millisecond, 0, "ntp://a"}, // A type without a window is disabled.
		{2 * time.Second, 1333 * millisecond, wallError, "ntp://a"},
		{2 * time.Second, 1333 * millisecond, wallError, clock.KernelSourceName},
	} {
		f := newAcceptedFixture(t, test.slotDuration, 1, wallError, test.source)
		f.spec.Offsets[duty.Aggregator] = test.aggregatorOffset
		f.sample.Kernel = &clock.KernelState{MaxError: millisecond}
		f.restart(f.reading.Record, 0, time.Time{})
		f.measure()
		f.assertNear("Latest", f.reading.Latest.Sub(f.trueTime), wallError+maxDrift, 0)
		f.assertNear("the estimate's error", f.getError(), test.expectedError, millisecond)
		f.assertNear("the accepted clock's Earliest", f.reading.Accepted.Earliest.Sub(f.trueTime), wallError-maxDrift, 0)
	}
}

func TestSlowMajorityOfSourcesDoesNotMoveLatestBeforeTrueTime(t *testing.T) {
	f := newAcceptedFixture(t, 2*time.Second, 1, 0, threeSources...)
	f.measure(-450*millisecond, -450*millisecond, -450*millisecond)
	f.run(time.Second, f.assertContainsTrueTime)
}

func TestEarliestPrecedesTrueTimeWithAFastOscillator(t *testing.T) {
	for _, rate := range []float64{480e-6, 2000e-6} {
		f := newAcceptedFixture(t, mainnetSlot, 1, 0, threeSources...)
		f.rate, f.slew = rate, -rate
		for range 10 {
			f.measure()
			f.run(16*time.Second, f.assertContainsTrueTime)
		}

		// Without a time daemon, only the second measurement shows the rate.
		f = newAcceptedFixture(t, mainnetSlot, 1, -maxDrift, threeSources...)
		f.rate = rate
		f.measure()
		f.run(16 * time.Second)
		for range 10 {
			f.measure()
			f.run(16*time.Second, f.assertContainsTrueTime)
		}
	}
}

func TestSourceThatHasSteppedDoesNotComeToAgreeWithAnother(t *testing.T) {
	for name, sourceErrors := range map[string][2][]time.Duration{
		"step away from the only right source": {{24 * time.Hour}, {24 * time.Hour, 400 * millisecond}},
		"step back beside a wrong source":      {{400 * millisecond, 24 * time.Hour}, {400 * millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newAcceptedFixture(t, mainnetSlot, 1, 0, threeSources...)
			for _, errors := range sourceErrors {
				f.measure(errors...)
				f.run(time.Minute, f.assertContainsTrueTime, func() {
					f.assertNear("the estimate's error", f.getError(), 0, millisecond)
				})
			}
		})
	}
}

// A timer for an instant of Earliest would otherwise expire again and again.
func TestEarliestAdvancesAfterASourceHasStepped(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, threeSources...)
	f.measure(24*time.Hour, 24*time.Hour, 24*time.Hour)
	f.run(time.Second)
	f.measure()
	earliest := f.reading.Earliest
	if f.run(100 * millisecond); f.reading.Earliest.Sub(earliest) < 49*millisecond {
		t.Errorf("Earliest advanced by %s in 100 ms, expected at least half of that", f.reading.Earliest.Sub(earliest))
	}
}

func TestSlewOfTheWallClockDoesNotMoveTheSourcesEstimate(t *testing.T) {
	for _, wallError := range []time.Duration{400 * millisecond, -400 * millisecond} {
		f := newAcceptedFixture(t, mainnetSlot, 1, wallError, threeSources...)
		f.measure()
		f.slew = -wallError.Seconds() / 4.8
		f.run(4800*millisecond, f.assertContainsTrueTime, func() {
			f.assertNear("the estimate's error", f.getError(), 0, millisecond)
		})
	}
}

func TestMeasuredRateKeepsTheMarginSmallBetweenPolls(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, threeSources...)
	f.rate = 100e-6
	for range 30 {
		f.measure()
		f.run(64*time.Second, f.assertContainsTrueTime)
	}
	f.assertNear("the margin", f.getMargin(), 0, 2*millisecond)
	f.measure(50*millisecond, 50*millisecond, 50*millisecond)
	f.assertNear("the estimate after a contradicting measurement", f.getError(), 50*millisecond, millisecond)
	f.slew = -f.rate
	f.run(time.Hour + time.Second)
	if status := f.GetStatus(); status.Synchronized {
		t.Errorf("status %+v, expected that the measurements have expired", status)
	}
}

func TestLeapSecondMakesNoProposalEarly(t *testing.T) {
	for _, wallError := range []time.Duration{0, 400 * millisecond, maxDrift} {
		f := newAcceptedFixture(t, mainnetSlot, 1, wallError, "ntp://a")
		f.measure()
		beforeLeap := clock.Measurement{Sample: f.sample, Earliest: f.trueTime, Latest: f.trueTime}
		f.trueTime = f.trueTime.Add(-time.Second)
		f.stepWall(-time.Second)
		f.AddMeasurement(beforeLeap)
		f.run(time.Minute, f.assertContainsTrueTime)
	}
}

func TestSmallStepMovesTheDeadlineButNotTheEstimateOfTheSources(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, threeSources...)
	f.measure()
	f.stepWall(300 * millisecond)
	f.assertNear("Latest", f.reading.Latest.Sub(f.trueTime), 800*millisecond, 0)
	f.run(5*time.Second, f.assertContainsTrueTime, func() {
		f.assertNear("the estimate's error", f.getError(), 0, millisecond)
	})
}

func TestSourcesEndNoHoldover(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, "ntp://a")
	f.stepWall(time.Hour)
	f.run(time.Second)
	f.measure(time.Hour)
	f.assertState("spanning", false)
	f.probe(0, 0, 0)
	f.measure()
	f.assertHoldover()
	f.stepWall(-time.Hour)
	f.run(time.Second)
	f.measure()
	f.assertNear("the margin", f.getMargin(), 0, millisecond)
}

func TestKernelMarginIsTheAgedRootDistancePlusThePendingCorrection(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, clock.KernelSourceName)
	setKernel := func(state clock.KernelState) {
		f.sample.Kernel = &state
		f.read()
	}
	for _, rootDistance := range []time.Duration{12 * millisecond, 3 * millisecond, 700 * millisecond, 0} {
		for age := range time.Duration(1024) {
			f.advance(time.Second)
			setKernel(clock.KernelState{MaxError: rootDistance + age*500*time.Microsecond, PendingCorrection: -2 * millisecond})
			f.assertNear("the margin", f.trueTime.Sub(f.reading.Earliest),
				min(rootDistance+age*15*time.Microsecond+2*millisecond, maxDrift), time.Microsecond)
		}
	}
	if status := f.GetStatus(); !status.Synchronized || status.MarginSeconds != f.getMargin().Seconds() ||
		status.Sources[0].AgeSeconds != 1023 {
		t.Errorf("status %+v", status)
	}
	setKernel(clock.KernelState{Err: errors.New("unsynchronized")})
	f.assertNear("the margin of an unsynchronized host", f.getMargin(), maxDrift, 0)
	status := f.GetStatus()
	if status.Synchronized || status.Sources[0].Error != "unsynchronized" || status.Suspect != "" {
		t.Errorf("status %+v", status)
	}
}

func TestPendingCorrectionDelaysAProposalOnlyByTheClocksError(t *testing.T) {
	const rootDistance = 10 * millisecond
	for wallError, expectedDelay := range map[time.Duration]time.Duration{
		50 * millisecond: rootDistance, -50 * millisecond: rootDistance + 50*millisecond,
	} {
		f := newAcceptedFixture(t, mainnetSlot, 1, wallError, clock.KernelSourceName)
		f.sample.Kernel = &clock.KernelState{MaxError: rootDistance, PendingCorrection: -wallError}
		f.assertNear("the delay", f.trueTime.Sub(f.read().Earliest), expectedDelay, 0)
	}
}

func TestUpdateOfTheTimeDaemonIsReadBeforeTheKernelRaisesItsError(t *testing.T) {
	const rootDistance = 10 * millisecond
	for phase := time.Duration(0); phase < 990*millisecond; phase += 70 * millisecond {
		f := newAcceptedFixture(t, mainnetSlot, 1, 0, clock.KernelSourceName)
		f.sample.Kernel = &clock.KernelState{MaxError: 4 * rootDistance}
		updatedAt := f.trueTime.Truncate(time.Second).Add(time.Second + phase)
		f.run(updatedAt.Sub(f.trueTime))
		for range 3 {
			f.advance(f.NextDeadline().Sub(f.reading.Elapsed))
			f.sample.Kernel = &clock.KernelState{
				MaxError: rootDistance + time.Duration(f.trueTime.Unix()-updatedAt.Unix())*500*time.Microsecond,
			}
			f.read()
		}
		f.assertNear("the margin", f.getMargin(), rootDistance, 50*time.Microsecond)
	}
}

func TestKernelBoundThatIgnoresAForwardStepIsNotUsed(t *testing.T) {
	const rootDistance, step = 15 * millisecond, 300 * millisecond
	for name, test := range map[string]struct{ correction, duration, reportedError time.Duration }{
		"until the clock is stepped back":     {-step, 0, rootDistance},
		"until the daemon reports the offset": {0, 0, step + rootDistance},
		"until the earlier bound has aged":    {0, time.Hour, rootDistance},
	} {
		t.Run(name, func(t *testing.T) {
			f := newAcceptedFixture(t, mainnetSlot, 1, 0, clock.KernelSourceName)
			f.sample.Kernel = &clock.KernelState{MaxError: rootDistance}
			f.read()
			f.sample.Kernel = &clock.KernelState{Err: errors.New("unsynchronized")}
			f.stepWall(step)
			f.run(20 * time.Second)
			f.sample.Kernel = &clock.KernelState{MaxError: rootDistance}
			f.run(5*time.Minute, func() {
				if f.reading.Earliest.After(f.trueTime) {
					t.Fatalf("earliest is %s after true time", f.reading.Earliest.Sub(f.trueTime))
				}
			})
			f.advance(test.duration)
			f.sample.Kernel = &clock.KernelState{MaxError: test.reportedError}
			f.stepWall(test.correction)
			f.assertNear("the margin", f.getMargin(), test.reportedError, millisecond)
		})
	}
}

func TestReadDoesNotAllocate(t *testing.T) {
	f := newAcceptedFixture(t, 2*time.Second, 3, 0, threeSources...)
	f.measure()
	if allocationCount := testing.AllocsPerRun(100, func() { f.Read(f.sample) }); allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func TestNoProblemIsReportedWithoutSourcesOrBeforeTheirFirstPoll(t *testing.T) {
	for _, names := range [][]string{nil, threeSources} {
		if status := newAcceptedFixture(t, mainnetSlot, 1, 0, names...).GetStatus(); status.Problem != "" {
			t.Errorf("sources %v: problem %q, expected none", names, status.Problem)
		}
	}
}

func TestFailedPollKeepsTheEarlierMeasurements(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, "ntp://a")
	f.measure()
	f.AddMeasurement(clock.Measurement{Sample: f.sample, Err: errors.New("timeout")})
	f.read()
	f.assertNear("the margin", f.getMargin(), 0, millisecond)
}

func TestKernelIsUsedSoonAfterABootAndAnHourAfterAnyStep(t *testing.T) {
	const rootDistance = 15 * millisecond
	f := newAcceptedFixture(t, mainnetSlot, 1, -maxDrift, clock.KernelSourceName)
	f.sample.Counter, f.sample.Kernel = clock.Counter(time.Minute), &clock.KernelState{MaxError: rootDistance}
	f.restart(clock.Record{}, 0, time.Time{})
	f.assertNear("the margin after the boot", f.getMargin(), rootDistance, 0)
	f.stepWall(2 * maxDrift)
	f.assertNear("the margin after the step", f.getMargin(), maxDrift, 0)
	f.advance(time.Hour + time.Second)
	f.read()
	f.assertNear("the margin an hour later", f.getMargin(), rootDistance, 0)
}

func TestPayloadAttestationsLimitTheSourcesDelayOnlyFromTheirFork(t *testing.T) {
	for forkEpoch, expectedError := range map[duty.Epoch]time.Duration{duty.FarFutureEpoch: 0, 0: maxDrift} {
		f := newAcceptedFixture(t, mainnetSlot, 1, maxDrift, "ntp://a")
		f.spec.GloasForkEpoch, f.spec.GloasOffsets = forkEpoch, f.spec.Offsets
		f.spec.Offsets[duty.PayloadAttester], f.spec.GloasOffsets[duty.PayloadAttester] = 11*time.Second, 11*time.Second
		f.measure()
		f.assertNear("the estimate's error", f.getError(), expectedError, millisecond)
	}
}

// The input is that of right sources beside a wall clock that is 400 ms slow.
func TestMajorityOfFastSourcesDoesNotAdvanceTheInterval(t *testing.T) {
	knownbug.ExpectFailure(t, "time-sources-share-an-error", `interval \[399\.\d+ms, 500ms\] around true time`)
	f := newAcceptedFixture(t, mainnetSlot, 1, 0, "a", "b", "c")
	f.measure(400*millisecond, 400*millisecond)
	f.assertContainsTrueTime()
}
