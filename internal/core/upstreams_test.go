package core

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

var unresolvedRoot duty.Root

func TestMovingMinorityOutvotesAStalledMajorityOnlyAfterATimeout(t *testing.T) {
	f := newFixture(t, 3, 0)
	for slot := testSlot + 1; slot < testSlot+majorityFreezeSlots+2; slot++ {
		f.advanceTo(slot, 2*time.Second)
		f.announceHead(2, testNode{headSlot: slot, branch: 1})
		switch slot - testSlot {
		case 1:
			f.advanceTo(slot, 2*time.Second+reorgPropagationDelay)
			f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
		case 4, majorityFreezeSlots - 1:
			f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
		}
	}
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 1})
}

func TestProbeFromTheBranchBeforeTwoReorgsIsNotTrusted(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.announceHead(0, testNode{headSlot: testSlot, branch: 2})
	f.nodes[0].branch = 0
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.advanceTo(testSlot, 6*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
	f.nodes[0].branch = 2
	f.advanceTo(testSlot, 10*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 2})
}

func TestLeaseOfAnImpliedRootIsRenewedInTime(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.advanceTo(testSlot+3, 9*time.Second)
	f.machine.findBoundary(testEpoch).reports[0].recheckOrder = f.machine.advanceOrder()
	f.sendInput(Wakeup{})
	// The head is too old to extend either lease, and only R(10) has just been probed.
	f.announceHead(0, testNode{headSlot: testSlot - 1})
	for offset := time.Duration(0); offset < testSlotDuration; offset += time.Second {
		f.advanceTo(testSlot+4, offset)
		f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
	}
}

func TestNewBoundaryIsNotProbedBeforeEveryUpstreamClockReachesIt(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot && r.Epoch == testEpoch+2 }
	f.machine.upstreams[0].probePhase = 0 // The earliest of the random probe times.
	for expectedCount, offset := range []time.Duration{999 * time.Millisecond, time.Second} {
		if f.advanceTo(f.spec.FirstSlot(testEpoch+1), offset); len(f.pending) != expectedCount {
			t.Fatalf("%d probes at %s into the epoch, expected %d", len(f.pending), offset, expectedCount)
		}
	}
}

func TestPredictedProposersAreRequestedAgainWithoutBackoff(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.isHeld = selectFetches(dutyset.ProposerEndpoint, testEpoch+1)
	for offset := -400 * time.Millisecond; offset < time.Second; offset += 150 * time.Millisecond {
		f.advanceTo(f.spec.FirstSlot(testEpoch+1), offset)
		f.answerFetch(dutyset.ProposerEndpoint, testEpoch+1, duty.Root{10})
		if f.machine.findTrack(dutyset.ProposerEndpoint, testEpoch+1).set != nil {
			t.Fatal("the prediction was kept")
		}
	}
}

func TestV1ProposersAreNotKeyedByARootFromBeforeAReorg(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Epoch == testEpoch } // The duties, and the probe of R(9).
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.advanceTo(testSlot, 5*time.Second)
	// A restart of the upstream hides a second reorg, and the machine has no earlier R(10) to compare with.
	f.nodes[0].branch = 2
	f.machine.upstreams[0].lastHead, f.machine.findBoundary(testEpoch).reports[0] = headEvent{}, report{}
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.answerFetch(dutyset.ProposerEndpoint, testEpoch, duty.Root{10, 2})
	if f.machine.findTrack(dutyset.ProposerEndpoint, testEpoch).isUsable() {
		t.Fatal("the proposers of branch 2 can fire under the root of branch 1")
	}
	f.isHeld = selectFetches(dutyset.ProposerEndpoint, testEpoch)
	f.advanceTo(testSlot+1, 7*time.Second) // The head event is trusted over the probes for one slot.
	f.assertVerifiedRoot(duty.Proposer, testEpoch, duty.Root{9, 2})
}

func TestSyncDutiesAreUsedOnlyAfterTheChainIsVerifiedAgain(t *testing.T) {
	for chainRoot, expected := range map[duty.Root]bool{{1}: true, {2}: false} {
		f := newFixture(t, 1, 0)
		f.isHeld = func(r exchange.Request) bool { return isIdentityRequest(r) && r.Spec != nil } // All but the first.
		f.startMachineWithLateStreams()
		syncTrack := f.machine.findTrack(dutyset.SyncEndpoint, testEpoch)
		if syncTrack.isUsable() {
			t.Fatal("the response is in use before the identity was read again")
		}
		f.spec.GenesisValidatorsRoot, f.isHeld = chainRoot, nil
		if f.sendInput(Wakeup{}); syncTrack.isUsable() != expected {
			t.Errorf("chain %d: usable is %t, expected %t", chainRoot[0], !expected, expected)
		}
	}
}

func TestStreamStaysOpenIfItMissedOnlyAnEarlierHead(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchHealth }
	f.advanceTo(testSlot+1, 2*time.Second)
	f.nodes[0].headSlot++
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.advanceTo(testSlot+1, 3*time.Second)
	f.isHeld = nil
	if f.advanceTo(testSlot+8, 0); f.closedStreamCount != 0 {
		t.Errorf("the stream was closed %d times during empty slots", f.closedStreamCount)
	}
}

func TestNextEpochIsNotFetchedWhileTheCurrentOneFails(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchDuties }
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.answerFetch(dutyset.AttesterEndpoint, testEpoch, duty.Root{9})
	if slices.ContainsFunc(f.pending, selectFetches(dutyset.AttesterEndpoint, testEpoch+1)) {
		t.Fatal("the next epoch competes with the current one")
	}
	f.advanceTo(f.spec.FirstSlot(testEpoch+1)-4, 0)
	f.answerFetch(dutyset.AttesterEndpoint, testEpoch+1, duty.Root{10, 1})
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, duty.Root{10, 1})
}

func TestRejoiningUpstreamDoesNotInterruptAVerifiedRoot(t *testing.T) {
	f := newFixture(t, 2, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Upstream == 1 }
	f.advanceTo(testSlot+3, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Upstream == 1 && r.Epoch == testEpoch }
	f.advanceTo(testSlot+3, time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestFirstFiringWaitsForTheVote(t *testing.T) {
	for majorityDelay, expected := range map[time.Duration][]duty.Root{time.Second: {{9}}, 2 * time.Second: nil} {
		f := newFixture(t, 3, 0)
		f.advanceTo(testSlot, 10*time.Second)
		f.nodes[0].branch, f.firedRoots = 1, nil
		f.isHeld = func(r exchange.Request) bool { return r.Upstream != 0 && !isIdentityRequest(r) }
		f.startMachine()
		f.advanceTo(testSlot, 10*time.Second+majorityDelay)
		f.isHeld = nil
		f.sendInput(Wakeup{})
		if f.advanceTo(testSlot+1, 0); !slices.Equal(f.firedRoots, expected) {
			t.Errorf("majority after %s: fired under %v, expected %s", majorityDelay, f.firedRoots, expected)
		}
	}
}

func TestReorgDepthCountsFromTheLastAnnouncedHead(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.announceHead(0, testNode{headSlot: testSlot})
	f.nodes[0].headSlot = testSlot + 2
	f.advanceTo(testSlot+2, 11*time.Second)
	f.isHeld = func(exchange.Request) bool { return true }
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot + 2, Depth: uint64(testSlot - f.spec.FirstSlot(testEpoch) + 2)})
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, unresolvedRoot)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestLookupStaysValidWhenItsSourceLaterSyncs(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.nodes[0].isSyncing = true
	if f.advanceTo(testSlot+5, 0); !f.machine.upstreams[0].isSyncing || !f.machine.isLookupCurrent() {
		t.Error("the upstream is not known to be syncing, or the lookup is no longer current")
	}
}

func TestProbeBetweenTwoUnannouncedBranchesIsNotTrusted(t *testing.T) {
	f := newFixture(t, 1, 0)
	reorg := exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 100}
	f.sendInput(reorg)
	f.nodes[0].branch = 1
	f.sendInput(reorg)
	f.assertUnresolvedUntil(testEpoch, testSlot+1, 2*time.Second)
	f.nodes[0].branch = 2
	f.advanceTo(testSlot+1, 6100*time.Millisecond) // One lease after the events.
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 2})
}

func TestRepeatedRootIsDistrustedIfOnlyTheLowerHeadReachesIt(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.announceHead(0, testNode{headSlot: testSlot})
	depth := uint64(testSlot - f.spec.FirstSlot(testEpoch))
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot - 2, Block: duty.Root{0, 1}, Depth: depth})
	f.assertUnresolvedUntil(testEpoch+1, testSlot+1, 2*time.Second)
	f.announceHead(0, testNode{headSlot: testSlot + 1})
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, duty.Root{10})
}

func TestFirstRootAfterAChainReorgFiresButIsNotVerified(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot || r.Kind == exchange.FetchDuties }
	f.startMachine()
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Block: duty.Root{0, 1}, Depth: 100})
	f.isHeld, f.firedRoots = nil, nil
	f.assertUnresolvedUntil(testEpoch, testSlot+1, 2*time.Second)
	f.assertFiredRoots(duty.Root{9}, duty.Root{9}) // The proposals of both slots.
	f.advanceTo(testSlot+1, 6100*time.Millisecond)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestPastEpochIsNotKeyedByARootOfAnotherBranch(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.advanceTo(lastSlot, 11*time.Second)
	f.isHeld = func(r exchange.Request) bool { return r.Epoch > testEpoch }
	f.startMachine()
	f.nodes[0].branch, f.isHeld = 1, nil // R(9) is known from branch 0, and R(10) comes from branch 1.
	f.sendInput(Wakeup{})
	f.advanceTo(lastSlot+4, 0)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, duty.Root{10, 1})
}

func TestRecentEventOfAnOldHeadAppliesToANewBoundary(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.advanceTo(lastSlot, 11*time.Second)
	f.announceHead(0, testNode{headSlot: testSlot}) // Its block is R(11), which the probes then contradict.
	f.advanceTo(lastSlot+1, time.Second)
	f.assertVerifiedRoot(duty.Proposer, testEpoch+1, unresolvedRoot)
}

func TestLostLastBlockLeavesEarlierRootsVerified(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.advanceTo(lastSlot-1, 11*time.Second)
	f.announceHead(0, testNode{headSlot: lastSlot - 1})
	f.advanceTo(lastSlot+1, 900*time.Millisecond)
	f.isHeld = func(r exchange.Request) bool { return r.Epoch == testEpoch+1 }
	f.advanceTo(lastSlot+1, 1100*time.Millisecond)
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, duty.Root{10})
}

func TestForwardClockStepDoesNotEndTheDistrustOfAnOldBranch(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 100})
	f.sample.Wall = f.sample.Wall.Add(time.Second)
	f.advanceTo(testSlot, 4500*time.Millisecond)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestReorgJustBeforeABoundaryDelaysItsFirstRoot(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.advanceTo(lastSlot, 11400*time.Millisecond)
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 1})
	f.advanceTo(lastSlot+1, 0)
	f.assertVerifiedRoot(duty.Proposer, testEpoch+1, unresolvedRoot)
	f.firedRoots = nil
	f.advanceTo(lastSlot+1, 2*time.Second)
	f.assertFiredRoots(duty.Root{11}, duty.Root{10}, duty.Root{10}) // The proposal, the attestation and the aggregation.
	f.advanceTo(lastSlot+2, 2500*time.Millisecond)                  // One lease after the event.
	f.assertVerifiedRoot(duty.Proposer, testEpoch+1, duty.Root{11})
}

func TestClosingASilentStreamKeepsTheLease(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.advanceTo(testSlot+2, 0)
	f.nodes[0].headSlot++
	if f.advanceTo(testSlot+11, 0); f.closedStreamCount != 1 {
		t.Fatalf("the stream was closed %d times, expected once", f.closedStreamCount)
	}
	f.isHeld = func(exchange.Request) bool { return true }
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestUpstreamThatCatchesUpDoesNotContestAnUnchangedRoot(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.nodes[2] = testNode{headSlot: testSlot, branch: 1, forkEpoch: testEpoch}
	f.isHeld = func(r exchange.Request) bool { return r.Upstream == 2 }
	f.announceHead(0, f.nodes[2])
	f.announceHead(1, f.nodes[2])
	f.isHeld = func(r exchange.Request) bool { return r.Epoch == testEpoch }
	f.sendInput(Wakeup{})
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, duty.Root{10, 1})
}

func TestReorgInAHeadBeyondTheCursorUnverifiesTheUnnamedRoot(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(exchange.Request) bool { return true }
	f.announceHead(0, testNode{headSlot: lastSlot + 1, branch: 1})
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestHeadThatRevertsAnAnnouncedReorgIsTrusted(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.nodes[0].branch = 1
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 100})
	f.isHeld = func(exchange.Request) bool { return true }
	f.announceHead(0, testNode{headSlot: testSlot})
	f.nodes[0].branch, f.isHeld = 1, nil
	f.machine.recheckRoots(f.machine.upstreams[0]) // The probes are answered from the old branch.
	f.advanceTo(testSlot, 6*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestLookupFromASyncingUpstreamIsIgnored(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.LookUpValidators }
	f.advanceTo(testSlot+32, 0)
	f.nodes[0].isSyncing = true
	f.advanceTo(testSlot+42, 0)
	f.isHeld = nil
	if f.sendInput(Wakeup{}); f.machine.validators.lookupEpoch != testEpoch || !f.machine.isLookupCurrent() {
		t.Error("the response replaced the previous lookup")
	}
}

func TestRevertThatOnlyChainReorgAnnouncesIsFollowedAtOnce(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.announceHead(0, testNode{headSlot: testSlot})
	for index, branch := range []byte{1, 0} {
		f.nodes[0].branch = branch
		f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 100})
		f.advanceTo(testSlot, time.Duration(3100+100*index)*time.Millisecond)
		f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, branch})
	}
}

func TestRootThatWasNeverServedIsNotReplacedAfterAReconnect(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.advanceTo(lastSlot, 9*time.Second)
	f.announceHead(0, testNode{headSlot: lastSlot}) // Its block is R(11), which the probes then contradict.
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.advanceTo(lastSlot+1, time.Second)
	f.assertVerifiedRoot(duty.Proposer, testEpoch+1, unresolvedRoot)
}

func TestForkAdoptedDuringItsEpochAddsItsDutiesAndExcludesObsoleteUpstreams(t *testing.T) {
	f := newFixture(t, 2, 0)
	f.spec.GloasForkEpoch = testEpoch
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.advanceTo(testSlot, 4*time.Second)
	f.assertVerifiedRoot(duty.PayloadAttester, testEpoch, duty.Root{10})
	if f.machine.isVoter(f.machine.upstreams[1]) {
		t.Error("an upstream that does not know the fork votes")
	}
}

func TestUpstreamWithoutExecutionClientLosesItsVoteWhenItsHeadIsOld(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.nodes[0].isExecutionOffline = true
	f.advanceTo(testSlot+8, 0)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestSyncDutiesOfTheAltairEpochAreNotPrefetched(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.spec.AltairForkEpoch, f.isHeld = testEpoch+1, selectFetches(dutyset.SyncEndpoint, testEpoch+1)
	f.startMachine()
	if f.advanceTo(lastSlot+1, 0); len(f.pending) != 0 {
		t.Fatalf("%d requests before the fork", len(f.pending))
	}
	f.advanceTo(lastSlot+1, time.Second)
	f.answerFetch(dutyset.SyncEndpoint, testEpoch+1, duty.Root{})
}

func TestSyncDutiesOfTheEpochAfterAltairWaitForTheFork(t *testing.T) {
	f := newFixture(t, 1, duty.FarFutureEpoch)
	f.spec.SlotsPerEpoch = 4 // The next epoch is then always due soon.
	f.spec.AltairForkEpoch = f.spec.EpochOf(testSlot + 4)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchDuties }
	f.startMachine()
	f.machine.prefetchPhase = 0
	for _, offset := range []time.Duration{900 * time.Millisecond, time.Second} {
		f.advanceTo(testSlot+4, offset)
		if isRequested := slices.ContainsFunc(f.pending, selectFetches(dutyset.SyncEndpoint, f.spec.AltairForkEpoch+1)); isRequested != (offset == time.Second) {
			t.Errorf("%s into the fork, the committee has been requested: %t", offset, isRequested)
		}
	}
}

func TestBackoffEndsAtGenesis(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.spec.GenesisTime, f.nodes[0].headSlot = f.sample.Wall.Add(11*time.Second), 0
	f.nodes[0].branch = 1
	f.startMachine()
	f.advanceTo(0, 500*time.Millisecond)
	f.assertVerifiedRoot(duty.Attester, 0, duty.Root{0, 1})
}

func TestOldEventOfAStreamThatClosedDuringAPauseDoesNotOverruleProbes(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.sample = clock.Sample{Wall: f.sample.Wall.Add(time.Minute), Monotonic: f.sample.Monotonic + time.Minute, Counter: f.sample.Counter.Add(time.Minute)}
	f.isHeld = func(exchange.Request) bool { return true }
	f.announceHead(0, testNode{headSlot: testSlot + 1})
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.nodes[0].branch, f.isHeld = 1, nil
	f.advanceTo(testSlot+5, 4*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 1})
}

func TestReorgWithoutHeadIsFollowedOnUpstreamsThatWereNeverProbed(t *testing.T) {
	f := newFixture(t, 3, 0)
	for slot := testSlot; slot <= testSlot+2; slot++ {
		for _, offset := range []time.Duration{3 * time.Second, 9 * time.Second} { // Frequent events leave no lease to probe.
			f.advanceTo(slot, offset)
			f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot }
			for index := range f.nodes {
				f.announceHead(index, testNode{headSlot: slot, branch: 1})
			}
		}
	}
	for index := range f.nodes {
		f.nodes[index].branch = 2
		f.sendInput(exchange.Event{Upstream: index, Kind: exchange.ChainReorg, Slot: testSlot + 2, Depth: 100})
	}
	f.isHeld = nil
	f.advanceTo(testSlot+2, 9100*time.Millisecond)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 2})
}

func TestV1ProposersDoNotWaitForTheRandomProbeDelay(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.advanceTo(lastSlot+1, 100*time.Millisecond)
	f.nodes[0].headSlot, f.isHeld = lastSlot, selectFetches(dutyset.ProposerEndpoint, testEpoch+1)
	f.startMachine()
	f.machine.prefetchPhase, f.machine.upstreams[0].probePhase = 0.4, 0.9
	f.answerFetch(dutyset.ProposerEndpoint, testEpoch+1, duty.Root{11})
	f.advanceTo(lastSlot+1, 2*time.Second)
	f.assertVerifiedRoot(duty.Proposer, testEpoch+1, duty.Root{10})
}

func TestRequestsInFlightAreCancelledWhenTheChainDiffers(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = selectFetches(dutyset.SyncEndpoint, testEpoch)
	f.startMachine()
	f.spec.GenesisValidatorsRoot = duty.Root{2}
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	if count := len(f.machine.findTrack(dutyset.SyncEndpoint, testEpoch).fetchJob.inFlight); count != 0 {
		t.Errorf("%d sync requests are still in flight at the other chain, expected 0", count)
	}
}
