package replicas_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
)

func TestVotes(t *testing.T) {
	from := func(index int, event duty.Event) replicas.Input { return replicas.Received{Index: index, Event: event} }
	vote, expired := newVote(1), withStatus(newVote(1), duty.Expired, "")
	storeError, unresolved := withStatus(vote, duty.Missed, duty.ReasonStoreError),
		withRoot(withStatus(newVote(), duty.Missed, duty.ReasonUnresolved), 0)
	otherDefinition, otherCluster, otherChain, malformed := newVote(1), newVote(1), newVote(1), newVote(1)
	otherDefinition.Definitions[0].CommitteeIndex++
	otherCluster.ClusterKeys[0]++
	otherChain.SlotStart = otherChain.SlotStart.Add(time.Second)
	malformed.Definitions = nil
	pastDeadline := newVote(1)
	pastDeadline.Status = duty.Expired
	pastDeadline.Reason = duty.ReasonDeadline
	moved := withStatus(vote, duty.Missed, duty.ReasonReorg)
	down := func(index int) replicas.Input { return replicas.Disconnected{Index: index, Error: "EOF"} }
	const fired, noQuorum = "attester fired [1]", "attester missed no_quorum [1]"
	type inputs = []replicas.Input

	// One replica can be on a fork, so each type can have further duties.
	soleVote := []string{
		noQuorum, "proposer missed no_quorum []", "attester missed no_quorum []", "aggregator missed no_quorum []",
	}
	for _, c := range []struct {
		name   string
		inputs inputs
		// atOnce holds the events that follow the inputs, and atEnd those at the slot's end.
		atOnce, atEnd []string
	}{
		{"two votes", inputs{from(0, vote), from(2, vote)}, []string{fired}, nil},
		{"three votes", inputs{from(0, vote), from(1, vote), from(2, vote)}, []string{fired}, nil},
		{"a vote of a replica that has since failed", inputs{from(0, vote), down(0), from(1, vote)}, []string{fired}, nil},
		{
			"unequal batches", inputs{from(0, newVote(1, 2, 3)), from(1, newVote(2)), from(2, newVote(1, 2, 3))},
			[]string{"attester fired [2]", fired, "attester fired [3]"}, nil,
		},
		{"one vote beside two failures", inputs{down(1), down(2), from(0, vote)}, nil, soleVote},
		{"one vote that two replicas lack", inputs{from(0, vote)}, nil, nil},
		{
			"a vote that is repeated after a reconnection",
			inputs{down(2), from(0, vote), replicas.Connected{Index: 0, ID: "id0"}, from(0, vote)}, nil, soleVote,
		},
		{
			"a replica that is wiped between its votes",
			inputs{down(2), from(0, vote), replicas.Connected{Index: 0, ID: "new"}, from(0, vote)}, nil, soleVote,
		},
		{
			"one replica behind two URLs",
			inputs{replicas.Connected{Index: 1, ID: "id0"}, from(0, vote), from(1, vote)}, nil, []string{noQuorum},
		},
		{
			"a forked replica that votes first",
			inputs{from(0, withRoot(newVote(1, 2), 2)), from(1, vote), from(2, vote)}, []string{fired}, nil,
		},
		{"two roots", inputs{down(2), from(0, withRoot(vote, 2)), from(1, vote)}, nil, []string{noQuorum, noQuorum}},
		{"two definitions", inputs{from(0, otherDefinition), from(1, vote)}, nil, []string{noQuorum}},
		{"another cluster", inputs{from(0, otherCluster), from(1, vote)}, nil, nil},
		{"another type", inputs{from(0, withType(vote, duty.Aggregator)), from(1, vote)}, nil, nil},
		{"another genesis", inputs{from(0, otherChain), from(1, vote)}, nil, nil},
		{"a vote without definitions", inputs{from(0, malformed), from(1, vote)}, nil, nil},
		{"an expired vote", inputs{from(0, expired), from(1, vote)}, nil, []string{"attester expired [1]"}},
		{"an expired vote and two others", inputs{from(0, expired), from(1, vote), from(2, vote)}, []string{fired}, nil},
		{"votes after the replicas' deadline", inputs{from(0, pastDeadline), from(1, pastDeadline)}, []string{fired}, nil},
		{"one miss", inputs{from(0, storeError), from(1, vote), from(2, vote)}, []string{fired}, nil},
		{
			"two misses", inputs{from(0, storeError), from(1, storeError), from(2, vote)},
			nil, []string{"attester missed store_error [1]"},
		},
		{
			"an attestation that a reorg has moved", inputs{down(1), from(0, moved), from(2, moved)},
			nil, []string{"attester missed reorg [1]"},
		},
		{"a reorg of one replica", inputs{down(1), from(0, moved)}, nil, nil},
		{"one unresolved replica", inputs{from(0, unresolved)}, nil, nil},
		{
			"two unresolved replicas", inputs{from(0, unresolved), from(1, unresolved)},
			nil, []string{"attester missed unresolved []"},
		},
		{
			"no replica", inputs{down(0), down(1), down(2)},
			nil, []string{"proposer missed no_quorum []", "attester missed no_quorum []", "aggregator missed no_quorum []"},
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFixture(t)
			for _, input := range c.inputs {
				f.step(input)
			}
			f.expectEvents(c.atOnce...)
			f.advanceTo(slot+1, slotEventOffset)
			f.expectEvents(append(c.atEnd, "102 on_time")...)
		})
	}
}

func TestSecondVoteFiresOnlyBeforeTheDeadline(t *testing.T) {
	f := newFixture(t)
	f.receive(0, newVote(1, 2))
	f.advanceTo(slot+1, -maxDrift-time.Nanosecond)
	f.receive(1, newVote(1))
	f.expectEvents("attester fired [1]")
	f.advanceTo(slot+1, -maxDrift)
	f.receive(2, newVote(2))
	f.now = f.now.Add(-time.Second) // A backward step must not reopen the window of that vote.
	f.expectEvents("attester expired [2]")
}

func TestVotesOfFastReplicasStartTheSlotOnceThePreviousWindowHasClosed(t *testing.T) {
	f := newFixture(t)
	proposal := withSlot(withType(newVote(1), duty.Proposer), slot+1)
	f.receive(0, newEvent(duty.SlotEvent, slot+1), proposal)
	f.receive(1, newEvent(duty.SlotEvent, slot+1), proposal)
	f.advanceTo(slot+1, -maxDrift-time.Nanosecond)
	f.expectEvents()
	f.advanceTo(slot+1, -maxDrift)
	f.expectEvents("102 on_time", "proposer fired [1]")
}

func TestOneEarlyVoteWaitsForTheSecond(t *testing.T) {
	f := newFixture(t)
	proposal := withSlot(withType(newVote(1), duty.Proposer), slot+1)
	f.receive(0, newEvent(duty.SlotEvent, slot+1), proposal)
	f.advanceTo(slot+1, 0)
	f.expectEvents()
	f.disconnect(0)
	f.receive(1, newEvent(duty.SlotEvent, slot+1), proposal)
	f.expectEvents("102 on_time", "proposer fired [1]")
}

func TestReplicaOnAWrongClockLeavesVotesOfOneSlotInMemory(t *testing.T) {
	const first, last = slot + 5, slot + 7
	f := newFixture(t)
	for future := first; future <= last; future++ {
		f.receive(0, newEvent(duty.SlotEvent, future), withSlot(newVote(1), future))
	}
	f.receive(1, withSlot(newVote(1), slot-1))
	f.receive(2, withSlot(newVote(1), slot-1))
	f.expectEvents()
	for future := first; future <= last; future++ {
		f.advanceTo(future, 4*time.Second)
		readEvents(t, f.cursor)
		f.receive(1, withSlot(newVote(1), future))
		if future < last {
			f.expectEvents()
		}
	}
	f.expectEvents("attester fired [1]")
}

func TestAnnouncedDutyWithoutAVoteIsMissed(t *testing.T) {
	for _, c := range []struct {
		name     string
		notice   duty.Event
		expected []string
	}{
		{
			"unverified", newEpochNotice(duty.Unresolved, duty.ReasonUnverified, 0),
			[]string{"attester missed no_quorum [1 2]"},
		},
		{"another root", newEpochNotice(duty.Resolved, "", 2), nil},
		{"reorg", newEpochNotice(duty.Unresolved, duty.ReasonReorg, 0), []string{"attester missed no_quorum []"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFixture(t)
			for index := range replicas.Count {
				f.receive(index, newUpcoming(1, 2), newEvent(duty.SlotEvent, slot+1))
			}
			f.advanceTo(slot+1, slotEventOffset)
			f.expectEvents("102 on_time")
			for index := range replicas.Count {
				f.receive(index, c.notice)
			}
			f.advanceTo(slot+2, slotEventOffset)
			f.expectEvents(append(c.expected, "103 on_time")...)
		})
	}
}

func TestFirstSlotIsUnconfirmedWhereAnEarlierProcessCanHaveFired(t *testing.T) {
	f := startFixture(t, slot)
	f.disconnect(2)
	f.receive(0, newVote(1))
	f.advanceTo(slot+1, maxDrift)
	f.receive(0, newEvent(duty.SlotEvent, slot+1))
	f.receive(1, newEvent(duty.SlotEvent, slot+1))
	f.advanceTo(slot+1, slotEventOffset)
	f.expectEvents("101 missed deadline", "attester unconfirmed no_quorum [1]", "102 on_time")
}

func TestFirstSlotIsKnownUpToTheLastEventOfTwoReplicas(t *testing.T) {
	f := startFixture(t, slot)
	f.receive(0, newVote(1))
	f.receive(1, newVote(1))
	f.expectEvents("101 late", "attester fired [1]")
	f.advanceTo(slot+1, slotEventOffset)
	f.expectEvents("aggregator unconfirmed no_quorum []", "102 on_time")
}

func TestFirstSlotIsUnknownIfOnlyOneReplicaHasPassedItsDueTimes(t *testing.T) {
	f := startFixture(t, slot)
	f.receive(0, newVote(1))
	f.advanceTo(slot+1, maxDrift)
	f.receive(0, newEvent(duty.SlotEvent, slot+1))
	f.advanceTo(slot+1, slotEventOffset)
	f.expectEvents("101 missed deadline", "attester unconfirmed no_quorum [1]", "proposer unconfirmed no_quorum []",
		"attester unconfirmed no_quorum []", "aggregator unconfirmed no_quorum []", "102 on_time")
}

func TestRemovedValidatorIsNotMissed(t *testing.T) {
	f, resolved := newFixture(t), newEpochNotice(duty.Resolved, "", 1)
	for index := range replicas.Count {
		f.receive(index, resolved, newUpcoming(1, 2), newEvent(duty.SlotEvent, slot+1))
	}
	f.advanceTo(slot+1, slotEventOffset)
	for index := range replicas.Count {
		f.receive(index, resolved, withSlot(newVote(1), slot+1)) // A replica repeats the notice when its list changes.
	}
	f.expectEvents("102 on_time", "attester fired [1]")
	f.advanceTo(slot+2, slotEventOffset)
	f.expectEvents("103 on_time")
}

func TestUnknownDutiesReachOnlyTheClustersThatTwoReplicasLack(t *testing.T) {
	f := newFixture(t)
	for index, clusters := range [][]string{{"odd"}, {"odd", "even"}} {
		unresolved := withRoot(withStatus(newVote(), duty.Missed, duty.ReasonUnresolved), 0)
		for _, cluster := range clusters {
			unresolved.UnresolvedClusterKeys = append(unresolved.UnresolvedClusterKeys, record.NewClusterKey(cluster))
		}
		f.receive(index, unresolved)
	}
	f.advanceTo(slot+1, slotEventOffset)
	options := duty.SubscribeOptions{FromSlot: new(slot), ToSlot: new(slot), Cluster: "odd"}
	expectEvents(t, f.subscribe(options), "101 missed deadline", "attester missed unresolved []")
	options.Cluster = "even"
	expectEvents(t, f.subscribe(options), "101 missed deadline")
}
