package clock_test

import (
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/test/knownbug"
)

const slowError = -5 * time.Second

// slowStarts has a start on a slow clock for each clock record and store.
var slowStarts = map[string]func(t *testing.T, upstreamCount int) *fixture{
	"no commit": func(t *testing.T, count int) *fixture { return newFixture(t, mainnetSlot, count, slowError) },
	"a recent commit": func(t *testing.T, count int) *fixture {
		return newRebootedFixture(t, count, slowError, 10*time.Second)
	},
	"an admitted clock": func(t *testing.T, count int) *fixture {
		f := newRebootedFixture(t, count, slowError, 10*time.Second)
		f.run(1500 * millisecond)
		f.restart(f.reading.Record, startSlot-1, f.reading.Earliest)
		return f
	},
	"an accepted clock": func(t *testing.T, count int) *fixture {
		f := newAcceptedFixture(t, mainnetSlot, count, slowError)
		f.restart(f.reading.Record, startSlot-1, f.reading.Earliest)
		return f
	},
}

// assertDateVote checks whether the fences are "pending", "postponed" to true time, or "unchanged".
func (f *fixture) assertDateVote(expected string) {
	f.t.Helper()
	r, actual := f.reading, "unchanged"
	if r.Elapsed < r.DatesPendingUntil {
		actual = "pending"
	} else if r.Accepted.DateLead > 0 && !r.Latest.Add(r.Accepted.DateLead).Before(f.trueTime) {
		actual = "postponed"
	}
	if actual != expected || actual == "unchanged" && r.Accepted.DateLead != 0 {
		f.t.Fatalf("the fences are %s with DateLead %s, expected %s", actual, r.Accepted.DateLead, expected)
	}
}

func TestFirstLeadingDatePostponesOrDelaysTheFences(t *testing.T) {
	for name, start := range slowStarts {
		for upstreamCount, expectedVotes := range map[int][]string{
			1: {"postponed"}, 2: {"postponed", "pending"}, 3: {"pending", "pending", "pending"},
		} {
			for upstream, expected := range expectedVotes {
				if name == "no commit" && upstreamCount == 2 {
					expected = "postponed" // The lead wins a tie.
				}
				t.Run(fmt.Sprintf("%s, upstream %d of %d", name, upstream, upstreamCount), func(t *testing.T) {
					f := start(t, upstreamCount)
					f.probe(upstream, 0, 0)
					f.assertDateVote(expected)
					f.run(answerTimeout-2*latency, func() { f.assertDateVote(expected) })
					f.run(latency)
					f.assertDateVote("postponed")
					f.assertAcceptedAfterVote()
				})
			}
		}
	}
}

func TestOneLeadingDateOfTwoWaitsForTheOther(t *testing.T) {
	for startName, start := range slowStarts {
		if startName == "no commit" {
			continue
		}
		for name, test := range map[string]struct {
			endWait  func(*fixture)
			expected string
		}{
			"a contradiction": {func(f *fixture) { f.probe(0, 0, slowError) }, "unchanged"},
			"a confirmation":  {func(f *fixture) { f.probe(0, 0, 0) }, "postponed"},
			"a failure":       {func(f *fixture) { f.MarkUpstreamFailed(0); f.read() }, "postponed"},
			"a timeout":       {func(f *fixture) { f.run(answerTimeout) }, "postponed"},
		} {
			t.Run(startName+", "+name, func(t *testing.T) {
				f := start(t, 2)
				f.probe(1, 0, 0)
				f.assertDateVote("pending")
				test.endWait(f)
				f.assertDateVote(test.expected)
				f.assertAcceptedAfterVote()
			})
		}
	}
}

func TestLeadWinsATieWithoutARecentCommit(t *testing.T) {
	f := slowStarts["no commit"](t, 2)
	f.probe(0, 0, slowError)
	f.probe(1, 0, 0)
	f.assertDateVote("postponed")
}

// The input is that of TestLeadWinsATieWithoutARecentCommit, in which a standby would repeat duties.
func TestFastSecondUpstreamDoesNotPostponeTheFenceOfAReboot(t *testing.T) {
	knownbug.ExpectFailure(t, "fast-second-upstream-at-a-reboot", `the fences are postponed`)
	f := newRebootedFixture(t, 2, 0, time.Minute)
	f.probe(0, 0, 0)
	f.probe(1, 0, -slowError)
	f.assertDateVote("unchanged")
}

func TestFirstUpstreamThatSendsADateBreaksATieOfTheLead(t *testing.T) {
	f := newFixture(t, mainnetSlot, 3, slowError)
	f.probe(2, 0, slowError)
	f.probe(1, 0, 0)
	f.assertDateVote("pending")
	f.MarkUpstreamFailed(0)
	f.read()
	f.assertDateVote("postponed")
}

func TestRestartDuringTheVoteOnALeadPostponesTheFencesOnce(t *testing.T) {
	f := slowStarts["an accepted clock"](t, 2)
	written := f.reading.Record
	if f.probe(1, 0, 0); f.reading.Record.Supersedes(written) {
		written = f.reading.Record
	}
	f.restart(written, startSlot-1, f.reading.Earliest)
	f.run(answerTimeout-latency, func() { f.assertDateVote("pending") })
	f.run(latency)
	f.assertDateVote("postponed")
	f.run(clock.GetMaxHeadAge(&f.spec))
	f.assertDateVote("unchanged")
	f.restart(f.reading.Record, startSlot-1, f.reading.Earliest)
	f.run(answerTimeout+latency, func() { f.assertDateVote("unchanged") })
}

func TestReloadDuringTheVoteOnALeadPostponesTheFencesOnce(t *testing.T) {
	f := slowStarts["an accepted clock"](t, 2)
	f.probe(1, 0, 0)
	f.ResetUpstreams(1)
	f.run(answerTimeout-latency, func() { f.assertDateVote("pending") })
	f.run(latency)
	f.assertDateVote("postponed")
	f.probe(0, 0, slowError)
	f.assertDateVote("unchanged")
	f.ResetUpstreams(2)
	f.run(answerTimeout+latency, func() { f.assertDateVote("unchanged") })
}

func TestRestartDuringTheFirstVoteOfABootPostponesTheFences(t *testing.T) {
	f := slowStarts["no commit"](t, 3)
	f.probe(1, 0, 0)
	f.assertDateVote("pending")
	f.restart(f.reading.Record, startSlot-1, time.Time{})
	f.run(answerTimeout-latency, func() { f.assertDateVote("pending") })
	f.run(latency)
	f.assertDateVote("postponed")
}

func TestFencesWaitForTheFirstDateAfterAQuickRestartOnAProvisionalClock(t *testing.T) {
	f := slowStarts["an admitted clock"](t, 1)
	f.assertState("provisional", true)
	f.assertDateVote("pending")
	f.run(2 * maxDrift)
	f.assertDateVote("unchanged")
}

func TestDateThatIsDelayedInTransitCoversTrueTime(t *testing.T) {
	for _, endWait := range []func(*fixture){
		func(f *fixture) { f.run(answerTimeout) }, func(f *fixture) { f.probe(0, 0, 0) },
	} {
		f := newFixture(t, mainnetSlot, 1, -10*time.Second)
		report := clock.HeadReport{SentAt: f.reading.Elapsed, Slot: f.getHead(0), Date: f.trueTime.Truncate(time.Second)}
		f.run(7 * time.Second)
		f.addHead(report)
		f.assertDateVote("pending")
		endWait(f)
		f.assertDateVote("postponed")
	}
}

func TestLatencyOfAHungProbeDoesNotCountAsDateLead(t *testing.T) {
	const lead = 3 * time.Second
	f := newFixture(t, mainnetSlot, 1, 0)
	sentAt := f.reading.Elapsed
	f.run(18 * time.Second)
	f.addHead(clock.HeadReport{SentAt: sentAt, Slot: f.getHead(0), Date: f.trueTime.Add(lead)})
	f.assertDateVote("pending")
	f.answerProbes(time.Second+latency, lead, func() {})
	f.assertNear("DateLead", f.reading.Accepted.DateLead, lead+maxDrift, maxDrift+latency)
}
