package replicas_test

import (
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

func newClockReport(index int, latest time.Time) replicas.StatusReport {
	status := &duty.NodeStatus{Ready: true, Chain: spec}
	replicas.SetTime(status, replicas.ReadClock(latest.Add(-maxDrift), maxDrift))
	return replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status}
}

func TestCorrectedClockFiresAtOnce(t *testing.T) {
	f := newFixture(t)
	trueTime := f.now
	f.step(newClockReport(0, trueTime))
	f.step(newClockReport(1, trueTime))
	f.now = trueTime.Add(time.Hour)
	f.step(nil)
	f.advanceTo(slot+300, 5*time.Second)
	f.now = trueTime.Add(time.Second)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	f.expectEvents("attester fired [1]")
}

func TestOneSlowReplicaWithholdsNoSlot(t *testing.T) {
	f := newFixture(t)
	f.step(newClockReport(0, f.now.Add(-time.Hour)))
	f.advanceTo(slot+1, slotEventOffset)
	f.expectEvents("102 on_time")
}

func TestGatewayWithAFastClockStartsInTheSlotOfItsReplicas(t *testing.T) {
	machine, trueTime := replicas.New(replicas.Config{MaxDrift: maxDrift}), spec.SlotStart(slot).Add(time.Second)
	for index := range replicas.QuorumSize {
		if effects := machine.Step(
			newSample(trueTime.Add(time.Hour)),
			newClockReport(index, trueTime),
		); len(
			effects.Publish,
		) > 0 {
			t.Errorf("the gateway has published slot %d, expected none", effects.Publish[0].Header.Slot)
		}
	}
	if effects := machine.Step(
		newSample(trueTime),
		nil,
	); len(effects.Publish) != 1 ||
		effects.Publish[0].Header.Slot != slot {
		t.Errorf("after the correction the gateway has published %+v, expected slot %d", effects.Publish, slot)
	}
}

func TestSubscriptionThatOpensOnAFastClockStartsAtTheCorrection(t *testing.T) {
	f := newFixture(t)
	trueTime := f.now
	f.step(newClockReport(0, trueTime))
	f.step(newClockReport(1, trueTime))
	f.now = trueTime.Add(time.Hour)
	f.step(nil)
	cursor := f.subscribe(duty.SubscribeOptions{})
	expectEvents(t, cursor)
	f.now = spec.SlotStart(slot + 3).Add(time.Second)
	for index := range replicas.QuorumSize {
		f.receive(index, newEvent(duty.SlotEvent, slot+3))
	}
	f.advanceTo(slot+3, 2*time.Second)
	expectEvents(t, cursor, "104 late")
}

func TestGatewayThatWithholdsSlotsReportsWrongClocks(t *testing.T) {
	f := newFixture(t)
	f.step(newClockReport(0, f.now))
	f.step(newClockReport(1, f.now))
	f.now = f.now.Add(time.Hour)
	f.step(newClockReport(0, spec.SlotStart(slot+3)))
	f.receive(0, newEvent(duty.SlotEvent, slot+3))
	if state := f.machine.GetStatus(newSample(f.now)).Replicas[0].State; state != duty.ReplicaWrongClock {
		t.Errorf("the replica's state is %s, expected %s", state, duty.ReplicaWrongClock)
	}
}

// reportClocks sends the statuses of the first replicas, whose clocks are ahead of the gateway's by offsets.
func (f *fixture) reportClocks(offsets ...time.Duration) {
	for index, offset := range offsets {
		report := newClockReport(index, f.now.Add(offset+maxDrift))
		report.SentAt = newSample(f.now)
		f.step(report)
	}
}

func TestReplicaWithAWrongClockCostsNoAttestation(t *testing.T) {
	f := newFixture(t)
	f.reportClocks(-6*time.Second, maxDrift, -maxDrift)
	for index := range replicas.Count {
		f.receive(index, newVote(1))
	}
	f.expectEvents("attester fired [1]")
}

func TestOnlyARevocationOfItsEpochKeepsAnAttestationFromCounting(t *testing.T) {
	epochStart, epochEnd := spec.EpochStart(spec.EpochOf(slot)), spec.EpochStart(spec.EpochOf(slot)+1)
	for store, expectedCount := range map[duty.StoreStatus]int{
		{FencedUntil: epochEnd}: 1, {RevokedUntil: epochStart}: 1, {RevokedUntil: epochEnd}: 0,
	} {
		f := newFixture(t)
		report := newClockReport(0, f.now.Add(maxDrift))
		report.Status.Store = store
		f.step(report)
		f.receive(0, newVote(1))
		f.receive(1, newVote(1))
		if count := countFirings(t, f.cursor); count != expectedCount {
			t.Errorf("with the store %+v, two votes fired %d times, expected %d", store, count, expectedCount)
		}
		f.receive(2, newVote(1))
		expectOneFiring(t, expectedCount+countFirings(t, f.cursor))
	}
}

func TestReplicaWithAWrongClockVotesIfItHasRunSinceBeforeTheEpoch(t *testing.T) {
	f := startFixture(t, slot-32)
	f.advanceTo(slot, 4*time.Second)
	f.reportClocks(-2*time.Second, 0)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	expectOneFiring(t, countFirings(t, f.cursor))
}

func TestNoDutyOvertakesAnAttestationOfConflictingClocks(t *testing.T) {
	f := newFixture(t)
	f.reportClocks(-2*time.Second, 0, 0)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	f.reportClocks(0, 0, 0)
	for index := range replicas.Count {
		if index == 2 {
			f.expectEvents()
			f.receive(index, newVote(1))
		}
		f.receive(index, withType(newVote(1), duty.Aggregator))
	}
	f.expectEvents("attester fired [1]", "aggregator fired [1]")
}

func TestAttestationFiresAtAGatewayWhoseOwnClockIsWrong(t *testing.T) {
	f := newFixture(t)
	f.reportClocks(-3*time.Second, -3*time.Second)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	f.expectEvents("attester fired [1]")
}

func TestGatewayWithAFastClockWaitsUntilTwoClocksAreConfirmed(t *testing.T) {
	machine, trueTime := replicas.New(replicas.Config{MaxDrift: maxDrift}), spec.SlotStart(slot).Add(time.Second)
	for _, isConfirmed := range []bool{false, true} {
		for index := range replicas.QuorumSize {
			report := newClockReport(index, trueTime)
			report.Status.Clock.Confirmed = isConfirmed
			if effects := machine.Step(newSample(trueTime.Add(time.Hour)), report); len(effects.Publish) > 0 {
				t.Fatalf("the gateway has published slot %d, expected none", effects.Publish[0].Header.Slot)
			}
		}
	}
	effects := machine.Step(newSample(trueTime), nil)
	if len(effects.Publish) != 1 || effects.Publish[0].Header.Slot != slot {
		t.Errorf("after the correction the gateway has published %+v, expected slot %d", effects.Publish, slot)
	}
}

func TestLatestTimeWithShortSlots(t *testing.T) {
	const tolerance = 5 * time.Millisecond
	shortSpec := *spec
	shortSpec.SlotDuration = 2 * time.Second
	shortSpec.Offsets = [duty.TypeCount]time.Duration{duty.Aggregator: 1333 * time.Millisecond}
	second := time.Second
	elapse := func(wall, counter time.Duration) [2]time.Duration { return [2]time.Duration{wall, counter} }
	for name, c := range map[string]struct {
		chain   *duty.ChainSpec
		offsets []time.Duration
		// requestDuration separates each request from its step, and elapsed that from the reading.
		requestDuration time.Duration
		elapsed         [2]time.Duration
		// expected is Latest minus the wall clock.
		expected time.Duration
	}{
		"second slowest": {
			chain: &shortSpec, offsets: []time.Duration{-second, 0, -700 * time.Millisecond}, expected: -200 * time.Millisecond,
		},
		"long slots":      {chain: spec, offsets: []time.Duration{-second, -second, -second}, expected: maxDrift},
		"one wrong clock": {chain: &shortSpec, offsets: []time.Duration{-time.Hour, 0}, expected: maxDrift},
		"two wrong clocks": {
			chain: &shortSpec, offsets: []time.Duration{-2 * second, -2 * second}, expected: maxDrift,
		},
		"faster replicas": {chain: &shortSpec, offsets: []time.Duration{second, second}, expected: maxDrift},
		"delayed responses": {
			chain: &shortSpec, offsets: []time.Duration{-second, -second}, requestDuration: maxDrift,
		},
		"backward step": {
			chain: &shortSpec, offsets: []time.Duration{-second, -second}, elapsed: elapse(-second, 0), expected: maxDrift,
		},
		"uncounted pause": {
			chain: &shortSpec, offsets: []time.Duration{-second, -second}, elapsed: elapse(second, 0), expected: -maxDrift,
		},
		"old statuses": {
			chain: &shortSpec, offsets: []time.Duration{-second, -second}, elapsed: elapse(6*second, 6*second), expected: maxDrift,
		},
	} {
		machine, now := replicas.New(replicas.Config{MaxDrift: maxDrift}), newSample(spec.SlotStart(slot))
		for index, offset := range c.offsets {
			report := newClockReport(index, now.Wall.Add(offset+maxDrift))
			report.Status.Chain = c.chain
			report.SentAt = newSample(now.Wall.Add(-c.requestDuration))
			machine.Step(now, report)
		}
		now.Wall = now.Wall.Add(c.elapsed[0])
		now.Counter = now.Counter.Add(c.elapsed[1])
		lead := machine.GetStatus(now).Clock.Latest.Sub(now.Wall)
		if lead < c.expected || lead > c.expected+tolerance {
			t.Errorf("%s: Latest is %s after the wall clock, expected %s", name, lead, c.expected)
		}
	}
}
