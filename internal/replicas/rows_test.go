package replicas_test

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

func TestEqualNoticesDoNotMakeDifferentVotesEqual(t *testing.T) {
	for name, edit := range map[string]func(*duty.Event){
		"definition": func(vote *duty.Event) {
			vote.Definitions = slices.Clone(vote.Definitions)
			vote.Definitions[1].CommitteeIndex++
		},
		"cluster":   func(vote *duty.Event) { vote.ClusterKeys = []duty.ClusterKey{vote.ClusterKeys[0], 9} },
		"validator": func(vote *duty.Event) { vote.Validators = []duty.ValidatorIndex{1, 3} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			notice := withSlot(newUpcoming(1, 2), slot)
			vote := notice // It shares the slices, as a vote that refers to the notice does.
			vote.Kind = duty.DutyEvent
			vote.Status = duty.Fired
			f.receive(0, notice, vote)
			edit(&vote)
			f.receive(1, notice, vote)
			f.expectEvents("attester fired [1]")
		})
	}
}

func TestAttestationUnderAnotherRootIsRefusedInEveryPageOfValidators(t *testing.T) {
	f := newFixture(t)
	first := newVote(0, 63, 4095, 4096, 1<<40)
	f.receive(0, first)
	f.receive(1, first)
	f.advanceTo(slot+1, 4*time.Second)
	readEvents(t, f.cursor)
	second := withRoot(withSlot(newVote(0, 63, 64, 4095, 4096, 8192, 1<<40, 1<<41), slot+1), 2)
	f.receive(1, second)
	f.receive(2, second)
	f.expectEvents("attester fired [64]", "attester fired [8192]", "attester fired [2199023255552]")
}

func TestInterleavedMissesAreJudgedByTheReplicasThatNameThem(t *testing.T) {
	f := newFixture(t)
	newMiss := func(reason duty.Reason, validators ...duty.ValidatorIndex) duty.Event {
		return withStatus(newVote(validators...), duty.Missed, reason)
	}
	f.receive(0, newVote(3), newMiss(duty.ReasonReorg, 1, 2, 3, 5, 6, 8), newMiss(duty.ReasonDeadline, 4, 7))
	f.receive(1, newVote(3), newMiss(duty.ReasonReorg, 1, 2, 3, 5, 6, 8))
	f.receive(2, newMiss(duty.ReasonDeadline, 4, 9), withRoot(newMiss(duty.ReasonReorg, 1, 2, 3, 5, 6, 8), 2))
	f.expectEvents("attester fired [3]")
	f.advanceTo(slot+1, slotEventOffset)
	var actual []string
	for _, event := range readEvents(t, f.cursor) {
		if event.Type == duty.Attester {
			actual = append(actual, describeEvent(&event))
		}
	}
	expected := []string{"attester missed reorg [1 2 5 6 8]", "attester missed deadline [4]"} // 7 and 9 are outvoted.
	if !slices.Equal(actual, expected) {
		t.Errorf("events are %q, expected %q", actual, expected)
	}
}

// TestFilteredCursorSelectsARecordsRowsOnce overwrites the clusters, which a second selection would read. Selecting them
// for each event takes quadratic time.
func TestFilteredCursorSelectsARecordsRowsOnce(t *testing.T) {
	f := newFixture(t)
	cursor := f.subscribe(duty.SubscribeOptions{Cluster: "odd"})
	expectEvents(t, cursor, "101 late")
	vote := newVote(1, 2, 3, 5)
	f.receive(0, vote)
	f.receive(1, vote)
	if event, _, err := cursor.Poll(); err != nil || describeEvent(&event) != "attester fired [1]" {
		t.Fatalf("first event is %+v (error %v), expected that of validator 1", event, err)
	}
	clear(vote.ClusterKeys)
	expectEvents(t, cursor, "attester fired [3]", "attester fired [5]")
}

func TestChangedFilterAppliesInsideARecordAndAfterIt(t *testing.T) {
	f := newFixture(t)
	inside := f.subscribe(duty.SubscribeOptions{Cluster: "odd"})
	after := f.subscribe(duty.SubscribeOptions{Cluster: "odd"})
	expectEvents(t, inside, "101 late")
	f.receive(0, newVote(1, 2, 3, 4))
	f.receive(1, newVote(1, 2, 3, 4))
	expectEvents(t, after, "101 late", "attester fired [1]", "attester fired [3]")
	if _, found, err := inside.Poll(); !found {
		t.Fatalf("no event (error %v), expected that of validator 1", err)
	}
	inside.SetClusters([]string{"even"})
	expectEvents(t, inside, "attester fired [2]", "attester fired [4]")
	after.SetClusters([]string{"even"})
	f.receive(0, withType(newVote(1, 2), duty.Aggregator))
	f.receive(1, withType(newVote(1, 2), duty.Aggregator))
	expectEvents(t, after, "attester fired [4]", "aggregator fired [2]")
}
