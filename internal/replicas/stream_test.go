package replicas_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/replicas"
)

func TestEveryProcessGivesADutyTheSameID(t *testing.T) {
	first, second := newFixture(t), startFixture(t, slot)
	first.receive(0, newVote(1, 2), withType(newVote(1), duty.Aggregator))
	first.receive(1, newVote(1, 2), withType(newVote(1), duty.Aggregator))
	second.receive(1, newVote(1, 2))
	second.receive(2, newVote(2), newVote(1))
	a := first.expectEvents("attester fired [1]", "attester fired [2]", "aggregator fired [1]")
	b := second.expectEvents("101 late", "attester fired [2]", "attester fired [1]")
	if a[0].ID != b[2].ID || a[1].ID != b[1].ID {
		t.Errorf("IDs are %s and %s in one process, and %s and %s in the other", a[0].ID, a[1].ID, b[2].ID, b[1].ID)
	}
	if a[0].ID == a[1].ID || a[0].ID == a[2].ID {
		t.Errorf("IDs are %s, %s and %s, expected distinct ones", a[0].ID, a[1].ID, a[2].ID)
	}
}

func TestCursorRepeatsTheSlotInProgressAndResumesInAnEndedOne(t *testing.T) {
	f := newFixture(t)
	f.receive(0, newVote(1, 2, 3))
	f.receive(1, newVote(1, 2, 3))
	f.receive(2, newVote(1, 2, 3))
	all := []string{"attester fired [1]", "attester fired [2]", "attester fired [3]"}
	options := duty.SubscribeOptions{Cursor: f.expectEvents(all...)[1].ID, ToSlot: new(slot)}
	expectEvents(t, f.subscribe(options), all...)
	f.advanceTo(slot+1, slotEventOffset)
	expectEvents(t, f.subscribe(options), "attester expired [3]")

	successor := startFixture(t, slot+1)
	for index := range replicas.Count {
		successor.histories = append(successor.histories, newHistory(index, duty.ReasonDeadline, newVote(1, 2, 3)))
	}
	expectEvents(t, successor.subscribe(options), "attester expired [3]")
	expectEvents(t, successor.subscribe(duty.SubscribeOptions{Cursor: options.Cursor}), "attester expired [3]", "102 late")
	options.Cursor.Incarnation = 1 << 60 // A node's.
	expectEvents(t, successor.subscribe(options), "attester expired [1]", "attester expired [2]", "attester expired [3]")
}

func TestCursorRepeatsAnEndedSlotWhoseOrderIsUnknown(t *testing.T) {
	attestation, aggregation := newVote(1), withType(newVote(1), duty.Aggregator)
	// Replica 2 has let the aggregation overtake the attestation, for which a slow replica had to vote.
	histories := []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, attestation, aggregation),
		newHistory(1, duty.ReasonDeadline, attestation, aggregation), newHistory(2, duty.ReasonDeadline, aggregation),
	}
	for _, answerCount := range []int{3, 2} {
		f := startFixture(t, slot+1)
		f.histories = histories[:answerCount]
		options := duty.SubscribeOptions{Cursor: eventlog.NewDutyID(slot, duty.Aggregator, 1)}
		expectEvents(t, f.subscribe(options), "attester expired [1]", "aggregator expired [1]", "102 late")
		options.ToSlot = new(slot)
		lastSlot := f.subscribe(options)
		expectEvents(t, lastSlot, "attester expired [1]", "aggregator expired [1]")
		options.Cursor = lastSlot.GetEndID()
		expectEvents(t, f.subscribe(options))
	}
}

func TestFiltersSelectRows(t *testing.T) {
	f := newFixture(t)
	f.disconnect(2)
	f.receive(0, newVote(1, 2, 3, 4, 5, 6), withType(newVote(1), duty.Aggregator))
	f.receive(1, newVote(1, 2, 3, 4), withType(newVote(1), duty.Aggregator))
	cursor := f.subscribe(duty.SubscribeOptions{Cluster: "odd", Types: []duty.Type{duty.Attester}})
	events := expectEvents(t, cursor, "101 late", "attester fired [1]", "attester fired [3]")
	if definitions := events[2].Definitions; len(definitions) != 1 || definitions[0].ValidatorIndex != 3 {
		t.Errorf("definitions are %+v, expected that of validator 3", definitions)
	}
	f.advanceTo(slot+1, slotEventOffset)
	expectEvents(t, cursor, "attester missed no_quorum [5]", "102 on_time")
}

func TestSlowSubscriberGetsEachDutyOnceThoughItsSlotIsRebuiltInAnotherOrder(t *testing.T) {
	f := newFixture(t)
	f.receive(0, newVote(1, 2, 3, 4))
	f.receive(1, newVote(3), newVote(1, 2, 4))
	for _, expected := range []duty.ValidatorIndex{3, 1} {
		if event, _, _ := f.cursor.Poll(); event.Validators[0] != expected {
			t.Fatalf("event is %s, expected validator %d", describeEvent(&event), expected)
		}
	}
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, newVote(1, 2, 3, 4)), newHistory(2, duty.ReasonDeadline, newVote(1, 2, 3, 4)),
	}
	f.advanceTo(slot+5, slotEventOffset)
	for _, expected := range []string{"attester expired [2]", "attester expired [4]", "102 missed deadline"} {
		if event, _, _ := f.cursor.Poll(); describeEvent(&event) != expected {
			t.Fatalf("event is %s, expected %s", describeEvent(&event), expected)
		}
	}
}

func TestSlotEndsAfterTheVotesThatAPauseHasDelayed(t *testing.T) {
	f := newFixture(t)
	f.now = spec.SlotStart(slot + 1).Add(2 * time.Second)
	f.step(nil)
	f.receive(0, newVote(1), newEvent(duty.SlotEvent, slot+1))
	f.receive(1, newVote(1), newEvent(duty.SlotEvent, slot+1))
	f.expectEvents("attester expired [1]", "102 late")
}

func TestSlotEndsAfterTheThirdBacklogIfADutyHasOneVote(t *testing.T) {
	for _, hasBacklog := range []bool{true, false} {
		f := newFixture(t)
		f.now = spec.SlotStart(slot + 1)
		f.receive(0, newVote(1), newEvent(duty.SlotEvent, slot+1))
		f.receive(1, withRoot(newVote(1), 2), newEvent(duty.SlotEvent, slot+1))
		f.advanceTo(slot+1, 49*time.Millisecond)
		f.expectEvents()
		if hasBacklog {
			f.receive(2, newVote(1), newEvent(duty.SlotEvent, slot+1))
			f.expectEvents("attester expired [1]", "102 on_time")
		} else {
			f.disconnect(2)
			f.expectEvents("attester missed no_quorum [1]", "attester missed no_quorum [1]", "102 on_time")
		}
	}
}

func TestSilentThirdReplicaDelaysASlotByAtMost50Milliseconds(t *testing.T) {
	f := newFixture(t)
	f.now = spec.SlotStart(slot + 1)
	f.receive(0, newVote(1), newEvent(duty.SlotEvent, slot+1))
	f.receive(1, newEvent(duty.SlotEvent, slot+1))
	f.expectEvents()
	f.advanceTo(slot+1, 50*time.Millisecond)
	f.expectEvents("102 on_time")
}

func TestSlotsOfALongPauseAreRebuilt(t *testing.T) {
	f := newFixture(t)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	f.expectEvents("attester fired [1]")
	f.histories = []replicas.SlotHistory{
		newHistory(0, duty.ReasonDeadline, newVote(1, 2)), newHistory(1, duty.ReasonDeadline, newVote(1, 2)),
	}
	f.now = spec.SlotStart(slot + 2).Add(2 * time.Second)
	f.step(nil)
	f.advanceTo(slot+2, 3*time.Second)
	f.expectEvents("attester expired [2]", "102 missed deadline", "103 late")
}

func TestPastSlotIsDecidedOnlyByTheRecords(t *testing.T) {
	const known, unknown = "101 missed deadline", "101 missed no_record"
	complete := func(index int, events ...duty.Event) replicas.SlotHistory {
		return newHistory(index, duty.ReasonDeadline, events...)
	}
	vote := withStatus(newVote(1), duty.Expired, "")
	downtime, fenced := withStatus(vote, duty.Missed, duty.ReasonDowntime),
		withStatus(vote, duty.Missed, duty.ReasonHistoryUnknown)
	proposal := withType(newVote(3), duty.Proposer)
	duplicate := complete(1, vote)
	duplicate.ID = "id0"
	partialVote, partialEmpty := complete(1, newVote(1)), complete(1)
	partialVote.IsPartial = true
	partialEmpty.IsPartial = true
	type histories = []replicas.SlotHistory
	for _, c := range []struct {
		name      string
		histories histories
		expected  []string
	}{
		{"two votes", histories{complete(0, vote), complete(2, vote)}, []string{known, "attester expired [1]"}},
		{"no duty", histories{complete(0), complete(1)}, []string{known}},
		{
			"one vote and two misses", histories{complete(0, vote), complete(1, downtime), complete(2, downtime)},
			[]string{known, "attester missed downtime [1]"},
		},
		{
			"two misses and no answer", histories{complete(1, downtime), complete(2, downtime)},
			[]string{known, "attester missed downtime [1]"},
		},
		{
			"one vote, one miss and no answer", histories{complete(0, vote), complete(1, downtime)},
			[]string{known, "attester unconfirmed no_quorum [1]"},
		},
		{
			"one vote, one miss and a fence", histories{complete(0, vote), complete(1, downtime), complete(2, fenced)},
			[]string{known, "attester unconfirmed no_quorum [1]"},
		},
		{
			"a vote in a partial history", histories{complete(0, vote), complete(2), partialVote},
			[]string{known, "attester expired [1]"},
		},
		{
			"no vote in a partial history", histories{complete(0, vote), complete(2), partialEmpty},
			[]string{known, "attester unconfirmed no_quorum [1]"},
		},
		{
			"a forked replica beside a partial history",
			histories{complete(0, withRoot(newVote(2), 2)), complete(2, vote), partialVote},
			[]string{known, "attester expired [1]"},
		},
		{
			"a fork's proposal beside a partial history",
			histories{complete(0, withRoot(proposal, 2), withRoot(newVote(2), 2)), complete(2, vote), partialVote},
			[]string{known, "attester expired [1]"},
		},
		{
			"a proposal that a partial history can still get",
			histories{complete(0, proposal, vote), complete(2, withRoot(newVote(2), 2)), partialVote},
			[]string{known, "attester expired [1]", "proposer unconfirmed no_quorum [3]"},
		},
		{"a forked replica", histories{complete(0, vote), complete(1), complete(2)}, []string{known}},
		{
			"one vote and a wiped replica", histories{complete(0, vote), newHistory(1, duty.ReasonNoRecord)},
			listEventsOfOneHistory(),
		},
		{"one replica twice", histories{complete(0, vote), duplicate}, listEventsOfOneHistory()},
		{"no answer", nil, []string{
			unknown, "proposer unconfirmed no_quorum []", "attester unconfirmed no_quorum []",
			"aggregator unconfirmed no_quorum []",
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := startFixture(t, slot+1)
			f.histories = c.histories
			expectEvents(t, f.subscribe(duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)}), c.expected...)
		})
	}
}

// listEventsOfOneHistory returns the events of a slot that only one replica has, with its vote for validator 1.
func listEventsOfOneHistory() []string {
	return []string{
		"101 missed no_record", "attester unconfirmed no_quorum [1]",
		"proposer unconfirmed no_quorum []", "attester unconfirmed no_quorum []", "aggregator unconfirmed no_quorum []",
	}
}

func TestPastSlotIsRebuiltAgainWhenAReplicaReturns(t *testing.T) {
	f, options := startFixture(t, slot+1), duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot)}
	f.histories = []replicas.SlotHistory{newHistory(0, duty.ReasonDeadline, newVote(1))}
	expectEvents(t, f.subscribe(options), listEventsOfOneHistory()...)
	f.histories = append(f.histories, newHistory(1, duty.ReasonDeadline, newVote(1)))
	f.step(replicas.Connected{Index: 1, ID: "id1"})
	expectEvents(t, f.subscribe(options), "101 missed deadline", "attester expired [1]")
}

func TestCursorOutsideTheFilterDoesNotShowWhetherItsValidatorFired(t *testing.T) {
	f := newFixture(t)
	f.receive(0, newVote(1, 2, 3))
	f.receive(1, newVote(1, 2, 3))
	f.receive(2, newVote(1, 2, 3))
	f.advanceTo(slot+1, slotEventOffset)
	options := duty.SubscribeOptions{Clusters: []string{"odd", "absent"}, ToSlot: new(slot)}
	for _, validator := range []duty.ValidatorIndex{2, 4} {
		options.Cursor = eventlog.NewDutyID(slot, duty.Attester, validator)
		expectEvents(t, f.subscribe(options), "attester expired [1]", "attester expired [3]")
	}
	options.Cursor = eventlog.NewDutyID(slot, duty.Attester, 1)
	expectEvents(t, f.subscribe(options), "attester expired [3]")
}
