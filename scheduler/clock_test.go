package scheduler_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func configureMainnetSlots(config *beacontest.Config) {
	config.Chain.SlotDuration = 12 * time.Second
	config.Chain.GenesisTime = time.Now().Add(-time.Duration(startSlot) * config.Chain.SlotDuration)
}

// rebootHost discards the marker and the clock record.
func (f *fixture) rebootHost() { require.NoError(f.t, os.RemoveAll(f.config.RuntimeDir)) }

func (f *fixture) assertClockSuspect(expectedPart string) {
	f.t.Helper()
	if status := f.scheduler.GetStatus().Clock; !strings.Contains(status.Suspect, expectedPart) {
		f.t.Fatalf("clock status %+v, expected the suspicion %q", status, expectedPart)
	}
}

func TestClockStepAcrossRestartsFiresInsideTheTrueSlot(t *testing.T) {
	// Only the duties that are inside their slot on both clocks fire while the step lasts.
	for stepMilliseconds, firedTypes := range map[int][]duty.Type{
		5_000: {duty.Proposer, duty.Attester, duty.SyncMessage}, 9_000: {duty.Proposer},
		-5_000:     {duty.Proposer, duty.Attester},
		14_400_000: nil,
	} {
		runWithFixture(t, 1, configureMainnetSlots, func(_ *testing.T, f *fixture) {
			f.startScheduler()
			for _, slot := range []duty.Slot{startSlot + 1, startSlot + 4} {
				f.sleepUntil(slot, 9*time.Second)
				f.stopScheduler()
				f.setFaults(fmt.Sprintf(`{"clock_offset_ms": %d}`, stepMilliseconds))
				f.startScheduler()
			}
			f.sleepUntil(startSlot+7, 0)
			f.assertFired(startSlot+6, startSlot+6, firedTypes...)
			f.assertClockSuspect("spans both")
			f.setFaults(`{}`)
			f.sleepUntil(startSlot+10, 0)
			if firedTypes != nil {
				f.assertMissed(duty.Aggregator, startSlot+6, duty.ReasonDeadline, false)
			}
			f.assertFired(startSlot+8, startSlot+9, defaultTypes...)
		})
	}
}

func TestClockThatIsSecondsFastAtARebootIsReported(t *testing.T) {
	runWithFixture(t, 1, configureMainnetSlots, func(_ *testing.T, f *fixture) {
		f.rebootHost()
		f.setFaults(`{"clock_offset_ms": 5000}`)
		f.startScheduler()
		f.sleepUntil(startSlot, time.Second)
		f.assertClockSuspect("Date headers")
	})
}

func TestClockIsUsedWithinARoundTripOfARebootWithoutANewBlock(t *testing.T) {
	configure := func(config *beacontest.Config) {
		configureMainnetSlots(config)
		config.ZeroSyncDistance, config.Chain.Periods = true, []beacontest.Period{
			{StartSlot: startSlot - 5, EndSlot: boundarySlot},
		}
	}
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.lossBudget = 3 * attestersPerSlot // The reboot fences the attestations.
		f.rebootHost()
		f.sleepUntil(startSlot, 6*time.Second)
		f.startScheduler()
		// One round trip of 20 ms reads the chain, and one the head.
		if time.Sleep(100 * time.Millisecond); !f.scheduler.GetStatus().Clock.Confirmed {
			t.Errorf("clock status %+v after 100 ms, expected a confirmed clock", f.scheduler.GetStatus().Clock)
		}
		f.sleepUntil(startSlot+4, 0)
		f.assertFired(startSlot+1, startSlot+3, duty.Proposer)
	})
}

func TestClockIsAcceptedByLateBlocksWithASyncDistanceOfZero(t *testing.T) {
	configure := func(config *beacontest.Config) {
		configureMainnetSlots(config)
		config.ZeroSyncDistance, config.ImportDelay = true, 4500*time.Millisecond
	}
	runWithFixture(t, 3, configure, func(_ *testing.T, f *fixture) {
		f.lossBudget = 3 * attestersPerSlot // The reboot fences the attestations.
		f.rebootHost()
		f.startScheduler()
		f.sleepUntil(startSlot+4, 0)
		f.assertFired(startSlot+1, startSlot+3, duty.Proposer, duty.SyncMessage)
	})
}

func TestClockIgnoresAChangeOfTheSyncDistanceConvention(t *testing.T) {
	configure := func(config *beacontest.Config) {
		config.ImportDelay, config.Chain.EmptySlotProbability = 700*time.Millisecond, 0.2
		config.Faults = []beacontest.Fault{
			{Kind: beacontest.FaultSyncDistanceChange, Start: time.Duration(boundarySlot) * slotDuration},
		}
	}
	runWithFixture(t, 1, configure, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+400, 0)
		f.assertFired(startSlot+1, startSlot+399, defaultTypes...)
	})
}

func TestClockOfTheOnlyUpstreamIsReportedAndStopsNothing(t *testing.T) {
	for _, offset := range []time.Duration{1200 * time.Millisecond, -1200 * time.Millisecond} {
		runWithFixture(t, 1, func(config *beacontest.Config) { config.ClockOffset = offset }, func(_ *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(startSlot+8, 0)
			f.assertFired(startSlot+1, startSlot+7, defaultTypes...)
			f.assertClockSuspect("Date headers")
		})
	}
}

func TestClockFromBeforeAStepIsNotSlewedWithTheWallClock(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 100*time.Millisecond)
		f.setFaults(`{"clock_offset_ms": 5000}`)
		f.sleepUntil(startSlot+4, 0)
		f.setFaults(`{"clock_offset_ms": 5000, "clock_slew_ppm": -83333}`)
		f.sleepUntil(startSlot+20, 0)
		f.assertClockSuspect("spans both")
		f.sleepUntil(startSlot+34, 0)
		f.setFaults(`{"clock_offset_ms": 5000}`)
		f.sleepUntil(startSlot+40, 0)
		f.assertFired(startSlot+32, startSlot+39, duty.Proposer, duty.Attester)
	})
}

func TestClockThatIsHoursFastWithItsUpstreamAtARebootEmitsNothingUntilCorrected(t *testing.T) {
	configure := func(config *beacontest.Config) {
		config.Faults = []beacontest.Fault{
			{Kind: beacontest.FaultWrongClock, Step: 4 * time.Hour, End: time.Duration(startSlot+5) * slotDuration},
		}
	}
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.rebootHost()
		f.setFaults(`{"clock_offset_ms": 14400000}`)
		f.startScheduler()
		if f.sleepUntil(startSlot+5, 0); len(f.listDeliveries()) > 0 {
			t.Fatalf("slot %d was emitted in slot %d", f.listDeliveries()[0].Slot, startSlot+5)
		}
		f.assertClockSuspect("no head is current")
		f.setFaults(`{}`)
		f.sleepUntil(boundarySlot+3, 0)
		f.assertFired(startSlot+7, boundarySlot+2, duty.Proposer)
		f.assertFired(boundarySlot, boundarySlot+2, defaultTypes...)
	})
}

func TestSoleUpstreamThatIsTwoSecondsSlowCostsNoDuty(t *testing.T) {
	configure := func(config *beacontest.Config) {
		config.Chain.SlotDuration = 6 * time.Second
		config.Chain.GenesisTime = time.Now().Add(-time.Duration(startSlot) * config.Chain.SlotDuration)
		// A block that arrives earlier would refute the Date header.
		config.ClockOffset, config.ImportDelay = -2*time.Second, 1500*time.Millisecond
	}
	runWithFixture(t, 1, configure, func(_ *testing.T, f *fixture) {
		f.lossBudget = 7                              // Each proposal is late, because it waits until its slot has begun on both clocks.
		f.sleepUntil(startSlot, 300*time.Millisecond) // At a whole second, the first Date would fit the clock.
		f.startScheduler()
		f.sleepUntil(startSlot+8, 0)
		f.assertFired(startSlot+1, startSlot+7, defaultTypes...)
		f.assertClockSuspect("Date headers")
	})
}

func TestProposalsResumeAfterARebootInAHaltOfTheChain(t *testing.T) {
	const bootSlot = startSlot + 64
	configure := func(config *beacontest.Config) {
		config.Chain.Periods = []beacontest.Period{{StartSlot: startSlot - 2, EndSlot: bootSlot + 10}}
	}
	runWithFixture(t, 1, configure, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, slotDuration-time.Millisecond)
		f.stopScheduler()
		f.rebootHost()
		f.sleepUntil(bootSlot, 0)
		f.startScheduler()
		f.sleepUntil(bootSlot+8, 0)
		f.assertFired(bootSlot+2, bootSlot+7, duty.Proposer)
	})
}
