package firing_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/record/stored"
)

// Each script starts at 3 s, one second before the attestation of slot 0 is due.
func TestIdentityIsReservedOnceAndPublishedOnlyIfDurableBeforeTheDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		commitLead time.Duration
		script     func(*fixture)
		expected   []string
	}{
		"no fault": {0, func(*fixture) {}, []string{"attester 0 fired at 4s", "aggregator 0 fired at 8s"}},
		"slow syncs": {0, func(f *fixture) { f.syncDuration = 300 * millisecond },
			[]string{"attester 0 fired at 4.3s", "aggregator 0 fired at 8.3s"}},
		"slow syncs within the commit lead": {400 * millisecond, func(f *fixture) { f.syncDuration = 300 * millisecond },
			[]string{"attester 0 fired at 4s", "aggregator 0 fired at 8s"}},
		"a sync ends 1 ns before the deadline": {0, func(f *fixture) { f.syncDuration = 7500*millisecond - 1 },
			[]string{"attester 0 fired at 11.499999999s", "aggregator 0 deadline"}},
		"a sync ends at the deadline": {0, func(f *fixture) { f.syncDuration = 7500 * millisecond },
			[]string{"attester 0 deadline", "aggregator 0 deadline"}},
		"syncs fail for a second": {0, func(f *fixture) { f.syncsFailUntil = 5 * second },
			[]string{"attester 0 fired at 5s", "aggregator 0 fired at 8s"}},
		"syncs fail beyond the deadline": {0, func(f *fixture) { f.syncsFailUntil = slotDuration },
			[]string{"attester 0 store_error", "aggregator 0 store_error"}},
		"a reorg precedes the write": {0, func(f *fixture) { f.assignSlot(1) },
			[]string{"attester 1 fired at 16s", "aggregator 1 fired at 20s"}},
		"a reorg during the sync": {0, func(f *fixture) {
			f.syncDuration = 300 * millisecond
			f.runUntil(4100 * millisecond)
			f.assignSlot(1)
		}, []string{"attester 0 reorg", "aggregator 1 fired at 20.3s", "attester 1 reorg"}},
		"a reorg follows a failed write": {0, func(f *fixture) {
			f.syncsFailUntil = slotDuration
			f.runUntil(slotDuration)
			f.assignSlot(1)
		}, []string{"attester 0 store_error", "aggregator 0 store_error", "aggregator 1 fired at 20s", "attester 1 reorg"}},
		"a reorg follows the firing": {0, func(f *fixture) {
			f.runUntil(5 * second)
			f.assignSlot(1)
		}, []string{"attester 0 fired at 4s", "aggregator 1 fired at 20s", "attester 1 already_fired"}},
		"a pause ends before the deadline": {0, func(f *fixture) { f.now = 11 * second },
			[]string{"attester 0 fired at 11s", "aggregator 0 fired at 11s"}},
		"a pause ends at the deadline": {0, func(f *fixture) { f.now = 11500 * millisecond },
			[]string{"attester 0 deadline", "aggregator 0 deadline"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0, 0)
			f.startProcess(f.newStart(f.now), test.commitLead)
			f.runUntil(3 * second)
			test.script(f)
			f.runUntil(3 * slotDuration)
			f.assertEvents(test.expected)
		})
	}
}

// The narrowest window is the aggregation's 3.5 s. The duties become known 50 ms before the deadline.
func TestLateDutiesShowASlowStoreOnlyIfSyncsTakeHalfAWindow(t *testing.T) {
	for syncDuration, expected := range map[time.Duration]bool{200 * millisecond: false, 1750 * millisecond: true} {
		f := newFixture(t, 0, 1)
		f.syncDuration = syncDuration
		f.startProcess(f.newStart(f.now), 0)
		f.runUntil(11450 * millisecond)
		f.assignSlot(0)
		f.runUntil(slotDuration)
		f.assertEvents([]string{"attester 0 deadline", "aggregator 0 deadline"})
		if actual := f.firer.GetStatus().HasMissedDeadline; actual != expected {
			t.Errorf("with syncs of %s, HasMissedDeadline is %t, expected %t", syncDuration, actual, expected)
		}
	}
}

func TestSlowStoreIsReportedInSlotsWithoutDutiesUntilItRecovers(t *testing.T) {
	f := newFixture(t, 0, 0)
	f.startProcess(f.newStart(f.now), 0)
	f.runUntil(3900 * millisecond)
	f.syncDuration = 9 * second
	for slotCount := range time.Duration(6) {
		f.runUntil((slotCount + 1) * slotDuration)
		if !f.firer.GetStatus().HasMissedDeadline {
			t.Fatalf("HasMissedDeadline is false after %d slots with slow syncs", slotCount+1)
		}
	}
	f.syncDuration = millisecond
	f.runUntil(8 * slotDuration)
	if f.firer.GetStatus().HasMissedDeadline {
		t.Error("HasMissedDeadline is true two slots after the disk has recovered")
	}
}

func TestCancellationAbortsARecordInFlight(t *testing.T) {
	f := newFixture(t, 0, 0)
	f.syncDuration = 300 * millisecond
	f.startProcess(f.newStart(f.now), 0)
	f.runUntil(4100 * millisecond)
	f.cancelProcess()
	f.assertEvents([]string{"attester 0 cancelled"})
}

// The validator's duties are in slot 2, which starts at 24 s.
func TestFenceOfAStart(t *testing.T) {
	fired := []string{"attester 2 fired at 28s", "aggregator 2 fired at 32s"}
	withoutAttestation := []string{"aggregator 2 fired at 32s", "attester 2 history_unknown"}
	blocked := []string{"attester 2 history_unknown", "aggregator 2 history_unknown"}
	for name, test := range map[string]struct {
		stoppedAt, startedAt time.Duration
		historyLoss          string
		// script runs before the first step.
		script   func(*fixture)
		expected []string
	}{
		"a downtime under 1 s":              {26*second + 1, 27 * second, "", nil, fired},
		"a start over 1 s before the slot":  {second, 23*second - 1, "", nil, fired},
		"a start 1 s before the slot":       {second, 23 * second, "", nil, withoutAttestation},
		"a start over 5 s before a duty":    {second, 27*second - 1, "", nil, withoutAttestation},
		"a start 5 s before a duty":         {second, 27 * second, "", nil, blocked},
		"a history loss before the epoch":   {-time.Minute, -2 * second, "wiped", nil, fired},
		"a history loss in an earlier slot": {0, second, "wiped", nil, withoutAttestation},
		"a history loss in the slot":        {0, 24 * second, "wiped", nil, blocked},

		"a downtime across the epoch's start": {-second, second, "", nil, fired},
		"the same in an outage": {-second, second, "", func(f *fixture) { f.isVerified = false },
			withoutAttestation},
		"the same with a confirmation 1 s after the due time": {-second, second, "", func(f *fixture) {
			f.isVerified = false
			f.runUntil(29 * second)
			f.isVerified = true
		}, []string{"attester 2 fired at 29s", "aggregator 2 fired at 32s"}},
		"the same with a reorg": {-second, second, "", func(f *fixture) { f.assignSlot(3) },
			[]string{"aggregator 3 fired at 44s", "attester 3 history_unknown"}},
		"the same beside a brief fork": {-second, second, "", func(f *fixture) {
			f.hasConflictingRoot = true
			f.runUntil(2 * second)
			f.hasConflictingRoot = false
		}, withoutAttestation},
		"a downtime inside the epoch beside a fork": {second, 3 * second, "",
			func(f *fixture) { f.hasConflictingRoot = true }, fired},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.startedAt, 2)
			start := f.newStart(test.stoppedAt)
			start.HistoryLoss = test.historyLoss
			f.startProcess(start, 0)
			if test.script != nil {
				test.script(f)
			}
			f.runUntil(4 * slotDuration)
			f.assertEvents(test.expected)
		})
	}
}

func TestFirstStartAcrossAnEpochStartAttestsUnlessAnUpstreamIsForked(t *testing.T) {
	for hasFork, expected := range map[bool][]string{
		false: {"attester 2 fired at 28s", "aggregator 2 fired at 32s"},
		true:  {"aggregator 2 fired at 32s", "attester 2 history_unknown"},
	} {
		f := newFixture(t, second, 2)
		start := f.newStart(-second)
		start.ListOrigin = stored.ListNeverUsed
		start.Sets = nil
		f.startProcess(start, 0)
		f.hasConflictingRoot = hasFork
		f.runUntil(2 * second)
		f.hasConflictingRoot = false
		f.runUntil(3 * slotDuration)
		f.assertEvents(expected)
	}
}

// A lost event's process generation is below the true time of this start, which can be maxDrift after its wall clock.
func TestProcessGenerationAfterAHistoryLossExceedsEachLostOne(t *testing.T) {
	f := newFixture(t, 2*second, 2)
	latestStart := f.readClock().Latest
	start := f.newStart(0)
	start.HistoryLoss = "wiped"
	f.startProcess(start, 0)
	f.runUntil(4 * second)
	if f.processGeneration <= uint64(latestStart.UnixNano()) {
		t.Errorf("the process generation is %d, expected over %d", f.processGeneration, latestStart.UnixNano())
	}
}
