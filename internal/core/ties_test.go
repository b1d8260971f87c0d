package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

var connectionRefused = exchange.Response{Err: errors.New("connection refused")}

// disconnectUpstream closes the upstream's stream and refuses its requests until offset into slot.
func (f *fixture) disconnectUpstream(index int, slot duty.Slot, offset time.Duration) {
	f.isHeld = func(r exchange.Request) bool { return r.Upstream == index }
	f.sendInput(exchange.Event{Upstream: index, Kind: exchange.StreamClosed})
	for remaining := f.spec.SlotStart(slot).Add(offset).Sub(f.sample.Wall); remaining >= 0; remaining -= 100 * time.Millisecond {
		f.advanceTo(slot, offset-remaining)
		f.failPendingRequests(connectionRefused)
	}
}

// newTiedFixture returns a machine whose upstream 2 was unreachable, and whose upstream 0 leaves the root in use
// 200 ms before a proposal is due. Requests to upstream 2 are held.
func newTiedFixture(t *testing.T) *fixture {
	f := newFixture(t, 3, 0)
	f.disconnectUpstream(2, testSlot+2, 300*time.Millisecond)
	f.firedRoots = nil
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	return f
}

func TestTieWaitsForAnUpstreamThatMayHaveRecovered(t *testing.T) {
	f := newTiedFixture(t)
	f.advanceTo(testSlot+2, time.Second)
	f.assertFiredRoots(duty.Root{9})
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
	f.isHeld = nil
	f.sendInput(Wakeup{})
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestTieGoesToTheNewerRootIfTheAbsentUpstreamStillFails(t *testing.T) {
	f := newTiedFixture(t)
	f.failPendingRequests(connectionRefused)
	f.advanceTo(testSlot+2, time.Second)
	f.assertFiredRoots(duty.Root{9, 1})
}

func TestTieGoesToTheNewerRootIfTheAbsentUpstreamStaysSilent(t *testing.T) {
	f := newTiedFixture(t)
	f.advanceTo(testSlot+2, 300*time.Millisecond+electionGrace)
	if root := f.machine.findBoundary(testEpoch - 1).root; root != (duty.Root{9, 1}) {
		t.Fatalf("the root in use is %x after %s, expected 0901", root[:2], electionGrace)
	}
}

func TestUnreachableUpstreamIsRetriedTwicePerShortSlot(t *testing.T) {
	f := newFixture(t, 2, 0)
	f.spec.SlotDuration = 2 * time.Second
	f.sample.Wall = f.spec.SlotStart(testSlot)
	f.startMachine()
	f.disconnectUpstream(1, testSlot+10, 0)
	f.advanceTo(testSlot+10, time.Second)
	if !slices.ContainsFunc(f.pending, func(r exchange.Request) bool { return r.Kind == exchange.FetchSpec }) {
		t.Fatal("no request was sent within 1 s of the last failure")
	}
}

func TestMajorityConfirmsAnAbandonedRootOnlyAfterThePropagationDelay(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.advanceTo(testSlot, 3*time.Second+reorgPropagationDelay-time.Millisecond)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
	f.advanceTo(testSlot, 3*time.Second+reorgPropagationDelay)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestSplitVoteIsRepeatedAfterThePropagationDelay(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.nodes[1].branch, f.nodes[2].branch = 1, 1 // Their events are lost.
	f.advanceTo(testSlot, 3*time.Second+reorgPropagationDelay)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 1})
}
