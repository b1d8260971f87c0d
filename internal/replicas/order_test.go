package replicas_test

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/require"
)

// Most tests of this file are counterexamples of experiments/replicamodel.

// newVotes returns a replica's votes for validator 1, with IDs in the order of dutyTypes.
func newVotes(dutyTypes ...duty.Type) (votes []duty.Event) {
	for index, dutyType := range dutyTypes {
		votes = append(votes, withType(newVote(1), dutyType))
		votes[index].ID.Sequence = uint32(index) + 1
	}
	return votes
}

func TestCursorOfAnotherGatewayResumesInMemoryOnlyIfTheOrderIsKnown(t *testing.T) {
	ordered, reversed := newVotes(duty.Attester, duty.Aggregator), newVotes(duty.Aggregator, duty.Attester)
	const attestation, aggregation, nextSlot = "attester expired [1]", "aggregator expired [1]", "102 on_time"
	type streams = [replicas.Count][]duty.Event
	for _, c := range []struct {
		name     string
		streams  streams
		cursor   duty.Type
		expected []string
	}{
		{"one order", streams{ordered, ordered, ordered}, duty.Attester, []string{aggregation, nextSlot}},
		{"two orders", streams{ordered, ordered, ordered[1:]}, duty.Aggregator, []string{attestation, aggregation, nextSlot}},
		{"an unread replica", streams{ordered, ordered}, duty.Aggregator, []string{attestation, aggregation, nextSlot}},
		{
			"not a rebuild's order", streams{reversed, reversed, reversed}, duty.Attester,
			[]string{aggregation, attestation, nextSlot},
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFixture(t)
			for index, votes := range c.streams {
				f.receive(index, votes...)
			}
			f.advanceTo(slot+1, slotEventOffset)
			expectEvents(t, f.subscribe(duty.SubscribeOptions{Cursor: eventlog.NewDutyID(slot, c.cursor, 1)}), c.expected...)
		})
	}
}

func TestPartialHistoryWithoutVotesProvesNoOrder(t *testing.T) {
	f, votes := startFixture(t, slot+1), newVotes(duty.Attester, duty.Aggregator)
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, votes...), newHistory(1, duty.ReasonDeadline, votes...),
		newHistory(2, duty.ReasonDeadline),
	}
	f.histories[2].IsPartial = true
	cursor := f.subscribe(duty.SubscribeOptions{Cursor: eventlog.NewDutyID(slot, duty.Aggregator, 1)})
	expectEvents(t, cursor, "attester expired [1]", "aggregator expired [1]", "102 late")
}

func TestCursorFinishesItsRebuildWhenAReplicaReturns(t *testing.T) {
	f := startFixture(t, slot+1)
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, newVote(1, 2)), newHistory(1, duty.ReasonDeadline, newVote(2)),
	}
	cursor := f.subscribe(duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)})
	for range 2 { // The slot event, and the duty of validator 2.
		_, _, err := cursor.Poll()
		require.NoError(t, err)
	}
	f.histories = append(f.histories, newHistory(2, duty.ReasonDeadline, newVote(1, 2)))
	f.step(replicas.Connected{Index: 2, ID: "id2"})
	expectEvents(t, cursor, "attester unconfirmed no_quorum [1]")
}

// A cursor gets no slot event, so only a duty event can tell it that the slot has no_record.
func TestRebuildWithoutTheSlowReplicaIsReportedAndRepeated(t *testing.T) {
	f := startFixture(t, slot+1)
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, newVote(1)), newHistory(1, duty.ReasonDeadline, newVote(1)),
	}
	f.histories[1].IsPartial = true
	options := duty.SubscribeOptions{
		Cursor: eventlog.NewDutyID(slot, duty.Attester, 1), ToSlot: new(slot), Types: []duty.Type{duty.Attester},
	}
	expectEvents(t, f.subscribe(options), "attester expired [1]", "attester unconfirmed no_quorum []")
	f.histories[1].IsPartial = false
	expectEvents(t, f.subscribe(options), "attester expired [1]")
}

// Replica 1 has restarted, and another gateway can have read its attestation as invalidated, and sent it last.
func TestRestartedReplicaProvesNoOrder(t *testing.T) {
	f, votes := startFixture(t, slot+1), newVotes(duty.Attester, duty.Aggregator)
	for index := range replicas.Count {
		f.histories = append(f.histories, newHistory(index, duty.ReasonDeadline, votes...))
	}
	f.histories[1].Events[0].ID.Incarnation++
	cursor := f.subscribe(duty.SubscribeOptions{Cursor: eventlog.NewDutyID(slot, duty.Aggregator, 1)})
	expectEvents(t, cursor, "attester expired [1]", "aggregator expired [1]", "102 late")
}

// A gateway that was cut off would have sent the attestation as missed, after the proposal's miss.
func TestCursorOfAMissRepeatsItsSlot(t *testing.T) {
	f, proposal := startFixture(t, slot+1), withStatus(withType(newVote(2), duty.Proposer), duty.Missed, duty.ReasonReorg)
	for index := range replicas.Count {
		f.histories = append(f.histories, newHistory(index, duty.ReasonDeadline, proposal, newVote(1)))
	}
	expected := []string{"attester expired [1]", "proposer missed reorg [2]", "102 late"}
	events := readEvents(t, f.subscribe(duty.SubscribeOptions{FromSlot: new(slot)}))
	expectEvents(t, f.subscribe(duty.SubscribeOptions{Cursor: events[2].ID}), expected...)
}

func TestSlotEndsWithItsExpiredEventsInTheOrderOfARebuild(t *testing.T) {
	f := newFixture(t)
	for _, vote := range newVotes(duty.SyncMessage, duty.Aggregator) {
		f.receive(0, withStatus(vote, duty.Expired, ""))
		f.receive(1, withStatus(vote, duty.Expired, ""))
	}
	f.advanceTo(slot+1, slotEventOffset)
	f.expectEvents("sync_message expired [1]", "aggregator expired [1]", "102 on_time")
}

func TestRebuildHasOneOrderWhicheverReplicasAnswer(t *testing.T) {
	histories := []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, withFiredAt(newVote(3), time.Second), withFiredAt(newVote(1, 2), 2*time.Second)),
		newHistory(1, duty.ReasonDeadline, withFiredAt(newVote(1, 2, 3), 3*time.Second)),
		newHistory(2, duty.ReasonDeadline, withFiredAt(newVote(2), 4*time.Second), withFiredAt(newVote(1, 3), 5*time.Second)),
	}
	for absentIndex := range histories {
		f := startFixture(t, slot+1)
		f.histories = slices.Delete(slices.Clone(histories), absentIndex, absentIndex+1)
		expectEvents(t, f.subscribe(duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)}),
			"101 missed deadline", "attester expired [1]", "attester expired [2]", "attester expired [3]")
	}
}

// The cursors that are open share an undecided rebuild, which only a new cursor that reads its slot discards.
func TestUndecidedRebuildOutlastsASubscriptionOfOtherSlots(t *testing.T) {
	f, ownSlot := startFixture(t, slot+2), duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)}
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, newVote(1)),
		newHistory(1, duty.ReasonDeadline),
	}
	first, second := f.subscribe(ownSlot), f.subscribe(ownSlot)
	undecided := []string{"101 missed deadline", "attester unconfirmed no_quorum [1]"}
	expectEvents(t, first, undecided...)
	f.histories = append(f.histories, newHistory(2, duty.ReasonDeadline, newVote(1)))
	f.subscribe(duty.SubscribeOptions{})
	f.subscribe(duty.SubscribeOptions{FromSlot: new(slot + 1)})
	f.subscribe(duty.SubscribeOptions{FromSlot: new(slot - 1), ToSlot: new(slot - 1)})
	expectEvents(t, second, undecided...)
	expectEvents(t, f.subscribe(ownSlot), "101 missed deadline", "attester expired [1]")
}
