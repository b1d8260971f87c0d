package core

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

func (f *fixture) assertFiredRoots(expected ...duty.Root) {
	f.t.Helper()
	if !slices.Equal(f.firedRoots, expected) {
		f.t.Fatalf("fired under %v, expected %v", f.firedRoots, expected)
	}
}

func selectProbes(boundary duty.Epoch) func(exchange.Request) bool {
	return func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot && r.Epoch == boundary+1 }
}

func TestChainReorgBeforeABoundaryReplacesItsRoot(t *testing.T) {
	// The cursor reaches the next epoch at 11.5 s.
	for _, offset := range []time.Duration{11400 * time.Millisecond, 11800 * time.Millisecond} {
		f := newFixture(t, 1, duty.FarFutureEpoch)
		f.advanceTo(lastSlot, 3*time.Second)
		f.isHeld = selectProbes(testEpoch + 1)
		f.sendInput(exchange.Event{Kind: exchange.Head, Slot: lastSlot, Block: duty.Root{11}, PreviousRoot: duty.Root{9}, CurrentRoot: duty.Root{10}})
		f.advanceTo(lastSlot, offset)
		f.nodes[0], f.firedRoots = testNode{headSlot: lastSlot, branch: 1, forkEpoch: testEpoch + 1}, nil
		f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: lastSlot, Block: duty.Root{11, 1}, Depth: 1})
		f.advanceTo(lastSlot+1, time.Second)
		f.assertFiredRoots(duty.Root{11, 1}, duty.Root{10}, duty.Root{10}) // The proposal, attestation and aggregation.
	}
}

func TestDescendantOfAnOrphanedRootDoesNotFire(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.advanceTo(testSlot, 11*time.Second)
	f.nodes[0].branch, f.firedRoots, f.isHeld = 1, nil, selectProbes(testEpoch)
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 100})
	f.advanceTo(testSlot+1, time.Second)
	f.assertFiredRoots()
	f.isHeld = nil
	f.sendInput(Wakeup{})
	f.assertFiredRoots(duty.Root{10, 1})
}

func TestChangedAncestorUnverifiesARootThatALaterProbeConfirmed(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = selectProbes(testEpoch - 1)
	f.machine.recheckRoots(f.machine.upstreams[0])
	f.sendInput(Wakeup{})
	f.nodes[0].branch, f.isHeld = 1, selectProbes(testEpoch)
	f.sendInput(Wakeup{})
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, unresolvedRoot)
}

func TestOneUpstreamThatServesTheOldBranchDoesNotUnverifyTheNewRoot(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Upstream == 2 }
	for index := range f.nodes {
		f.announceHead(index, testNode{headSlot: testSlot, branch: 1})
	}
	f.nodes[2].branch, f.isHeld = 0, func(r exchange.Request) bool { return r.Upstream != 2 }
	f.machine.recheckRoots(f.machine.upstreams[2])
	f.advanceTo(testSlot, 4*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 1})
}

func TestProposalFiresAfterAStartWithoutTheAttesterEndpoint(t *testing.T) {
	for fuluEpoch, expected := range map[duty.Epoch]duty.Root{0: {9}, duty.FarFutureEpoch: {10}} {
		f := newFixture(t, 1, fuluEpoch)
		f.firedRoots = nil
		f.isHeld = func(r exchange.Request) bool {
			return getRoute(&r) == route{exchange.FetchDuties, dutyset.AttesterEndpoint}
		}
		f.startMachine()
		f.assertFiredRoots(expected)
	}
}

func TestRevertOfAnUnannouncedReorgIsFollowedAfterOneProbe(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.nodes[0].branch = 1
	f.advanceTo(testSlot+2, 11*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 1})
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot }
	f.announceHead(0, testNode{headSlot: testSlot})
	f.isHeld = selectProbes(testEpoch - 1)
	f.sendInput(Wakeup{})
	f.isHeld, f.firedRoots = nil, nil
	f.advanceTo(testSlot+3, 600*time.Millisecond)
	f.assertFiredRoots(duty.Root{9})
}

func TestPredictionIsNotInstalledAfterAReorgEmptiesThePreviousEpoch(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.isHeld = func(r exchange.Request) bool {
		return selectFetches(dutyset.ProposerEndpoint, testEpoch+1)(r) || selectProbes(testEpoch+1)(r)
	}
	f.advanceTo(lastSlot, 11800*time.Millisecond)
	f.sendInput(exchange.Event{Kind: exchange.Head, Slot: lastSlot - 32, Block: duty.Root{10}, PreviousRoot: duty.Root{8}, CurrentRoot: duty.Root{9}})
	f.answerFetch(dutyset.ProposerEndpoint, testEpoch+1, duty.Root{10})
	proposerTrack := f.machine.findTrack(dutyset.ProposerEndpoint, testEpoch+1)
	if proposerTrack.isUsable() {
		t.Fatal("the prediction is in use")
	}
	f.pending = nil
	f.advanceTo(lastSlot+1, 400*time.Millisecond)
	if f.answerFetch(dutyset.ProposerEndpoint, testEpoch+1, duty.Root{10}); !proposerTrack.isUsable() {
		t.Error("a response to a request that was sent after the head event is not in use")
	}
}

func TestFrozenUpstreamVotesAgainOnceAMajoritySharesItsHead(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.advanceTo(testSlot+1, 3*time.Second)
	f.announceHead(0, testNode{headSlot: testSlot + 1, branch: 1})
	f.announceHead(1, testNode{headSlot: testSlot + 1, branch: 2})
	if f.advanceTo(testSlot+3, 3*time.Second); f.machine.isEligible(f.machine.upstreams[2]) {
		t.Fatal("upstream 2 is eligible, although only its head stands still")
	}
	f.announceHead(1, testNode{headSlot: testSlot})
	if f.advanceTo(testSlot+3, 7*time.Second); !f.machine.isEligible(f.machine.upstreams[2]) {
		t.Error("upstream 2 is not eligible, although upstream 1 has returned to its head")
	}
}

func TestShallowReorgAsTheFirstEventLeavesTheRootsVerified(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.advanceTo(testSlot, 5*time.Second)
	f.isHeld = func(exchange.Request) bool { return true }
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 2})
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestHealthResponseFromTheOldBranchDoesNotMoveTheHead(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.announceHead(0, testNode{headSlot: testSlot - 2, branch: 1})
	f.nodes[0].headSlot = testSlot
	node := f.machine.upstreams[0]
	node.nextHealthAt = 0
	if f.sendInput(Wakeup{}); node.head.slot != testSlot-2 {
		t.Errorf("the head is slot %d, expected the announced slot %d", node.head.slot, testSlot-2)
	}
}

func TestHeadEventRevertsAReorgThatAProbeShowedFirst(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.nodes[0].branch = 1
	f.machine.recheckRoots(f.machine.upstreams[0])
	f.advanceTo(testSlot, 4*time.Second)
	f.isHeld = func(exchange.Request) bool { return true }
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Block: duty.Root{0, 1}, Depth: 100})
	f.announceHead(0, testNode{headSlot: testSlot})
	if root := f.machine.findBoundary(testEpoch - 1).root; root != (duty.Root{9}) {
		t.Errorf("the root in use is %x, expected 0900", root[:2])
	}
}

func TestUpstreamThatImportsABlockLastDoesNotLoseItsVote(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.advanceTo(testSlot+3, 3*time.Second)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchHealth }
	f.announceHead(0, testNode{headSlot: testSlot + 3, branch: 1})
	f.announceHead(1, testNode{headSlot: testSlot + 3})
	f.isHeld = nil
	if f.advanceTo(testSlot+3, 3900*time.Millisecond); !f.machine.isEligible(f.machine.upstreams[2]) {
		t.Fatal("upstream 2 is not eligible 900 ms after the others have left its head")
	}
	if f.advanceTo(testSlot+3, 8*time.Second); f.machine.isEligible(f.machine.upstreams[2]) {
		t.Error("upstream 2 is eligible 5 s after the others have left its head")
	}
}

func TestProbeThatAChainReorgExplainsKeepsItsHeadForTheNextBoundary(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.advanceTo(lastSlot, 11*time.Second)
	f.nodes[0], f.isHeld = testNode{headSlot: lastSlot, branch: 1}, selectProbes(testEpoch+1)
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: lastSlot, Block: duty.Root{11, 1}, Depth: 100})
	f.advanceTo(lastSlot+1, 0)
	if root := f.machine.findBoundary(testEpoch + 1).root; root != (duty.Root{11, 1}) {
		t.Errorf("the root in use is %x, expected the event's block 0b01", root[:2])
	}
}

func TestOldBranchDoesNotOverruleTheRevertOfAnUnannouncedReorg(t *testing.T) {
	for isReconnected, expected := range map[bool]duty.Root{false: unresolvedRoot, true: {9}} {
		f := newFixture(t, 1, 0)
		f.nodes[0].branch = 1
		f.advanceTo(testSlot+2, 3*time.Second)
		if isReconnected {
			f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
			f.advanceTo(testSlot+2, 4*time.Second)
		}
		f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot }
		f.announceHead(0, testNode{headSlot: testSlot})
		if !isReconnected {
			f.nodes[0].branch, f.isHeld = 1, nil // The endpoints have yet to switch.
		}
		f.advanceTo(testSlot+2, 9*time.Second)
		f.assertVerifiedRoot(duty.Attester, testEpoch, expected)
	}
}

func TestRootsFromBothSidesOfARevertAreNotOnOneBranch(t *testing.T) {
	f := newFixture(t, 1, 0)
	m, node := f.machine, f.machine.upstreams[0]
	earlier, later := m.findBoundary(testEpoch-1), m.findBoundary(testEpoch)
	m.unsettleReport(node, later, 0)
	for range 2 {
		m.setRoot(node, earlier, duty.Root{9, 1}, m.advanceOrder())
	}
	if m.setRoot(node, later, duty.Root{10}, m.advanceOrder()); areOnOneBranch(&earlier.reports[0], &later.reports[0]) {
		t.Error("R(9) of branch 1 and R(10) of branch 0 count as one branch")
	}
}

func TestReorgUnverifiesTheRootWhileTheUpstreamsIdentityIsPending(t *testing.T) {
	for branch, expected := range []duty.Root{{9}, unresolvedRoot} {
		f := newFixture(t, 1, 0)
		f.isHeld = func(exchange.Request) bool { return true }
		f.machine.upstreams[0].needsSpec = true // A request failed while the stream was reconnecting.
		f.announceHead(0, testNode{headSlot: testSlot, branch: byte(branch)})
		f.assertVerifiedRoot(duty.Attester, testEpoch, expected)
	}
}

func TestChainReorgToAFormerHeadRestoresItsRoots(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.announceHead(0, testNode{headSlot: testSlot})
	formerBlock := f.machine.upstreams[0].lastHead.Block
	f.isHeld = func(exchange.Request) bool { return true }
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Block: formerBlock, Depth: 100})
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestHeadsThatMoveTogetherDoNotStallTheMajorityInEmptySlots(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.advanceTo(testSlot+1, 3*time.Second)
	f.announceHead(0, testNode{headSlot: testSlot + 1})
	f.announceHead(1, testNode{headSlot: testSlot + 1})
	f.advanceTo(testSlot+1, 3500*time.Millisecond)
	f.announceHead(2, testNode{headSlot: testSlot - 1, branch: 1})
	f.advanceTo(testSlot+5, 3*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}
