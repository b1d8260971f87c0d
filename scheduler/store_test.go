package scheduler_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestRestartInsideASlotFiresOnlyTheRemainingDuties(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.config.Registerer = prometheus.NewRegistry() // The host's registerer outlives each scheduler.
		f.startScheduler()
		f.sleepUntil(startSlot+2, 668*time.Millisecond)
		f.stopScheduler()
		f.startScheduler()
		f.sleepUntil(startSlot+4, 0)
		f.assertFired(startSlot, startSlot+3, defaultTypes...)
	})
}

func TestLostHistoryFencesTheEpochAcrossASecondRestart(t *testing.T) {
	for name, loseHistory := range map[string]func(f *fixture) error{
		"wiped disk": func(f *fixture) error { return os.RemoveAll(f.config.DataDir) },
		"reboot":     func(f *fixture) error { return os.RemoveAll(f.config.RuntimeDir) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
				f.lossBudget = dutiesPerSlot + 9*attestersPerSlot // The fence blocks them.
				f.startScheduler()
				f.sleepUntil(startSlot+2, 0)
				f.stopScheduler()
				require.NoError(t, loseHistory(f))
				f.startScheduler()
				f.sleepUntil(startSlot+4, 0)
				f.stopScheduler()
				f.startScheduler()
				f.sleepUntil(startSlot+6, 0)
				if status := f.scheduler.GetStatus(); status.Ready ||
					!status.Store.FencedUntil.Equal(f.getChain().GetSpec().SlotStart(boundarySlot)) {
					t.Errorf("ready %t and fenced until %s, expected a fence until the next epoch",
						status.Ready, status.Store.FencedUntil)
				}
				if types := f.scheduler.GetStatus().ReadyTypes; slices.Contains(types, duty.Attester) || len(types) != 5 {
					t.Errorf("ready types %v, expected all but attester", types)
				}
				f.sleepUntil(boundarySlot+2, 0)
				f.assertMissed(duty.Proposer, startSlot+2, duty.ReasonHistoryUnknown, false)
				f.assertMissed(duty.Attester, boundarySlot-1, duty.ReasonHistoryUnknown, false)
				f.assertFired(startSlot+3, boundarySlot+1, duty.Proposer, duty.Aggregator)
				f.assertFired(boundarySlot, boundarySlot+1, duty.Attester)
				if status := f.scheduler.GetStatus(); !status.Ready {
					t.Errorf("not ready after the fence: %v", status.NotReadyReasons)
				}
			})
		})
	}
}

func TestFiringResumesAfterADiskFault(t *testing.T) {
	for faults, firstReason := range map[string]duty.Reason{
		`{"disk_full": true}`: duty.ReasonStoreError, `{"sync_stalled": true}`: duty.ReasonDeadline,
	} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.lossBudget = 3 * dutiesPerSlot // The disk fails.
			f.startScheduler()
			f.sleepUntil(startSlot+2, 0)
			f.setFaults(faults)
			f.sleepUntil(startSlot+5, 0)
			f.assertQueryReason(startSlot, "")
			if status := f.scheduler.GetStatus(); status.Ready || status.Store.Error == "" {
				t.Errorf("%s: ready %t with store error %q, expected an error", faults, status.Ready, status.Store.Error)
			}
			f.setFaults(`{}`)
			f.sleepUntil(startSlot+7, 0)
			f.assertMissed(duty.Proposer, startSlot+2, firstReason, true)
			f.assertMissed(duty.Aggregator, startSlot+3, duty.ReasonStoreError, false)
			f.assertFired(startSlot+5, startSlot+6, defaultTypes...)
		})
	}
}

func TestSyncThatExceedsTheWindowIsAborted(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.lossBudget = 2 * (attestersPerSlot + 16) // The sync outlasts the window of both aggregations.
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.setFaults(`{"sync_latency_ms": 167}`)
		f.sleepUntil(startSlot+4, 0)
		f.assertMissed(duty.Aggregator, startSlot+2, duty.ReasonDeadline, true)
		f.assertFired(startSlot, startSlot+3, duty.Proposer, duty.Attester)
	})
}
