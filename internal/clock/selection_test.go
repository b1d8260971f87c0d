package clock_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/test/knownbug"
)

// assertExcludesNoTrueTime accepts an unconfirmed reading, on which nothing fires.
func (f *fixture) assertExcludesNoTrueTime() {
	f.t.Helper()
	if f.reading.Confirmed {
		f.assertContainsTrueTime()
	}
}

func TestCorrectionThatOnlyDateHeadersRejectStaysInTheInterval(t *testing.T) {
	for _, slotDuration := range []time.Duration{2 * time.Second, mainnetSlot} {
		for _, formerError := range []time.Duration{-2500 * millisecond, 2500 * millisecond} {
			f := newFixture(t, slotDuration, 1, formerError)
			f.probe(0, slotDuration, formerError)
			f.stepWall(-formerError)
			for range 10 {
				f.probe(0, slotDuration/2, formerError*4/3)
				f.run(1100*millisecond, f.assertExcludesNoTrueTime)
			}
			if slotDuration == mainnetSlot {
				f.assertHoldover()
			}
		}
	}
}

func TestOneDateHeaderOfTwoUpstreamsDoesNotRejectACorrection(t *testing.T) {
	const formerError = -2500 * millisecond
	f := newAcceptedFixture(t, mainnetSlot, 2, formerError)
	f.stepWall(-formerError)
	f.probe(1, 0, formerError)
	f.addHead(clock.HeadReport{Slot: f.getHead(0), SentAt: f.reading.Elapsed})
	f.run(answerTimeout, f.assertContainsTrueTime)
	f.announceBlocks(0, 2, f.assertContainsTrueTime)
	f.assertState("accepted", true)
}

func TestWallClockThatWasSlewedToTrueTimeIsUsedAgainAfterAWrongStep(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newAcceptedFixture(t, mainnetSlot, 1, -900*millisecond)
		written := f.reading.Record
		f.slew = 0.09
		f.run(10 * time.Second)
		f.slew = 0
		if f.run(3 * time.Second); f.reading.Record.Supersedes(written) {
			written = f.reading.Record
		}
		if f.stepWall(time.Hour); isRestarted {
			f.restart(written, 0, time.Time{})
		}
		f.probe(0, 0, 0)
		f.assertState("spanning", false)
		f.setWallError(0)
		f.assertContainsTrueTime()
	}
}

func TestUndoneStepRestoresTheWallClocksLastSetting(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 300*millisecond)
	f.stepWall(-300 * millisecond)
	f.stepWall(time.Hour)
	f.probe(0, 0, 0)
	f.assertState("spanning", false)
	f.stepWall(-time.Hour)
	f.assertNear("the estimate's error", f.getError(), 0, millisecond)
}

func TestMinorityThatSharesAStepDoesNotSelectTheWallClock(t *testing.T) {
	for _, upstreamCount := range []int{2, 3} {
		// After the longer step, the upstream that shares it imports a block of its own clock's slot.
		for step, headDelay := range map[time.Duration]time.Duration{5500 * millisecond: 0, time.Hour: -time.Hour} {
			f := newAcceptedFixture(t, 2*time.Second, upstreamCount, 0)
			f.stepWall(step)
			f.probe(0, headDelay, step)
			for upstream := 1; upstream < upstreamCount; upstream++ {
				f.run(time.Second, f.assertExcludesNoTrueTime)
				f.probe(upstream, 0, 0)
			}
			f.run(time.Minute, f.assertExcludesNoTrueTime)
			f.stepWall(-step)
			f.assertState("accepted", true)
		}
	}
}

func TestHoldoverSurvivesAMinoritysFutureBlock(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 3, 0)
	f.stepWall(time.Hour)
	f.probe(0, 0, time.Hour)
	f.probe(1, 0, 0)
	f.probe(2, 0, 0)
	f.run(answerTimeout)
	f.probe(0, -time.Hour, time.Hour)
	f.run(time.Minute, f.assertHoldover)
}

func TestHungUpstreamDoesNotDelayTheReturnOfTheWallClock(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 2, 0)
	f.stepWall(time.Hour)
	f.probe(0, 0, 0)
	f.assertState("spanning", false)
	f.run(answerTimeout - latency)
	f.assertHoldover()
	f.stepWall(-time.Hour)
	f.assertContainsTrueTime()
}

func TestBackwardStepStaysRefutedUntilTheNextBlock(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 3, 0)
	f.run(31420 * millisecond)
	// Only the first probe finds the head early on the wall clock, and only at that moment.
	f.stepWall(-15 * time.Second)
	for upstream := range 3 {
		f.probe(upstream, 0, 0)
	}
	f.run(3*time.Second, f.assertHoldover)
}

func TestHeadThatIsEarlyOnBothClocksDoesNotRefuteACorrection(t *testing.T) {
	const formerError = 2500 * millisecond
	f := newFixture(t, mainnetSlot, 1, formerError)
	f.probe(0, 0, formerError)
	f.setWallError(0)
	f.probe(0, 0, formerError)
	f.assertHoldover()
	f.addHead(clock.HeadReport{Slot: startSlot + 1000})
	f.assertContainsTrueTime()
}

func TestRightWallClockIsSelectedAgainBesideAFastOscillator(t *testing.T) {
	f := newAcceptedFixture(t, 2*time.Second, 1, 0)
	f.rate, f.slew = 0.06, -0.06
	for second := range time.Duration(40) {
		f.run(time.Second, f.assertExcludesNoTrueTime)
		f.probe(0, 0, 900*millisecond+second*60*millisecond) // This Date fits only the holdover clock.
	}
	f.assertHoldover()
	f.probe(0, 0, 0)
	f.assertState("accepted", true)
	f.assertContainsTrueTime()
}

func TestStartInAHoldoverIsUnconfirmedUntilTheVoteEnds(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(9 * time.Second)
	f.probe(0, 0, 0)
	f.restart(f.reading.Record, 0, time.Time{})
	f.assertState("spanning", false)
	f.probe(0, 0, 0)
	f.assertContainsTrueTime()

	f.restart(f.reading.Record, 0, time.Time{})
	f.run(answerTimeout)
	f.assertState("spanning", true)
}

func TestFenceTimeCoversTheClockThatABackwardStepReplaced(t *testing.T) {
	const step = -3400 * millisecond
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.sample.Wall = f.sample.Wall.Add(step)
	f.restart(f.reading.Record, 0, time.Time{})
	startedAt, expected := f.reading.Counter, f.trueTime.Add(maxDrift)
	f.probe(0, 0, step)
	f.assertState("accepted", true)
	f.assertNear("the latest time at the start", f.reading.GetLatestAt(startedAt).Sub(expected), 0, millisecond)

	f.run(answerTimeout)
	f.restart(f.reading.Record, 0, time.Time{})
	f.assertNear("the latest time at the next start", f.reading.GetLatestAt(f.reading.Counter).Sub(expected), 0,
		latency+millisecond)
	f.run(time.Minute)
	f.assertNear("the latest time a minute later", f.reading.GetLatestAt(f.reading.Counter).Sub(f.reading.Latest), 0, 0)
}

// The upstream holds back each block until its own clock reaches the slot, as it seems to after a wrong forward step.
func TestCorrectionOfOver8SecondsThatMostUpstreamsLackStaysInTheInterval(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, -time.Minute)
	f.probe(0, time.Minute, -time.Minute)
	f.stepWall(time.Minute)
	f.probe(0, time.Minute, -time.Minute)
	f.run(time.Minute, f.assertHoldover)
}

func TestSmallWrongStepIsNotUsedWhileAProbeCanExcludeIt(t *testing.T) {
	for _, step := range []time.Duration{-1200 * millisecond, 1200 * millisecond} {
		for phase := time.Duration(0); phase < time.Second; phase += 10 * millisecond {
			f := newAcceptedFixture(t, mainnetSlot, 1, 0)
			f.run(phase)
			for range 3 { // Each step has its own burst of probes.
				f.stepWall(step)
				f.answerProbes(2*answerTimeout, 0, f.assertContainsTrueTime)
				f.stepWall(-step)
			}
		}
	}
}

func TestCorrectionThatTheFirstDateConfirmsIsUsedAtOnce(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 10 * millisecond {
		f := newAcceptedFixture(t, mainnetSlot, 1, -1200*millisecond)
		f.run(phase)
		f.setWallError(0)
		f.probe(0, 0, 0)
		f.assertNear("the interval's width", f.reading.Latest.Sub(f.reading.Earliest), 2*maxDrift, 0)
	}
}

// The node observes the same as after the correction of a clock that was 1 s fast, beside an upstream that is 0.5 s
// fast.
func TestSmallWrongStepThatNoDateShowsIsNotAccepted(t *testing.T) {
	knownbug.ExpectFailure(t, "small-clock-error-is-accepted", `interval \[-1\.7s, -700ms\] around true time`)
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.stepWall(-1200 * millisecond)
	f.answerProbes(2*answerTimeout, -maxDrift, f.assertExcludesNoTrueTime)
}

// answerProbes answers each probe of upstream 0 that the clock requests within duration, and calls check every 5 ms.
func (f *fixture) answerProbes(duration, dateError time.Duration, check func()) {
	f.t.Helper()
	for end := f.trueTime.Add(duration); f.trueTime.Before(end); f.run(5*millisecond, check) {
		if f.NeedsProbe(0) {
			f.probe(0, 0, dateError)
		}
	}
}

func TestFrozenUpstreamDoesNotSelectABackwardStep(t *testing.T) {
	const step = -5 * mainnetSlot
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.run(-step)
	// The new process cannot tell when the head arrived.
	f.restart(f.reading.Record, 0, time.Time{})
	f.stepWall(step)
	for frozenFor := -step; frozenFor < -2*step; frozenFor += time.Second {
		f.probe(0, frozenFor, 0)
		f.run(time.Second-latency, f.assertExcludesNoTrueTime)
	}
	f.probe(0, 0, 0)
	f.assertHoldover()
}

func TestLaggingUpstreamDoesNotSelectABackwardStep(t *testing.T) {
	const lag = 5 * mainnetSlot
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.run(2 * lag)
	f.stepWall(-lag)
	for range 3 {
		f.probe(0, lag, 0)
		f.run(mainnetSlot, f.assertExcludesNoTrueTime)
	}
	f.stepWall(lag)
	f.assertState("accepted", true)
}

func TestEarlierHeadsKeepAnUpstreamFromSelectingABackwardStepThatItShares(t *testing.T) {
	const lag = 5 * mainnetSlot
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.run(mainnetSlot)
	f.probe(0, 0, 0)
	f.run(2 * lag)
	f.stepWall(-lag)
	for range 3 {
		f.probe(0, lag, -lag)
		f.run(mainnetSlot, f.assertExcludesNoTrueTime)
	}
	f.stepWall(lag)
	f.assertContainsTrueTime()
}

func TestCorrectionOfOver8SecondsThatTheSourcesConfirmStaysInTheInterval(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, -time.Minute, "ntp://a")
	f.probe(0, time.Minute, -time.Minute)
	f.stepWall(time.Minute)
	f.run(time.Second)
	f.measure()
	f.probe(0, time.Minute, -time.Minute)
	f.run(time.Minute, f.assertExcludesNoTrueTime)
	f.probe(0, 0, 0)
	f.assertContainsTrueTime()
}

// The node has seen one head before the step. It observes the same after one early block and a right correction of both
// hosts' clocks.
func TestLaggingUpstreamThatSharesABackwardStepDoesNotSelectIt(t *testing.T) {
	knownbug.ExpectFailure(t, "upstreams-share-a-wrong-step", `interval \[-1m0\.5s, -59\.5s\] around true time`)
	const lag = 5 * mainnetSlot
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.run(2 * lag)
	f.stepWall(-lag)
	f.probe(0, lag, -lag)
	f.assertExcludesNoTrueTime()
}

func TestSmallWrongStepThatOneOfThreeSharesWaitsForThePendingUpstream(t *testing.T) {
	const step = 1200 * millisecond
	for phase := time.Duration(0); phase < time.Second; phase += 10 * millisecond {
		f := newAcceptedFixture(t, mainnetSlot, 3, 0)
		f.run(phase)
		f.stepWall(step)
		f.probe(0, 0, step)
		f.probe(1, 0, 0)
		f.assertContainsTrueTime()
	}
}

func TestRefutedStepStaysRefutedWhenTheHoldoverBoundsReachIt(t *testing.T) {
	for _, step := range []time.Duration{-4 * time.Second, 4 * time.Second} {
		f := newAcceptedFixture(t, mainnetSlot, 1, 0)
		f.stepWall(step)
		for range 5 * 60 {
			f.probe(0, mainnetSlot, 0)
			f.advance(time.Minute)
			f.read()
			f.assertHoldover()
		}
		f.restart(f.reading.Record, 0, time.Time{})
		f.assertHoldover()
		f.stepWall(-step)
		f.probe(0, 0, 0)
		f.assertState("accepted", true)
	}
}

// The input is that of a correction beside one upstream that has kept the former error, and blocks that arrive earlier.
func TestBackwardStepThatHalfOfTheUpstreamsShareIsNotAccepted(t *testing.T) {
	knownbug.ExpectFailure(t, "half-share-a-backward-step", `interval \[-3s, -2s\] around true time`)
	const step = -2500 * millisecond
	f := newAcceptedFixture(t, mainnetSlot, 2, 0)
	f.stepWall(step)
	f.probe(0, 0, step)
	f.probe(1, 0, 0)
	f.announceBlocks(0, 2)
	f.run(voteDuration)
	f.assertExcludesNoTrueTime()
}

func TestUpstreamsWithoutADateDoNotAcceptAStepBeforeAPendingOne(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 3, 0)
	f.stepWall(3 * time.Second)
	for upstream := range 2 {
		f.addHead(clock.HeadReport{Upstream: upstream, Slot: f.getHead(0), SentAt: f.reading.Elapsed})
	}
	f.assertHoldover()
	f.probe(2, 0, 0)
	f.run(answerTimeout, f.assertHoldover)
}
