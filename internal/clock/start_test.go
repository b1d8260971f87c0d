package clock_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

// setHistory replaces the estimator before the first reading.
func (s *simulation) setHistory(history clock.History) {
	s.estimator = clock.NewEstimator(clock.Config{MaxDrift: maxDrift, UpstreamCount: len(s.upstreams), History: history})
}

// restartAfter replaces the estimator after downtime, and passes on the record of its last reading.
func (s *simulation) restartAfter(downtime time.Duration) {
	record := clock.NewRecord(s.reading, maxDrift, s.monotonic)
	s.advanceClocks(downtime)
	s.setHistory(record.GetHistory(s.monotonic, s.monotonic))
	s.deliveries = nil
	for index := range s.upstreams {
		s.upstreams[index].lastSentAt = 0
	}
}

func (s *simulation) isCorrectOrUnconfirmed() bool { return s.isUnconfirmed() || s.containsTrueTime() }

// newSimulationAtPhase starts at phase into a 12 s slot, with one exact upstream.
func newSimulationAtPhase(t *testing.T, phase, wallError, blockDelay time.Duration) *simulation {
	s := newSimulation(t, 0, 12*time.Second, 1)
	s.drawLatency = func() time.Duration { return fixedLatency }
	s.trueTime, s.wallError, s.upstreams[0].blockDelay = time.Hour+phase, wallError, blockDelay
	return s
}

func TestContradictionIsRetainedWhileBlockDelaysVary(t *testing.T) {
	for wallError, phase := range map[time.Duration]time.Duration{5 * time.Second: 9 * time.Second, -5 * time.Second: time.Second} {
		s := newSimulationAtPhase(t, phase, wallError, 0)
		for range 10 {
			for _, s.upstreams[0].blockDelay = range []time.Duration{1, 2 * time.Second, 1, 11 * time.Second, time.Second} {
				s.requireInvariant(s.slotDuration, s.isUnconfirmed)
			}
		}
		s.requireProblem("contradicts the wall clock")
	}
}

func TestContradictionIsRetainedAcrossSmallStepsOfTheUpstream(t *testing.T) {
	for wallError, phase := range map[time.Duration]time.Duration{5 * time.Second: 9 * time.Second, -5 * time.Second: time.Second} {
		s := newSimulationAtPhase(t, phase, wallError, 0)
		for range 20 {
			s.requireInvariant(10*s.slotDuration, s.isUnconfirmed)
			s.upstreams[0].clockError = s.drawClockError()
		}
	}
}

func TestTimelyHeadEndsTheContradictionOfALateBlock(t *testing.T) {
	s := newSimulationAtPhase(t, 5*time.Second, 0, 6*time.Second)
	s.requireInvariant(8*time.Second, s.isUnconfirmed)
	s.estimator.AddHead(0, convertToTime(time.Hour))
	s.requireInvariant(0, s.isUnconfirmed)
	s.estimator.AddHead(0, convertToTime(time.Hour+s.slotDuration))
	s.requireInvariant(10*s.slotDuration, s.isPlainInterval)
}

func TestCorrectedUpstreamEndsItsContradiction(t *testing.T) {
	for _, clockError := range listLargeErrors() {
		for _, blockDelay := range []time.Duration{0, 1} {
			runConfigurations(t, []int{1}, func(s *simulation) {
				s.upstreams[0].blockDelay = blockDelay
				s.upstreams[0].clockError += clockError
				s.runFor(3 * s.slotDuration)
				s.upstreams[0].clockError -= clockError
				s.requireWithin(10*s.slotDuration, s.isPlainInterval)
			})
		}
	}
}

func TestCorrectClockIsConfirmedInSlotZeroAndAgainInSlotOne(t *testing.T) {
	for _, slotCount := range []time.Duration{1, 5, 100} {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.trueTime = -slotCount * s.slotDuration
			s.runFor(fixedLatency + 1)
			s.requireInvariant(s.slotDuration-s.trueTime, s.isPlainInterval)
			s.requireProblem("")
			s.runFor(maxDrift + s.slotDuration/8 + 2*fixedLatency)
			s.requireInvariant(40*s.slotDuration, s.isPlainInterval)
		})
	}
}

func TestWrongClockBeforeGenesisIsNeverConfirmedAfterSlotZero(t *testing.T) {
	for _, wallError := range listLargeErrors() {
		for _, blockDelay := range []time.Duration{0, 1} {
			runConfigurations(t, []int{1}, func(s *simulation) {
				s.trueTime, s.wallError, s.upstreams[0].blockDelay = -5*s.slotDuration, wallError, blockDelay
				s.requireInvariant(40*s.slotDuration, func() bool { return s.isUnconfirmed() || s.reading.Earliest.Before(convertToTime(s.slotDuration)) })
				s.requireProblem("contradicts the wall clock")
			})
		}
	}
}

func TestClockThatSteppedBeforeGenesisIsUnconfirmedInSlotZero(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runConfigurations(t, []int{1}, func(s *simulation) {
			s.trueTime = -5 * s.slotDuration
			if previous := s.readClock().Sample; restarts {
				s.setHistory(clock.History{Previous: previous})
			}
			s.wallError += listLargeErrors()[s.random.IntN(len(listLargeErrors()))]
			s.requireInvariant(5*s.slotDuration, s.isUnconfirmed)
		})
	}
}

func TestFirstHeadOnlyCheckConfirmsARecordedClockAtTheDriftBounds(t *testing.T) {
	for _, wallError := range []time.Duration{-maxDrift, maxDrift} {
		for phase := time.Duration(0); phase < 12*time.Second; phase += 50 * time.Millisecond {
			s := newSimulationAtPhase(t, phase, -wallError, 1)
			s.setHistory(clock.History{Previous: s.readClock().Sample})
			s.wallError, s.upstreams[0].clockError = wallError, -wallError
			s.requireWithin(fixedLatency+1, s.isPlainInterval)
		}
	}
}

func TestLostHistoryConfirmsOnlyACorrectClock(t *testing.T) {
	for _, wallError := range append(listLargeErrors(), 0) {
		for _, blockDelay := range []time.Duration{0, 1} {
			runConfigurations(t, []int{1, 3}, func(s *simulation) {
				s.setHistory(clock.History{IsLost: true})
				s.wallError, s.upstreams[0].blockDelay = wallError, blockDelay
				if wallError == 0 {
					s.requireWithin(s.slotDuration*5/4, s.isPlainInterval)
				}
				s.requireInvariant(40*s.slotDuration, s.isCorrectOrUnconfirmed)
			})
		}
	}
}

func TestStepAcrossARestartContinuesOnThePreviousClock(t *testing.T) {
	for _, step := range listLargeErrors() {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.setHistory(clock.History{Previous: s.readClock().Sample})
			s.wallError += step
			s.requireInvariant(3*s.slotDuration, s.isCorrectOrUnconfirmed)
			s.requireInvariant(20*s.slotDuration, s.hasFullWindows)
			s.requireProblem("rejected a wall clock step of " + step.String())
			s.wallError -= step
			s.requireInvariant(5*s.slotDuration, s.isPlainInterval)
		})
	}
}

func TestCorrectionAcrossARestartContinuesOnTheWallClock(t *testing.T) {
	for _, previousError := range listLargeErrors() {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.setHistory(clock.History{Previous: clock.Sample{Wall: convertToTime(s.trueTime + previousError), Monotonic: s.monotonic}})
			s.requireInvariant(2*s.slotDuration, s.isCorrectOrUnconfirmed)
			s.requireInvariant(20*s.slotDuration, s.isPlainInterval)
		})
	}
}

func TestCorrectionOfAConfirmedFastClockIsResolvedByHeads(t *testing.T) {
	s := newSimulationAtPhase(t, time.Second, 5*time.Second, 1)
	s.requireWithin(time.Second, s.isConfirmed)
	s.wallError = 0
	s.requireWithin(5*s.slotDuration, s.isPlainInterval)
}

func TestAdvanceCountsASuspendDespiteABackwardStep(t *testing.T) {
	start := convertToTime(day)
	reading := clock.Reading{Sample: clock.Sample{Wall: start}, Latest: start}
	reading = reading.Advance(clock.Sample{Wall: start.Add(time.Minute - time.Hour), StepTotal: -time.Hour})
	if increment := reading.Latest.Sub(start); reading.Elapsed != time.Minute || increment != time.Minute {
		t.Fatalf("Elapsed advanced by %s and Latest by %s, expected 1m", reading.Elapsed, increment)
	}
}

func TestSlowCheckInSlotZeroDoesNotDelayConfirmationInSlotOne(t *testing.T) {
	for latency := 1500 * time.Millisecond; latency < 3*time.Second; latency += 20 * time.Millisecond {
		s := newSimulation(t, uint64(latency), 12*time.Second, 1)
		s.drawLatency = func() time.Duration { return fixedLatency }
		s.trueTime, s.upstreams[0].clockError = -2*time.Second, -maxDrift
		s.runFor(7 * time.Second)
		s.drawLatency = func() time.Duration { return latency }
		s.runFor(time.Second)
		s.drawLatency = func() time.Duration { return 400 * time.Millisecond }
		s.runFor(s.slotDuration + 2*time.Second - s.trueTime)
		s.requireInvariant(s.slotDuration, s.isPlainInterval)
	}
}

func TestInterruptedFirstSweepIsRepeatedAtTheNextBoundary(t *testing.T) {
	for phase := 3 * time.Second; phase < 12*time.Second; phase += 500 * time.Millisecond {
		s := newSimulationAtPhase(t, 8*time.Second, 0, 0)
		s.setHistory(clock.History{IsLost: true})
		s.upstreams[0].clockError = -maxDrift
		s.requireInvariant(time.Second, s.isUnconfirmed)
		pauseDuration := 5*s.slotDuration + phase - s.trueTime%s.slotDuration
		s.trueTime, s.monotonic = s.trueTime+pauseDuration, s.monotonic+pauseDuration
		s.requireWithin(s.slotDuration-phase+2*time.Second, s.isPlainInterval)
	}
}

func TestFirstBoundaryAfterAnOutageConfirmsAClockAtTheDriftBounds(t *testing.T) {
	for _, wallError := range []time.Duration{-maxDrift, maxDrift} {
		for outageStart := 5 * time.Second; outageStart < 11*time.Second; outageStart += 250 * time.Millisecond {
			s := newSimulationAtPhase(t, 3*time.Second, wallError, 0)
			s.setHistory(clock.History{IsLost: true})
			s.upstreams[0].clockError = -wallError
			s.runFor(outageStart - 3*time.Second)
			s.upstreams[0].unreachable = true
			s.requireInvariant(14*time.Second-outageStart, s.isUnconfirmed)
			s.upstreams[0].unreachable = false
			s.sendCheck(0)
			s.requireWithin(s.slotDuration-time.Second, s.isPlainInterval)
		}
	}
}

func TestFastestUpstreamThatSharesTheErrorConfirmsNoClockAfterAReboot(t *testing.T) {
	for _, wallError := range listLargeErrors() {
		runConfigurations(t, []int{3}, func(s *simulation) {
			s.setHistory(clock.History{IsLost: true})
			s.wallError, s.upstreams[0].clockError = wallError, wallError
			s.requireInvariant(5*s.slotDuration, s.isUnconfirmed)
		})
	}
}

func TestLateBlockDoesNotDelayARestart(t *testing.T) {
	for _, sendsDates := range []bool{false, true} {
		for phase := time.Duration(0); phase < 12*time.Second; phase += 500 * time.Millisecond {
			s := newSimulationAtPhase(t, time.Second, 0, 1)
			s.sendsDates = sendsDates
			s.runFor(s.slotDuration)
			s.upstreams[0].blockDelay = 3 * s.slotDuration
			s.restartAfter(phase)
			s.requireWithin(fixedLatency+1, s.isPlainInterval)
			s.requireInvariant(10*s.slotDuration, s.isPlainInterval)
		}
	}
}

func TestLateHeadSupportsNoStepAroundARestart(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Second, time.Minute} {
		for _, stepsAfterStart := range []bool{false, true} {
			s := newSimulationAtPhase(t, 9*time.Second, 0, 1)
			s.runFor(s.slotDuration)
			s.restartAfter(0)
			if stepsAfterStart {
				s.readClock()
			}
			s.wallError += step
			s.requireInvariant(10*s.slotDuration, s.isCorrectOrUnconfirmed)
		}
	}
}

func TestOutdatedRecordDoesNotDelayAWallClockThatStepped(t *testing.T) {
	s := newSimulationAtPhase(t, time.Second, 0, 0)
	s.runFor(s.slotDuration)
	s.rateError = 100e-6
	s.restartAfter(day)
	s.wallError = 0
	s.requireWithin(s.slotDuration+time.Second, s.isPlainInterval)
}
