package core

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

func (f *fixture) pauseFor(duration time.Duration) {
	f.sample = clock.Sample{Wall: f.sample.Wall.Add(duration), Monotonic: f.sample.Monotonic + duration, Counter: f.sample.Counter.Add(duration)}
}

func TestSyncResponseThatPrecedesAPauseIsFetchedAgain(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = selectFetches(dutyset.SyncEndpoint, testEpoch)
	f.startMachine()
	syncTrack := f.machine.findTrack(dutyset.SyncEndpoint, testEpoch)
	f.pauseFor(time.Second)
	if f.answerFetch(dutyset.SyncEndpoint, testEpoch, duty.Root{}); syncTrack.isUsable() {
		t.Fatal("the response is in use, although its upstream can have served another chain during the pause")
	}
	f.isHeld = nil
	if f.advanceTo(testSlot, 4100*time.Millisecond); !syncTrack.isUsable() {
		t.Error("the set was not fetched again within 100 ms")
	}
}

func TestChainReorgAppliesToABoundaryThatIsReachedAfterAPause(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(exchange.Request) bool { return true }
	f.pauseFor(50 * testSlotDuration)
	f.announceHead(0, testNode{headSlot: testSlot + 49})
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot + 49, Block: duty.Root{0, 1}, Depth: 70})
	f.isHeld = nil
	f.advanceTo(testSlot+50, 8*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch+2, unresolvedRoot)
	f.nodes[0].branch = 1
	f.advanceTo(testSlot+50, 9*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch+2, duty.Root{11, 1})
}

func TestRepeatedStreamClosuresDoNotDiscardARecentEvent(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot || r.Kind == exchange.FetchDuties }
	f.announceHead(0, testNode{headSlot: testSlot - 3, branch: 1})
	f.nodes[0].branch = 0
	for count := range time.Duration(2) {
		f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
		f.advanceTo(testSlot, 3300*time.Millisecond+count*300*time.Millisecond)
	}
	f.isHeld = nil
	f.advanceTo(testSlot, 5*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestRootOfARecentHeadEventIsDistrustedAfterAChainReorg(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.startMachine()
	f.announceHead(0, testNode{headSlot: testSlot})
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Block: duty.Root{0, 1}, Depth: 100})
	f.advanceTo(testSlot, 8*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestHeadEventAfterAPauseReplacesARootWhoseProbesFailed(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Block: duty.Root{0, 1}, Depth: 100})
	f.advanceTo(testSlot, 11*time.Second)
	f.isHeld, f.firedRoots = func(exchange.Request) bool { return true }, nil
	f.pauseFor(8 * time.Second)
	f.announceHead(0, testNode{headSlot: testSlot + 1, branch: 1})
	f.advanceTo(testSlot+1, 8*time.Second)
	f.assertFiredRoots()
}

func TestUpstreamThatServesTheOldBranchStillVotesAfterAStart(t *testing.T) {
	f := newFixture(t, 2, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.ProbeRoot || r.Kind == exchange.FetchDuties }
	f.startMachine()
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.nodes[0].branch, f.isHeld = 0, nil
	f.advanceTo(testSlot, 9*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch+1, unresolvedRoot)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestBackoffEndsWithTheDistrustOfTwoReorgs(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.nodes[0].branch = 1
	f.isHeld = func(exchange.Request) bool { return true }
	for range 2 {
		f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: testSlot, Depth: 100})
	}
	f.isHeld = nil
	f.advanceTo(testSlot, 4050*time.Millisecond)
	proposers := f.machine.findDutyTrack(duty.Proposer, testSlot)
	if !proposers.isUsable() || proposers.keyRoot != (duty.Root{9, 1}) || (firingSchedule{f.machine}).GetDuties(duty.Proposer, f.machine.getSlot()).PendingSince != 0 {
		t.Error("the new branch's duties cannot fire 50 ms after branchSwitchDelay")
	}
	f.advanceTo(testSlot+1, 6050*time.Millisecond) // One lease after the events.
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9, 1})
}

func TestStaleUpstreamIsNoMajorityWhileTheOthersAreDistrusted(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.advanceTo(testSlot+1, 4*time.Second)
	for index := range 2 {
		f.nodes[index].branch = 1
		for range 2 {
			f.machine.findBoundary(testEpoch - 1).reports[index].reorgCount++
			f.machine.unsettleReport(f.machine.upstreams[index], f.machine.findBoundary(testEpoch-1), branchSwitchDelay)
		}
	}
	f.machine.endLeases()
	f.sendInput(Wakeup{})
	f.advanceTo(testSlot+1, 4900*time.Millisecond)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
}

func TestTieWaitsForAVoterThatIsLeavingAThirdRoot(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.sendInput(exchange.Event{Upstream: 2, Kind: exchange.ChainReorg, Slot: testSlot, Depth: 100})
	for index := range 2 {
		f.announceHead(index, testNode{headSlot: testSlot, branch: 1})
	}
	f.advanceTo(testSlot, 11*time.Second)
	f.announceHead(0, testNode{headSlot: testSlot, branch: 2})
	f.firedRoots = nil
	f.advanceTo(testSlot+1, time.Second)
	f.assertFiredRoots(duty.Root{9, 1})
}

func TestReorgBeyondTheCursorUnverifiesItsBoundaries(t *testing.T) {
	for _, hasEarlierHead := range []bool{false, true} {
		f := newFixture(t, 1, 0)
		f.isHeld = func(exchange.Request) bool { return true }
		node := testNode{headSlot: testSlot + 64}
		if hasEarlierHead {
			f.announceHead(0, node)
		}
		node.branch = 1
		if f.announceHead(0, node); !hasEarlierHead {
			f.sendInput(exchange.Event{Kind: exchange.ChainReorg, Slot: node.headSlot, Block: f.machine.upstreams[0].lastHead.Block, Depth: 200})
		}
		f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
	}
}

func TestMissedEventsOfAPauseDoNotListAnAbandonedBranch(t *testing.T) {
	for branch, expected := range map[byte]duty.Reason{0: duty.ReasonDeadline, 1: duty.ReasonUnresolved} {
		f := newFixture(t, 3, 0)
		f.isHeld, f.missed = func(exchange.Request) bool { return true }, nil
		f.pauseFor(3 * testSlotDuration)
		f.sendInput(Wakeup{}) // The timer precedes the buffered events.
		f.advanceTo(testSlot+3, 3005*time.Millisecond)
		f.announceHead(0, testNode{headSlot: testSlot + 2, branch: branch})
		f.advanceTo(testSlot+3, 3100*time.Millisecond)
		index := slices.IndexFunc(f.missed, func(r record.Record) bool { return r.Header.Slot == testSlot+1 && r.Header.Type == duty.Proposer })
		if index < 0 {
			t.Fatalf("branch %d: the proposal of slot %d is not reported missed", branch, testSlot+1)
		}
		if r := f.missed[index]; r.Header.Reason != expected || (r.Rows == nil) != (expected == duty.ReasonUnresolved) {
			t.Errorf("branch %d: the reason is %s with rows %v, expected %s", branch, r.Header.Reason, r.Rows, expected)
		}
	}
}

func TestBufferedReorgPrecedesTheFiringAfterAPause(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld, f.firedRoots = func(exchange.Request) bool { return true }, nil
	f.pauseFor(testSlotDuration)
	f.sendInput(Wakeup{})
	f.advanceTo(testSlot+1, 3005*time.Millisecond)
	f.announceHead(0, testNode{headSlot: testSlot + 1, branch: 1})
	f.advanceTo(testSlot+1, 4*time.Second)
	if slices.Contains(f.firedRoots, duty.Root{9}) {
		t.Error("a proposal fired under the root that the buffered event replaces")
	}
}

func TestIdentityOfASoleUpstreamOnAnotherChainIsHedged(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.spec.GenesisValidatorsRoot = duty.Root{2}
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.advanceTo(testSlot, 5*time.Second)
	f.spec.GenesisValidatorsRoot = duty.Root{1}
	var slowRequestID uint64
	f.isHeld = func(r exchange.Request) bool {
		slowRequestID = cmp.Or(slowRequestID, r.ID)
		return r.ID == slowRequestID
	}
	f.advanceTo(testSlot, 7*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}
