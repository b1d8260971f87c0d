package replicas_test

import (
	"errors"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/knownbug"
)

// countFirings returns the number of fired events that the cursors have not read yet.
func countFirings(t *testing.T, cursors ...*eventlog.Cursor) (count int) {
	for _, cursor := range cursors {
		for _, event := range readEvents(t, cursor) {
			if event.Status == duty.Fired {
				count++
			}
		}
	}
	return count
}

func expectOneFiring(t *testing.T, count int) {
	t.Helper()
	if count != 1 {
		t.Errorf("the duty was delivered as fired %d times, expected once", count)
	}
}

// Replica 0 has attested for validator 1 in slot together with replica 1. It is then wiped, and follows replica 2.
func voteAgainAfterAWipe(f *fixture) {
	f.step(replicas.Connected{Index: 0, ID: "wiped"})
	f.advanceTo(slot+1, 4*time.Second)
	f.receive(0, withSlot(withRoot(newVote(1), 2), slot+1))
	f.receive(2, withSlot(withRoot(newVote(1), 2), slot+1))
}

func TestProcessFiresOneAttestationPerEpochThoughAReplicaVotesTwice(t *testing.T) {
	f := newFixture(t)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	count := countFirings(t, f.cursor)
	voteAgainAfterAWipe(f)
	expectOneFiring(t, count+countFirings(t, f.cursor))
	f.receive(0, withSlot(withRoot(newVote(2), 2), slot+1))
	f.receive(2, withSlot(withRoot(newVote(2), 2), slot+1))
	f.expectEvents("attester fired [2]")
}

func TestRestartedGatewayFiresNoSecondAttestationThoughAReplicaVotesTwice(t *testing.T) {
	first, second := newFixture(t), startFixture(t, slot+1)
	first.receive(0, newVote(1))
	first.receive(1, newVote(1))
	second.step(replicas.Replayed{Index: 1, Event: newVote(1)})
	second.reportClocks(-6*time.Second, 0, 0)
	voteAgainAfterAWipe(second)
	expectOneFiring(t, countFirings(t, first.cursor, second.cursor))
	second.advanceTo(slot+2, 0)
	second.reportClocks(-6*time.Second, 0, 0)
	second.advanceTo(slot+2, slotEventOffset)
	if event, _, _ := second.cursor.Poll(); describeEvent(&event) != "attester expired [1]" {
		t.Errorf("the slot ends with the event %q, expected the attestation as expired", describeEvent(&event))
	}
}

// The replica has voted on a wrong clock. Its correction has moved the fence, and precedes the second gateway's start.
func TestRestartedGatewayFiresNoSecondAttestationAfterAClockCorrection(t *testing.T) {
	first, second := newFixture(t), startFixture(t, slot+1)
	first.receive(0, newVote(1))
	first.receive(1, newVote(1))
	second.step(replicas.Replayed{Index: 1, Event: newVote(1)})
	second.reportClocks(0, 0, 0)
	fenced := newClockReport(0, second.now.Add(maxDrift))
	fenced.SentAt = newSample(second.now)
	fenced.Status.Ready = false
	fenced.Status.Store.FencedUntil = spec.EpochStart(spec.EpochOf(slot) + 1)
	fenced.Status.Store.RevokedUntil = fenced.Status.Store.FencedUntil
	fenced.ID = "wiped"
	second.step(fenced)
	voteAgainAfterAWipe(second)
	expectOneFiring(t, countFirings(t, first.cursor, second.cursor))
}

func TestSignerOfANodeGetsNoSecondIDAtAGateway(t *testing.T) {
	f, performed := newFixture(t), newVote(1)
	performed.ID.Incarnation = uint64(f.now.UnixNano())
	f.receive(0, performed)
	f.receive(1, performed)
	options := duty.SubscribeOptions{Cursor: performed.ID, ToSlot: new(spec.FirstSlot(spec.EpochOf(slot) + 1))}
	for _, current := range []duty.Slot{slot, *options.ToSlot - 1} {
		f.advanceTo(current, 5*time.Second)
		if _, err := f.log.Subscribe(options); !errors.Is(err, duty.ErrUnavailable) {
			t.Fatalf("in slot %d, a node's cursor has the error %v, expected %v", current, err, duty.ErrUnavailable)
		}
	}
	f.advanceTo(*options.ToSlot, time.Second)
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, performed), newHistory(1, duty.ReasonDeadline, newVote(1)),
	}
	if event, _, err := f.subscribe(options).Poll(); describeEvent(&event) != "attester expired [1]" {
		t.Errorf("the first event is %q with the error %v, expected the attestation as expired", describeEvent(&event), err)
	}
}

// A signer that skips only known IDs has restarted, and so has no cursor.
func TestRestartedSignerOfANodeGetsNoSecondIDAtAGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "signer-switches-to-a-gateway", "as fired 2 times")
	f := newFixture(t)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	expectOneFiring(t, 1+countFirings(t, f.subscribe(duty.SubscribeOptions{})))
}

func TestOnlyOneOfTwoSignersGetsADuty(t *testing.T) {
	knownbug.ExpectFailure(t, "two-signers-at-a-gateway", "as fired 2 times")
	f := newFixture(t)
	second := f.subscribe(duty.SubscribeOptions{})
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	expectOneFiring(t, countFirings(t, f.cursor, second))
}

func TestCursorInTheSlotInProgressRepeatsNothing(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-cursor-repeats-a-slot", "as fired 2 times")
	f := newFixture(t)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	cursor := f.expectEvents("attester fired [1]")[0].ID
	expectOneFiring(t, 1+countFirings(t, f.subscribe(duty.SubscribeOptions{Cursor: cursor})))
}

// Replicas 0 and 1 have voted, and replica 0 has then been wiped.
func TestFiredDutyReplaysAsExpiredWithoutItsSecondVoter(t *testing.T) {
	knownbug.ExpectFailure(t, "replay-lacks-a-voter", "attester unconfirmed no_quorum")
	f := startFixture(t, slot+1)
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonNoRecord), newHistory(1, duty.ReasonDeadline, newVote(1)),
		newHistory(2, duty.ReasonDeadline, withStatus(newVote(1), duty.Missed, duty.ReasonDowntime)),
	}
	cursor := f.subscribe(duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)})
	expectEvents(t, cursor, "101 missed deadline", "attester expired [1]")
}

// The votes of the next epoch arrive before the gateway has started its first slot.
func TestAttestationOfTheNextEpochFiresUnderAnotherRoot(t *testing.T) {
	const nextEpochSlot duty.Slot = 128
	f := startFixture(t, nextEpochSlot-1)
	for index := range replicas.QuorumSize {
		f.receive(index, withSlot(newVote(1), nextEpochSlot-1))
	}
	expectOneFiring(t, countFirings(t, f.cursor))
	for index := range replicas.QuorumSize {
		f.receive(index, withSlot(withRoot(newVote(1), 2), nextEpochSlot))
	}
	f.advanceTo(nextEpochSlot, 4*time.Second)
	expectOneFiring(t, countFirings(t, f.cursor))
}

// Each replica has been down in the slot, and replicas 0 and 1 have since been restored from their own backups.
func TestSlotWithoutAFiringKeepsItsRecordAfterTwoRestores(t *testing.T) {
	knownbug.ExpectFailure(t, "restored-replicas-count-as-one", "101 missed no_record")
	f := startFixture(t, slot+1)
	for index, id := range []string{"FIRST-1900000000", "SECOND-1900000000", "id2"} {
		history := newHistory(index, duty.ReasonDeadline, withStatus(newVote(1), duty.Missed, duty.ReasonDowntime))
		history.ID = id
		f.histories = append(f.histories, history)
	}
	cursor := f.subscribe(duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)})
	expectEvents(t, cursor, "101 missed deadline", "attester missed downtime [1]")
}

func TestGatewayRefusesAReplicasSlotEventAsACursor(t *testing.T) {
	f, slotEvent := newFixture(t), newEvent(duty.SlotEvent, slot)
	slotEvent.ID.Incarnation = uint64(f.now.UnixNano())
	f.receive(1, slotEvent)
	f.step(replicas.Disconnected{Index: 1})
	if _, err := f.log.Subscribe(duty.SubscribeOptions{Cursor: slotEvent.ID}); !errors.Is(err, duty.ErrUnavailable) {
		t.Errorf("a replica's slot event has the error %v, expected %v", err, duty.ErrUnavailable)
	}
	slotEvent.ID.Incarnation++ // A gateway of release 0.4.0 has such an ID.
	f.subscribe(duty.SubscribeOptions{Cursor: slotEvent.ID})
}
