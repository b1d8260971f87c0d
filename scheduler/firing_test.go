package scheduler_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestEveryDutyFiresOnEachFork(t *testing.T) {
	for name, configure := range map[string]func(*beacontest.Config){
		"fulu":              nil,
		"fulu with v1 only": func(c *beacontest.Config) { c.V1Only = true },
		"before fulu": func(c *beacontest.Config) {
			c.Chain.FuluEpoch, c.ClockOffset = duty.FarFutureEpoch, -500*time.Millisecond
		},
		"across the fulu fork":  func(c *beacontest.Config) { c.Chain.FuluEpoch = 11 },
		"across the gloas fork": func(c *beacontest.Config) { c.Chain.GloasEpoch = 11 },
		"across a sync period":  func(c *beacontest.Config) { c.Chain.EpochsPerSyncPeriod = 11 },
		"rare and late blocks": func(c *beacontest.Config) {
			c.Chain.EmptySlotProbability, c.Chain.LateBlockProbability = 0.7, 0.5
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 2, configure, func(_ *testing.T, f *fixture) {
				f.startScheduler()
				f.sleepUntil(boundarySlot+40, 0)
				f.assertFired(startSlot, boundarySlot+39, defaultTypes...)
			})
		})
	}
}

func TestEarlyWakeupNeitherRepeatsNorSkipsASlot(t *testing.T) {
	for _, offset := range []int{-500, 0, 500} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.setFaults(fmt.Sprintf(`{"clock_offset_ms": %d, "early_wakeup_ms": 2, "early_wakeup_probability": 0.9}`, offset))
			f.startScheduler()
			f.sleepUntil(boundarySlot+5, 0)
			f.assertFired(startSlot+1, boundarySlot+4, defaultTypes...)
			for dutyType, localOffset := range map[duty.Type]int{duty.Proposer: 500, duty.Attester: 667, duty.Aggregator: 1333} {
				event := f.listDutyEvents(dutyType, boundarySlot)[0]
				delay, expected := event.receivedAt.Sub(event.SlotStart), time.Duration(localOffset-offset)*time.Millisecond
				if delay != expected || event.Late || !event.Verified {
					t.Errorf("clock offset %d ms: %s fired after %s, expected %s; late %t, verified %t",
						offset, dutyType, delay, expected, event.Late, event.Verified)
				}
			}
		})
	}
}

func TestSubscriber150SlotsBehindReceivesEverySlotOnce(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		subscription, err := f.scheduler.Subscribe(scheduler.SubscribeOptions{})
		require.NoError(t, err)
		defer subscription.Close()
		_, err = subscription.Next(t.Context())
		require.NoError(t, err)
		f.sleepUntil(startSlot+151, 0)
		f.assertFired(startSlot, startSlot+150, defaultTypes...)
		for _, live := range f.listDeliveries()[1:] {
			event, err := subscription.Next(t.Context())
			require.NoError(t, err)
			expected := map[duty.EventKind]duty.Status{duty.SlotEvent: duty.Missed, duty.DutyEvent: duty.Expired}[live.Kind]
			if event.ID.Compare(live.ID) != 0 || event.Status != expected || !slices.Equal(event.Validators, live.Validators) {
				t.Fatalf("received event %s as %s, expected %s as %s", event.ID, event.Status, live.ID, expected)
			}
		}
	})
}

func TestMovedAttestationDoesNotFireAgain(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(boundarySlot+16, 0)
			if restarts {
				f.stopScheduler()
				f.startScheduler()
			}
			f.injectReorg()
			f.sleepUntil(boundarySlot+34, 0)
			f.assertFired(boundarySlot+16, boundarySlot+33, duty.Proposer, duty.Aggregator)
			f.assertFired(boundarySlot+32, boundarySlot+33, duty.Attester)
			events := f.listDutyEvents(duty.Attester, boundarySlot+20)
			if len(events) != 2 || events[0].Status != duty.Fired || events[1].Reason != duty.ReasonAlreadyFired {
				t.Fatalf("outcomes %v, expected fired and already_fired", listOutcomes(events))
			}
			reported := slices.Sorted(slices.Values(slices.Concat(events[0].Validators, events[1].Validators)))
			if expected := f.listAssigned(duty.Attester, boundarySlot+20, f.getElapsed()); !slices.Equal(reported, expected) {
				t.Fatalf("reported validators %v, expected %v", reported, expected)
			}
		})
	}
}

func TestReorgDuringSyncAbortsTheRecord(t *testing.T) {
	runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
		f.setFaults(`{"sync_latency_ms": 50}`)
		f.startScheduler()
		f.sleepUntil(startSlot+2, 690*time.Millisecond)
		f.injectReorg()
		f.sleepUntil(startSlot+3, 0)
		events := f.listDutyEvents(duty.Attester, startSlot+2)
		first, second := events[0], events[1]
		if first.Reason != duty.ReasonReorg || !first.Voided || second.Status != duty.Fired || !second.Late {
			t.Fatalf("outcomes %v, expected a voided record and then a late firing", listOutcomes(events))
		}
		f.assertSafety()
	})
}

func TestDutyOffsetsOverrideAndDisableTypes(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) { c.Chain.GloasEpoch = 1 }, func(t *testing.T, f *fixture) {
		f.lossBudget = 2 * 16 // The sync contributions are disabled.
		f.config.DutyOffsets = map[duty.Type]time.Duration{
			duty.PayloadAttester: 1200 * time.Millisecond, duty.SyncContribution: 1500 * time.Millisecond,
		}
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		f.assertFired(startSlot, startSlot+2, duty.PayloadAttester)
		event := f.listDutyEvents(duty.PayloadAttester, startSlot)[0]
		if event.receivedAt.Sub(event.SlotStart) != 1200*time.Millisecond {
			t.Errorf("payload attestation fired after %s, expected 1.2s", event.receivedAt.Sub(event.SlotStart))
		}
		disabled := f.scheduler.GetStatus().DisabledTypes
		if !slices.Equal(disabled, []duty.Type{duty.SyncContribution}) ||
			len(f.listDutyEvents(duty.SyncContribution, startSlot)) > 0 {
			t.Errorf("disabled types %v, expected sync_contribution without events", disabled)
		}
	})
}

func TestNodeIsNotReadyIfItsOffsetDisablesAType(t *testing.T) {
	for offset, expected := range map[time.Duration][]string{
		400 * time.Millisecond: nil,
		4 * time.Second:        {"disabled: offset 4s and max-drift 500ms leave sync_message duties no window"},
	} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			// The fork has no payload attestations, so their offset costs no duty.
			f.config.DutyOffsets = map[duty.Type]time.Duration{duty.SyncMessage: offset, duty.PayloadAttester: time.Minute}
			f.startScheduler()
			f.sleepUntil(startSlot+3, 0)
			if actual := f.scheduler.GetStatus().NotReadyReasons; !slices.Equal(actual, expected) {
				t.Errorf("offset %s: reasons %q, expected %q", offset, actual, expected)
			}
		})
	}
}

func TestNodeIsNotReadyIfMaxDriftDisablesAType(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) { c.Chain.GloasEpoch = 1 }, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		status := f.scheduler.GetStatus()
		if status.Ready {
			t.Errorf("the node is ready with the disabled types %v", status.DisabledTypes)
		}
		if slices.Contains(status.ReadyTypes, duty.PayloadAttester) || len(status.ReadyTypes) != int(duty.TypeCount)-1 {
			t.Errorf("ready types %v, expected all but payload_attester", status.ReadyTypes)
		}
	})
}

func TestFiringResumesWhenAWrongStepIsUndone(t *testing.T) {
	for _, offset := range []int{5_000, -5_000, 14_400_000} {
		runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(startSlot+3, 600*time.Millisecond)
			f.setFaults(fmt.Sprintf(`{"clock_offset_ms": %d}`, offset))
			f.sleepUntil(boundarySlot+3, 0)
			f.assertClockSuspect("spans both")
			f.setFaults(`{}`)
			f.sleepUntil(boundarySlot+10, 0)
			f.assertFired(startSlot, startSlot+2, defaultTypes...)
			f.assertFired(boundarySlot+4, boundarySlot+9, defaultTypes...)
		})
	}
}
