package clock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/test/knownbug"
)

func TestClockThatStaysWithinTheDriftBoundIsAlwaysFollowed(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newAcceptedFixture(t, []time.Duration{2 * time.Second, mainnetSlot}[seed%2], 1, 0)
		id := f.reading.Accepted.ID
		for range 200 {
			// A time daemon cancels the oscillator's error, and sets the wall clock to either end of the bound.
			f.rate = (2*random.Float64() - 1) * 100e-6
			f.slew = -f.rate
			f.stepWall(f.trueTime.Add(time.Duration(random.IntN(3)-1) * (maxDrift - time.Microsecond)).Sub(f.sample.Wall))
			f.advance(time.Duration(random.ExpFloat64() * float64(10*time.Second)))
			f.read()
			if f.reading.Earliest.After(f.trueTime) || f.reading.Latest.Before(f.trueTime) || f.reading.Accepted.ID != id ||
				f.NeedsProbe(0) {
				t.Fatalf("seed %d: reading %+v at %s", seed, f.reading, f.trueTime)
			}
			f.assertState("accepted", true)
		}
	}
}

func TestLatestFollowsAShortPauseOfTheCounterAtOnce(t *testing.T) {
	const pause = 900 * time.Millisecond
	for _, slotDuration := range []time.Duration{2 * time.Second, mainnetSlot} {
		f := newAcceptedFixture(t, slotDuration, 1, 0)
		f.pauseMachine(pause)
		f.assertContainsTrueTime()
		f.assertNear("the deadline's lead", f.trueTime.Sub(f.reading.GetDeadline(f.trueTime)), maxDrift, 0)
		f.assertNear("SmallStep", f.reading.SmallStep, pause, 0)
		f.assertNear("SmallStep of the next reading", f.read().SmallStep, 0, 0)
		f.pauseMachine(2 * pause)
		f.assertNear("SmallStep after a large step", f.reading.SmallStep, 0, 0)
	}
}

func TestProbeRejectsALargeStepUntilTheWallClockIsCorrected(t *testing.T) {
	for _, slotDuration := range []time.Duration{2 * time.Second, mainnetSlot} {
		for _, step := range []time.Duration{
			slotDuration/3 + 4100*time.Millisecond, -5 * time.Second, -9 * time.Second, 5 * time.Minute, 4 * time.Hour,
			-4 * time.Hour,
		} {
			f := newAcceptedFixture(t, slotDuration, 1, 0)
			id, sentBeforeStep := f.reading.Accepted.ID, f.reading.Elapsed
			f.run(latency)
			f.stepWall(step)
			f.addHead(clock.HeadReport{Slot: f.getHead(0), SentAt: sentBeforeStep, Date: f.trueTime})
			f.assertState("spanning", step.Abs()+2*maxDrift < slotDuration)
			f.assertSuspect("spans both")
			if !f.NeedsProbe(0) || !f.reading.Ambiguous || f.getError() > 0 {
				t.Fatalf("step %s: NeedsProbe %t, reading %+v", step, f.NeedsProbe(0), f.reading)
			}
			f.probe(0, 0, 0)
			f.run(time.Minute, f.assertHoldover)
			f.assertNear("the width", f.reading.Latest.Sub(f.reading.Earliest), step.Abs()+2*maxDrift+12*millisecond,
				millisecond/10)
			f.stepWall(-step + 400*time.Millisecond)
			f.assertState("accepted", true)
			if f.reading.Accepted.ID != id {
				t.Errorf("step %s changed the clock's ID", step)
			}
		}
	}
}

func TestStepOfHoursIsNeverUsedDuringAnOutageOrWhenTheUpstreamSharesIt(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(4 * time.Hour)
	f.run(time.Minute, func() { f.assertState("spanning", false) })
	f.probe(0, 0, 4*time.Hour)
	f.run(time.Minute, func() { f.assertState("spanning", false) })
	f.announceBlocks(0, 100, f.assertHoldover)
}

func TestPauseOfTheVirtualMachineEndsLeasesAndSelectsTheWallClock(t *testing.T) {
	for _, pause := range []time.Duration{1200 * time.Millisecond, 5 * time.Second, time.Hour} {
		f := newAcceptedFixture(t, mainnetSlot, 1, 0)
		before := f.reading
		f.pauseMachine(pause)
		f.assertNear("Elapsed", f.reading.Elapsed.Sub(before.Elapsed), pause, 0)
		f.probe(0, 0, 0)
		f.assertState("accepted", true)
		id := f.reading.Accepted.ID
		f.run(3*time.Second, f.assertContainsTrueTime)
		f.assertState("accepted", true)
		if record := f.reading.Record; id == before.Accepted.ID || record.ID != id || record.State != clock.Accepted {
			t.Errorf("pause %s: record %+v, expected an accepted one with a new ID", pause, record)
		}
	}
}

func TestSuspendNeedsNoAcceptance(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	before := f.reading
	f.advance(time.Hour)
	f.sample.Monotonic = before.Monotonic
	f.assertNear("Elapsed", f.read().Elapsed.Sub(before.Elapsed), time.Hour, 0)
	f.assertState("accepted", true)
}

func TestNewerHeadOfASlowerUpstreamRejectsABackwardStepAndSurvivesIt(t *testing.T) {
	assertHoldoverOutlivesTheRightUpstream(t, 1)
}

func TestSingleNewerHeadSurvivesItsUpstream(t *testing.T) {
	knownbug.ExpectFailure(t, "upstreams-share-a-wrong-step", `interval \[-5m0\.5s, -4m59\.5s\] around true time`)
	assertHoldoverOutlivesTheRightUpstream(t, 0)
}

// assertHoldoverOutlivesTheRightUpstream steps the clocks of the host and of a lagging upstream back. The other
// upstream answers one probe and announces blockCount blocks before it is removed.
func assertHoldoverOutlivesTheRightUpstream(t *testing.T, blockCount int) {
	const step = 5 * time.Minute
	f := newAcceptedFixture(t, mainnetSlot, 2, 0)
	f.stepWall(-step)
	f.probe(0, step, -step)
	f.run(2 * time.Second)
	f.probe(1, 0, 0)
	f.assertHoldover()
	f.announceBlocks(1, blockCount, f.assertHoldover)
	f.RemoveUpstream(1)
	f.run(time.Minute)
	f.probe(0, step, -step)
	f.assertHoldover()
}

func TestOnlyMostDateHeadersRejectAStepAfterWhichBothClocksHaveTheHead(t *testing.T) {
	const step = 1500 * millisecond
	for wrongDateCount, expectedState := range []string{"accepted", "accepted", "spanning", "spanning"} {
		f := newFixture(t, mainnetSlot, 3, step)
		for upstream := range 3 {
			f.probe(upstream, 0, step)
		}
		f.assertState("accepted", true)
		f.stepWall(-step)
		for upstream := range 3 {
			// This Date fits both clocks, so it is no vote against the wall clock.
			dateError := step / 2
			if upstream < wrongDateCount {
				dateError = step + time.Second
			}
			f.probe(upstream, 0, dateError)
		}
		f.run(3 * time.Second)
		f.assertState(expectedState, true)
	}
}

func TestRejectedCorrectionIsAcceptedOnceTheUpstreamsClockIsCorrectedToo(t *testing.T) {
	const step = 5 * time.Second
	f := newFixture(t, mainnetSlot, 1, step)
	f.probe(0, 0, step)
	f.assertState("accepted", true)
	f.stepWall(-step)
	f.probe(0, 0, step)
	f.run(time.Minute)
	f.assertHoldover()
	if !f.NeedsProbe(0) {
		t.Fatal("no probe is needed while the Date disagrees")
	}
	f.probe(0, 0, 0)
	f.assertState("accepted", true)
	f.assertContainsTrueTime()
}

func TestRejectedCorrectionIsAcceptedByDateHeadersThatFitBothClocks(t *testing.T) {
	const step = 1400 * time.Millisecond
	f := newAcceptedFixture(t, mainnetSlot, 1, 400*time.Millisecond-step)
	f.stepWall(step)
	f.probe(0, 0, -2*time.Second)
	f.run(time.Minute)
	f.assertHoldover()
	f.probe(0, 0, 0)
	f.assertState("accepted", true)
}

func TestHoldoverClockSurvivesTheOnlyUpstreamThatSendsDateHeaders(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 2, 0)
	f.stepWall(5 * time.Second)
	f.probe(0, 0, 0)
	f.run(time.Minute)
	f.RemoveUpstream(0)
	f.addHead(clock.HeadReport{Upstream: 1, Slot: f.getHead(0), SentAt: f.reading.Elapsed})
	f.assertHoldover()
}

func TestHoldoverClockStaysInUseWhileTheDateHeadersContradictBothClocks(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(5 * time.Second)
	f.probe(0, 0, 0)
	f.run(time.Minute)
	f.probe(0, 0, -time.Hour)
	f.assertHoldover()
}

func TestHoldoverClockNeedsADateAndYieldsToEarlyHeads(t *testing.T) {
	const pause = 5 * time.Minute
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.pauseMachine(pause)
	f.probe(0, pause, 0)
	f.assertState("spanning", false)
	f.probe(0, pause, -pause)
	f.run(time.Minute)
	f.assertHoldover()
	f.addHead(clock.HeadReport{Slot: f.getHead(0)})
	f.assertState("accepted", true)
	f.assertContainsTrueTime()
}

func TestSlewOfARejectedWallClockLeavesTheHoldoverClockRight(t *testing.T) {
	const chronySlew = 83333e-6
	f := newAcceptedFixture(t, 2*time.Second, 1, 0)
	f.stepWall(5 * time.Second)
	f.probe(0, 0, 0)
	f.slew = -chronySlew
	f.run(60*time.Second, f.assertNearlyContainsTrueTime)
	f.assertContainsTrueTime()
	f.run(23*time.Second, f.assertNearlyContainsTrueTime) // chrony overshoots by 1.9 s.
	f.assertHoldover()
	f.slew = chronySlew
	f.run(23*time.Second, f.assertNearlyContainsTrueTime)
	f.slew = 0
	f.assertSuspect("")
	f.run(2*time.Second, f.assertContainsTrueTime)
	f.assertState("accepted", true)
}

func TestRejectedWallClockIsAcceptedOnceItsSlewHasEndedNearTheHoldoverClock(t *testing.T) {
	for _, slew := range []float64{0.08, 500e-6} {
		f := newAcceptedFixture(t, mainnetSlot, 1, -400*time.Millisecond)
		id := f.reading.Accepted.ID
		f.stepWall(3 * time.Second)
		f.probe(0, 0, 0)
		f.slew = -slew
		// The wall clock ends 400 ms fast, which is right, and 800 ms from the holdover clock.
		f.run(time.Duration(float64(2200*time.Millisecond)/slew), func() {
			// After half an hour, the holdover clock's own rate error explains a wall clock error of up to 1 s.
			if f.trueTime.Sub(f.spec.SlotStart(startSlot)) < time.Hour/2 || f.sample.Wall.Sub(f.trueTime) > time.Second {
				f.assertHoldover()
			}
		})
		f.slew = 0
		f.run(2*time.Second, f.assertContainsTrueTime)
		if f.assertState("accepted", true); f.reading.Accepted.ID != id {
			t.Errorf("slew %g: clock ID %d, expected %d", slew, f.reading.Accepted.ID, id)
		}
	}
}

// assertNearlyContainsTrueTime allows for a wall clock that the record, widened for two minutes, still explains.
func (f *fixture) assertNearlyContainsTrueTime() {
	f.t.Helper()
	if f.reading.Ambiguous {
		f.assertHoldover()
	} else {
		f.assertNear("the wall clock's error", f.sample.Wall.Sub(f.trueTime), 0, 2*maxDrift+24*time.Millisecond)
	}
}

func TestStepWithinTheBoundIsFollowedAfterARejectedStepWasSlewedAway(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, -maxDrift)
	f.stepWall(-5 * time.Second)
	f.probe(0, 0, 0)
	f.slew = 0.05
	f.run(100 * time.Second)
	f.assertContainsTrueTime()
	f.stepWall(2 * maxDrift)
	f.assertContainsTrueTime()
	f.probe(0, 0, 0)
	f.run(answerTimeout)
	f.assertState("accepted", true)
}

func TestSeriesOfSmallStepsCountsAsALargeOne(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	for range 3 {
		f.assertState("accepted", true)
		f.stepWall(400 * time.Millisecond)
		f.run(time.Second)
	}
	f.assertState("spanning", true)
}

func TestAdvanceCoversAStepThatTheEstimatorHasNotSeen(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		f := newAcceptedFixture(t, mainnetSlot, 1, 0)
		f.advance(time.Second)
		f.sample.Wall = f.sample.Wall.Add(step)
		r := f.reading.Advance(f.sample)
		f.assertNear("Earliest", r.Earliest.Sub(f.trueTime), min(step, 0)-maxDrift, 0)
		f.assertNear("Latest", r.Latest.Sub(f.trueTime), max(step, 0)+maxDrift, 0)
		f.assertNear("Elapsed", r.Elapsed.Sub(f.reading.Elapsed), max(step, 0)+time.Second, 0)
		if r.Accepted.Earliest != r.Earliest || r.Accepted.Latest != r.Latest {
			t.Errorf("reading %+v, expected the same interval for the accepted clock", r)
		}
	}
}

func TestGetInstantIsWhenEachTimeOfALaterReadingShowsTheTarget(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	first, target := f.reading, f.trueTime.Add(5*time.Second)
	f.run(first.GetInstant(first.Latest, target).Sub(f.reading.Elapsed))
	f.assertNear("Latest", f.reading.Latest.Sub(target), 0, 0)
	f.run(first.GetInstant(first.Earliest, target).Sub(f.reading.Elapsed))
	f.assertNear("Earliest", f.reading.Earliest.Sub(target), 0, 0)
	f.assertNear("a past instant", f.reading.GetInstant(f.reading.Estimate, target).Sub(f.reading.Elapsed), -maxDrift, 0)
}

func TestRejectedWallClockIsNotAcceptedByTheAgeOfTheHoldoverClock(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(5 * time.Second)
	f.probe(0, 0, 0)
	f.advance(2 * time.Hour)
	f.read()
	f.assertHoldover()
}

func TestHoldoverClockStaysInUseWhileTheWallClockIsSlewed(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(5 * time.Second)
	f.probe(0, 0, 0)
	f.slew = -0.05
	f.run(84 * time.Second)
	f.probe(0, 0, 0)
	f.assertHoldover()
}

func TestDateHeadersSelectTheHoldoverClockOnlyWithTheNewestHead(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(time.Hour)
	f.probe(0, time.Minute, 0)
	f.assertState("spanning", false)

	const pause = 5 * time.Minute
	f = newAcceptedFixture(t, mainnetSlot, 3, 0)
	f.pauseMachine(pause)
	f.probe(0, pause, -pause)
	f.probe(1, pause, -pause)
	f.probe(2, 0, 0)
	f.run(time.Minute, func() { f.assertHoldover() })
	f.probe(0, 0, 0)
	f.assertState("accepted", true)
	f.assertContainsTrueTime()
}

func TestDateOfARequestFromBeforeAPauseDoesNotSelectTheHoldoverClock(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	report := clock.HeadReport{Slot: f.getHead(0), SentAt: f.reading.Elapsed, Date: f.trueTime}
	f.run(latency)
	f.pauseMachine(4 * time.Second)
	f.addHead(report)
	f.addHead(clock.HeadReport{Slot: f.getHead(0), SentAt: f.reading.Elapsed})
	f.assertState("accepted", true)
}

func TestLatestFollowsAnotherClockAtOnceAtShortSlots(t *testing.T) {
	const slotDuration = 2 * time.Second
	assertLatest := func(f *fixture) {
		t.Helper()
		f.assertNear("Latest", f.reading.Latest.Sub(f.reading.Accepted.Latest), 0, 0)
	}
	f := newFixture(t, slotDuration, 1, -time.Minute)
	f.stepWall(time.Minute)
	assertLatest(f)

	f = newAcceptedFixture(t, slotDuration, 1, 0)
	f.stepWall(5 * time.Second)
	f.stepWall(5 * time.Second)
	assertLatest(f)

	f = newAcceptedFixture(t, slotDuration, 1, 0)
	f.stepWall(5 * time.Second)
	f.probe(0, 0, 0)
	f.slew = -0.05
	f.run(111 * time.Second)
	assertLatest(f)
}

func TestSmallStepTowardsAFormerClockKeepsTheAcceptedOne(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.pauseMachine(1200 * time.Millisecond)
	f.probe(0, 0, 0)
	f.run(3 * time.Second)
	id := f.reading.Accepted.ID
	if f.stepWall(-400 * time.Millisecond); f.reading.Accepted.ID != id {
		t.Errorf("clock ID %d, expected %d", f.reading.Accepted.ID, id)
	}
}

func TestSmallStepWithADateThatFitsBothClocksIsAcceptedBesideAnOldHead(t *testing.T) {
	const step = 1200 * time.Millisecond
	f := newAcceptedFixture(t, mainnetSlot, 1, -step/2)
	f.stepWall(step)
	f.run(f.spec.SlotStart(startSlot + 2).Add(3 * time.Second).Sub(f.trueTime))
	f.addHead(clock.HeadReport{Slot: startSlot, SentAt: f.reading.Elapsed, Date: f.trueTime})
	f.assertState("accepted", true)
}

func TestDateOfAHungProbeDoesNotAcceptARejectedStep(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 2, 0)
	f.stepWall(2600 * time.Millisecond)
	f.run(latency)
	sentAt := f.reading.Elapsed
	for range 4 {
		f.probe(1, 0, 0)
		f.run(4 * time.Second)
	}
	f.assertHoldover()
	f.addHead(clock.HeadReport{Slot: f.getHead(0), SentAt: sentAt, Date: f.trueTime.Truncate(time.Second)})
	f.run(time.Second)
	f.assertHoldover()
}

func TestSlewThatCorrectsAnAcceptedClockNeedsNoCurrentHead(t *testing.T) {
	f := newAcceptedFixture(t, 2*time.Second, 1, -700*millisecond)
	f.slew = 0.08
	haltedAt := f.trueTime.Add(5 * time.Second)
	for !f.read().Ambiguous {
		f.advance(100 * millisecond)
	}
	f.probe(0, f.trueTime.Sub(haltedAt), 0)
	f.assertState("accepted", true)
}

func TestSlewOfARemainderDoesNotDelayTheAcceptanceOfARightStep(t *testing.T) {
	for name, correctClock := range map[string]func() *fixture{
		"pause": func() *fixture {
			f := newAcceptedFixture(t, mainnetSlot, 1, 200*millisecond)
			f.pauseMachine(36 * time.Second)
			f.slew = -500e-6
			return f
		},
		"backward step": func() *fixture {
			f := newFixture(t, mainnetSlot, 1, 8*time.Second)
			f.probe(0, 0, 8*time.Second)
			f.assertAcceptedAfterVote()
			f.stepWall(-8200 * millisecond)
			f.slew = 500e-6
			return f
		},
	} {
		f := correctClock()
		f.run(2 * time.Second)
		f.probe(0, 0, 0)
		if status := f.GetStatus(); status.State != "accepted" {
			t.Errorf("%s: status %+v, expected the state accepted", name, status)
		}
	}
}

// The upstream shares the wall clock, on which its head becomes current during the slew.
func TestLongSlewTowardsTheHoldoverClockIsNotAccepted(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(time.Minute)
	f.slew = -0.08
	for range 120 {
		f.run(5 * time.Second)
		f.probe(0, 0, f.sample.Wall.Sub(f.trueTime))
		f.assertHoldover()
	}
}

func TestHeadsThatAreTimelyOnBothClocksDoNotRefuteADate(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 3, 0)
	for slot := startSlot + 1; slot <= startSlot+2; slot++ {
		f.run(f.spec.SlotStart(slot).Add(600 * millisecond).Sub(f.trueTime))
		for upstream := range 3 {
			f.addHead(clock.HeadReport{Upstream: upstream, Slot: slot})
		}
	}
	f.run(3 * time.Second)
	f.stepWall(3500 * millisecond)
	for upstream := range 3 {
		f.probe(upstream, 0, 0)
		f.assertHoldover()
	}
	f.run(5*time.Second, f.assertHoldover)
}

func TestOneSlowResponseDoesNotAcceptAWrongStep(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.run(100 * millisecond)
	f.stepWall(4300 * millisecond)
	report := clock.HeadReport{SentAt: f.reading.Elapsed}
	f.run(2900 * millisecond)
	report.Slot, report.Date = f.getHead(0), f.trueTime.Truncate(time.Second)
	f.addHead(report)
	f.run(time.Second, f.assertHoldover)
	f.probe(0, 0, 0)
	f.run(time.Minute, f.assertHoldover)
}
