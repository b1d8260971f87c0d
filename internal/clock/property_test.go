package clock_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func drawDuration(t *rapid.T, label string, lower, upper time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(lower.Milliseconds(), upper.Milliseconds()).Draw(t, label)) * time.Millisecond
}

// drawSimulation returns a simulation whose sources are all correct.
func drawSimulation(t *rapid.T, minSourceCount int) *simulation {
	sources := make([]simulatedSource, rapid.IntRange(minSourceCount, 7).Draw(t, "sourceCount"))
	for index := range sources {
		sources[index] = simulatedSource{
			requestDelay:  10*time.Microsecond + drawDuration(t, "requestDelay", 0, 100*time.Millisecond),
			responseDelay: 10*time.Microsecond + drawDuration(t, "responseDelay", 0, 100*time.Millisecond),
			meanJitter:    drawDuration(t, "meanJitter", 0, 20*time.Millisecond),
		}
	}
	slotDuration := rapid.SampledFrom([]time.Duration{2 * time.Second, 12 * time.Second}).Draw(t, "slotDuration")
	s := newSimulation(t, rapid.Uint64().Draw(t, "seed"), slotDuration, rapid.IntRange(1, 4).Draw(t, "upstreamCount"), sources...)
	s.randomizeClocks()
	return s
}

// changeSource makes any source unreachable or reachable, and gives a member of a fixed minority any error.
func (s *simulation) changeSource(t *rapid.T) {
	index := rapid.IntRange(0, len(s.sources)-1).Draw(t, "source")
	s.sources[index].unreachable = rapid.Bool().Draw(t, "unreachable")
	if index < (len(s.sources)-1)/2 {
		s.sources[index].clockError = drawDuration(t, "sourceError", -day, day)
	}
}

func TestIntervalContainsTrueTimeWhileAMajorityOfSourcesIsCorrect(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxRunDuration, driftMargin = 3 * time.Minute, 20 * time.Millisecond
		s := drawSimulation(t, 1)
		meanRatePPM := rapid.IntRange(-100, 100).Draw(t, "meanRatePPM")
		prepareRun := func(t *rapid.T) {
			s.rateError = float64(meanRatePPM+rapid.IntRange(-7, 7).Draw(t, "wanderPPM")) * 1e-6
			if s.wallError.Abs() > maxDrift-driftMargin {
				s.readClock()
				s.wallError /= 2
			}
		}
		prepareRun(t)
		s.requireWithin(maxRunDuration, s.isConfirmed)
		t.Repeat(map[string]func(*rapid.T){
			"run": func(t *rapid.T) {
				prepareRun(t)
				s.requireInvariant(maxRunDuration-drawDuration(t, "durationReduction", 0, maxRunDuration), s.hasFullWindows)
			},
			"poll":         func(t *rapid.T) { s.pollSource(rapid.IntRange(0, len(s.sources)-1).Draw(t, "source")) },
			"step":         func(t *rapid.T) { s.wallError = drawDuration(t, "wallError", -maxDrift, maxDrift) },
			"changeSource": s.changeSource,
			"":             func(*rapid.T) { s.requireInvariant(0, s.hasFullWindows) },
		})
	})
}

func TestIntervalContainsTrueTimeAcrossSuspends(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawSimulation(t, 0)
		s.requireWithin(time.Hour, s.isConfirmed)
		for range rapid.IntRange(1, 20).Draw(t, "suspendCount") {
			s.sendRequests()
			s.suspendHost(drawDuration(t, "suspendDuration", 0, time.Hour))
			s.wallError = drawDuration(t, "wallError", -maxDrift, maxDrift)
			s.requireInvariant(drawDuration(t, "runDuration", 0, time.Minute), s.containsTrueTime)
		}
		s.requireInvariant(32*s.slotDuration, s.containsTrueTime)
		s.requireInvariant(32*s.slotDuration, func() bool { return s.containsTrueTime() && s.isConfirmed() })
	})
}

func TestIntervalContainsTrueTimeAcrossLargeSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawSimulation(t, 0)
		s.requireWithin(time.Hour, s.isConfirmed)
		initialError := s.wallError
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			s.wallError = initialError + 5*time.Second*time.Duration(rapid.IntRange(-3000, 3000).Draw(t, "errorMultiple"))
			s.requireInvariant(drawDuration(t, "runDuration", 0, time.Minute), s.containsTrueTime)
		}
		s.requireInvariant(16*s.slotDuration, s.containsTrueTime)
		s.requireInvariant(32*s.slotDuration, s.hasFullWindows)
	})
}
