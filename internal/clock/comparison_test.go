package clock_test

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

// errorBounds are the ends of an interval minus true time.
type errorBounds struct{ lower, upper time.Duration }

// alternative is an estimator that lost the comparison in journal/time-sources.md. It widens each source's last
// measurement by rateBound times its age, and combines the sorted lower and upper ends.
type alternative struct {
	name      string
	rateBound float64
	combine   func(lowers, uppers []time.Duration) errorBounds
}

func combineByMean(lowers, uppers []time.Duration) (sum errorBounds) {
	for index := range lowers {
		sum.lower += lowers[index] / time.Duration(len(lowers))
		sum.upper += uppers[index] / time.Duration(len(lowers))
	}
	return sum
}

func combineByMedianPoint(lowers, uppers []time.Duration) errorBounds {
	first, second := (len(lowers)-1)/2, len(lowers)/2
	median := (lowers[first] + uppers[first] + lowers[second] + uppers[second]) / 4
	return errorBounds{median, median}
}

func combineByMajority(lowers, uppers []time.Duration) errorBounds {
	var agreed []time.Duration
	for _, point := range slices.Concat(lowers, uppers) {
		openedCount, _ := slices.BinarySearch(lowers, point+1)
		closedCount, _ := slices.BinarySearch(uppers, point)
		if 2*(openedCount-closedCount) > len(lowers) {
			agreed = append(agreed, point)
		}
	}
	if len(agreed) == 0 {
		return errorBounds{-maxDrift, maxDrift}
	}
	return errorBounds{slices.Min(agreed), slices.Max(agreed)}
}

func (a alternative) computeBounds(s *simulation, measurements []clock.Measurement) errorBounds {
	var lowers, uppers []time.Duration
	for _, measurement := range measurements {
		age := s.monotonic - measurement.Sample.Monotonic
		margin := time.Duration(float64(age) * a.rateBound)
		lowers, uppers = append(lowers, s.getError(measurement.Earliest)+age-margin), append(uppers, s.getError(measurement.Latest)+age+margin)
	}
	slices.Sort(lowers)
	slices.Sort(uppers)
	return a.combine(lowers, uppers)
}

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for unit, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percent/100].Seconds()*1000, unit)
	}
	b.ReportMetric(0, "ns/op")
}

// measureEstimator reports how long after slot start a proposal is due and how often the interval excludes true
// time, over 40 operators for one hour each, with three correct sources and one that is 400 ms wrong.
func measureEstimator(b *testing.B, source simulatedSource, computeBounds func(*simulation, []clock.Measurement) errorBounds) {
	var proposalLags []time.Duration
	var earlyCount, exclusionCount float64
	for seed := range uint64(40) {
		s := newSimulation(b, seed, 12*time.Second, 1, source, source, source, source)
		s.sources[3].clockError, s.rateError = 400*time.Millisecond, (2*s.random.Float64()-1)*100e-6
		measurements := make([]clock.Measurement, len(s.sources))
		s.onMeasurement = func(measurement clock.Measurement) { measurements[measurement.Source] = measurement }
		for range 3600 {
			s.runFor(time.Second)
			bounds := computeBounds(s, measurements)
			proposalLags = append(proposalLags, bounds.lower.Abs())
			if bounds.lower > 0 {
				earlyCount++
			}
			if bounds.lower > 0 || bounds.upper < 0 {
				exclusionCount++
			}
		}
	}
	reportPercentiles(b, proposalLags)
	b.ReportMetric(100*earlyCount/float64(len(proposalLags)), "early-%")
	b.ReportMetric(100*exclusionCount/float64(len(proposalLags)), "excluded-%")
}

func BenchmarkEstimators(b *testing.B) {
	for network, source := range map[string]simulatedSource{
		"local":      newLocalSources(0)[0],
		"internet":   {requestDelay: 10 * time.Millisecond, responseDelay: 10 * time.Millisecond, meanJitter: 5 * time.Millisecond},
		"asymmetric": {responseDelay: 40 * time.Millisecond, meanJitter: 100 * time.Microsecond},
	} {
		for _, estimator := range []alternative{
			{"mean", 200e-6, combineByMean},
			{"median-point", 0, combineByMedianPoint},
			{"majority-15ppm", 15e-6, combineByMajority},
			{"majority-200ppm", 200e-6, combineByMajority},
		} {
			b.Run(network+"/"+estimator.name, func(b *testing.B) { measureEstimator(b, source, estimator.computeBounds) })
		}
		b.Run(network+"/shipped", func(b *testing.B) {
			measureEstimator(b, source, func(s *simulation, _ []clock.Measurement) errorBounds {
				return errorBounds{s.getError(s.reading.Earliest), s.getError(s.reading.Latest)}
			})
		})
	}
}

// BenchmarkSlotChecks reports the virtual time until a wrong clock at start is rejected and until a step is
// resolved, over 1,000 seeds with three upstreams.
func BenchmarkSlotChecks(b *testing.B) {
	for _, slotDuration := range []time.Duration{2 * time.Second, 12 * time.Second} {
		measure := func(name string, getDuration func(*simulation) time.Duration) {
			b.Run("slot="+slotDuration.String()+"/"+name, func(b *testing.B) {
				var durations []time.Duration
				for seed := range uint64(1000) {
					s := newSimulation(b, seed, slotDuration, 3)
					s.randomizeClocks()
					durations = append(durations, getDuration(s))
				}
				reportPercentiles(b, durations)
			})
		}
		for name, blockDelay := range map[string]time.Duration{"reboot=0s": 0, "reboot=0s,head-only": slotDuration / 6} {
			measure(name, func(s *simulation) time.Duration {
				for index := range s.upstreams {
					s.upstreams[index].blockDelay = blockDelay
				}
				s.setHistory(clock.History{IsLost: true})
				elapsed, _ := s.runUntil(40*slotDuration, s.isConfirmed)
				return elapsed
			})
		}
		measure("restart,head-only", func(s *simulation) time.Duration {
			s.runFor(3 * slotDuration)
			s.restartAfter(0)
			for index := range s.upstreams {
				s.upstreams[index].blockDelay = slotDuration / 2
			}
			elapsed, _ := s.runUntil(40*slotDuration, s.isConfirmed)
			return elapsed
		})
		measure("absurd-slot", func(s *simulation) time.Duration {
			s.readClock()
			for index := range s.upstreams {
				s.reportSlot(index, time.Unix(1<<50, 0))
			}
			elapsed, _ := s.runUntil(40*slotDuration, s.isConfirmed)
			return elapsed
		})
		for _, clockError := range listLargeErrors() {
			for _, name := range []string{"start=", "start-with-dates=", "reboot="} {
				measure(name+clockError.String(), func(s *simulation) (lastConfirmedAt time.Duration) {
					s.setHistory(clock.History{IsLost: name == "reboot="})
					s.wallError, s.sendsDates = clockError, name == "start-with-dates="
					s.runUntil(40*slotDuration, func() bool {
						if s.isConfirmed() {
							lastConfirmedAt = s.monotonic
						}
						return false
					})
					return lastConfirmedAt
				})
			}
			measure("step="+clockError.String(), func(s *simulation) time.Duration {
				s.runFor(10 * slotDuration)
				s.wallError += clockError
				elapsed, _ := s.runUntil(40*slotDuration, s.hasFullWindows)
				return elapsed
			})
		}
	}
}
