package clock_test

import (
	"math"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

const mainnetSlot = 12 * time.Second

func TestFirstProbeAfterARebootDecidesWhetherTheClockIsUsed(t *testing.T) {
	const epoch = 32 * mainnetSlot
	for name, test := range map[string]struct {
		wallError, headDelay, dateError time.Duration
		state                           string
		isConfirmed                     bool
		suspect                         string
	}{
		"a current head":                       {0, 0, 0, "accepted", true, ""},
		"a current head with a cached Date":    {0, 0, -5 * time.Minute, "accepted", true, "Date headers"},
		"a head of the previous epoch":         {0, epoch, 0, "provisional", true, ""},
		"an older head":                        {0, 2 * epoch, 0, "provisional", false, "no head is current"},
		"a clock that is seconds fast":         {5 * time.Second, 0, 0, "provisional", true, "Date headers"},
		"a clock that is minutes fast":         {5 * time.Minute, 0, 0, "provisional", false, "no head is current"},
		"hours fast, shared with the upstream": {4 * time.Hour, 0, 4 * time.Hour, "provisional", false, "no head is current"},
		"a slow clock":                         {-time.Minute, 0, 0, "provisional", false, "slow"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mainnetSlot, 1, test.wallError)
			f.assertState("provisional", false)
			f.probe(0, test.headDelay, test.dateError)
			f.assertState(test.state, test.isConfirmed)
			f.assertSuspect(test.suspect)
		})
	}
}

func TestStoreBoundsTheClockOfARebootDuringAnOutage(t *testing.T) {
	for wallError, isConfirmed := range map[time.Duration]bool{
		0: true, -9 * time.Second: true, -12 * time.Second: false, 12 * time.Minute: true, 13 * time.Minute: false,
	} {
		f := newFixture(t, mainnetSlot, 1, wallError)
		f.restart(clock.Record{}, startSlot-1, f.trueTime.Add(-10*time.Second))
		f.assertState("provisional", false)
		f.advance(2 * maxDrift)
		if f.read(); wallError > 0 {
			f.assertState("provisional", false)
			f.run(answerTimeout - 2*maxDrift)
		}
		f.assertState("provisional", isConfirmed)
	}
}

func TestStorePermitsNoClockOfARebootWhileADateCanStillContradictIt(t *testing.T) {
	for wallError, isConfirmed := range map[time.Duration]bool{0: true, 5 * time.Minute: false} {
		f := newFixture(t, mainnetSlot, 3, wallError)
		f.restart(clock.Record{}, startSlot-1, time.Time{})
		f.run(answerTimeout-300*millisecond, func() { f.assertState("provisional", false) })
		f.assertNear("NextDeadline", f.NextDeadline().Sub(f.reading.Elapsed), 300*millisecond, 0)
		f.addHead(clock.HeadReport{Upstream: 0, Slot: f.getHead(time.Minute), SentAt: f.reading.Elapsed})
		f.assertState("provisional", false)
		f.probe(1, time.Minute, 0)
		f.assertState("provisional", isConfirmed)
		f.run(time.Minute, func() { f.assertState("provisional", isConfirmed) })
	}
}

func TestProvisionalClockDoesNotWaitForADateThatNoUpstreamSends(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.addHead(clock.HeadReport{Slot: f.getHead(time.Minute), SentAt: f.reading.Elapsed})
	f.assertState("provisional", true)
}

func TestCorrectionOfAClockThatWasHoursFastAtARebootStartsFiring(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 4*time.Hour)
	f.probe(0, 0, 4*time.Hour)
	fastID := f.reading.Accepted.ID
	f.stepWall(-4 * time.Hour)
	if f.reading.Accepted.ID == fastID || !f.NeedsProbe(0) {
		t.Fatalf("clock ID %d and NeedsProbe %t, expected a new ID and a probe", fastID, f.NeedsProbe(0))
	}
	f.probe(0, 0, 0)
	f.assertState("accepted", true)
	f.assertContainsTrueTime()
}

func TestGenesisBlockIsNeitherEarlyNorAcceptsAClockBeforeGenesis(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.spec.GenesisTime = f.trueTime.Add(time.Hour)
	if f.probe(0, 0, 0) {
		t.Error("the genesis block is early")
	}
	f.assertState("provisional", true)
}

func TestNextProcessContinuesTheRecordedClock(t *testing.T) {
	f := newAcceptedFixture(t, mainnetSlot, 1, 0)
	first := f.reading
	f.advance(24 * time.Hour)
	f.sample.Wall = f.sample.Wall.Add(10 * time.Second) // The counter may be 17 s off by now.
	f.restart(first.Record, 0, time.Time{})
	f.assertState("accepted", true)

	record := f.reading.Record
	f.sample.Wall = f.sample.Wall.Add(4 * time.Hour)
	f.restart(record, 0, time.Time{})
	f.assertState("spanning", false)
	f.probe(0, -10*time.Second, 10*time.Second)
	f.assertState("spanning", false)
	if f.reading.Accepted.ID != first.Accepted.ID || f.reading.Record.Offset != record.Offset {
		t.Fatalf("reading %+v, expected ID %d and record %+v", f.reading, first.Accepted.ID, record)
	}
}

func TestRecordOfAnUnacceptedClockKeepsItsIdentityAndAcceptsNothing(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 4*time.Hour)
	first := f.reading
	f.advance(time.Minute)
	f.restart(first.Record, startSlot, time.Time{})
	f.assertState("provisional", false)
	if f.reading.Accepted.ID != first.Accepted.ID || !f.reading.GetLatestAt(first.Counter).Equal(first.Accepted.Latest) {
		t.Fatalf("reading %+v, expected the clock of %+v", f.reading, first)
	}
}

func TestRecordIsRewrittenAtAcceptanceAndEveryMinute(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	var written clock.Record
	writeCount := 0
	write := func() {
		if f.reading.Record.Supersedes(written) {
			written, writeCount = f.reading.Record, writeCount+1
		}
	}
	f.run(time.Second, write)
	f.probe(0, 0, 0)
	if f.run(150*time.Second, write); writeCount != 4 || written.State != clock.Accepted {
		t.Fatalf("%d writes, the last %+v; expected 4 and an accepted clock", writeCount, written)
	}
}

func TestAnotherChainDiscardsTheHeads(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.probe(0, 10*mainnetSlot, 0)
	other := f.spec
	other.GenesisTime = other.GenesisTime.Add(time.Second)
	f.SetChain(&other, 0, time.Time{})
	f.read()
	f.assertState("provisional", false)
}

func TestAbsurdHeadsAndDatesAreEarlyAndAcceptNothing(t *testing.T) {
	for _, slot := range []duty.Slot{math.MaxUint64, 1 << 63, 1<<55 + startSlot} {
		f := newFixture(t, 512*time.Millisecond, 1, 0)
		if !f.addHead(clock.HeadReport{
			Slot: slot, SentAt: f.reading.Elapsed, Date: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
		}) {
			t.Errorf("slot %d is not early", slot)
		}
		f.assertState("provisional", false)
	}
}

func TestClockThatStartsAtTheUnixEpochHasAnIdentityAndIsNotUsed(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.sample.Wall = time.Unix(0, int64(f.sample.Counter))
	f.restart(clock.Record{}, 0, time.Time{})
	f.run(answerTimeout)
	f.assertState("provisional", false)
	f.assertSuspect("")
	first := f.reading.Record
	if f.setWallError(0); first.ID == 0 || !f.reading.Record.Supersedes(first) {
		t.Errorf("records %+v and %+v, expected an ID, and that the second supersedes the first", first, f.reading.Record)
	}
}

func TestCommitWithoutAHeadPermitsAClockInTheFirstEpochs(t *testing.T) {
	f := newFixture(t, mainnetSlot, 1, 0)
	f.spec.GenesisTime = f.trueTime.Add(-time.Minute)
	f.restart(clock.Record{}, 0, f.spec.GenesisTime)
	f.run(answerTimeout)
	f.assertState("provisional", true)
}

func TestOnlyTheGenesisTimeAndTheSlotDurationOfANewSpecDiscardTheHeads(t *testing.T) {
	for slotDuration, expected := range map[time.Duration]bool{mainnetSlot: true, mainnetSlot + time.Microsecond: false} {
		f := newFixture(t, mainnetSlot, 1, 0)
		f.probe(0, 10*mainnetSlot, 0)
		other := f.spec
		other.SlotDuration, other.GloasForkEpoch = slotDuration, 1_000_000
		f.SetChain(&other, 0, time.Time{})
		f.read()
		f.assertState("provisional", expected)
	}
}
