package clock_test

import (
	"math"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

const day = 24 * time.Hour

// startWithSources returns a simulation with a confirmed clock, in which each source has been polled once.
func startWithSources(t failureReporter, wallError time.Duration, sources []simulatedSource) *simulation {
	s := newSimulation(t, 1, 2*time.Second, 1, sources...)
	s.drawLatency = func() time.Duration { return fixedLatency }
	s.wallError = wallError
	s.requireWithin(time.Second, s.isConfirmed)
	return s
}

func (s *simulation) newAccuracyCondition(maxError time.Duration) func() bool {
	return func() bool {
		return s.hasFullWindows() && max(-s.getError(s.reading.Earliest), s.getError(s.reading.Latest)) <= maxError
	}
}

func (s *simulation) requireSourceStates(expected ...duty.TimeSourceState) {
	s.t.Helper()
	sources := s.estimator.GetStatus().Sources
	for index, state := range expected {
		if sources[index].State != state {
			s.t.Fatalf("source %d = %+v, expected state %s", index, sources[index], state)
		}
	}
}

func TestMeasuredRateKeepsTheIntervalNarrowBetweenPolls(t *testing.T) {
	for _, wrongError := range []time.Duration{400 * time.Millisecond, day} {
		for _, sign := range []time.Duration{-1, 1} {
			s := startWithSources(t, sign*maxDrift, newLocalSources(0, 0, 0, wrongError))
			s.rateError = -100e-6 * float64(sign)
			s.requireInvariant(time.Hour, s.newAccuracyCondition(2*time.Millisecond))
			s.requireSourceStates(duty.TimeSourceSelected, duty.TimeSourceSelected, duty.TimeSourceSelected, duty.TimeSourceRejected)
			status := s.estimator.GetStatus()
			if !status.Synchronized || math.Abs(status.OffsetSeconds+s.wallError.Seconds()) > status.UncertaintySeconds || status.UncertaintySeconds > 0.002 {
				t.Fatalf("status = %+v with wall clock error %s", status, s.wallError)
			}
		}
	}
}

func TestAsymmetricRoundTripBoundsTheError(t *testing.T) {
	for _, source := range []simulatedSource{{requestDelay: 40 * time.Millisecond}, {responseDelay: 40 * time.Millisecond}} {
		for _, rateError := range []float64{-100e-6, 100e-6} {
			s := startWithSources(t, 0, []simulatedSource{source, source, source})
			s.rateError = rateError
			s.requireInvariant(time.Hour, s.newAccuracyCondition(50*time.Millisecond))
		}
	}
}

func TestUnusableSourcesLeaveThePlainInterval(t *testing.T) {
	for expectedProblem, sources := range map[string][]simulatedSource{
		"are ignored":          newLocalSources(day, day, day),
		"no majority of the 4": newLocalSources(0, 0, 100*time.Millisecond, 100*time.Millisecond),
		"no majority of the 3": append(newLocalSources(0), simulatedSource{unreachable: true}, simulatedSource{unreachable: true}),
	} {
		s := startWithSources(t, 300*time.Millisecond, sources)
		s.requireInvariant(10*time.Minute, s.isPlainInterval)
		s.requireProblem(expectedProblem)
		s.requireSourceStates(duty.TimeSourceRejected)
	}
}

func TestWrongSourceDoesNotDecideWhileACorrectOneIsUnreachable(t *testing.T) {
	distant := simulatedSource{requestDelay: 10 * time.Millisecond, responseDelay: 10 * time.Millisecond}
	s := startWithSources(t, 0, append(newLocalSources(5*time.Millisecond), distant, simulatedSource{unreachable: true}))
	s.requireInvariant(time.Minute, s.newAccuracyCondition(15*time.Millisecond))
}

func TestSourcesNarrowButDoNotConfirmTheIntervalAtStart(t *testing.T) {
	s := newSimulation(t, 1, 2*time.Second, 1, newLocalSources(0)...)
	s.upstreams[0].unreachable = true
	s.requireInvariant(time.Minute, func() bool { return s.containsTrueTime() && s.isUnconfirmed() })
	s.requireSourceStates(duty.TimeSourceSelected)
}

func TestLostSourcesWidenAndExpire(t *testing.T) {
	s := startWithSources(t, 300*time.Millisecond, newLocalSources(0))
	s.rateError, s.sources[0].unreachable = -100e-6, true
	s.requireInvariant(time.Hour+20*time.Second, s.hasFullWindows)
	s.requireInvariant(time.Minute, s.isPlainInterval)
	s.requireSourceStates(duty.TimeSourceUnavailable)
	s.sources[0].unreachable = false
	s.requireWithin(65*time.Second, s.newAccuracyCondition(time.Millisecond))
}

func TestLostMajorityWidensTheIntervalGradually(t *testing.T) {
	s := startWithSources(t, maxDrift, newLocalSources(0))
	s.sources[0].clockError = day
	s.requireWithin(5*time.Second, func() bool { return !s.estimator.GetStatus().Synchronized })
	s.requireInvariant(time.Second, s.newAccuracyCondition(55*time.Millisecond))
	s.requireWithin(20*time.Second, s.isPlainInterval)
}

func TestSourcesDoNotExcludeASuspendThatChangedTheWallClockError(t *testing.T) {
	s := startWithSources(t, maxDrift, newLocalSources(0))
	s.pauseVirtualMachine(time.Minute)
	s.wallError = -maxDrift
	s.requireInvariant(time.Second, s.containsTrueTime)
	s.requireInvariant(time.Minute, s.hasFullWindows)
}

func TestStepKeepsTheEstimateFromSources(t *testing.T) {
	for _, step := range []time.Duration{-4 * time.Hour, -400 * time.Millisecond, 400 * time.Millisecond} {
		s := startWithSources(t, 0, newLocalSources(0))
		s.sources[0].unreachable, s.upstreams[0].unreachable = true, true
		s.wallError += step
		s.requireInvariant(4*time.Second, func() bool {
			return s.hasFullWindows() && max(-s.getError(s.reading.Earliest), s.getError(s.reading.Estimate)) < 2*time.Millisecond
		})
	}
}

func TestKnownStepWithinTheDriftBoundSkipsNoWindow(t *testing.T) {
	for _, sources := range [][]simulatedSource{nil, newLocalSources(0)} {
		s := newSimulation(t, 1, 2*time.Second, 1, sources...)
		s.wallError = -maxDrift
		s.requireWithin(time.Minute, s.isConfirmed)
		s.wallError = maxDrift
		s.requireInvariant(time.Second, s.newAccuracyCondition(65*time.Millisecond))
		if sources == nil {
			s.requireWithin(20*time.Second, s.isPlainInterval)
		}
	}
}

func TestMeasurementResolvesAForwardStepWithoutUpstreams(t *testing.T) {
	s := startWithSources(t, 0, newLocalSources(0))
	s.upstreams[0].unreachable = true
	s.wallError += 4 * time.Hour
	s.requireInvariant(4200*time.Millisecond, s.containsTrueTime)
	s.requireInvariant(time.Minute, s.newAccuracyCondition(3*time.Millisecond))
}

func TestSourcesDoNotConfirmAWallClockThatFollowedThem(t *testing.T) {
	s := startWithSources(t, 0, newLocalSources(0))
	s.upstreams[0].unreachable = true
	s.sources[0].clockError, s.wallError = day, day
	s.requireInvariant(5*time.Minute, func() bool { return s.containsTrueTime() && s.isUnconfirmed() })
	s.upstreams[0].unreachable = false
	s.requireWithin(5*s.slotDuration, s.hasFullWindows)
}

func TestFilteredMeasurementSupersedesNarrowerOnes(t *testing.T) {
	s := startWithSources(t, 0, newLocalSources(0))
	sample, bound := s.reading.Sample, 100*time.Millisecond
	s.estimator.AddMeasurement(clock.Measurement{Sample: sample, Earliest: sample.Wall.Add(-bound), Latest: sample.Wall.Add(bound), Filtered: true})
	if reading := s.readClock(); reading.Latest.Sub(reading.Earliest) != 2*bound {
		t.Fatalf("expected a width of %s: %s", 2*bound, s.describeState())
	}
}

func TestReadDoesNotAllocate(t *testing.T) {
	s := startWithSources(t, 0, newLocalSources(0, 0, 0, day))
	for _, step := range []time.Duration{0, time.Hour} {
		if allocationCount := testing.AllocsPerRun(100, func() { s.wallError += step; s.readClock() }); allocationCount != 0 {
			t.Errorf("Read made %v allocations with step %s, expected 0", allocationCount, step)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	for name, sources := range map[string][]simulatedSource{"sources=0": nil, "sources=4": newLocalSources(0, 0, 0, day)} {
		b.Run(name, func(b *testing.B) {
			s := startWithSources(b, 0, sources)
			for b.Loop() {
				s.estimator.Read(s.reading.Sample)
			}
		})
	}
}
