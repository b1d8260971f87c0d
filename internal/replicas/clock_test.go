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
	replicas.SetTime(status, latest.Add(-maxDrift), maxDrift)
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
		if effects := machine.Step(trueTime.Add(time.Hour), newClockReport(index, trueTime)); len(effects.Publish) > 0 {
			t.Errorf("the gateway has published slot %d, expected none", effects.Publish[0].Header.Slot)
		}
	}
	if effects := machine.Step(trueTime, nil); len(effects.Publish) != 1 || effects.Publish[0].Header.Slot != slot {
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
	if state := f.machine.GetStatus(f.now).Replicas[0].State; state != duty.ReplicaWrongClock {
		t.Errorf("the replica's state is %s, expected %s", state, duty.ReplicaWrongClock)
	}
}
