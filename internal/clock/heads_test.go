package clock_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/test/knownbug"
)

func TestNoDateOrOldHeadStopsAnAcceptedClock(t *testing.T) {
	for _, offset := range []time.Duration{-4 * time.Hour, 5 * time.Second, 4 * time.Hour} {
		f := newAcceptedFixture(t, 2*time.Second, 1, 0)
		f.probe(0, offset.Abs(), offset)
		f.run(time.Minute, f.assertContainsTrueTime)
		f.assertSuspect("Date headers")
	}
}

// sendEarlyHeads announces the next headCount slots' blocks now.
func (f *fixture) sendEarlyHeads(upstream int, headCount duty.Slot) {
	f.t.Helper()
	for slot := range headCount {
		if !f.addHead(clock.HeadReport{Upstream: upstream, Slot: f.spec.SlotAt(f.trueTime) + slot + 1}) ||
			!f.NeedsProbe(upstream) {
			f.t.Fatalf("a head that arrived before its slot is not early, or causes no probe")
		}
	}
}

func TestClockStopsOnlyWhileMostHeadsAreEarly(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 3, 0)
	f.sendEarlyHeads(0, 2)
	f.assertState("accepted", true)
	f.RemoveUpstream(2)
	f.read()
	f.assertState("accepted", true)
	f.sendEarlyHeads(1, 2)
	f.assertState("accepted", false)
	f.assertSuspect("slow")
	f.run(2 * mainnetSlot)
	if !f.probe(1, 0, 0) || f.NeedsProbe(1) {
		t.Fatal("a later probe of the same head is not early, or causes another probe")
	}
	f.run(mainnetSlot)
	f.addHead(clock.HeadReport{Upstream: 1, Slot: f.getHead(0)})
	f.assertState("accepted", true)
	f.assertSuspect("")
}

func TestOneEarlyBlockDoesNotStopAnAcceptedClock(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	f.sendEarlyHeads(0, 1)
	f.run(3*mainnetSlot, f.assertContainsTrueTime)
	f.addHead(clock.HeadReport{Slot: startSlot + 1, SentAt: f.reading.Elapsed})
	f.assertState("accepted", true)
}

func TestOneEarlyBlockOfAFastUpstreamDoesNotStopAnAcceptedClock(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.skipVoteDuration()
	f.probe(0, 0, 5*time.Second)
	f.sendEarlyHeads(0, 1)
	f.assertState("accepted", true)
}

func TestOneEarlyBlockOfAFastUpstreamDoesNotStopARightClockAfterABoot(t *testing.T) {
	knownbug.ExpectFailure(t, "early-block-after-a-reboot", `confirmed false`)
	f := newFixture(t, mainnetSlot, 1, 0)
	f.probe(0, 0, 5*time.Second)
	f.sendEarlyHeads(0, 1)
	f.assertContainsTrueTime()
}

func TestDateLeadCoversTrueTimeOnceMostDatesAreAhead(t *testing.T) {
	const headDelay = mainnetSlot
	f := newFixture(t, mainnetSlot, 3, -5*time.Second)
	f.probe(0, headDelay, -5*time.Second)
	f.probe(1, headDelay, 0)
	f.assertDateVote("pending")
	f.probe(2, headDelay, 0)
	f.assertDateVote("postponed")
	f.assertNear("the lead over true time", f.reading.Latest.Add(f.reading.Accepted.DateLead).Sub(f.trueTime), time.Second,
		maxDrift+latency)
	f.assertAcceptedAfterVote()
}

func TestDateThatFitsOrIsBehindHasNoLead(t *testing.T) {
	for _, dateError := range []time.Duration{-time.Minute, maxDrift} {
		f := newAcceptedFixture(t, mainnetSlot, 1, -maxDrift)
		f.probe(0, 0, dateError)
		f.assertNear("DateLead", f.reading.Accepted.DateLead, 0, 0)
	}
}

// After three empty slots, the head is current on a clock that is 30 s slow.
func TestMostDatesThatAreFarAheadGiveTheGreatestLead(t *testing.T) {
	const wallError, headDelay = -30 * time.Second, 3 * mainnetSlot
	for rightCount, expected := range []time.Duration{0, 0, 2*mainnetSlot + answerTimeout} {
		f := newFixture(t, mainnetSlot, 2, wallError)
		for upstream := range 2 {
			dateError := wallError
			if upstream < rightCount {
				dateError = 0
			}
			f.probe(upstream, headDelay, dateError)
		}
		f.assertNear("DateLead", f.reading.Accepted.DateLead, expected, 0)
	}
}

func TestDatesThatAreFarAheadGiveTheirOwnLeadOnlyWithoutANewBlock(t *testing.T) {
	const lead = 40 * time.Second
	for _, hasBlock := range []bool{false, true} {
		f := newFixture(t, mainnetSlot, 1, 0)
		f.probe(0, 0, lead)
		expected := lead + time.Second
		if hasBlock {
			f.announceBlocks(0, 1)
			expected = clock.GetMaxHeadAge(&f.spec)
		}
		f.run(2 * mainnetSlot)
		f.assertNear("DateLead", f.reading.Accepted.DateLead, expected, time.Second)
	}
}

func TestEarlyFallbackDoesNotStopTheClockWhileTheOtherUpstreamCanStillAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		loseAnswer func(*fixture)
		timeout    time.Duration
	}{
		"a restart":        {func(f *fixture) { f.restart(f.reading.Record, 0, time.Time{}) }, answerTimeout},
		"a reload":         {func(f *fixture) { f.ResetUpstreams(2) }, answerTimeout},
		"a failed request": {func(f *fixture) { f.MarkUpstreamFailed(0) }, 2*mainnetSlot + 3*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newAcceptedFixture(t, mainnetSlot, 2, 0)
			test.loseAnswer(f)
			f.sendEarlyHeads(1, 2)
			f.run(test.timeout-100*millisecond, f.assertContainsTrueTime)
			f.run(200 * millisecond)
			f.assertState("accepted", false)
		})
	}
}

func TestDelayedProbeDoesNotRenewTheArrivalOfAnEarlyHead(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	sentAt := f.reading.Elapsed
	f.run(latency)
	f.addHead(clock.HeadReport{Slot: startSlot + 1})
	f.addHead(clock.HeadReport{Slot: startSlot, SentAt: sentAt})
	f.assertState("provisional", false)
	f.run(mainnetSlot)
	if !f.probe(0, 0, 0) {
		t.Error("a head that first arrived 6 s before its slot is not early in a later probe")
	}
	f.assertState("provisional", false)
}

func TestHeadUpToOneSecondBeforeItsSlotByLatestIsNotEarly(t *testing.T) {
	for lead, expected := range map[time.Duration]bool{1499 * time.Millisecond: false, 1501 * time.Millisecond: true} {
		f := newAcceptedFixture(t, mainnetSlot, 1, 0)
		f.run(f.spec.SlotStart(startSlot+1).Sub(f.trueTime) - lead)
		if actual := f.addHead(clock.HeadReport{Slot: startSlot + 1}); actual != expected {
			t.Errorf("a head %s before its slot: early %t", lead, actual)
		}
	}
}

// serveProbes answers the probes that the clock requests during duration, and returns their number.
func (f *fixture) serveProbes(duration, dateError time.Duration) (probeCount int) {
	for end := f.trueTime.Add(duration); f.trueTime.Before(end); {
		if f.NeedsProbe(0) {
			f.probe(0, 0, dateError)
			probeCount++
		} else {
			f.advance(f.NextDeadline().Sub(f.reading.Elapsed))
			f.read()
		}
	}
	return probeCount
}

func TestTimedProbesReportAnUpstreamClockJustOutsideTheBoundAtEveryPhase(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 10 * time.Millisecond {
		for dateError, expected := range map[time.Duration]struct {
			suspect       string
			maxProbeCount int
		}{
			0: {"", 1}, time.Second: {"", 4}, -time.Second: {"", 4}, 1200 * time.Millisecond: {"Date", 4},
			-1200 * time.Millisecond: {"Date", 4},
		} {
			f := newFixture(t, mainnetSlot, 1, 0)
			f.run(phase)
			if probeCount := f.serveProbes(5*time.Second, dateError); probeCount > expected.maxProbeCount {
				t.Fatalf("Date error %s: %d probes, expected at most %d", dateError, probeCount, expected.maxProbeCount)
			}
			f.assertContainsTrueTime()
			f.assertSuspect(expected.suspect)
		}
	}
}

func TestRoutineProbesDoNotHideADateThatWasShownToBeOff(t *testing.T) {
	const dateError = 1400 * time.Millisecond
	f := newFixture(t, mainnetSlot, 1, 0)
	f.serveProbes(5*time.Second, dateError)
	for range 10 {
		f.run(80 * time.Millisecond)
		f.probe(0, 0, dateError)
		f.assertSuspect("Date headers")
	}
}

func TestUpstreamWithoutDateHeadersIsNotSuspect(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.addHead(clock.HeadReport{Slot: f.getHead(0), SentAt: f.reading.Elapsed})
	f.assertState("accepted", true)
	f.assertSuspect("")
}

func TestDisagreeingDateIsCheckedOncePerSlotUntilItAgrees(t *testing.T) {
	const epoch = 32 * mainnetSlot
	f := newFixture(t, mainnetSlot, 1, 0)
	f.serveProbes(time.Minute, time.Minute)
	if probeCount := f.serveProbes(10*epoch, time.Minute); probeCount > 10*32 {
		t.Errorf("%d probes in 10 epochs, expected at most one per slot", probeCount)
	}
	f.serveProbes(mainnetSlot+time.Second+latency, 0)
	f.assertSuspect("")
	if probeCount := f.serveProbes(10*epoch, 0); probeCount != 0 {
		t.Errorf("%d probes of a correct upstream, expected 0", probeCount)
	}
}

func TestHeadEventOnAnAcceptedClockNeitherCausesNorReplacesAProbe(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	if f.addHead(clock.HeadReport{Slot: f.getHead(0)}); f.NeedsProbe(0) {
		t.Error("a current head event causes a probe")
	}
	f.ResetUpstreams(1)
	if f.addHead(clock.HeadReport{Slot: f.getHead(0)}); !f.NeedsProbe(0) {
		t.Error("a head event replaces the first probe of a new upstream")
	}
}

func TestDisagreeingDateDoesNotPostponeTheProbeOfAnEarlyHead(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	sentAt := f.reading.Elapsed
	f.run(latency)
	f.addHead(clock.HeadReport{Slot: startSlot + 1})
	if f.addHead(clock.HeadReport{Slot: startSlot, SentAt: sentAt, Date: f.trueTime.Add(time.Minute)}); !f.NeedsProbe(0) {
		t.Error("no probe is needed, expected one that is sent after the early head")
	}
}

func TestDisagreeingDateIsCheckedAgainHoweverNarrowItsBoundsAre(t *testing.T) {
	f := newFixture(t, 2*time.Second, 1, 0)
	f.serveProbes(time.Hour, time.Minute)
	f.serveProbes(2*time.Minute, 0)
	f.assertSuspect("")
}

func TestFastMajorityDoesNotStopAnAcceptedClockBesideATimelyUpstream(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 3, 0)
	f.announceBlocks(0, 2)
	for range 4 {
		slot := f.getHead(0) + 1
		f.run(f.spec.SlotStart(slot).Add(-2 * time.Second).Sub(f.trueTime))
		for upstream := 1; upstream < 3; upstream++ {
			date := f.trueTime.Add(4 * time.Second)
			f.addHead(clock.HeadReport{Upstream: upstream, Slot: slot, SentAt: f.reading.Elapsed, Date: date})
		}
		f.announceBlocks(0, 1, f.assertContainsTrueTime)
	}
	// The first upstream freezes.
	for range 2 {
		slot := f.getHead(0) + 1
		f.run(f.spec.SlotStart(slot).Add(-2 * time.Second).Sub(f.trueTime))
		f.addHead(clock.HeadReport{Upstream: 1, Slot: slot})
		f.addHead(clock.HeadReport{Upstream: 2, Slot: slot})
		f.run(mainnetSlot / 2)
	}
	f.assertState("accepted", false)
}
