package clock_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

const fixedLatency = 50 * time.Millisecond

// runConfigurations runs test with random clock errors and slot phases, at both slot durations and fixedLatency.
func runConfigurations(t *testing.T, upstreamCounts []int, test func(s *simulation)) {
	for _, slotDuration := range []time.Duration{2 * time.Second, 12 * time.Second} {
		for _, upstreamCount := range upstreamCounts {
			t.Run(fmt.Sprintf("slot=%s,upstreams=%d", slotDuration, upstreamCount), func(t *testing.T) {
				for seed := range uint64(20) {
					s := newSimulation(t, seed, slotDuration, upstreamCount)
					s.drawLatency = func() time.Duration { return fixedLatency }
					s.randomizeClocks()
					test(s)
				}
			})
		}
	}
}

// runWithEachSuspend runs test with a suspend that the boot clock records, and with one that it does not.
func runWithEachSuspend(t *testing.T, test func(s *simulation, suspend func(time.Duration))) {
	runConfigurations(t, []int{1, 3}, func(s *simulation) { test(s, s.suspendHost) })
	runConfigurations(t, []int{1, 3}, func(s *simulation) { test(s, s.pauseVirtualMachine) })
}

func (s *simulation) requireProblem(expected string) {
	s.t.Helper()
	if problem := s.estimator.GetStatus().Problem; !strings.Contains(problem, expected) || (problem == "") != (expected == "") {
		s.t.Fatalf("problem = %q, expected %q", problem, expected)
	}
}

func listLargeErrors() []time.Duration {
	return []time.Duration{5 * time.Second, -5 * time.Second, 4 * time.Hour, -4 * time.Hour}
}

func TestFirstAgreeingCheckConfirmsThePlainInterval(t *testing.T) {
	runConfigurations(t, []int{1, 3}, func(s *simulation) {
		for index := range s.upstreams[1:] {
			s.upstreams[index].unreachable = true
		}
		s.requireInvariant(fixedLatency-1, s.isUnconfirmed)
		s.requireWithin(2, s.isConfirmed)
		s.requireInvariant(50*s.slotDuration, s.isPlainInterval)
		s.requireProblem("")
	})
}

func TestSlowUpstreamsDoNotStopACorrectClock(t *testing.T) {
	runConfigurations(t, []int{1, 3}, func(s *simulation) {
		s.drawLatency = func() time.Duration { return 3 * time.Second }
		s.requireWithin(3*time.Second+1, s.isConfirmed)
		s.requireInvariant(50*s.slotDuration, s.isPlainInterval)
	})
}

func TestWrongClockAtStartStaysRejectedUntilCorrected(t *testing.T) {
	for _, wallError := range listLargeErrors() {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.wallError = wallError
			if wallError.Abs() < s.slotDuration {
				s.runFor(3 * s.slotDuration)
			}
			s.requireInvariant(200*s.slotDuration, s.isUnconfirmed)
			s.requireProblem("contradicts the wall clock")
			s.wallError = 0
			s.requireWithin(2*fixedLatency, s.isPlainInterval)
		})
	}
}

func TestSlowClockAtStartIsRejectedDespiteVariableLatency(t *testing.T) {
	for seed := range uint64(300) {
		s := newSimulation(t, seed, 12*time.Second, 3)
		s.randomizeClocks()
		s.wallError = -5 * time.Second
		s.runFor(4 * s.slotDuration)
		s.requireInvariant(s.slotDuration, s.isUnconfirmed)
	}
}

func TestStepsWithinTheDriftBoundAreFollowed(t *testing.T) {
	runConfigurations(t, []int{1, 3}, func(s *simulation) {
		s.requireWithin(time.Second, s.isConfirmed)
		for _, s.wallError = range []time.Duration{-maxDrift, maxDrift, 0, -maxDrift} {
			if s.wallError == maxDrift {
				s.requireInvariant(20*time.Second, s.hasFullWindows) // Latest follows a forward step gradually.
			}
			s.requireInvariant(3*s.slotDuration, s.isPlainInterval)
		}
	})
}

func TestLargeStepContinuesOnTheMonotonicClock(t *testing.T) {
	for _, step := range listLargeErrors() {
		runConfigurations(t, []int{1, 2, 3}, func(s *simulation) {
			s.runFor(10 * s.slotDuration)
			s.wallError += step
			resolutionTime := 2 * fixedLatency
			if step.Abs() < s.slotDuration {
				resolutionTime = 2 * s.slotDuration
			}
			s.requireInvariant(resolutionTime, s.containsTrueTime)
			s.requireInvariant(100*s.slotDuration, s.hasFullWindows)
			s.requireProblem("rejected a wall clock step of " + step.String())
			s.wallError -= step
			s.requireInvariant(10*s.slotDuration, s.isPlainInterval)
			s.requireProblem("")
		})
	}
}

func TestSuspendContinuesOnTheWallClock(t *testing.T) {
	for _, duration := range []time.Duration{5 * time.Second, time.Hour} {
		runWithEachSuspend(t, func(s *simulation, suspend func(time.Duration)) {
			s.runFor(10 * s.slotDuration)
			for index := range s.upstreams {
				s.sendCheck(index) // The answer arrives after the suspend and agrees with the monotonic clock.
			}
			elapsed := s.reading.Elapsed
			suspend(duration)
			if increment := s.readClock().Elapsed - elapsed; increment != duration {
				s.t.Fatalf("Elapsed advanced by %s, expected %s", increment, duration)
			}
			s.requireInvariant(2*s.slotDuration, s.containsTrueTime)
			s.requireInvariant(10*s.slotDuration, s.isPlainInterval)
		})
	}
}

func TestShortSuspendDoesNotOutdateUpstreamBounds(t *testing.T) {
	runConfigurations(t, []int{3}, func(s *simulation) {
		s.runFor(10 * s.slotDuration)
		for index := range s.upstreams {
			s.sendCheck(index)
		}
		s.suspendHost(2 * maxDrift)
		s.requireInvariant(10*s.slotDuration, s.isPlainInterval)
	})
}

func TestSuspendWithARejectedWallClockIsResolved(t *testing.T) {
	runWithEachSuspend(t, func(s *simulation, suspend func(time.Duration)) {
		s.runFor(s.slotDuration)
		s.wallError += 4 * time.Hour
		s.runFor(s.slotDuration)
		s.suspendHost(2 * maxDrift)
		s.requireInvariant(s.slotDuration, s.hasFullWindows)
		suspend(time.Minute)
		s.requireInvariant(2*fixedLatency, s.containsTrueTime)
		s.requireInvariant(10*s.slotDuration, s.hasFullWindows)
	})
}

func TestStepDuringAVirtualMachinePauseConfirmsNeitherClock(t *testing.T) {
	for _, step := range []time.Duration{4 * time.Hour, -4 * time.Hour} {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.runFor(s.slotDuration)
			s.pauseVirtualMachine(time.Minute)
			s.wallError += step
			s.requireInvariant(20*s.slotDuration, s.isUnconfirmed)
			s.wallError -= step
			s.requireWithin(2*fixedLatency, s.isPlainInterval)
		})
	}
}

func TestKnownStepIsSeparatedFromASuspend(t *testing.T) {
	for _, duration := range []time.Duration{800 * time.Millisecond, time.Minute} {
		for _, step := range listLargeErrors() {
			runConfigurations(t, []int{1, 3}, func(s *simulation) {
				s.runFor(s.slotDuration)
				s.suspendHost(duration)
				s.wallError += step
				s.requireInvariant(4*s.slotDuration, s.containsTrueTime)
				s.requireInvariant(10*s.slotDuration, s.hasFullWindows)
			})
		}
	}
}

func TestManyStepsDuringAnOutageKeepTheLastConfirmedClock(t *testing.T) {
	runConfigurations(t, []int{1}, func(s *simulation) {
		s.runFor(s.slotDuration)
		s.upstreams[0].unreachable = true
		s.wallError -= time.Hour // The first step of the loop returns to the confirmed clock.
		s.readClock()
		for range 50 {
			s.wallError += time.Hour
			s.requireInvariant(time.Second, func() bool { return s.containsTrueTime() && s.isUnconfirmed() })
		}
		s.requireProblem("spans both clocks")
		s.upstreams[0].unreachable = false
		s.requireWithin(5*s.slotDuration, s.hasFullWindows)
	})
}

func TestSeriesOfSmallStepsIsRejected(t *testing.T) {
	for _, step := range []time.Duration{900 * time.Millisecond, -900 * time.Millisecond} {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.wallError = 0
			clear(s.upstreams)
			s.runFor(s.slotDuration)
			for range 8 {
				s.wallError += step
				s.runFor(time.Second)
			}
			s.requireInvariant(12*s.slotDuration, func() bool { return s.getError(s.reading.Latest) >= 0 })
			s.requireInvariant(20*s.slotDuration, s.hasFullWindows)
		})
	}
}

func TestSeriesOfShortSuspendsKeepsThePlainInterval(t *testing.T) {
	runConfigurations(t, []int{1, 3}, func(s *simulation) {
		s.runFor(s.slotDuration)
		for range 50 {
			s.suspendHost(900 * time.Millisecond)
			s.requireInvariant(s.slotDuration, s.isPlainInterval)
		}
	})
}

func TestSuspendTooShortToResolveContinuesOnTheWallClock(t *testing.T) {
	runWithEachSuspend(t, func(s *simulation, suspend func(time.Duration)) {
		s.runFor(s.slotDuration)
		suspend(1200 * time.Millisecond)
		s.requireInvariant(4*s.slotDuration+2*fixedLatency, s.containsTrueTime)
		s.requireInvariant(100*s.slotDuration, s.isPlainInterval)
	})
}

func TestTieIsBrokenAfterTheWallClockWasRejected(t *testing.T) {
	runWithEachSuspend(t, func(s *simulation, suspend func(time.Duration)) {
		s.runFor(s.slotDuration)
		suspend(1200 * time.Millisecond)
		s.runFor(time.Second)
		s.wallError -= 4 * time.Hour
		s.requireInvariant(4*s.slotDuration+2*fixedLatency, s.containsTrueTime)
		s.requireInvariant(20*s.slotDuration, s.hasFullWindows)
	})
}

func TestStepThatIsUndoneBeforeAnyAnswerIsResolved(t *testing.T) {
	for _, step := range listLargeErrors() {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.runFor(s.slotDuration)
			s.wallError += step
			s.runFor(fixedLatency / 2)
			s.wallError -= step
			s.requireInvariant(s.slotDuration+time.Second, s.containsTrueTime)
			s.requireInvariant(10*s.slotDuration, s.isPlainInterval)
		})
	}
}

func TestStepIsResolvedWithMostUpstreamsUnreachable(t *testing.T) {
	runConfigurations(t, []int{3}, func(s *simulation) {
		s.upstreams[0].unreachable, s.upstreams[1].unreachable = true, true
		s.runFor(s.slotDuration)
		s.wallError += time.Hour
		s.requireWithin(5200*time.Millisecond, s.hasFullWindows)
	})
}

func TestDriftOutOfBoundsIsDetectedAndRecovers(t *testing.T) {
	for _, rateError := range []float64{100e-6, -100e-6, 5000e-6, -5000e-6} {
		s := newSimulation(t, 1, 12*time.Second, 3)
		s.drawLatency = func() time.Duration { return fixedLatency }
		s.requireWithin(time.Second, s.isConfirmed)
		s.rateError = rateError
		timeToLeaveBounds := time.Duration(float64(2*maxDrift+2*fixedLatency) / rateError).Abs()
		s.requireWithin(timeToLeaveBounds+48*s.slotDuration, s.isUnconfirmed)
		s.rateError = -rateError
		s.requireWithin(24*time.Hour, func() bool { return s.wallError.Abs() < maxDrift })
		s.rateError = 0
		s.runFor(8 * s.slotDuration)
		s.requireInvariant(50*s.slotDuration, s.isPlainInterval)
	}
}

func TestWrongMinorityNeitherStopsNorMovesTheClock(t *testing.T) {
	for _, clockError := range listLargeErrors() {
		runConfigurations(t, []int{3}, func(s *simulation) {
			s.upstreams[0].clockError = clockError // This upstream answers first.
			s.requireWithin(fixedLatency+1, s.isConfirmed)
			s.requireInvariant(50*s.slotDuration, s.isPlainInterval)
			s.wallError += clockError
			s.requireInvariant(2*s.slotDuration, s.containsTrueTime)
			s.requireInvariant(50*s.slotDuration, s.hasFullWindows)
			s.upstreams[1].unreachable, s.upstreams[2].unreachable = true, true
			s.requireInvariant(50*s.slotDuration, s.hasFullWindows)
		})
	}
}

func TestFrozenUpstreamsNeitherStopNorMoveTheClock(t *testing.T) {
	for _, step := range []time.Duration{0, -5 * time.Second} {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.runFor(s.slotDuration)
			for index := range s.upstreams {
				s.upstreams[index].frozenAt = s.trueTime
			}
			s.requireInvariant(2*time.Second, s.isPlainInterval)
			s.wallError += step
			s.requireInvariant(50*s.slotDuration, func() bool { return s.containsTrueTime() && (step != 0 || s.isPlainInterval()) })
			for index := range s.upstreams {
				s.upstreams[index].frozenAt = 0
			}
			s.requireWithin(8*s.slotDuration, s.hasFullWindows)
			s.requireInvariant(50*s.slotDuration, s.hasFullWindows)
		})
	}
}

func TestUpstreamThatReportsItsHeadNeitherStopsNorMovesTheClock(t *testing.T) {
	runConfigurations(t, []int{1}, func(s *simulation) {
		// Before the first confirmation, blocks that are always 4 s late cannot be distinguished from a fast clock.
		s.upstreams[0].blockDelay = s.slotDuration / 8
		s.requireWithin(s.slotDuration, s.isConfirmed)
		s.upstreams[0].blockDelay = s.slotDuration / 3
		s.requireInvariant(10*s.slotDuration, s.isPlainInterval)
		for range 100 {
			s.upstreams[0].blockDelay = 1 + time.Duration(s.random.ExpFloat64()*float64(s.slotDuration)/2)
			s.requireInvariant(s.slotDuration, s.isPlainInterval)
		}
		s.upstreams[0].blockDelay = s.slotDuration / 6
		s.wallError -= 5 * time.Second
		s.requireInvariant(8*s.slotDuration, s.containsTrueTime)
		s.requireInvariant(20*s.slotDuration, s.hasFullWindows)
	})
}

func TestSettledClockRequestsFewChecks(t *testing.T) {
	runConfigurations(t, []int{1}, func(s *simulation) {
		const slotCount, initialCheckCount = 320, 8 + 2*3
		s.runFor(slotCount * s.slotDuration)
		if limit := slotCount/4 + 2*slotCount/32 + initialCheckCount; s.checkCount > limit {
			s.t.Fatalf("%d checks in %d slots, expected at most %d", s.checkCount, slotCount, limit)
		}
	})
}

// reportSlot answers a check of upstream at once, with the slot that begins at slotStart.
func (s *simulation) reportSlot(upstream int, slotStart time.Time) {
	s.estimator.AddSlotCheck(clock.SlotCheck{
		Upstream: upstream, SentAt: s.monotonic, ReceivedAt: s.monotonic,
		SlotStart: slotStart, SlotEnd: slotStart.Add(s.slotDuration), SlotDuration: s.slotDuration,
	})
}

func TestExtremeSlotDoesNotConfirmTheClock(t *testing.T) {
	for _, slotStart := range []time.Time{time.Unix(1<<50, 0), time.Unix(-1<<50, 0)} {
		for phase := time.Duration(0); phase < 12*time.Second; phase += 250 * time.Millisecond {
			s := newSimulationAtPhase(t, phase, 0, 0)
			s.readClock()
			s.reportSlot(0, slotStart)
			s.requireInvariant(0, s.isUnconfirmed)
			s.requireWithin(s.slotDuration+2*time.Second, s.isPlainInterval)
		}
	}
}

func TestTwoSuspendsWithARejectedWallClockKeepTheCorrectClock(t *testing.T) {
	runWithEachSuspend(t, func(s *simulation, suspend func(time.Duration)) {
		s.runFor(s.slotDuration)
		s.wallError -= 4 * time.Hour
		s.runFor(s.slotDuration)
		for _, duration := range []time.Duration{1200 * time.Millisecond, 3 * time.Second} {
			suspend(duration)
			s.requireInvariant(4*fixedLatency, s.containsTrueTime)
		}
	})
}

func TestKnownSuspendIsNotACorrectionOfASlowWallClock(t *testing.T) {
	for _, duration := range []time.Duration{4250 * time.Millisecond, 5 * time.Second, 5750 * time.Millisecond} {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.runFor(s.slotDuration)
			s.wallError -= 5 * time.Second
			s.runFor(4 * s.slotDuration)
			s.suspendHost(duration)
			s.requireInvariant(5*s.slotDuration, s.containsTrueTime)
			s.requireInvariant(10*s.slotDuration, s.hasFullWindows)
		})
	}
}

func TestTieBreakPrefersAKnownSuspendToAnAssumedPause(t *testing.T) {
	for _, duration := range []time.Duration{3450 * time.Millisecond, 3900 * time.Millisecond, 6100 * time.Millisecond} {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.runFor(s.slotDuration)
			s.suspendHost(duration)
			s.wallError += 5 * time.Second
			s.requireInvariant(5*s.slotDuration, s.containsTrueTime)
			s.requireInvariant(10*s.slotDuration, s.hasFullWindows)
		})
	}
}

func TestStepBetweenTwoUnresolvedSuspendsKeepsTheCorrectClock(t *testing.T) {
	runConfigurations(t, []int{1, 3}, func(s *simulation) {
		s.runFor(s.slotDuration)
		s.suspendHost(2 * time.Second)
		s.requireInvariant(time.Millisecond, s.containsTrueTime)
		s.wallError += 4 * time.Hour
		s.requireInvariant(time.Millisecond, s.containsTrueTime)
		s.suspendHost(5600 * time.Millisecond)
		s.requireInvariant(10*s.slotDuration, s.containsTrueTime)
	})
}

func TestSmallStepOfARejectedWallClockIsIgnored(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Second, time.Hour} {
		s := newSimulationAtPhase(t, time.Second, 0, 0)
		for _, s.wallError = range []time.Duration{0, step, step - 900*time.Millisecond, step, step + 900*time.Millisecond} {
			s.requireInvariant(3*s.slotDuration, s.containsTrueTime)
		}
	}
}

func TestUnresolvedStepMakesNoDutyDueEarly(t *testing.T) {
	for _, initialError := range []time.Duration{0, 5 * time.Second} {
		s := newSimulationAtPhase(t, time.Second, initialError, 1)
		s.requireWithin(time.Second, s.isConfirmed)
		s.upstreams[0].unreachable = true
		s.wallError -= 5 * time.Second
		s.requireInvariant(time.Minute, func() bool {
			return s.reading.Ambiguous && s.containsTrueTime() && s.reading.Estimate.Sub(s.reading.Earliest) <= maxDrift
		})
	}
}

func TestRetainedClockWidensByItsRateErrorAcrossRestarts(t *testing.T) {
	for _, sign := range []time.Duration{-1, 1} {
		s := newSimulationAtPhase(t, time.Second, sign*maxDrift, 0)
		s.runFor(s.slotDuration)
		s.wallError, s.rateError = s.wallError+4*time.Hour, float64(sign)*100e-6
		for range 5 {
			s.requireInvariant(3*s.slotDuration, s.isCorrectOrUnconfirmed)
			s.requireInvariant(5*time.Minute, s.hasFullWindows)
			s.restartAfter(5 * time.Minute)
		}
		s.wallError = 0
		s.requireWithin(3*s.slotDuration, s.isPlainInterval)
	}
}

func TestRetainedClockThatSpansASlotIsUnconfirmed(t *testing.T) {
	s := newSimulationAtPhase(t, time.Second, 0, 0)
	s.runFor(s.slotDuration)
	s.wallError = 4 * time.Hour
	s.runFor(7 * time.Hour)
	s.requireInvariant(s.slotDuration, s.hasFullWindows)
	s.requireWithin(time.Hour, s.isUnconfirmed)
	s.requireProblem("until the wall clock is corrected")
	s.wallError = 0
	s.requireWithin(0, s.isPlainInterval)
}
