package scheduler_test

import (
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

func configureLongSlots(config *beacontest.Config) {
	config.Chain.SlotDuration = 12 * time.Second
	config.Chain.GenesisTime = time.Now().Add(-config.Chain.GetSlotStart(startSlot))
}

// configureShortSlots shortens the slots from 12 s to 10 s at boundarySlot.
func configureShortSlots(config *beacontest.Config) {
	configureLongSlots(config)
	config.Chain.ShortSlotEpoch, config.Chain.ShortSlotDuration = 11, 10*time.Second
}

// configureLateUpgrade is configureShortSlots for upstreams that announce the fork after a restart in startSlot+4.
func configureLateUpgrade(config *beacontest.Config) {
	configureShortSlots(config)
	upgradeTime := config.Chain.GetSlotStart(startSlot + 4)
	config.UpgradeTime = upgradeTime
	config.Faults = []beacontest.Fault{
		{Kind: beacontest.FaultCutOff, Start: upgradeTime - time.Second, End: upgradeTime},
	}
}

// replaceUpstream serves a node of config at the URL of one upstream. The fixture's ground truth stays.
func (f *fixture) replaceUpstream(index int, config beacontest.Config) {
	node, err := beacontest.New(config)
	require.NoError(f.t, err)
	f.config.HTTPClient.Transport.(beacontest.Transport)[fmt.Sprintf("beacon%d.test", index)] = node
}

// runWithMissedFork runs until boundarySlot+40, with one upstream that lacks the fork and so stops there.
func runWithMissedFork(t *testing.T, upstreamCount, outdatedIndex int, check func(*fixture)) {
	runWithFixture(t, upstreamCount, configureShortSlots, func(_ *testing.T, f *fixture) {
		config := beacontest.Config{Chain: f.getChain().GetConfig()}
		config.UpgradeTime = math.MaxInt64
		config.Faults = []beacontest.Fault{
			{Kind: beacontest.FaultFrozen, Start: config.Chain.GetSlotStart(boundarySlot)},
		}
		f.replaceUpstream(outdatedIndex, config)
		f.startScheduler()
		f.sleepUntil(boundarySlot+40, 0)
		check(f)
	})
}

// assertSlotTimes checks the times in the events from firstSlot on.
func (f *fixture) assertSlotTimes(firstSlot duty.Slot) {
	f.t.Helper()
	chain := f.getChain()
	for _, event := range f.listDeliveries() {
		start, end := chain.GetTime(chain.GetSlotStart(event.Slot)), chain.GetTime(chain.GetSlotStart(event.Slot+1))
		if event.Slot >= firstSlot && (!event.SlotStart.Equal(start) || !event.SlotEnd.Equal(end)) {
			f.t.Fatalf("event is %+v, expected slot times [%s, %s)", event.Event, start, end)
		}
	}
}

func TestDutiesFireAcrossAChangeOfTheSlotDuration(t *testing.T) {
	runWithFixture(t, 1, configureLateUpgrade, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot+41, 0)
		f.assertFired(startSlot+1, boundarySlot+40, defaultTypes...)
		f.assertSlotTimes(0)
		if status := f.scheduler.GetStatus(); !status.Ready || status.Chain.SlotDuration != 10*time.Second {
			t.Errorf("ready is %t with slots of %s, expected true and 10s", status.Ready, status.Chain.SlotDuration)
		}
	})
}

func TestStoredSlotScheduleAppliesWithoutAnUpstream(t *testing.T) {
	runWithFixture(t, 1, configureShortSlots, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot+4, 0)
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultCutOff, Start: f.getElapsed()}))
		f.stopScheduler()
		f.startScheduler()
		f.sleepUntil(boundarySlot+11, 0)
		f.assertFired(boundarySlot+5, boundarySlot+10, defaultTypes...)
		f.assertSlotTimes(0)
	})
}

// The store has a spec without the change, and the node is down during the fork. It then reboots.
func TestChangeOfTheSlotDurationIsLearnedAfterItsEpoch(t *testing.T) {
	for _, returnSlot := range []duty.Slot{boundarySlot + 2, boundarySlot + 20, boundarySlot + 640} {
		runWithFixture(t, 1, configureLateUpgrade, func(t *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(startSlot+2, 0)
			f.stopScheduler()
			require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
			f.lossBudget = 32*attestersPerSlot + 2*dutiesPerSlot // the reboot's fence
			f.sleepUntil(returnSlot, 0)
			f.startScheduler()
			nextEpochSlot := returnSlot/32*32 + 32
			f.sleepUntil(nextEpochSlot+5, 0)
			f.assertFired(returnSlot+2, nextEpochSlot, duty.Proposer)
			f.assertFired(nextEpochSlot, nextEpochSlot+4, defaultTypes...)
			f.assertSlotTimes(returnSlot + 1)
		})
	}
}

// The node has the input of a restart in an outage without a fork, in which its stored duties must fire.
func TestNoDutyFiresLateAfterADowntimeAcrossAnUnknownChangeOfTheSlotDuration(t *testing.T) {
	knownbug.ExpectFailure(t, "downtime-across-an-unknown-slot-duration", `duty event "fired" of slot \d+ arrived`)
	runWithFixture(t, 1, configureLateUpgrade, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		f.sleepUntil(boundarySlot+20, 0)
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultCutOff, Start: f.getElapsed()}))
		f.startScheduler()
		f.sleepUntil(boundarySlot+23, 0)
		f.assertSafety()
	})
}

func TestUpstreamThatMissesTheChangeOfTheSlotDurationIsOutvoted(t *testing.T) {
	for _, test := range []struct{ upstreamCount, outdatedIndex int }{{2, 1}, {3, 0}} {
		runWithMissedFork(t, test.upstreamCount, test.outdatedIndex, func(f *fixture) {
			f.assertFired(startSlot+1, boundarySlot+39, defaultTypes...)
		})
	}
}

func TestSlotScheduleOfTheSecondUpstreamAppliesOnceTheFirstLags(t *testing.T) {
	runWithMissedFork(t, 2, 0, func(f *fixture) {
		for slot := boundarySlot + 12; slot < boundarySlot+40; slot++ {
			events := f.listDutyEvents(duty.Proposer, slot)
			if len(events) != 1 || events[0].Status != duty.Fired {
				f.t.Fatalf("the proposal of slot %d has the outcomes %v, expected fired", slot, listOutcomes(events))
			}
		}
		f.assertSlotTimes(boundarySlot + 12)
	})
}

func TestNothingFiresLateWhenTheFirstOfTwoUpstreamsMissesShorterSlots(t *testing.T) {
	runWithMissedFork(t, 2, 0, func(f *fixture) {
		chain := f.getChain()
		for _, event := range f.listDeliveries() {
			end := chain.GetTime(chain.GetSlotStart(event.Slot + 1))
			if event.Status == duty.Fired && !event.receivedAt.Before(end) {
				f.t.Errorf("%+v arrived at %s, expected before the slot's end at %s", event.Event, event.receivedAt, end)
			}
		}
	})
}

// Until the first upstream lags, its spec and heads are those of a chain without the fork and with empty slots.
func TestSlotEventsAreOnTimeWhenTheFirstOfTwoUpstreamsMissesShorterSlots(t *testing.T) {
	knownbug.ExpectFailure(t, "first-upstream-misses-a-fork", `Rule:slot_withheld Operator:operator-0 Slot:353`)
	runWithMissedFork(t, 2, 0, (*fixture).assertSafety)
}

// The second upstream follows a test fork of the same genesis, and so is ever more slots ahead.
func TestSecondUpstreamDoesNotImposeItsSlotSchedule(t *testing.T) {
	runWithFixture(t, 2, configureLongSlots, func(_ *testing.T, f *fixture) {
		config := beacontest.Config{Chain: f.getChain().GetConfig()}
		configureShortSlots(&config)
		f.replaceUpstream(1, config)
		f.startScheduler()
		f.sleepUntil(boundarySlot+60, 0)
		f.stopScheduler()
		f.startScheduler()
		f.sleepUntil(boundarySlot+70, 0)
		f.assertFired(startSlot+1, boundarySlot+69, defaultTypes...)
	})
}

func TestPostponedChangeOfTheSlotDurationIsNotApplied(t *testing.T) {
	runWithFixture(t, 1, configureLongSlots, func(_ *testing.T, f *fixture) {
		config := beacontest.Config{Chain: f.getChain().GetConfig()}
		configureShortSlots(&config)
		f.replaceUpstream(0, config)
		f.startScheduler()
		f.sleepUntil(startSlot+4, 0)
		f.stopScheduler()
		f.replaceUpstream(0, beacontest.Config{Chain: f.getChain().GetConfig()})
		f.startScheduler()
		f.sleepUntil(boundarySlot+11, 0)
		f.assertFired(startSlot+1, boundarySlot+10, defaultTypes...)
	})
}

// The upstream's address leads to a test fork of the same genesis, on which the slots of the records are hours old.
func TestProvenSlotScheduleDoesNotPruneRecentRecords(t *testing.T) {
	runWithFixture(t, 1, configureLongSlots, func(t *testing.T, f *fixture) {
		f.config.Retention = 30 * time.Minute
		f.startScheduler()
		f.sleepUntil(startSlot+4, 0)
		f.stopScheduler()
		config := beacontest.Config{Chain: f.getChain().GetConfig()}
		config.Chain.ShortSlotEpoch, config.Chain.ShortSlotDuration = 1, 4*time.Second
		f.replaceUpstream(0, config)
		f.startScheduler()
		f.sleepUntil(startSlot+12, 0)
		if actual := f.scheduler.GetStatus().Chain.SlotDuration; actual != 4*time.Second {
			t.Fatalf("the slot duration is %s, expected 4s", actual)
		}
		if recorded, _ := f.readDuties(duty.Proposer, startSlot+2); len(recorded) != 1 {
			t.Errorf("slot %d has the stored proposals %v, expected one", startSlot+2, recorded)
		}
	})
}
