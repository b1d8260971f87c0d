package replicas_test

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

// Replica 1 has voted, and replica 2 has ended the slot without a duty. Replica 0 has a slow clock, and has sent no
// upcoming notice. That shows that it has no duty only if its set was resolved when the notice was due.
func TestReplicaThatCouldNotAnnounceItsDutiesOutvotesNone(t *testing.T) {
	resolved, unverified := newEpochNotice(duty.Resolved, "", 1), newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0)
	for name, c := range map[string]struct {
		beforeSlot, duringSlot duty.Event
		expected               []string
	}{
		"resolved":          {resolved, resolved, nil},
		"unverified later":  {resolved, unverified, nil},
		"unverified":        {unverified, unverified, []string{"attester missed no_quorum [1]"}},
		"verified too late": {unverified, resolved, []string{"attester missed no_quorum [1]"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.receive(0, c.beforeSlot)
			for index := range 3 {
				f.receive(index, newEvent(duty.SlotEvent, slot+1))
			}
			f.advanceTo(slot+1, slotEventOffset)
			f.expectEvents("102 on_time")
			f.receive(0, c.duringSlot)
			f.receive(1, withSlot(newVote(1), slot+1), newEvent(duty.SlotEvent, slot+2))
			f.receive(2, newEvent(duty.SlotEvent, slot+2))
			f.advanceTo(slot+2, slotEventOffset)
			f.expectEvents(append(c.expected, "103 on_time")...)
		})
	}
}

// Replica 1 has voted, and replica 2 has ended the slot without a duty. Replica 0 is slow and unverified.
func TestUnannouncedReplicaOutvotesOnlyAListThatNoOtherHas(t *testing.T) {
	miss := []string{"attester missed no_quorum [1]"}
	for name, c := range map[string]struct {
		digests  []string
		isForked bool
		expected []string
	}{
		"voter differs":       {[]string{"a", "b", "a"}, false, nil},
		"replica 2 is forked": {[]string{"a", "b", "a"}, true, miss},
		"replica 2 differs":   {[]string{"a", "a", "b"}, false, miss},
		"replica 0 differs":   {[]string{"b", "a", "a"}, false, miss},
		"all differ":          {[]string{"a", "b", "c"}, false, miss},
		"no digest":           {[]string{"", "b", "a"}, false, miss},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.receive(0, newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0))
			f.receive(1, newEpochNotice(duty.Resolved, "", 1))
			f.receive(2, newEpochNotice(duty.Resolved, "", map[bool]byte{false: 1, true: 2}[c.isForked]))
			for index, digest := range c.digests {
				status := &duty.NodeStatus{Ready: true, Chain: spec, ListDigest: digest}
				f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
				f.receive(index, newEvent(duty.SlotEvent, slot+1))
			}
			f.advanceTo(slot+1, slotEventOffset)
			f.expectEvents("102 on_time")
			f.receive(1, withSlot(newVote(1), slot+1), newEvent(duty.SlotEvent, slot+2))
			f.receive(2, newEvent(duty.SlotEvent, slot+2))
			f.advanceTo(slot+2, slotEventOffset)
			f.expectEvents(append(c.expected, "103 on_time")...)
		})
	}
}

// An epoch's last slot reports the attestations that a reorg has moved, and among them one of that slot itself.
func TestAnnouncedDutyThatOneReplicaMissesAfterAReorgIsReported(t *testing.T) {
	f := newFixture(t)
	f.receive(2, newUpcoming(1))
	f.disconnect(0, 1)
	f.receive(2, newEvent(duty.SlotEvent, slot+1))
	f.advanceTo(slot+1, slotEventOffset)
	readEvents(t, f.cursor)
	f.receive(2, withStatus(withSlot(newVote(1, 2), slot+1), duty.Missed, duty.ReasonReorg))
	f.advanceTo(slot+2, slotEventOffset)
	f.expectEvents("attester missed no_quorum [1]", "proposer missed no_quorum []", "attester missed no_quorum []",
		"aggregator missed no_quorum []", "103 on_time")
}
