package clock_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

const (
	maxDrift = 500 * time.Millisecond
	// genesisUnixSeconds is the origin of simulation.trueTime.
	genesisUnixSeconds = 1_800_000_000
)

type failureReporter interface {
	Helper()
	Fatalf(format string, args ...any)
}

type simulatedUpstream struct {
	clockError  time.Duration
	unreachable bool
	// frozenAt is the true time that the upstream keeps reporting, or 0.
	frozenAt time.Duration
	// blockDelay, if not 0, makes the upstream report its head, which is this far behind its clock.
	blockDelay time.Duration
	lastSentAt time.Duration
}

type simulatedSource struct {
	clockError, requestDelay, responseDelay, meanJitter time.Duration
	unreachable                                         bool
	nextPollAt                                          time.Duration
}

// delivery is a response in flight.
type delivery struct {
	monotonic time.Duration
	apply     func()
}

// simulation drives an Estimator as the state machine and the pollers do, in virtual time.
type simulation struct {
	t            failureReporter
	random       *rand.Rand
	estimator    *clock.Estimator
	slotDuration time.Duration
	drawLatency  func() time.Duration
	upstreams    []simulatedUpstream
	sources      []simulatedSource
	// sendsDates is true if the upstreams' responses have a Date header. dateError is its offset from their clocks.
	sendsDates bool
	dateError  time.Duration
	// smoothError is the part of wallError that is not a step.
	smoothError time.Duration
	// wallCorrectAt is the true time of the last reading at which the wall clock was within maxDrift.
	wallCorrectAt time.Duration
	// trueTime counts from genesis. wallError is the wall clock minus true time.
	trueTime, monotonic, wallError time.Duration
	rateError                      float64
	deliveries                     []delivery
	checkCount                     int
	reading                        clock.Reading
	onMeasurement                  func(clock.Measurement)
}

// newSimulation returns a simulation with correct clocks and an upstream latency of median 150 ms and p99 3 s.
func newSimulation(t failureReporter, seed uint64, slotDuration time.Duration, upstreamCount int, sources ...simulatedSource) *simulation {
	config := clock.Config{MaxDrift: maxDrift, UpstreamCount: upstreamCount}
	for index := range sources {
		config.SourceNames = append(config.SourceNames, fmt.Sprint("source", index))
	}
	random := rand.New(rand.NewPCG(seed, 0))
	return &simulation{
		t: t, random: random, estimator: clock.NewEstimator(config), slotDuration: slotDuration,
		drawLatency:   func() time.Duration { return time.Duration(150e6 * math.Exp(1.288*random.NormFloat64())) },
		upstreams:     make([]simulatedUpstream, upstreamCount),
		sources:       slices.Clone(sources),
		trueTime:      1000*time.Hour + time.Duration(random.Int64N(int64(slotDuration))),
		monotonic:     1,
		onMeasurement: func(clock.Measurement) {},
	}
}

func convertToTime(sinceGenesis time.Duration) time.Time {
	return time.Unix(genesisUnixSeconds, 0).Add(sinceGenesis)
}

func (s *simulation) drawClockError() time.Duration {
	return time.Duration(s.random.Int64N(int64(2*maxDrift+1))) - maxDrift
}

// randomizeClocks gives the node and each upstream an error within maxDrift.
func (s *simulation) randomizeClocks() {
	s.wallError = s.drawClockError()
	for index := range s.upstreams {
		s.upstreams[index].clockError = s.drawClockError()
	}
}

// suspendHost advances true time and the wall clock, but not the monotonic clock.
func (s *simulation) suspendHost(duration time.Duration) { s.trueTime += duration }

// pauseVirtualMachine is a suspend that the boot clock does not record, followed by a step of the wall clock.
func (s *simulation) pauseVirtualMachine(duration time.Duration) {
	s.trueTime, s.smoothError = s.trueTime+duration, s.smoothError-duration
}

func (s *simulation) readClock() clock.Reading {
	if s.wallError.Abs() <= maxDrift {
		s.wallCorrectAt = s.trueTime
	}
	sample := clock.Sample{Wall: convertToTime(s.trueTime + s.wallError), Monotonic: s.monotonic, StepTotal: s.wallError - s.smoothError}
	s.reading = s.estimator.Read(sample)
	return s.reading
}

// runUntil evaluates condition after each reading and returns the time until it held, or false after timeout.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) (time.Duration, bool) {
	start := s.monotonic
	for {
		s.readClock()
		if met := condition(); met || s.monotonic-start >= timeout {
			return s.monotonic - start, met
		}
		s.sendRequests()
		nextEventAt := min(s.monotonic+s.slotDuration/2, start+timeout)
		for _, source := range s.sources {
			nextEventAt = min(nextEventAt, source.nextPollAt)
		}
		if checkAt, _ := s.estimator.GetNextCheckTime(); checkAt > s.monotonic {
			nextEventAt = min(nextEventAt, checkAt)
		}
		if len(s.deliveries) > 0 {
			if first := s.deliveries[0]; first.monotonic <= s.monotonic {
				s.deliveries = s.deliveries[1:]
				first.apply()
				continue
			}
			nextEventAt = min(nextEventAt, s.deliveries[0].monotonic)
		}
		s.advanceClocks(nextEventAt - s.monotonic)
	}
}

func (s *simulation) advanceClocks(increment time.Duration) {
	drift := time.Duration(float64(increment) * s.rateError)
	s.monotonic, s.trueTime, s.wallError = s.monotonic+increment, s.trueTime+increment-drift, s.wallError+drift
	s.smoothError += drift
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulation) requireWithin(timeout time.Duration, condition func() bool) {
	s.t.Helper()
	if _, met := s.runUntil(timeout, condition); !met {
		s.t.Fatalf("condition not met within %s: %s", timeout, s.describeState())
	}
}

func (s *simulation) requireInvariant(duration time.Duration, invariant func() bool) {
	s.t.Helper()
	if elapsed, violated := s.runUntil(duration, func() bool { return !invariant() }); violated {
		s.t.Fatalf("invariant violated after %s: %s", elapsed, s.describeState())
	}
}

func (s *simulation) describeState() string {
	return fmt.Sprintf("relative to true time wall=%s earliest=%s estimate=%s latest=%s confirmed=%t problem=%q",
		s.wallError, s.getError(s.reading.Earliest), s.getError(s.reading.Estimate), s.getError(s.reading.Latest),
		s.reading.Confirmed, s.estimator.GetStatus().Problem)
}

func (s *simulation) getError(instant time.Time) time.Duration {
	return instant.Sub(convertToTime(s.trueTime))
}

func (s *simulation) containsTrueTime() bool {
	reading := s.reading
	ordered := !reading.Estimate.Before(reading.Earliest) && !reading.Estimate.After(reading.Latest)
	return ordered && s.getError(reading.Earliest) <= 0 && s.getError(reading.Latest) >= 0
}

func (s *simulation) isConfirmed() bool { return s.reading.Confirmed }

func (s *simulation) isUnconfirmed() bool { return !s.reading.Confirmed }

// hasFullWindows reports whether the reading is correct and leaves each duty the window of a plain interval, less
// 200 ppm at each end for the time since the wall clock was correct.
func (s *simulation) hasFullWindows() bool {
	reading, rateMargin := s.reading, time.Duration(float64(s.trueTime-s.wallCorrectAt)*200e-6*(1+2*math.Abs(s.rateError)))
	return reading.Confirmed && s.containsTrueTime() &&
		reading.Estimate.Sub(reading.Earliest) <= maxDrift && reading.Latest.Sub(reading.Estimate) <= maxDrift+2*rateMargin
}

func (s *simulation) isPlainInterval() bool {
	reading := s.reading
	return reading.Confirmed && reading.Estimate.Equal(reading.Wall) &&
		reading.Earliest.Equal(reading.Wall.Add(-maxDrift)) && reading.Latest.Equal(reading.Wall.Add(maxDrift))
}

func (s *simulation) scheduleDelivery(delay time.Duration, apply func()) {
	s.deliveries = append(s.deliveries, delivery{s.monotonic + delay, apply})
	slices.SortStableFunc(s.deliveries, func(a, b delivery) int { return cmp.Compare(a.monotonic, b.monotonic) })
}

func (s *simulation) sendRequests() {
	checkAt, requested := s.estimator.GetNextCheckTime()
	for index, upstream := range s.upstreams {
		if requested && upstream.lastSentAt < checkAt && checkAt <= s.monotonic || s.monotonic-upstream.lastSentAt >= 4*s.slotDuration {
			s.sendCheck(index)
		}
	}
	for index, source := range s.sources {
		if source.nextPollAt <= s.monotonic {
			s.pollSource(index)
		}
	}
}

func (s *simulation) sendCheck(index int) {
	upstream := &s.upstreams[index]
	upstream.lastSentAt = s.monotonic
	s.checkCount++
	if upstream.unreachable {
		return
	}
	latency := s.drawLatency()
	readAt := cmp.Or(upstream.frozenAt, s.trueTime+time.Duration(s.random.Float64()*float64(latency)))
	slotStart := max(0, readAt+upstream.clockError-upstream.blockDelay).Truncate(s.slotDuration)
	check := clock.SlotCheck{
		Upstream: index, SentAt: s.monotonic, ReceivedAt: s.monotonic + latency, HeadOnly: upstream.blockDelay > 0,
		SlotEnd: convertToTime(slotStart + s.slotDuration), SlotDuration: s.slotDuration,
	}
	if s.sendsDates {
		check.Date = convertToTime(readAt + upstream.clockError + s.dateError).Truncate(time.Second)
	}
	if slotStart > 0 {
		check.SlotStart = convertToTime(slotStart)
	}
	s.scheduleDelivery(latency, func() { s.estimator.AddSlotCheck(check) })
}

func (s *simulation) pollSource(index int) {
	source := &s.sources[index]
	source.nextPollAt = s.monotonic + min(max(clock.ComputePollInterval(s.monotonic), 4*time.Second), 64*time.Second)
	drawJitter := func() time.Duration { return time.Duration(s.random.ExpFloat64() * float64(source.meanJitter)) }
	requestDelay, responseDelay := source.requestDelay+drawJitter(), source.responseDelay+drawJitter()
	serverTime, roundTrip := convertToTime(s.trueTime+requestDelay+source.clockError), requestDelay+responseDelay
	measurement := clock.Measurement{
		Source: index, Sample: s.reading.Sample, Earliest: serverTime.Add(-roundTrip), Latest: serverTime, Duration: roundTrip,
	}
	if source.unreachable {
		measurement = clock.Measurement{Source: index, Err: errors.New("timeout")}
	}
	s.scheduleDelivery(roundTrip, func() {
		s.estimator.AddMeasurement(measurement)
		s.onMeasurement(measurement)
	})
}

// newLocalSources returns one source on the local network for each of clockErrors.
func newLocalSources(clockErrors ...time.Duration) (sources []simulatedSource) {
	const delay = 100 * time.Microsecond
	for _, clockError := range clockErrors {
		sources = append(sources, simulatedSource{clockError: clockError, requestDelay: delay, responseDelay: delay, meanJitter: delay})
	}
	return sources
}
