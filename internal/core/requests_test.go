package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

func TestProbeAnsweredAfterADisconnectIsDiscarded(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.isHeld = func(exchange.Request) bool { return true }
	f.sendInput(exchange.Event{Kind: exchange.StreamOpened})
	probe := f.pending[0]
	f.sendInput(exchange.Event{Kind: exchange.StreamClosed})
	f.sendInput(exchange.Response{RequestID: probe.ID, Root: duty.Root{0xff}}) // The address now leads to another chain.
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestOverduePrefetchIsHedged(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.spec.EpochsPerSyncCommitteePeriod = uint64(testEpoch) + 1 // The next epoch has another sync committee.
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchDuties && r.Epoch > testEpoch }
	f.startMachine()
	f.advanceTo(testSlot, 3100*time.Millisecond)
	firstAttemptCount := len(f.pending)
	if f.advanceTo(testSlot, 3300*time.Millisecond); firstAttemptCount != 3 || len(f.pending) != 6 {
		t.Errorf("%d requests were in flight after 100 ms and %d after 300 ms, expected 3 and 6", firstAttemptCount, len(f.pending))
	}
}

func TestBufferedEventOfOneUpstreamDoesNotSwitchTheRootAfterAPause(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind != exchange.FetchDuties }
	pauseDuration := f.spec.SlotStart(testSlot + 2).Sub(f.sample.Wall)
	f.sample.Wall, f.sample.Monotonic = f.sample.Wall.Add(pauseDuration), f.sample.Monotonic+pauseDuration
	f.sample.Counter = f.sample.Counter.Add(pauseDuration)
	f.announceHead(0, testNode{headSlot: testSlot + 2, branch: 1})
	f.announceHead(1, testNode{headSlot: testSlot + 2})
	f.firedRoots = nil
	f.advanceTo(testSlot+2, 4*time.Second)
	if expected := (duty.Root{9}); !slices.Equal(slices.Compact(f.firedRoots), []duty.Root{expected}) {
		t.Errorf("duties fired under the roots %v, expected only %s", f.firedRoots, expected)
	}
}

func TestMinorityRootDoesNotFireWhenLeasesExpireJustAfterAPause(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.advanceTo(testSlot, 8500*time.Millisecond)
	f.startMachine() // The leases end 11.5 s into testSlot+1.
	f.advanceTo(testSlot, 9*time.Second)
	f.isHeld = func(r exchange.Request) bool { return r.Kind != exchange.FetchDuties }
	pauseDuration := f.machine.upstreams[2].lease.end - f.machine.now.Elapsed - 100*time.Millisecond
	f.sample.Wall, f.sample.Monotonic = f.sample.Wall.Add(pauseDuration), f.sample.Monotonic+pauseDuration
	f.sample.Counter = f.sample.Counter.Add(pauseDuration)
	f.sendInput(Wakeup{})
	f.advanceTo(testSlot+1, 11600*time.Millisecond)
	f.announceHead(0, testNode{headSlot: testSlot + 1, branch: 1})
	f.announceHead(1, testNode{headSlot: testSlot + 1})
	f.firedRoots = nil
	f.advanceTo(testSlot+2, 600*time.Millisecond)
	if expected := (duty.Root{9}); !slices.Equal(slices.Compact(f.firedRoots), []duty.Root{expected}) {
		t.Errorf("after a pause of %s, duties fired under the roots %v, expected only %s", pauseDuration, f.firedRoots, expected)
	}
}

func TestSyncDutiesAreFetchedAgainIfTheirSourceDoesNotIdentifyItself(t *testing.T) {
	for _, isRejected := range []bool{false, true} {
		f := newFixture(t, 3, 0)
		f.isHeld = func(r exchange.Request) bool { return isIdentityRequest(r) && r.Spec != nil && r.Upstream == 0 }
		f.startMachineWithLateStreams()
		syncTrack := f.machine.findTrack(dutyset.SyncEndpoint, testEpoch)
		if syncTrack.isUsable() {
			t.Fatal("the first response is in use")
		}
		if isRejected {
			f.sendInput(exchange.Response{RequestID: f.pending[0].ID, Err: errors.New("unavailable"), StatusCode: statusServiceUnavailable})
		}
		if f.advanceTo(testSlot, 3*time.Second+firstStreamTimeout+maxHoldDuration); !syncTrack.isUsable() {
			t.Fatalf("isRejected %t: the duties are unresolved after %s", isRejected, maxHoldDuration)
		}
	}
}
