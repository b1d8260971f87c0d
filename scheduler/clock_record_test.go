package scheduler_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/test/require"
)

func configureMainnetSlots(config *beacontest.Config) {
	config.Chain.SlotDuration = 12 * time.Second
	config.Chain.GenesisTime = time.Now().Add(-time.Duration(startSlot) * config.Chain.SlotDuration)
}

// runWithClockSteps runs test at 12 s slots, with a phase of the slot at which one check agrees with the stepped clock.
func runWithClockSteps(t *testing.T, test func(f *fixture, faults string, phase time.Duration)) {
	for stepMilliseconds, phase := range map[int]time.Duration{5000: 2 * time.Second, -5000: 9 * time.Second} {
		runWithFixture(t, 1, configureMainnetSlots, func(_ *testing.T, f *fixture) {
			test(f, fmt.Sprintf(`{"clock_offset_ms": %d}`, stepMilliseconds), phase)
		})
	}
}

func (f *fixture) assertClockUnconfirmed() {
	if status := f.scheduler.GetStatus().Clock; status.Confirmed {
		f.t.Fatalf("a clock with an error of %s is confirmed", time.Until(status.Estimate))
	}
}

func TestStepAcrossRestartsFiresInsideTheTrueSlot(t *testing.T) {
	runWithClockSteps(t, func(f *fixture, faults string, phase time.Duration) {
		f.sleepUntil(startSlot, phase)
		f.setFaults(faults)
		f.startScheduler()
		f.sleepUntil(startSlot+3, phase)
		f.stopScheduler()
		f.startScheduler()
		f.sleepUntil(startSlot+7, 0)
		f.assertFired(startSlot+2, startSlot+2, defaultTypes...)
		f.assertFired(startSlot+5, startSlot+6, defaultTypes...)
	})
}

func TestWrongClockAfterARebootIsNeverConfirmed(t *testing.T) {
	runWithClockSteps(t, func(f *fixture, faults string, phase time.Duration) {
		f.sleepUntil(startSlot, phase)
		require.NoError(f.t, os.RemoveAll(f.config.RuntimeDir))
		f.setFaults(faults)
		f.startScheduler()
		repeatFor(time.Minute, f.assertClockUnconfirmed)
	})
}

func TestRecordedClockIsConfirmedByTheFirstCheck(t *testing.T) {
	runWithFixture(t, 1, configureMainnetSlots, func(t *testing.T, f *fixture) {
		assertImmediateStart := func(recordWriter string) {
			f.startScheduler()
			time.Sleep(200 * time.Millisecond)
			if !f.scheduler.GetStatus().Clock.Confirmed {
				t.Errorf("the clock that %s recorded is unconfirmed after 200 ms", recordWriter)
			}
			f.stopScheduler()
		}
		f.sleepUntil(startSlot, 6*time.Second)
		assertImmediateStart("InitStore")
		require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
		f.startScheduler()
		f.sleepUntil(startSlot+2, 6*time.Second)
		f.stopScheduler()
		assertImmediateStart("Run")
	})
}
