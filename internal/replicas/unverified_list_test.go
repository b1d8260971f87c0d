package replicas_test

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/knownbug"
)

// expectEventsOfSoleVote lets replica 1 vote, and replica 2 end the slot without a duty. Both have sent notice. Replica
// 0 is slow and unverified.
func expectEventsOfSoleVote(t *testing.T, notice duty.Event, listDigests [3]string, expected ...string) {
	f := newFixture(t)
	f.receive(0, newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0))
	f.receive(1, notice)
	f.receive(2, notice)
	for index, digest := range listDigests {
		status := &duty.NodeStatus{Ready: true, Chain: spec, ListDigest: digest}
		f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
		f.receive(index, newEvent(duty.SlotEvent, slot+1))
	}
	f.advanceTo(slot+1, slotEventOffset)
	f.expectEvents("102 on_time")
	f.receive(1, withSlot(newVote(1), slot+1), newEvent(duty.SlotEvent, slot+2))
	f.receive(2, newEvent(duty.SlotEvent, slot+2))
	f.advanceTo(slot+2, slotEventOffset)
	f.expectEvents(expected...)
}

// Replicas 0 and 2 have removed validator 1. Release 0.4.0 sends no digest of its list.
func TestRemovedValidatorIsNotMissedWithoutListDigests(t *testing.T) {
	knownbug.ExpectFailure(t, "false-miss-without-list-digests", `events are \["attester missed no_quorum \[1\]"`)
	expectEventsOfSoleVote(t, newEpochNotice(duty.Resolved, "", 1), [3]string{}, "103 on_time")
}

// All lists have validator 1, and that of replica 1 differs in another one. Replica 2 lacks the duty because it is on a
// fork, which its unverified notice does not show.
func TestUnverifiedForkHidesNoMissOfAReplicaWithAnotherList(t *testing.T) {
	knownbug.ExpectFailure(t, "unverified-fork-hides-a-miss", `events are \["103 on_time"\], expected \["attester missed`)
	notice := newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0)
	expectEventsOfSoleVote(t, notice, [3]string{"a", "b", "a"}, "attester missed no_quorum [1]", "103 on_time")
}
