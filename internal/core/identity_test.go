package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
)

func TestRootFromAnotherChainIsDiscardedAfterAReconnect(t *testing.T) {
	for branch := range byte(2) {
		f := newFixture(t, 1, 0)
		f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
		f.spec.GenesisValidatorsRoot, f.nodes[0].branch = duty.Root{2}, branch
		f.isHeld = isIdentityRequest
		f.advanceTo(testSlot, 4*time.Second)
		f.isHeld, f.firedRoots = nil, nil
		f.advanceTo(testSlot+1, time.Second)
		f.assertFiredRoots(duty.Root{9})
	}
}

func TestRootWithoutAStreamIsUsedOnlyOnceItsChainIsKnown(t *testing.T) {
	for genesisRoot, expected := range map[duty.Root]duty.Root{{1}: {9, 1}, {2}: unresolvedRoot} {
		f := newFixture(t, 1, 0)
		f.areStreamsLate = true // The stream never opens again.
		f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
		f.advanceTo(testSlot, 5*time.Second)
		f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
		f.spec.GenesisValidatorsRoot, f.nodes[0].branch = genesisRoot, 1
		f.isHeld = isIdentityRequest
		f.advanceTo(testSlot+2, time.Second)
		f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
		f.isHeld = nil
		f.advanceTo(testSlot+2, 2*time.Second)
		f.assertVerifiedRoot(duty.Attester, testEpoch, expected)
		if hasFired := slices.Contains(f.firedRoots, duty.Root{9, 1}); hasFired == expected.IsZero() {
			t.Errorf("genesis root %x: the new root has fired: %t", genesisRoot[0], hasFired)
		}
	}
}

func TestOpenStreamDoesNotVouchForTheChainOfAProbe(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.spec.GenesisValidatorsRoot, f.nodes[0].branch, f.firedRoots = duty.Root{2}, 1, nil
	f.advanceTo(testSlot+2, time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
	f.assertFiredRoots(duty.Root{9}, duty.Root{9})
}

func TestOpenStreamDoesNotVouchForTheChainOfASyncCommittee(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = selectFetches(dutyset.SyncEndpoint, testEpoch+2)
	f.advanceTo(lastSlot+20, 0)
	f.spec.GenesisValidatorsRoot = duty.Root{2}
	if f.answerFetch(dutyset.SyncEndpoint, testEpoch+2, duty.Root{}); f.machine.findTrack(dutyset.SyncEndpoint, testEpoch+2).isUsable() {
		t.Error("the committee of another chain is in use")
	}
}

func TestLookupConfirmsAValidatorOnlyOnceItsChainIsKnown(t *testing.T) {
	for genesisRoot, expectedCount := range map[duty.Root]int{{1}: 2, {2}: 1} {
		f := newFixture(t, 1, 0)
		f.isHeld = func(r exchange.Request) bool {
			return r.Kind == exchange.LookUpValidators || r.Kind == exchange.FetchDuties
		}
		f.advanceTo(lastSlot+17, 0)
		request := f.pending[slices.IndexFunc(f.pending, func(r exchange.Request) bool { return r.Kind == exchange.LookUpValidators })]
		f.spec.GenesisValidatorsRoot = genesisRoot
		rows := []dutyset.LookupRow{{Index: 2, PublicKey: duty.PublicKey{2}, ExitEpoch: duty.FarFutureEpoch}}
		f.sendInput(exchange.Response{RequestID: request.ID, Registry: dutysettest.ApplyLookup(request.Registry, rows)})
		if count := len(f.machine.snapshot.Registry.GetIndices()); count != expectedCount {
			t.Errorf("genesis root %x: %d validators are confirmed, expected %d", genesisRoot[0], count, expectedCount)
		}
	}
}

func TestUnhealthyUpstreamsDoNotDecideTheForks(t *testing.T) {
	for name, applyFault := range map[string]func(f *fixture){
		"syncing": func(f *fixture) { f.nodes[1].isSyncing, f.nodes[2].isSyncing = true, true },
		"hung":    func(f *fixture) { f.isHeld = func(r exchange.Request) bool { return r.Upstream != 0 } },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, 0)
			removeFork := func(s *duty.ChainSpec) { s.GloasForkEpoch = duty.FarFutureEpoch }
			f.spec.GloasForkEpoch, f.nodes[1].editSpec, f.nodes[2].editSpec = testEpoch+1, removeFork, removeFork
			f.startMachine()
			if lastError := f.machine.GetStatus().Upstreams[0].LastError; !strings.Contains(lastError, "GLOAS_FORK_EPOCH is 11") {
				t.Errorf("the outvoted upstream's error is %q, expected its fork epoch", lastError)
			}
			applyFault(f)
			f.advanceTo(lastSlot+1, 3*time.Second)
			f.assertVerifiedRoot(duty.PayloadAttester, testEpoch+1, duty.Root{11})
			f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
			f.advanceBy(time.Second)
			f.assertVerifiedRoot(duty.PayloadAttester, testEpoch+1, duty.Root{11})
		})
	}
}

func TestUpstreamThatMissedAForkGetsNoVoteWhileTheOtherRestarts(t *testing.T) {
	f := newFixture(t, 2, 0)
	f.nodes[1].editSpec, f.nodes[1].branch = func(s *duty.ChainSpec) { s.FuluForkEpoch = duty.FarFutureEpoch }, 1
	f.startMachine()
	f.advanceTo(testSlot, 11*time.Second)
	f.firedRoots = nil
	f.disconnectUpstream(0, testSlot+2, time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, unresolvedRoot)
	f.assertFiredRoots(duty.Root{9}, duty.Root{9})
}

func TestOneUpstreamWithoutAWindowDoesNotStopTheStart(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.nodes[0].editSpec = func(s *duty.ChainSpec) { s.Offsets[duty.Aggregator] = testSlotDuration }
	f.startMachine()
	f.advanceTo(testSlot, 4*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestMostUpstreamsDecideEachParameter(t *testing.T) {
	for name, editSpec := range map[string]func(*duty.ChainSpec){
		"earlier fork":  func(s *duty.ChainSpec) { s.GloasForkEpoch = testEpoch },
		"unknown forks": func(s *duty.ChainSpec) { s.AltairForkEpoch, s.FuluForkEpoch = duty.FarFutureEpoch, duty.FarFutureEpoch },
		"offset":        func(s *duty.ChainSpec) { s.Offsets[duty.Aggregator] = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, 0)
			f.nodes[0].editSpec = editSpec
			f.isHeld = func(r exchange.Request) bool { return r.Upstream != 0 }
			f.startMachine()
			f.advanceTo(testSlot+1, 3*time.Second) // The first upstream's parameters are in use.
			f.isHeld = nil
			if f.advanceTo(testSlot+2, 0); *f.machine.spec != f.spec || !f.machine.isVoter(f.machine.upstreams[1]) {
				t.Errorf("the spec is %+v, expected %+v and the majority's votes", f.machine.spec, f.spec)
			}
			f.assertVerifiedRoot(duty.Proposer, testEpoch, duty.Root{9})
			if f.machine.findTrack(dutyset.PTCEndpoint, testEpoch) != nil || !f.machine.findTrack(dutyset.SyncEndpoint, testEpoch).isUsable() {
				t.Error("the duty types are not those of the majority's fork")
			}
		})
	}
}

func TestFirstUpstreamToReconnectDoesNotDecideTheForks(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.nodes[0].editSpec, f.nodes[0].branch = func(s *duty.ChainSpec) { s.FuluForkEpoch = duty.FarFutureEpoch }, 1
	f.startMachine()
	f.advanceTo(testSlot, 5*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
	f.isHeld = func(r exchange.Request) bool { return r.Upstream != 0 }
	for index := range slices.Backward(f.nodes) {
		f.sendInput(exchange.Event{Upstream: index, Kind: exchange.StreamClosed})
	}
	f.assertUnresolvedUntil(testEpoch, testSlot, 11*time.Second)
}

func TestLookupFromAnOldHeadIsRepeatedAtAnotherUpstream(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.nodes[0].headSlot = testSlot - 100
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.LookUpValidators && r.Upstream != 0 }
	f.startMachine()
	queryUnknown := func() duty.Status {
		return f.machine.snapshot.QueryDuty(f.machine.now.Reading.Elapsed, duty.Attester, testSlot, duty.Validator{Index: 2}).Status
	}
	if f.advanceTo(testSlot, 5*time.Second); queryUnknown() != duty.Unresolved {
		t.Errorf("a validator that the old state lacks is %s, expected unresolved", queryUnknown())
	}
	f.isHeld = nil
	if f.sendInput(Wakeup{}); queryUnknown() != duty.NotAssigned {
		t.Errorf("a validator that a current state lacks is %s, expected not_assigned", queryUnknown())
	}
}

func TestRefreshAvoidsAnUpstreamWhoseHealthIsUnknown(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchHealth && r.Upstream == 0 }
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	for slot := testSlot + 1; slot <= lastSlot+17; slot++ {
		for index := range f.nodes {
			f.advanceTo(slot, time.Second)
			f.announceHead(index, testNode{headSlot: slot})
		}
		for offset := time.Second; offset < testSlotDuration; offset += 500 * time.Millisecond {
			if f.advanceTo(slot, offset); !f.machine.isLookupCurrent() {
				t.Fatalf("the lookup is outdated %s into slot %d", offset, slot)
			}
		}
	}
}

func TestRefreshThatOverlapsAReconnectKeepsTheLookupCurrent(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.LookUpValidators }
	f.advanceTo(lastSlot+17, 0)
	f.isHeld = func(r exchange.Request) bool {
		return r.Kind == exchange.LookUpValidators || r.Kind == exchange.FetchHealth
	}
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchHealth }
	if f.sendInput(Wakeup{}); !f.machine.isLookupCurrent() {
		t.Error("the lookup is outdated while the upstream's health is unknown")
	}
	f.isHeld = nil
	if f.advanceTo(lastSlot+18, 0); f.machine.validators.lookupEpoch != testEpoch+1 {
		t.Errorf("lookupEpoch is %d, expected %d", f.machine.validators.lookupEpoch, testEpoch+1)
	}
}
