package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/upstream"
)

// countRequests returns a counter of the requests that isSelected matches from now on. None of them is held.
func (f *fixture) countRequests(isSelected func(upstream.Request) bool) *int {
	count := new(0)
	f.isHeld = func(r upstream.Request) bool {
		if isSelected(r) {
			*count++
		}
		return false
	}
	return count
}

// rejectPending answers every held request with 429, and returns their count.
func (f *fixture) rejectPending(retryAfter time.Duration) int {
	return f.failPendingRequests(upstream.Response{Err: errors.New("queue is full"), StatusCode: statusTooManyRequests, RetryAfter: retryAfter})
}

func TestStartReadsEachIdentityOnce(t *testing.T) {
	f := newFixture(t, 3, 0)
	specCount := f.countRequests(func(r upstream.Request) bool { return r.Kind == upstream.FetchSpec })
	f.startMachine()
	if f.advanceTo(testSlot, 4*time.Second); *specCount != 3 || !f.machine.findTrack(dutyset.SyncEndpoint, testEpoch).isUsable() {
		t.Errorf("%d spec requests were sent, expected 3 and usable sync duties", *specCount)
	}
}

func TestStartDoesNotDependOnAnEventStream(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.startMachineWithLateStreams()
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestHeadEventBeforeTheIdentityOverrulesProbesOfTheOldBranch(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r upstream.Request) bool { return r.Kind == upstream.FetchSpec }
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
		f.isHeld = func(r upstream.Request) bool {
			if r.Kind == upstream.FetchDuties && r.Endpoint == dutyset.SyncEndpoint {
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
	f.isHeld = func(r upstream.Request) bool { return r.Kind == upstream.FetchDuties }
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

func TestHedgesAreDelayedOnlyBrieflyAfterARejection(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{0: 1, minHedgeRecovery: 2} {
		f := newFixture(t, 1, 0)
		f.isHeld = func(r upstream.Request) bool { return r.Kind == upstream.FetchHealth }
		for offset := 3 * time.Second; f.rejectPending(0) == 0; offset += time.Second {
			f.advanceTo(testSlot, offset)
		}
		f.isHeld = selectFetches(dutyset.AttesterEndpoint, testEpoch)
		f.advanceBy(delay)
		f.announceHead(0, testNode{headSlot: f.spec.SlotAt(f.sample.Wall), branch: 1})
		if f.advanceBy(hedgeDelay * 3 / 2); len(f.pending) != expectedCount {
			t.Errorf("%s after a rejection: %d attempts are in flight, expected %d", delay, len(f.pending), expectedCount)
		}
	}
}

func (f *fixture) advanceBy(delay time.Duration) {
	f.advanceTo(0, f.sample.Wall.Add(delay).Sub(f.spec.GenesisTime))
}
