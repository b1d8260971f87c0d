package core

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/upstream"
)

func TestProbeAnsweredAfterADisconnectIsDiscarded(t *testing.T) {
	f := newFixture(t, 3, 0)
	f.isHeld = func(upstream.Request) bool { return true }
	f.sendInput(upstream.Event{Kind: upstream.StreamOpened})
	probe := f.pending[0]
	f.sendInput(upstream.Event{Kind: upstream.StreamClosed})
	f.sendInput(upstream.Response{RequestID: probe.ID, Root: duty.Root{0xff}}) // The address now leads to another chain.
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
}

func TestOverduePrefetchIsHedged(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.isHeld = func(r upstream.Request) bool { return r.Kind == upstream.FetchDuties && r.Epoch > testEpoch }
	f.startMachine()
	f.advanceTo(testSlot, 3100*time.Millisecond)
	firstAttemptCount := len(f.pending)
	if f.advanceTo(testSlot, 3300*time.Millisecond); firstAttemptCount != 3 || len(f.pending) != 6 {
		t.Errorf("%d requests were in flight after 100 ms and %d after 300 ms, expected 3 and 6", firstAttemptCount, len(f.pending))
	}
}
