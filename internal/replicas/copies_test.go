package replicas_test

import (
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

func withFiredAt(event duty.Event, offset time.Duration) duty.Event {
	event.FiredAt = event.SlotStart.Add(offset)
	return event
}

func TestRestoredStoreIsNoSecondMachine(t *testing.T) {
	vote, otherVote := withFiredAt(newVote(1), time.Second), withFiredAt(newVote(1), 2*time.Second)
	forked := withFiredAt(withRoot(newVote(2), 2), 3*time.Second)
	downtime := withStatus(newVote(1), duty.Missed, duty.ReasonDowntime)
	for _, c := range []struct {
		name string
		// Replica 0 has been restored after the slot.
		events   [replicas.Count]duty.Event
		expected []string
	}{
		{"a copied fork", [...]duty.Event{forked, forked, vote}, []string{
			"attester unconfirmed no_quorum [1]", "attester unconfirmed no_quorum [2]",
		}},
		{"a copied downtime", [...]duty.Event{downtime, downtime, vote}, []string{"attester unconfirmed no_quorum [1]"}},
		{"a copied vote", [...]duty.Event{vote, vote, otherVote}, []string{"attester expired [1]"}},
		{"its own vote", [...]duty.Event{vote, downtime, otherVote}, []string{"attester expired [1]"}},
		{"a downtime of all", [...]duty.Event{downtime, downtime, downtime}, []string{"attester missed downtime [1]"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := startFixture(t, slot+1)
			for index, event := range c.events {
				f.histories = append(f.histories, newHistory(index, duty.ReasonDeadline, event))
			}
			f.histories[0].ID = "RANDOM-1900000000"
			cursor := f.subscribe(duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)})
			expectEvents(t, cursor, append([]string{"101 missed deadline"}, c.expected...)...)
		})
	}
}

func TestCopiedRecordIsNoSecondLiveVote(t *testing.T) {
	f, vote := newFixture(t), withFiredAt(newVote(1), time.Second)
	f.receive(0, vote)
	f.receive(1, vote)
	f.expectEvents()
	f.receive(2, withFiredAt(vote, 2*time.Second))
	f.expectEvents("attester fired [1]")
}

func TestFiringHasOneContentWhicheverReplicasVoteFirst(t *testing.T) {
	early, late := withFiredAt(newVote(1), time.Second), withFiredAt(newVote(1), 2*time.Second)
	early.Verified = true
	late.Late = true
	late.DueAt = late.FiredAt
	var contents []string
	for _, votes := range [][]duty.Event{{early, withFiredAt(early, 0)}, {withFiredAt(late, 0), late}} {
		f := newFixture(t)
		f.receive(0, votes[0])
		f.receive(1, votes[1])
		event := f.expectEvents("attester fired [1]")[0]
		contents = append(contents, string(event.AppendJSON(nil)))
		if expected := spec.SlotStart(slot).Add(4 * time.Second); !event.DueAt.Equal(expected) {
			t.Errorf("due_at is %s, expected %s", event.DueAt, expected)
		}
	}
	if contents[0] != contents[1] {
		t.Errorf("the events are %s and %s, expected equal ones", contents[0], contents[1])
	}
}

func TestFenceOfAnAddedValidatorReplaysAsItsLiveMiss(t *testing.T) {
	fenced := withStatus(newVote(1), duty.Missed, duty.ReasonHistoryUnknown)
	for wipedCount, expected := range []duty.Status{duty.Missed, duty.Missed, duty.Unconfirmed} {
		f := startFixture(t, slot+1)
		for index := range replicas.Count {
			vote := withFiredAt(withType(newVote(2), duty.Aggregator), time.Duration(index+1))
			f.histories = append(f.histories, newHistory(index, duty.ReasonDeadline, fenced, vote))
			if index < wipedCount {
				f.histories[index].ID = fmt.Sprint("WIPED", index, "-", spec.SlotStart(slot).Unix()+5)
			}
		}
		cursor := f.subscribe(
			duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot), Types: []duty.Type{duty.Attester}},
		)
		expectEvents(t, cursor, "101 missed deadline", "attester "+string(expected)+" history_unknown [1]")
	}
}
