package replicas_test

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

// expectEventsOfSoleVote lets replica 1 vote, and replica 2 end the slot without a duty. Both have sent notice. Replica
// 0 is slow and unverified.
func expectEventsOfSoleVote(t *testing.T, notice duty.Event, statuses [3]duty.NodeStatus, expected ...string) {
	f := newFixture(t)
	f.receive(0, newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0))
	f.receive(1, notice)
	f.receive(2, notice)
	for index := range statuses {
		status := &statuses[index]
		status.Ready = true
		status.Chain = spec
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
	var statuses [3]duty.NodeStatus
	for index, total := range []int{7, 8, 7} {
		statuses[index].Validators.Total = total
	}
	expectEventsOfSoleVote(t, newEpochNotice(duty.Resolved, "", 1), statuses, "103 on_time")
}

// All lists have validator 1, and that of replica 1 differs in another one. Replica 2 lacks the duty because it is on a
// fork, which its unverified notice does not show.
func TestUnverifiedForkHidesNoMissOfAReplicaWithAnotherList(t *testing.T) {
	notice := newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0)
	expectEventsOfSoleVote(t, notice, newUnverifiedStatuses(2), "attester missed no_quorum [1]", "103 on_time")
}

func TestRemovedValidatorIsNotMissedWhileAllReplicasAreUnverified(t *testing.T) {
	notice := newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0)
	expectEventsOfSoleVote(t, notice, newUnverifiedStatuses(1), "103 on_time")
}

// newUnverifiedStatuses gives replica 1 another list, replicas 0 and 1 the root 1, and replica 2 lastRoot.
func newUnverifiedStatuses(lastRoot byte) (statuses [3]duty.NodeStatus) {
	for index, root := range []byte{1, 1, lastRoot} {
		statuses[index].ListDigest = fmt.Sprint("digest", index%2)
		statuses[index].Epochs = []duty.EpochStatus{
			{Epoch: spec.EpochOf(slot), Type: duty.Attester, Reason: duty.ReasonUnverified, DependentRoot: duty.Root{root}},
		}
	}
	return statuses
}
