package clock_test

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/internal/clock"
)

func drawDuration(t *rapid.T, label string, lower, upper time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(lower.Milliseconds(), upper.Milliseconds()).Draw(t, label)) * time.Millisecond
}

// drawFixture returns a process with an accepted clock and at least minSourceCount NTP sources.
func drawFixture(t *rapid.T, minSourceCount int) *fixture {
	var names []string
	for index := range rapid.IntRange(minSourceCount, 7).Draw(t, "sourceCount") {
		names = append(names, fmt.Sprintf("ntp://source-%d", index))
	}
	slotDuration := rapid.SampledFrom([]time.Duration{2 * time.Second, mainnetSlot}).Draw(t, "slotDuration")
	return newAcceptedFixture(t, slotDuration, rapid.IntRange(1, 4).Draw(t, "upstreamCount"), 0, names...)
}

func (f *fixture) setWallError(wallError time.Duration) {
	f.stepWall(f.trueTime.Add(wallError).Sub(f.sample.Wall))
}

// pollSource measures one source over an asymmetric path. A source of a fixed minority has any error.
func (f *fixture) pollSource(t *rapid.T) {
	const day = 24 * time.Hour
	source, sample := rapid.IntRange(0, len(f.config.SourceNames)-1).Draw(t, "source"), f.sample
	requestDelay := 10*time.Microsecond + drawDuration(t, "requestDelay", 0, 100*time.Millisecond)
	roundTrip := requestDelay + 10*time.Microsecond + drawDuration(t, "responseDelay", 0, 100*time.Millisecond)
	sourceTime := f.trueTime.Add(requestDelay)
	if source < (len(f.config.SourceNames)-1)/2 {
		sourceTime = sourceTime.Add(drawDuration(t, "sourceError", -day, day))
	}
	f.advance(roundTrip)
	f.read()
	f.AddMeasurement(clock.Measurement{
		Source: source, Sample: sample, Earliest: sourceTime.Add(-roundTrip), Latest: sourceTime, Duration: roundTrip,
	})
	f.read()
}

func TestIntervalContainsTrueTimeWhileAMajorityOfSourcesIsCorrect(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFixture(t, 1)
		meanRatePPM := rapid.IntRange(-100, 100).Draw(t, "meanRatePPM")
		t.Repeat(map[string]func(*rapid.T){
			"run": func(t *rapid.T) {
				// The slew cancels the rate on the wall clock, which therefore stays within maxDrift.
				f.rate = float64(meanRatePPM+rapid.IntRange(-7, 7).Draw(t, "wanderPPM")) * 1e-6
				f.slew = -f.rate
				f.run(drawDuration(t, "duration", 0, 3*time.Minute), f.assertContainsTrueTime)
			},
			"poll": f.pollSource,
			"step": func(t *rapid.T) { f.setWallError(drawDuration(t, "wallError", -maxDrift, maxDrift)) },
			"":     func(*rapid.T) { f.assertContainsTrueTime() },
		})
	})
}

func TestIntervalContainsTrueTimeAcrossSuspends(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFixture(t, 0)
		for range rapid.IntRange(1, 20).Draw(t, "suspendCount") {
			f.measure()
			monotonic := f.sample.Monotonic
			f.advance(drawDuration(t, "suspendDuration", 0, time.Hour))
			f.sample.Monotonic = monotonic
			f.setWallError(drawDuration(t, "wallError", -maxDrift, maxDrift))
			f.run(drawDuration(t, "runDuration", 0, time.Minute), f.assertContainsTrueTime)
		}
	})
}

func TestIntervalContainsTrueTimeAcrossLargeSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFixture(t, 0)
		checkInterval := func() {
			if r := f.reading; r.Earliest.After(f.trueTime) || r.Latest.Before(f.trueTime) {
				t.Fatalf("interval [%s, %s] around true time", r.Earliest.Sub(f.trueTime), r.Latest.Sub(f.trueTime))
			}
		}
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			f.setWallError(5 * time.Second * time.Duration(rapid.IntRange(-3000, 3000).Draw(t, "errorMultiple")))
			f.run(drawDuration(t, "probeDelay", 0, 3*time.Second), checkInterval)
			for upstream := range f.config.UpstreamCount {
				f.probe(upstream, 0, 0)
			}
			check := f.assertExcludesNoTrueTime
			if f.sample.Wall.Equal(f.trueTime) {
				check = f.assertContainsTrueTime
			}
			f.run(drawDuration(t, "runDuration", 0, time.Minute), checkInterval, check)
		}
	})
}
