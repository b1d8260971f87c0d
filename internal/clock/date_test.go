package clock_test

import (
	"testing"
	"time"
)

func TestDateKeepsAWrongRecordedClockUnconfirmed(t *testing.T) {
	for _, wallError := range listLargeErrors() {
		for _, startsBeforeGenesis := range []bool{false, true} {
			runConfigurations(t, []int{1, 3}, func(s *simulation) {
				s.sendsDates, s.wallError = true, wallError
				if startsBeforeGenesis {
					s.trueTime = -2 * s.slotDuration
				}
				s.requireInvariant(20*s.slotDuration, s.isUnconfirmed)
				s.wallError = 0
				s.requireWithin(3*fixedLatency, s.isPlainInterval)
			})
		}
	}
}

func TestDateDelaysNoClockAtTheDriftBounds(t *testing.T) {
	for _, wallError := range []time.Duration{-maxDrift, maxDrift} {
		for phase := time.Duration(0); phase < 12*time.Second; phase += 10 * time.Millisecond {
			s := newSimulationAtPhase(t, phase, wallError, 0)
			s.sendsDates, s.upstreams[0].clockError = true, -wallError
			s.requireWithin(fixedLatency+1, s.isPlainInterval)
		}
	}
}

func TestWrongDateDelaysACorrectClockUntilASlotBoundary(t *testing.T) {
	for _, dateError := range listLargeErrors() {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.sendsDates, s.dateError = true, dateError
			s.requireWithin(s.slotDuration+time.Second, s.isPlainInterval)
			s.requireInvariant(40*s.slotDuration, s.isPlainInterval)
		})
	}
}

func TestDateConfirmsACorrectClockThroughAnOutageFromBeforeGenesis(t *testing.T) {
	for _, hasOutage := range []bool{false, true} {
		runConfigurations(t, []int{1}, func(s *simulation) {
			s.sendsDates, s.trueTime = true, -5*s.slotDuration
			s.runFor(fixedLatency + 1)
			s.upstreams[0].unreachable = hasOutage
			s.requireInvariant(40*s.slotDuration, s.isPlainInterval)
		})
	}
}

func TestDateThatSharesAFastClocksErrorIsOverruledInSlotOne(t *testing.T) {
	runConfigurations(t, []int{1, 3}, func(s *simulation) {
		s.sendsDates, s.trueTime, s.wallError, s.dateError = true, -time.Hour-5*s.slotDuration, time.Hour, time.Hour
		s.runFor(6*s.slotDuration + 2*maxDrift + 2*fixedLatency)
		s.requireInvariant(40*s.slotDuration, s.isUnconfirmed)
	})
}

func TestStepInSlotZeroContinuesOnThePreviousClock(t *testing.T) {
	for _, step := range listLargeErrors() {
		runConfigurations(t, []int{1, 3}, func(s *simulation) {
			s.sendsDates, s.trueTime = true, -s.slotDuration
			s.runFor(s.slotDuration * 3 / 2)
			s.wallError += step
			s.requireInvariant(2*s.slotDuration, s.containsTrueTime)
			s.requireInvariant(20*s.slotDuration, s.hasFullWindows)
		})
	}
}
