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

// countRequests returns a counter of the requests that isSelected matches from now on. None of them is held.
func (f *fixture) countRequests(isSelected func(exchange.Request) bool) *int {
	count := new(0)
	f.isHeld = func(r exchange.Request) bool {
		if isSelected(r) {
			*count++
		}
		return false
	}
	return count
}

// rejectPending answers every held request with 429, and returns their count.
func (f *fixture) rejectPending(retryAfter time.Duration) int {
	return f.failPendingRequests(exchange.Response{Err: errors.New("queue is full"), StatusCode: statusTooManyRequests, RetryAfter: retryAfter})
}

func TestStartReadsOnlyTheSyncSourcesIdentityTwice(t *testing.T) {
	f := newFixture(t, 3, 0)
	specCount := f.countRequests(func(r exchange.Request) bool { return r.Kind == exchange.FetchSpec })
	f.startMachine()
	if f.advanceTo(testSlot, 4*time.Second); *specCount != 4 || !f.machine.findTrack(dutyset.SyncEndpoint, testEpoch).isUsable() {
		t.Errorf("%d spec requests were sent, expected 4 and usable sync duties", *specCount)
	}
}

func TestFirstSyncSetOfAnotherChainIsNotUsed(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		f := newFixture(t, 1, 0)
		f.startMachineWithHeldSyncFetch(isOverloaded)
		f.nodes[0].branch, f.isHeld = 1, nil
		f.nodes[0].editSpec = func(spec *duty.ChainSpec) { spec.GenesisValidatorsRoot = duty.Root{2} }
		f.answerFetch(dutyset.SyncEndpoint, testEpoch, duty.Root{})
		if f.advanceBy(time.Second); f.machine.findTrack(dutyset.SyncEndpoint, testEpoch).set != nil {
			t.Errorf("isOverloaded %t: the other chain's sync committee is in use", isOverloaded)
		}
	}
}

func TestOverloadedUpstreamConfirmsSyncSetWithItsFirstProbe(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.startMachineWithHeldSyncFetch(true)
	checkCount := f.countRequests(func(r exchange.Request) bool { return r.Kind == exchange.FetchSpec })
	f.answerFetch(dutyset.SyncEndpoint, testEpoch, duty.Root{})
	if *checkCount != 0 || !f.machine.findTrack(dutyset.SyncEndpoint, testEpoch).isUsable() {
		t.Errorf("%d spec requests were sent, expected none and usable sync duties", *checkCount)
	}
}

// startMachineWithHeldSyncFetch returns once a head event has arrived and only the sync committee is pending.
func (f *fixture) startMachineWithHeldSyncFetch(isOverloaded bool) {
	f.isHeld = func(r exchange.Request) bool { return isOverloaded && isIdentityRequest(r) }
	if isOverloaded {
		f.startMachine()
		f.rejectPending(time.Second)
	}
	if f.isHeld = selectFetches(dutyset.SyncEndpoint, testEpoch); !isOverloaded {
		f.startMachine()
	}
	f.advanceBy(2 * time.Second)
	f.announceHead(0, testNode{headSlot: testSlot})
}

func TestStartDoesNotDependOnAnEventStream(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.startMachineWithLateStreams()
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestHeadEventBeforeTheIdentityOverrulesProbesOfTheOldBranch(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = isIdentityRequest
	f.startMachine()
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	f.nodes[0].branch, f.isHeld = 0, nil
	f.advanceTo(testSlot, 4*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{})
}

func TestSyncSetIsReusedOnceWithinItsPeriod(t *testing.T) {
	for periodLength, expected := range map[uint64][]duty.Epoch{256: {10, 12}, 11: {10, 11}} {
		f := newFixture(t, 1, 0)
		var epochs []duty.Epoch
		f.spec.EpochsPerSyncCommitteePeriod = periodLength
		f.isHeld = func(r exchange.Request) bool {
			if r.Kind == exchange.FetchDuties && r.Endpoint == dutyset.SyncEndpoint {
				epochs = append(epochs, r.Epoch)
			}
			return false
		}
		f.startMachine()
		if f.advanceTo(lastSlot+20, 0); !slices.Equal(epochs, expected) {
			t.Errorf("period of %d epochs: sync duties were fetched for epochs %v, expected %v", periodLength, epochs, expected)
		}
	}
}

func TestNextEpochIsRequestedOnceTheCurrentOneIsAdmitted(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchDuties }
	f.announceHead(0, testNode{headSlot: testSlot, branch: 1})
	isNextRequested := func() bool {
		return slices.ContainsFunc(f.pending, selectFetches(dutyset.AttesterEndpoint, testEpoch+1))
	}
	if f.advanceBy(admissionDelay - time.Millisecond); isNextRequested() {
		t.Errorf("the next epoch was requested less than %s after the current one", admissionDelay)
	}
	if f.advanceBy(2 * time.Millisecond); !isNextRequested() {
		t.Errorf("the next epoch was not requested %s after the current one", admissionDelay)
	}
}

func TestRetryAfterReplacesExponentialBackoff(t *testing.T) {
	// Each interval includes up to 50% jitter, and up to one polling step.
	for retryAfter, expected := range map[time.Duration]time.Duration{time.Second: time.Second, 0: maxBackoff} {
		f := newFixture(t, 1, 0)
		f.isHeld = selectFetches(dutyset.ProposerEndpoint, testEpoch)
		f.startMachine()
		const step = 10 * time.Millisecond
		var rejectedAt []time.Duration
		for offset := 3 * time.Second; len(rejectedAt) < 10; offset += step {
			if f.advanceTo(testSlot, offset); f.rejectPending(retryAfter) > 0 {
				rejectedAt = append(rejectedAt, offset)
			}
		}
		if interval := rejectedAt[9] - rejectedAt[8]; interval < expected || interval > expected*3/2+step {
			t.Errorf("Retry-After %s: the last retry followed after %s, expected %s to %s", retryAfter, interval, expected, expected*3/2)
		}
	}
}

// rejectHealthRequest returns when upstream 0 has just rejected a request.
func (f *fixture) rejectHealthRequest() {
	f.isHeld = func(r exchange.Request) bool { return r.Kind == exchange.FetchHealth && r.Upstream == 0 }
	for f.rejectPending(time.Minute) == 0 {
		f.advanceBy(10 * time.Millisecond)
	}
}

// countRefetchAttempts announces a reorg, holds the requests that isHeld selects, and counts those for the
// current epoch's attesters after delay.
func (f *fixture) countRefetchAttempts(isHeld func(exchange.Request) bool, delay time.Duration) int {
	f.isHeld = isHeld
	for index := range f.nodes {
		f.announceHead(index, testNode{headSlot: f.spec.SlotAt(f.sample.Wall), branch: 1})
	}
	f.advanceBy(delay)
	return len(f.machine.findTrack(dutyset.AttesterEndpoint, testEpoch).fetchJob.inFlight)
}

func TestHedgesWaitForTheExpectedRecoveryAndThenCatchUp(t *testing.T) {
	for _, c := range []struct {
		rejectionAge, attemptAge time.Duration
		expectedCount            int
	}{
		{0, maxOverloadHedgeDelay - time.Millisecond, 1},
		{0, maxOverloadHedgeDelay + time.Millisecond, 2},
		{recoveryTime, 350 * time.Millisecond, 3},
		{recoveryTime, 1500 * time.Millisecond, 2 * maxRequestsPerJob},
		{recoveryTime + catchUpDuration, 350 * time.Millisecond, 2},
		{recoveryTime + catchUpDuration, 1500 * time.Millisecond, maxRequestsPerJob},
	} {
		f := newFixture(t, 2, 0)
		f.rejectHealthRequest()
		f.isHeld = func(exchange.Request) bool { return true }
		f.advanceBy(c.rejectionAge)
		if c.rejectionAge > 0 {
			f.isHeld = selectFetches(dutyset.AttesterEndpoint, testEpoch) // Other jobs would spend the hedge budget.
		}
		if count := f.countRefetchAttempts(f.isHeld, c.attemptAge); count != c.expectedCount {
			t.Errorf("%+v: %d attempts are in flight", c, count)
		}
	}
}

func TestOverloadAfterAReorgIsDatedFromTheReorg(t *testing.T) {
	f := newFixture(t, 1, 0)
	reorgAt := f.sample.Monotonic
	f.countRefetchAttempts(func(r exchange.Request) bool { return r.Kind == exchange.FetchDuties }, 800*time.Millisecond)
	f.pending = f.pending[len(f.pending)-1:]
	f.rejectPending(time.Second)
	if delay := f.machine.upstreams[0].load.expectedRecoveryAt - reorgAt; delay != recoveryTime {
		t.Errorf("the recovery is expected %s after the reorg, expected %s", delay, recoveryTime)
	}
}

func TestFastResponseResumesHedges(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.rejectHealthRequest()
	if count := f.countRefetchAttempts(selectFetches(dutyset.AttesterEndpoint, testEpoch), hedgeDelay*5/4); count != 2 {
		t.Errorf("%d attempts are in flight, expected 2", count)
	}
}

func TestUpstreamThatKeepsRejectingDoesNotPostponeOtherHedges(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.isHeld = func(r exchange.Request) bool { return r.Upstream == 0 }
	for rejectionCount := 0; rejectionCount < 30; rejectionCount += f.rejectPending(time.Second) {
		f.advanceBy(100 * time.Millisecond)
	}
	if count := f.countRefetchAttempts(func(r exchange.Request) bool { return r.Kind == exchange.FetchDuties }, hedgeDelay*5/4); count != 2 {
		t.Errorf("%d attempts are in flight, expected 2", count)
	}
}

func (f *fixture) advanceBy(delay time.Duration) {
	f.advanceTo(0, f.sample.Wall.Add(delay).Sub(f.spec.GenesisTime))
}
