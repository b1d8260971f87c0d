package firing_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// The process starts in slot 0, after a stop before the epoch. The validator's duties are in slot 2.
func TestStoredStateExemptsFromTheFenceOfAnEpoch(t *testing.T) {
	addLock := func(f *fixture, start *stored.Start, epoch duty.Epoch, isConfirmed bool) {
		lock := record.Lock{LockID: record.LockID{Epoch: epoch, Set: record.SetDigest{1}}, IsConfirmed: isConfirmed}
		start.HistoryLoss = "rebooted"
		start.Locks = []stored.LoadedLock{{Lock: lock, Duties: f.attesters}}
	}
	for name, test := range map[string]struct {
		configure func(*fixture, *stored.Start)
		isExempt  bool
	}{
		"a set in use":             {func(*fixture, *stored.Start) {}, true},
		"an orphaned set":          {func(_ *fixture, s *stored.Start) { s.Sets[0].IsOrphaned = true }, false},
		"a set of a downtime":      {func(_ *fixture, s *stored.Start) { s.Sets[0].IsOfDowntime = true }, false},
		"a confirmed lock":         {func(f *fixture, s *stored.Start) { addLock(f, s, testEpoch, true) }, true},
		"an unconfirmed lock":      {func(f *fixture, s *stored.Start) { addLock(f, s, testEpoch, false) }, false},
		"a lock of the next epoch": {func(f *fixture, s *stored.Start) { addLock(f, s, testEpoch+1, true) }, false},
		"a confirmed lock beside an unsaved removal": {func(f *fixture, s *stored.Start) {
			addLock(f, s, testEpoch, true)
			s.Marker.IsEmptied = true
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, second, 2)
			start := f.newStart(-second)
			test.configure(f, &start)
			f.startProcess(start, 0)
			f.runUntil(3 * slotDuration)
			if test.isExempt {
				f.assertEvents([]string{"attester 2 fired at 28s", "aggregator 2 fired at 32s"})
			} else {
				f.assertEvents([]string{"aggregator 2 fired at 32s", "attester 2 history_unknown"})
			}
		})
	}
}

// A standby with the default offset can have attested in the slot.
func TestFenceOfADowntimeBlocksALateAttestationOfItsLastSlot(t *testing.T) {
	f := newFixture(t, 24*second, 2)
	f.spec.Offsets[duty.Attester] = 7 * second
	f.startProcess(f.newStart(second), 0)
	f.runUntil(3 * slotDuration)
	f.assertEvents([]string{"aggregator 2 fired at 32s", "attester 2 history_unknown"})
}

// After a history loss, a lost record can have fired the same duty under another ID.
func TestRecoveredFiringIsDeliveredAgainOnlyWithACompleteHistory(t *testing.T) {
	for historyLoss, expected := range map[string]string{"": "attester 0 fired at 5s", "restored": "attester 0 expired"} {
		f := newFixture(t, 0, 0)
		f.startProcess(f.newStart(f.now), 0)
		f.runUntil(5 * second)
		start := f.newStart(f.now)
		start.HistoryLoss = historyLoss
		f.startProcess(start, 0)
		f.runUntil(7 * second)
		f.assertEvents([]string{"attester 0 fired at 4s", expected})
	}
}

func TestRecoveredFiringWaitsForTheLookupOfItsValidators(t *testing.T) {
	f := newFixture(t, 0, 0)
	f.startProcess(f.newStart(f.now), 0)
	f.runUntil(5 * second)
	confirmed := f.registry
	unconfirmed, err := dutyset.NewRegistry([]duty.Validator{{Index: testValidator}})
	require.NoError(t, err)
	f.registry = unconfirmed
	f.startProcess(f.newStart(f.now), 0)
	f.runUntil(6 * second)
	f.registry = confirmed
	f.runUntil(7 * second)
	f.assertEvents([]string{"attester 0 fired at 4s", "attester 0 fired at 6s"})
}

// The attestation's root is unknown until 9 s, and the aggregation is due at 8 s.
func TestRecoveredFiringIsDeliveredOnceItsRootIsKnown(t *testing.T) {
	knownbug.ExpectFailure(t, "recovered-record-expires-after-a-wait", "attester 0 expired")
	f := newFixture(t, 0, 0)
	f.startProcess(f.newStart(f.now), 0)
	f.runUntil(5 * second)
	f.hasUnknownAttesterRoot = true
	f.startProcess(f.newStart(f.now), 0)
	f.runUntil(9 * second)
	f.hasUnknownAttesterRoot = false
	f.runUntil(10 * second)
	if !slices.Contains(f.events, "attester 0 fired at 9s") {
		t.Errorf("the events are %q, expected a second delivery of the attestation at 9 s", f.events)
	}
}
