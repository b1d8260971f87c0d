package clock_test

import (
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/test/knownbug"
)

// fastError is within the two epochs that the stored head permits.
const fastError = 30 * mainnetSlot

// newRebootedFixture starts the first process after a reboot that took downtime.
func newRebootedFixture(t *testing.T, upstreamCount int, wallError, downtime time.Duration) *fixture {
	f := newFixture(t, mainnetSlot, upstreamCount, wallError)
	f.restart(clock.Record{}, startSlot-1, f.trueTime.Add(-downtime))
	return f
}

func TestMinorityThatSharesTheErrorOfARebootDoesNotPermitTheClock(t *testing.T) {
	// With a block of its own clock's slot, the minority looks like a healthy upstream beside two that hang.
	for headDelay, maxAnswerDelay := range map[time.Duration]time.Duration{
		0: 1400 * millisecond, -fastError: 400 * millisecond,
	} {
		f := newRebootedFixture(t, 3, fastError, time.Second)
		f.probe(2, headDelay, fastError)
		for upstream := range 2 {
			f.run(maxAnswerDelay, f.assertExcludesNoTrueTime)
			f.probe(upstream, 0, 0)
		}
		f.run(time.Minute, f.assertExcludesNoTrueTime)
	}
}

func TestFastClockOfARebootWaitsForTheSecondUpstreamBesideAStaleHead(t *testing.T) {
	f := newRebootedFixture(t, 2, fastError, time.Second)
	f.probe(0, 0, fastError)
	f.run(answerTimeout-200*millisecond, f.assertExcludesNoTrueTime)
	f.probe(1, 0, 0)
	f.run(mainnetSlot, f.assertExcludesNoTrueTime)
}

func TestRightClockOfARebootIsUsedOnceTheUpstreamBesideAStaleHeadTimesOut(t *testing.T) {
	f := newRebootedFixture(t, 2, 0, fastError)
	f.probe(0, fastError, 0)
	f.run(answerTimeout + millisecond)
	f.assertContainsTrueTime()
}

func TestRejectedClockStaysUnusedUntilItIsCorrected(t *testing.T) {
	for name, trigger := range map[string]func(*fixture){
		"a restart":      func(f *fixture) { f.restart(f.reading.Record, startSlot-1, time.Time{}) },
		"a reload":       func(f *fixture) { f.ResetUpstreams(3) },
		"a slew":         func(f *fixture) { f.slew = -83333e-6 },
		"a partial step": func(f *fixture) { f.stepWall(-2 * time.Second) },
		"an outage":      func(f *fixture) { f.MarkUpstreamFailed(0); f.MarkUpstreamFailed(1) },
		"an outage and a partial step": func(f *fixture) {
			f.MarkUpstreamFailed(0)
			f.MarkUpstreamFailed(1)
			f.run(time.Minute)
			f.stepWall(-2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRebootedFixture(t, 2, fastError, time.Second)
			f.probe(0, 0, 0)
			f.probe(1, 0, 0)
			trigger(f)
			f.run(time.Minute, f.assertExcludesNoTrueTime)
			f.slew = 0
			f.setWallError(0)
			f.run(answerTimeout)
			f.assertContainsTrueTime()
		})
	}
}

func TestDatesThatPrecedeTheLastCommitDoNotRejectTheClock(t *testing.T) {
	const lag = 5 * mainnetSlot
	for _, upstreamCount := range []int{1, 2} {
		f := newRebootedFixture(t, upstreamCount, 0, lag/2)
		for upstream := range upstreamCount {
			f.probe(upstream, lag, -lag)
		}
		f.run(time.Minute, f.assertContainsTrueTime)
	}
}

func TestGenesisBlockAcceptsAClockThatStartedBeforeGenesis(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.spec.GenesisTime = f.trueTime.Add(4 * time.Second)
	f.probe(0, 0, 0)
	f.run(5 * time.Second)
	f.probe(0, 0, 0)
	f.assertState("accepted", true)
}

func TestClockOfARebootIsUsedThroughEpochsWithoutBlocks(t *testing.T) {
	const epoch = 32 * mainnetSlot
	for wallError, isConfirmed := range map[time.Duration]bool{0: true, 2 * epoch: false} {
		f := newFixture(t, mainnetSlot, 1, wallError)
		f.restart(clock.Record{}, f.getHead(3*epoch), f.trueTime.Add(-time.Minute))
		f.probe(0, 3*epoch, wallError)
		f.assertState("provisional", isConfirmed)
		f.advance(3 * epoch)
		f.read()
		f.assertState("provisional", isConfirmed)
	}
}

// The node observes the same as after a longer downtime with a right clock, after which it must fire.
func TestFastClockOfARebootDuringAnOutageIsNotUsed(t *testing.T) {
	knownbug.ExpectFailure(t, "fast-clock-at-reboot-in-outage", `interval \[5m59\.5s, 6m0\.5s\] around true time`)
	f := newRebootedFixture(t, 1, fastError, time.Second)
	f.run(time.Minute, f.assertExcludesNoTrueTime)
}

// The node observes the same as after a shorter downtime with a fast clock, which it must not use.
func TestSlowUpstreamDoesNotRejectARightClockAfterADowntimeLongerThanItsError(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-upstream-after-reboot", `confirmed false`)
	const lag = 5 * mainnetSlot
	f := newRebootedFixture(t, 1, 0, 2*lag)
	f.probe(0, lag, -lag)
	f.assertContainsTrueTime()
}

// A client, such as dutyd quorum, waits for the events of a node whose status has a confirmed clock.
func TestStatusHasNoConfirmedClockWhileOnlySlotsAreDelivered(t *testing.T) {
	const wallError = 2 * mainnetSlot
	f := newFixture(t, mainnetSlot, 1, wallError)
	f.probe(0, 0, 0)
	f.run(clock.GetMaxHeadAge(&f.spec))
	if !f.reading.Confirmed || !f.reading.HasNoWindow {
		t.Fatalf("the reading is %+v, expected Confirmed and HasNoWindow", f.reading)
	}
	f.assertState("provisional", false)
	f.stepWall(-wallError)
	f.probe(0, 0, 0)
	f.assertAcceptedAfterVote()
}

// newHaltedFixture boots after downtime, in which the chain has had no block. The Date header fits the wall clock.
func newHaltedFixture(t *testing.T, downtime, wallError time.Duration, sourceNames ...string) *fixture {
	f := newFixture(t, mainnetSlot, 1, wallError, sourceNames...)
	f.restart(clock.Record{}, f.getHead(downtime), f.trueTime.Add(-downtime))
	f.probe(0, downtime, wallError)
	return f
}

// The node observes the same as with a clock that is epochs fast, on this host and on its upstream's.
func TestRightClockIsUsedAfterEpochsWithoutABlockOrACommit(t *testing.T) {
	knownbug.ExpectFailure(t, "reboot-after-empty-epochs", `confirmed false`)
	newHaltedFixture(t, 3*32*mainnetSlot, 0).assertContainsTrueTime()
}

func TestRightClockIsUsedInAHaltAfterADowntimeOfUpToTwoEpochs(t *testing.T) {
	f := newHaltedFixture(t, 64*mainnetSlot-time.Second, 0)
	f.run(time.Hour, f.assertContainsTrueTime)
}

func TestTimeSourceConfirmsAClockInAHaltAfterAnyDowntime(t *testing.T) {
	for wallError, isConfirmed := range map[time.Duration]bool{0: true, 4 * time.Hour: false} {
		f := newHaltedFixture(t, 24*time.Hour, wallError, "ntp://a")
		f.assertSuspect("time-sources")
		f.measure()
		f.run(2*time.Hour, func() { f.assertState("provisional", isConfirmed) })
	}
}

func TestTimeSourceOverridesASlowDateAfterAReboot(t *testing.T) {
	for _, lag := range []time.Duration{5 * time.Second, 5 * mainnetSlot} {
		f := newFixture(t, mainnetSlot, 1, 0, "ntp://a")
		f.probe(0, lag, -lag)
		f.measure()
		f.assertContainsTrueTime()
		f.assertNear("the estimate's error", f.getError(), 0, millisecond)
	}
}

func TestOneHealthyUpstreamConfirmsARightClockAgainstTwoWrongOnes(t *testing.T) {
	for _, dateError := range []time.Duration{
		-4 * time.Hour, -time.Minute, -2 * time.Second, 2 * time.Second, time.Minute,
	} {
		for _, formerError := range []time.Duration{0, -time.Minute} {
			f := newFixture(t, mainnetSlot, 3, formerError)
			if formerError != 0 {
				f.probe(0, -formerError, formerError)
				f.run(answerTimeout)
				f.setWallError(0)
			}
			f.probe(0, time.Hour, dateError)
			f.probe(1, time.Hour, dateError)
			f.probe(2, 0, 0)
			f.announceBlocks(2, 2)
			f.assertState("accepted", true)
			f.assertContainsTrueTime()
		}
	}
}

func TestFutureHeadsOfMostUpstreamsDoNotStopAClockBesideAHealthyOne(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 3, 0)
	f.announceBlocks(2, 2)
	f.run(mainnetSlot / 4)
	f.sendEarlyHeads(0, 2)
	f.sendEarlyHeads(1, 2)
	f.announceBlocks(2, 3, f.assertContainsTrueTime)
}

func TestFirstUpstreamAfterAnOutageDoesNotAcceptAFastClockAlone(t *testing.T) {
	const wallError = 5 * time.Second
	f := newRebootedFixture(t, 3, wallError, time.Minute)
	for upstream := range 3 {
		f.MarkUpstreamFailed(upstream)
	}
	f.run(time.Minute)
	f.probe(0, 0, wallError)
	f.run(time.Second)
	f.probe(1, 0, 0)
	f.probe(2, 0, 0)
	f.run(time.Minute, f.assertContainsTrueTime)
}

func TestCorrectionIsAcceptedByItsDateOnceTheHeadsStopAdvancing(t *testing.T) {
	const pause = time.Minute
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.pauseMachine(pause)
	f.probe(0, pause, 0)
	f.assertHoldover()
	f.run(clock.GetMaxHeadAge(&f.spec) + pause)
	f.assertState("accepted", true)
}

func TestSharedStepsInAHaltMoveTheClockByAtMostTwoEpochs(t *testing.T) {
	const epoch = 32 * mainnetSlot
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	haltedAt := f.trueTime
	for range 5 {
		f.stepWall(epoch * 3 / 4)
		f.probe(0, f.trueTime.Sub(haltedAt), f.sample.Wall.Sub(f.trueTime))
		f.run(3*epoch, func() {
			if lead := f.reading.Latest.Sub(f.trueTime); f.reading.Confirmed && lead > 2*epoch {
				t.Fatalf("a confirmed reading leads true time by %s, expected at most %s", lead, 2*epoch)
			}
		})
	}
}

func TestClockThatIsASlotFastAtARebootIsNotAccepted(t *testing.T) {
	f := newRebootedFixture(t, 1, mainnetSlot, time.Second)
	f.probe(0, 0, 0)
	f.assertExcludesNoTrueTime()
}

func TestRestartLateInAnOutageKeepsTheProvisionalClock(t *testing.T) {
	const outage = 3 * 32 * mainnetSlot
	for name, test := range map[string]struct {
		beforeRestart func(*fixture)
		isConfirmed   bool
	}{
		"without evidence":        {func(*fixture) {}, true},
		"not after a step":        {func(f *fixture) { f.sample.Wall = f.sample.Wall.Add(time.Hour) }, false},
		"after a newer, old head": {func(f *fixture) { f.probe(0, outage-2*mainnetSlot, 0) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRebootedFixture(t, 1, 0, time.Second)
			f.run(outage)
			f.assertState("provisional", true)
			test.beforeRestart(f)
			f.restart(f.reading.Record, startSlot, f.reading.Earliest)
			f.run(time.Minute)
			f.assertState("provisional", test.isConfirmed)
		})
	}
}

func TestQuickRestartUsesAProvisionalClockAtOnce(t *testing.T) {
	f := newRebootedFixture(t, 1, 0, time.Second)
	f.run(time.Minute)
	f.restart(f.reading.Record, startSlot, f.reading.Earliest)
	f.assertContainsTrueTime()
}

func TestOldHeadOfASyncingUpstreamDoesNotStopAProvisionalClock(t *testing.T) {
	const outage = 3 * 32 * mainnetSlot
	f := newRebootedFixture(t, 1, 0, time.Second)
	f.run(outage)
	f.probe(0, outage-2*mainnetSlot, 0)
	f.assertContainsTrueTime()
}

func TestFastClockOfARebootCoversMostDateHeadersUntilEitherIsCorrected(t *testing.T) {
	const wallError = 5 * time.Second
	for upstreamCount := 1; upstreamCount <= 3; upstreamCount++ {
		for _, isHostCorrected := range []bool{false, true} {
			f := newRebootedFixture(t, upstreamCount, wallError, time.Minute)
			for range 2 {
				f.restart(f.reading.Record, startSlot-1, time.Time{})
				if f.addHead(clock.HeadReport{Slot: f.getHead(0)}); upstreamCount == 3 {
					f.probe(2, 0, wallError)
				}
				for upstream := range min(upstreamCount, 2) {
					f.probe(upstream, 0, 0)
					f.assertExcludesNoTrueTime()
				}
				f.run(time.Minute, f.assertContainsTrueTime)
			}
			f.assertSuspect("behind the wall clock since the boot")
			if isHostCorrected {
				f.setWallError(0)
			}
			for upstream := range upstreamCount {
				if f.addHead(clock.HeadReport{Upstream: upstream, Slot: f.getHead(0)}); f.NeedsProbe(upstream) {
					f.probe(upstream, 0, f.sample.Wall.Sub(f.trueTime))
				}
			}
			f.run(answerTimeout)
			f.assertState("accepted", true)
		}
	}
}

func TestSlowDateOfOneUpstreamOfTwoOrOfACacheDoesNotDelayARightClock(t *testing.T) {
	for _, dateErrors := range [][]time.Duration{{-5 * time.Second, 0}, {0, -5 * time.Second}, {-10 * time.Second}} {
		f := newRebootedFixture(t, len(dateErrors), 0, time.Minute)
		for upstream, dateError := range dateErrors {
			f.probe(upstream, 0, dateError)
		}
		f.assertState("accepted", true)
	}
}

func TestSyncedUpstreamRejectsAFastClockThatOneOfTwoShares(t *testing.T) {
	f := newRebootedFixture(t, 2, fastError, time.Second)
	f.probe(0, 0, fastError)
	f.probe(1, 0, 0)
	for range 10 {
		f.run(mainnetSlot, f.assertExcludesNoTrueTime)
		f.probe(0, 0, fastError)
		f.probe(1, 0, 0)
	}
}

func TestBackwardStepOfAProvisionalClockIsNotUsedAgainstTheDateHeaders(t *testing.T) {
	f := newRebootedFixture(t, 1, 0, time.Second)
	f.probe(0, time.Minute, 0)
	f.stepWall(slowError)
	f.run(time.Minute, f.assertExcludesNoTrueTime)
	f.probe(0, mainnetSlot, 0)
	f.assertExcludesNoTrueTime()
	f.stepWall(-slowError)
	f.probe(0, time.Minute, 0)
	f.assertContainsTrueTime()
}

// The node observes the same as with a clock that is 5 s fast, whose firings a successor would repeat.
func TestUpstreamThatIsSecondsSlowDoesNotDelayARightClockAfterAReboot(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-upstream-after-reboot", `the estimate's error is -3\.\d*s`)
	f := newRebootedFixture(t, 1, 0, time.Minute)
	f.probe(0, -slowError, slowError)
	f.assertNear("the estimate's error", f.getError(), 0, maxDrift)
}

func TestSlowDatesOfUpstreamsThatAreDownYieldToOneThatAnswers(t *testing.T) {
	f := newRebootedFixture(t, 3, 0, time.Minute)
	for upstream := 1; upstream < 3; upstream++ {
		f.probe(upstream, 0, slowError)
		f.MarkUpstreamFailed(upstream)
	}
	f.run(time.Minute)
	f.assertSuspect("behind the wall clock since the boot")
	f.probe(0, 0, 0)
	f.run(answerTimeout)
	f.assertState("accepted", true)
}

func TestSlowSecondUpstreamDoesNotRejectARightClockInEmptySlots(t *testing.T) {
	const lag = 4 * mainnetSlot
	f := newFixture(t, mainnetSlot, 2, 0)
	f.probe(0, lag, 0)
	f.probe(1, lag, -lag)
	f.assertContainsTrueTime()
}

func TestHungSecondUpstreamDelaysNoDutyAfterARebootInEmptySlots(t *testing.T) {
	f := newFixture(t, mainnetSlot, 2, 0)
	f.probe(0, 4*mainnetSlot, 0)
	f.run(2 * time.Second)
	f.assertDateVote("unchanged")
}

// unionInterruptions holds the events that discard the Date headers.
var unionInterruptions = map[string]func(*fixture){
	"a restart":      func(f *fixture) { f.restart(f.reading.Record, startSlot, f.reading.Earliest) },
	"a reload":       func(f *fixture) { f.ResetUpstreams(f.config.UpstreamCount) },
	"a forward step": func(f *fixture) { f.stepWall(2 * time.Second) },
	"a partial step": func(f *fixture) { f.stepWall(-1500 * millisecond) },
	"an undone step": func(f *fixture) { f.stepWall(time.Minute); f.stepWall(-time.Minute) },
	"a partial slew": func(f *fixture) {
		f.slew = -83333e-6
		f.run(15*time.Second, f.assertExcludesNoTrueTime)
		f.slew = 0
	},
	"a restart after a step": func(f *fixture) {
		f.stepWall(2 * time.Second)
		f.restart(f.reading.Record, startSlot, f.reading.Earliest)
	},
}

// newUnionFixture reboots with a clock that is 5 s fast, beside right upstreams.
func newUnionFixture(t *testing.T, upstreamCount int) *fixture {
	f := newRebootedFixture(t, upstreamCount, 5*time.Second, time.Minute)
	for upstream := range upstreamCount {
		f.probe(upstream, 0, 0)
	}
	return f
}

func TestUnionOfAFastClockSurvivesTheLossOfItsDateHeaders(t *testing.T) {
	for name, interrupt := range unionInterruptions {
		for upstreamCount := 1; upstreamCount <= 3; upstreamCount++ {
			t.Run(fmt.Sprintf("%s, %d upstreams", name, upstreamCount), func(t *testing.T) {
				f := newUnionFixture(t, upstreamCount)
				interrupt(f)
				for upstream := range upstreamCount {
					f.addHead(clock.HeadReport{Upstream: upstream, Slot: f.getHead(0)})
				}
				f.run(2*answerTimeout, f.assertExcludesNoTrueTime)
				f.probe(0, 0, 0)
				f.run(2*answerTimeout, f.assertContainsTrueTime)
				f.assertSuspect("spans both")
			})
		}
	}
}

func TestCorrectionOfEitherClockEndsAnInterruptedUnion(t *testing.T) {
	for name, interrupt := range unionInterruptions {
		for _, isHostCorrected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, host corrected %t", name, isHostCorrected), func(t *testing.T) {
				f := newUnionFixture(t, 2)
				if interrupt(f); isHostCorrected {
					f.setWallError(0)
				}
				f.run(answerTimeout)
				f.probe(0, 0, f.sample.Wall.Sub(f.trueTime))
				f.run(answerTimeout)
				f.assertState("accepted", true)
				f.assertNear("the margin", f.getMargin(), maxDrift, 0)
			})
		}
	}
}

func TestCorrectionEndsTheUnionBesideAnUpstreamWithSlowResponses(t *testing.T) {
	f := newRebootedFixture(t, 1, 5*time.Second, time.Minute)
	for _, wallError := range []time.Duration{5 * time.Second, 0} {
		f.setWallError(wallError)
		report := clock.HeadReport{SentAt: f.reading.Elapsed, Slot: f.getHead(0), Date: f.trueTime.Truncate(time.Second)}
		f.run(4500 * millisecond)
		f.addHead(report)
		f.assertContainsTrueTime()
	}
	f.run(answerTimeout, f.assertContainsTrueTime)
	f.assertNear("the estimate's error", f.getError(), 0, 0)
}

func TestSlowResponseAfterARestartDoesNotEndTheUnionOfAFastClock(t *testing.T) {
	f := newUnionFixture(t, 1)
	f.restart(f.reading.Record, startSlot, f.reading.Earliest)
	sentAt := f.reading.Elapsed
	f.run(8 * time.Second)
	f.addHead(clock.HeadReport{SentAt: sentAt, Slot: f.getHead(0), Date: f.trueTime.Truncate(time.Second)})
	f.run(time.Second, f.assertExcludesNoTrueTime)
	f.probe(0, 0, 0)
	f.run(time.Minute, f.assertExcludesNoTrueTime)
}

func TestUnionOfAFastClockWithoutACurrentHeadSurvivesAStepInAnOutage(t *testing.T) {
	f := newRebootedFixture(t, 1, 5*time.Second, time.Minute)
	f.probe(0, 4*mainnetSlot, 0)
	f.MarkUpstreamFailed(0)
	f.stepWall(1500 * millisecond)
	f.run(time.Minute, f.assertExcludesNoTrueTime)
}

func TestMinorityThatSharesAFastClockDoesNotEndItsUnion(t *testing.T) {
	const wallError = 5 * time.Second
	probeAll := func(f *fixture) { f.probe(0, 0, wallError); f.probe(1, 0, 0); f.probe(2, 0, 0) }
	for name, interrupt := range map[string]func(*fixture){
		"a restart in a brief outage of the others": func(f *fixture) {
			f.restart(f.reading.Record, startSlot, f.reading.Earliest)
			f.MarkUpstreamFailed(1)
			f.MarkUpstreamFailed(2)
			f.probe(0, 0, wallError)
			f.run(2*answerTimeout, f.assertContainsTrueTime)
		},
		"a rejected step": func(f *fixture) {
			f.stepWall(time.Minute)
			probeAll(f)
			f.run(2*answerTimeout, func() { f.assertState("spanning", false) })
			f.stepWall(-time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRebootedFixture(t, 3, wallError, time.Minute)
			probeAll(f)
			interrupt(f)
			probeAll(f)
			f.run(time.Minute, f.assertContainsTrueTime)
		})
	}
}

func TestSlowDateAndAFailedUpstreamDoNotOutvoteARightOneAtABoot(t *testing.T) {
	f := newRebootedFixture(t, 3, 0, time.Minute)
	f.probe(0, 0, slowError)
	f.MarkUpstreamFailed(1)
	f.probe(2, 0, 0)
	f.assertState("accepted", true)
}

func TestInheritedUnionYieldsToTheOnlyUpstreamThatAnswers(t *testing.T) {
	f := newUnionFixture(t, 3)
	f.restart(f.reading.Record, startSlot, f.reading.Earliest)
	f.run(clock.GetMaxHeadAge(&f.spec))
	f.probe(0, 0, f.sample.Wall.Sub(f.trueTime))
	f.run(answerTimeout)
	f.assertState("accepted", true)
}

func TestCorrectionOfAProvisionalClockIsAcceptedIfTheDateHeadersExcludeTheFormerOne(t *testing.T) {
	const dateError = 2 * time.Second
	f := newRebootedFixture(t, 1, 5*time.Second, time.Minute)
	f.probe(0, 0, dateError)
	f.setWallError(0)
	f.probe(0, 0, dateError)
	f.run(answerTimeout, f.assertContainsTrueTime)
	f.assertState("accepted", true)
}

func TestWrongStepInAnOutageKeepsAClockThatCoversTheDateHeaders(t *testing.T) {
	for _, step := range []time.Duration{-3 * time.Second, 20 * time.Second, 5 * time.Minute} {
		for _, isRestarted := range []bool{false, true} {
			f := newRebootedFixture(t, 1, 0, time.Minute)
			f.run(answerTimeout)
			written := f.reading.Record
			if f.probe(0, 0, -2500*millisecond); f.reading.Record.Supersedes(written) {
				written = f.reading.Record
			}
			f.assertState("provisional", true)
			f.MarkUpstreamFailed(0)
			if f.stepWall(step); isRestarted {
				f.restart(written, startSlot, time.Time{})
			}
			f.run(time.Minute, f.assertExcludesNoTrueTime)
		}
	}
}

func TestFurtherStepDoesNotAcceptAFastClockAgainstTheDateHeaders(t *testing.T) {
	f := newRebootedFixture(t, 1, 5*time.Second, time.Minute)
	f.probe(0, 0, 0)
	f.stepWall(2 * time.Second)
	f.probe(0, 0, 0)
	f.assertExcludesNoTrueTime()
}

func TestLateMajorityStopsAFastClockThatAFutureBlockHasConfirmed(t *testing.T) {
	f := newRebootedFixture(t, 3, fastError, time.Second)
	f.probe(2, -fastError, fastError)
	// Until the majority answers, this is also a right clock beside one healthy upstream, which must not be silenced.
	f.run(900*millisecond, f.assertExcludesNoTrueTime)
	f.run(500 * millisecond)
	f.probe(0, 0, 0)
	f.run(1400*millisecond, f.assertExcludesNoTrueTime)
	f.probe(1, 0, 0)
	f.run(time.Minute, f.assertExcludesNoTrueTime)
	f.assertSuspect("Date headers")
}

func TestFastDatesOfFrozenUpstreamsAloneDoNotStopARightClockAfterAReboot(t *testing.T) {
	f := newRebootedFixture(t, 1, 0, time.Second)
	f.probe(0, time.Hour, time.Minute)
	f.assertContainsTrueTime()
}

func TestTimedProbesExposeAFastClockThatTheFirstDateHides(t *testing.T) {
	const wallError = 1500 * millisecond
	for phase := time.Duration(0); phase < time.Second; phase += 50 * millisecond {
		f := newRebootedFixture(t, 1, wallError, time.Minute)
		f.run(phase)
		f.answerProbes(voteDuration, 0, func() {})
		f.run(mainnetSlot, f.assertContainsTrueTime)
	}
}

func TestEarlyHeadsStopASlowClockThatOneDateOfTwoContradicts(t *testing.T) {
	const wallError = -2700 * millisecond
	f := newFixture(t, 2*time.Second, 2, wallError)
	f.probe(0, 2*time.Second, wallError)
	f.probe(1, 2*time.Second, 0)
	f.announceBlocks(0, 1)
	f.addHead(clock.HeadReport{Upstream: 1, Slot: f.getHead(0)})
	f.assertExcludesNoTrueTime()
}

func TestCorrectionInAnOutageSinceTheBootIsUsed(t *testing.T) {
	for _, wallError := range []time.Duration{-30 * time.Second, 30 * time.Second} {
		f := newRebootedFixture(t, 2, wallError, time.Minute)
		f.run(2 * answerTimeout)
		f.assertState("provisional", true)
		f.setWallError(0)
		f.run(answerTimeout)
		f.assertContainsTrueTime()
		f.assertNear("the margin", f.getMargin(), maxDrift, 0)
	}
}

// The node observes the same as with a clock that is hours fast, which would move the slot for that long.
func TestRightClockOfANewStoreIsUsedInAnOutage(t *testing.T) {
	knownbug.ExpectFailure(t, "reboot-after-empty-epochs", `confirmed false`)
	f := newFixture(t, mainnetSlot, 1, 0)
	f.run(time.Minute)
	f.assertContainsTrueTime()
}

// The node observes the same as with a right clock in five empty slots, beside a second upstream whose clock is slow.
func TestFastClockThatTheFirstOfTwoUpstreamsSharesIsNotUsed(t *testing.T) {
	knownbug.ExpectFailure(t, "first-of-two-shares-a-fast-clock", `interval \[59\.5s, 1m0\.5s\] around true time`)
	const wallError = 5 * mainnetSlot
	f := newRebootedFixture(t, 2, wallError, time.Second)
	f.probe(0, 0, wallError)
	f.probe(1, 0, 0)
	f.run(mainnetSlot, f.assertExcludesNoTrueTime)
}
