package scheduler_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// runReorgDuringDowntime stops the scheduler across a reorg of the first epoch's attestations, and starts it in restartSlot.
// It checks the record of a slot of the downtime.
func runReorgDuringDowntime(t *testing.T, restartSlot duty.Slot) {
	const missedSlot = startSlot + 4
	runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		f.injectReorg()
		f.sleepUntil(restartSlot, slotDuration/2)
		f.startScheduler()
		f.sleepUntil(restartSlot+2, 0)
		var recorded []duty.ValidatorIndex
		for event, err := range store.ReadRecords(f.config.DataDir, store.Filter{Slot: new(missedSlot), Type: new(duty.Attester)}) {
			require.NoError(t, err)
			recorded = append(recorded, event.Validators...)
		}
		if expected := f.listAssigned(duty.Attester, missedSlot, f.getElapsed()); !slices.Equal(recorded, expected) {
			t.Errorf("the downtime's record has validators %v, expected %v", recorded, expected)
		}
	})
}

func TestDowntimeIsRecordedUnderTheCanonicalRoot(t *testing.T) {
	runReorgDuringDowntime(t, startSlot+6)
}

func TestDowntimeOfAnEarlierEpochIsRecordedUnderTheCanonicalRoot(t *testing.T) {
	knownbug.ExpectFailure(t, "downtime-records-of-earlier-epochs", "the downtime's record has validators")
	runReorgDuringDowntime(t, boundarySlot+2)
}

func TestDowntimeReportsProposalsThatCouldNotBeFetchedAhead(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) { c.Chain.FuluEpoch = duty.FarFutureEpoch }, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot-2, 0)
		f.stopScheduler()
		f.sleepUntil(boundarySlot+3, slotDuration/2)
		f.startScheduler()
		f.sleepUntil(boundarySlot+5, 0)
		var recorded, expected []duty.ValidatorIndex
		for slot := boundarySlot; slot < boundarySlot+3; slot++ {
			for event, err := range store.ReadRecords(f.config.DataDir, store.Filter{Slot: &slot, Type: new(duty.Proposer)}) {
				require.NoError(t, err)
				recorded = append(recorded, event.Validators...)
			}
			expected = append(expected, f.listAssigned(duty.Proposer, slot, f.getElapsed())...)
		}
		if len(expected) == 0 || !slices.Equal(recorded, expected) {
			t.Errorf("the downtime's records have the proposers %v, expected %v and at least one", recorded, expected)
		}
	})
}

// runResumeBeforeFulu restarts the scheduler after an epoch's start, and checks the proposals that its subscriber receives.
func runResumeBeforeFulu(t *testing.T, latency time.Duration) {
	configure := func(c *beacontest.Config) { c.Chain.FuluEpoch, c.LatencyP50 = duty.FarFutureEpoch, latency }
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot-2, 0)
		f.stopScheduler()
		require.NoError(t, os.RemoveAll(f.config.RuntimeDir)) // In virtual time, only a lost marker sets a fence.
		f.sleepUntil(boundarySlot+3, 0)
		f.startScheduler()
		f.sleepUntil(boundarySlot+7, 0)
		for slot := boundarySlot; slot < boundarySlot+3; slot++ {
			events, expected := f.listDutyEvents(duty.Proposer, slot), f.listAssigned(duty.Proposer, slot, f.getElapsed())
			if len(events) != 1 || !slices.Equal(events[0].Validators, expected) {
				t.Errorf("slot %d has the proposer events %v, expected a miss of %v", slot, listOutcomes(events), expected)
			}
		}
		if events := f.listDutyEvents(duty.SyncContribution, boundarySlot+5); len(events) != 1 || events[0].Status != duty.Fired {
			t.Errorf("the events after the fence are %v, expected a firing", listOutcomes(events))
		}
	})
}

func TestResumedStreamHasProposalsThatCouldNotBeFetchedAhead(t *testing.T) {
	runResumeBeforeFulu(t, 200*time.Millisecond)
}

func TestResumedStreamHasProposalsThatResolveAfterTheFence(t *testing.T) {
	knownbug.ExpectFailure(t, "resumed-stream-precedes-the-vote", `has the proposer events \[\]`)
	runResumeBeforeFulu(t, 1500*time.Millisecond)
}
