package clock_test

import (
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

const (
	maxDrift = 500 * time.Millisecond
	// startSlot is half over when a test starts.
	startSlot     duty.Slot = 10_000
	answerTimeout           = 3 * time.Second
	voteDuration            = 6 * time.Second
	latency                 = 20 * time.Millisecond
)

// reporter is the part of testing.T that rapid.T has too.
type reporter interface {
	Helper()
	Fatal(arguments ...any)
	Fatalf(format string, arguments ...any)
}

// fixture is one process on a simulated host. It checks the invariant at each reading.
type fixture struct {
	*clock.Estimator
	t       reporter
	config  clock.Config
	spec    duty.ChainSpec
	reading clock.Reading

	trueTime time.Time
	sample   clock.Sample
	// rate is the oscillator's error, and slew that of all clocks but the counter.
	rate, slew float64
}

// newFixture starts the first process after a reboot, with an empty store.
func newFixture(
	t reporter, slotDuration time.Duration, upstreamCount int, wallError time.Duration, sourceNames ...string,
) *fixture {
	f := &fixture{
		t: t, config: clock.Config{
			MaxDrift: min(maxDrift, slotDuration/4), UpstreamCount: upstreamCount, SourceNames: sourceNames,
		},
	}
	f.spec = duty.ChainSpec{
		GenesisTime: time.Unix(1_600_000_000, 0), SlotDuration: slotDuration, SlotsPerEpoch: 32,
		GloasForkEpoch: duty.FarFutureEpoch,
	}
	f.spec.Offsets[duty.Aggregator], f.spec.Offsets[duty.PayloadAttester] = slotDuration*2/3, slotDuration*3/4
	f.trueTime = f.spec.SlotStart(startSlot).Add(slotDuration / 2)
	f.sample = clock.Sample{Wall: f.trueTime.Add(wallError), Monotonic: time.Second, Counter: clock.Counter(time.Hour)}
	f.restart(clock.Record{}, 0, time.Time{})
	return f
}

// newAcceptedFixture starts a process whose clock each upstream's head has accepted.
func newAcceptedFixture(
	t reporter, slotDuration time.Duration, upstreamCount int, wallError time.Duration, sourceNames ...string,
) *fixture {
	f := newFixture(t, slotDuration, upstreamCount, wallError, sourceNames...)
	f.skipVoteDuration()
	for upstream := range upstreamCount {
		f.probe(upstream, 0, 0)
	}
	f.assertState("accepted", true)
	return f
}

// skipVoteDuration moves the boot of a new fixture back by voteDuration, so that the first answers can accept its
// clock.
func (f *fixture) skipVoteDuration() {
	f.sample.Monotonic += voteDuration
	f.advance(-voteDuration)
	f.restart(clock.Record{}, 0, time.Time{})
	f.run(voteDuration)
	f.ResetUpstreams(f.config.UpstreamCount)
	f.read()
}

// assertAcceptedAfterVote checks that the clock is in use until the vote of a boot has ended, and accepted then.
func (f *fixture) assertAcceptedAfterVote() {
	f.t.Helper()
	f.run(voteDuration, func() {
		if !f.reading.Confirmed {
			f.t.Fatalf("status %+v, expected a confirmed clock", f.GetStatus())
		}
	})
	f.assertState("accepted", true)
}

func (f *fixture) restart(record clock.Record, storedHead duty.Slot, lastCommitEarliest time.Time) {
	f.config.Record = record
	f.Estimator = clock.NewEstimator(f.config)
	f.read()
	f.SetChain(&f.spec, storedHead, lastCommitEarliest)
	f.read()
}

func (f *fixture) read() clock.Reading {
	f.t.Helper()
	f.reading = f.Read(f.sample)
	if err := f.CheckInvariants(); err != nil {
		f.t.Fatal(err)
	}
	if deadline := f.NextDeadline(); deadline <= f.reading.Elapsed || deadline.Sub(f.reading.Elapsed) > time.Second {
		f.t.Fatalf("NextDeadline is %s after the reading, expected up to 1s", deadline.Sub(f.reading.Elapsed))
	}
	return f.reading
}

// advance lets duration pass without a reading.
func (f *fixture) advance(duration time.Duration) {
	counted := duration + time.Duration(float64(duration)*f.rate)
	slewed := counted + time.Duration(float64(duration)*f.slew)
	f.trueTime, f.sample.Counter = f.trueTime.Add(duration), f.sample.Counter.Add(counted)
	f.sample.Wall, f.sample.Monotonic = f.sample.Wall.Add(slewed), f.sample.Monotonic+slewed
}

// run reads the clock every 100 ms for duration, and calls each of checks.
func (f *fixture) run(duration time.Duration, checks ...func()) {
	f.t.Helper()
	for ; duration > 0; duration -= 100 * time.Millisecond {
		f.advance(min(duration, 100*time.Millisecond))
		f.read()
		for _, check := range checks {
			check()
		}
	}
}

func (f *fixture) stepWall(step time.Duration) {
	f.t.Helper()
	f.sample.Wall = f.sample.Wall.Add(step)
	f.read()
}

// pauseMachine stops all of the host's clocks for duration, after which the wall clock is corrected.
func (f *fixture) pauseMachine(duration time.Duration) {
	f.trueTime = f.trueTime.Add(duration)
	f.stepWall(duration)
}

// getHead returns the head of headDelay ago. A block arrives a quarter into its slot.
func (f *fixture) getHead(headDelay time.Duration) duty.Slot {
	return f.spec.SlotAt(f.trueTime.Add(-headDelay - f.spec.SlotDuration/4))
}

func (f *fixture) probe(upstream int, headDelay, dateError time.Duration) (isEarly bool) {
	f.t.Helper()
	report := clock.HeadReport{Upstream: upstream, SentAt: f.reading.Elapsed}
	f.run(latency / 2)
	report.Slot, report.Date = f.getHead(headDelay), f.trueTime.Add(dateError).Truncate(time.Second)
	f.run(latency / 2)
	return f.addHead(report)
}

func (f *fixture) addHead(report clock.HeadReport) (isEarly bool) {
	f.t.Helper()
	defer f.read()
	return f.AddHead(report)
}

// announceBlocks sends the head events of the next blockCount slots, each a quarter into its slot.
func (f *fixture) announceBlocks(upstream, blockCount int, checks ...func()) {
	f.t.Helper()
	for range blockCount {
		slot := f.getHead(0) + 1
		f.run(f.spec.SlotStart(slot).Add(f.spec.SlotDuration/4).Sub(f.trueTime), checks...)
		f.addHead(clock.HeadReport{Upstream: upstream, Slot: slot})
	}
}

// measure polls each NTP source. The first sources have sourceErrors, the others are correct.
func (f *fixture) measure(sourceErrors ...time.Duration) {
	const roundTrip = 400 * time.Microsecond
	for index, name := range f.config.SourceNames {
		sourceTime := f.trueTime
		if index < len(sourceErrors) {
			sourceTime = sourceTime.Add(sourceErrors[index])
		}
		if name != clock.KernelSourceName {
			f.AddMeasurement(clock.Measurement{
				Source: index, Sample: f.sample, Earliest: sourceTime.Add(-roundTrip / 2), Latest: sourceTime.Add(roundTrip / 2),
				Duration: roundTrip,
			})
		}
	}
	f.read()
}

func (f *fixture) getError() time.Duration { return f.reading.Estimate.Sub(f.trueTime) }

func (f *fixture) getMargin() time.Duration { return f.reading.Estimate.Sub(f.reading.Earliest) }

func (f *fixture) assertState(state string, isConfirmed bool) {
	f.t.Helper()
	if status := f.GetStatus(); status.State != state || status.Confirmed != isConfirmed {
		f.t.Fatalf("status %+v, expected state %s and confirmed %t", status, state, isConfirmed)
	}
}

// assertSuspect checks that the status has a reason with expectedPart, or none if that is empty.
func (f *fixture) assertSuspect(expectedPart string) {
	f.t.Helper()
	status := f.GetStatus()
	if !strings.Contains(status.Suspect, expectedPart) || (expectedPart == "") != (status.Suspect == "") ||
		!strings.Contains(status.Problem, status.Suspect) {
		f.t.Fatalf("suspect %q and problem %q, expected %q", status.Suspect, status.Problem, expectedPart)
	}
}

func (f *fixture) assertContainsTrueTime() {
	f.t.Helper()
	if r := f.reading; !r.Confirmed || r.Earliest.After(f.trueTime) || r.Latest.Before(f.trueTime) {
		f.t.Fatalf("interval [%s, %s] around true time, confirmed %t",
			r.Earliest.Sub(f.trueTime), r.Latest.Sub(f.trueTime), r.Confirmed)
	}
}

// assertHoldover checks that the interval covers the wall clock and true time, whether or not it is narrow enough to
// fire in, and that the status reports the wall clock.
func (f *fixture) assertHoldover() {
	f.t.Helper()
	r := f.reading
	if !r.Ambiguous || r.Earliest.After(f.trueTime) || r.Latest.Before(f.trueTime) {
		f.t.Fatalf("interval [%s, %s] around true time, ambiguous %t, expected a holdover",
			r.Earliest.Sub(f.trueTime), r.Latest.Sub(f.trueTime), r.Ambiguous)
	}
	f.assertSuspect("spans both")
}

func (f *fixture) assertNear(name string, actual, expected, tolerance time.Duration) {
	f.t.Helper()
	if (actual - expected).Abs() > tolerance {
		f.t.Fatalf("%s is %s, expected %s ± %s", name, actual, expected, tolerance)
	}
}
