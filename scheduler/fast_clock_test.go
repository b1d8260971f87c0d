package scheduler_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
)

func TestClockThatIsHoursFastMovesNeitherTheCursorNorTheStore(t *testing.T) {
	const faultSlot, correctionSlot = startSlot + 3, startSlot + 10
	for faultName, kind := range map[string]beacontest.FaultKind{
		"a right upstream": "", "an outage": beacontest.FaultCutOff, "a shared clock": beacontest.FaultWrongClock,
	} {
		for _, cause := range []string{"a step", "a restart", "a reboot"} {
			configure := func(config *beacontest.Config) {
				if kind != "" {
					config.Faults = []beacontest.Fault{
						{
							Kind:  kind,
							Step:  4 * time.Hour,
							Start: time.Duration(faultSlot) * slotDuration,
							End:   time.Duration(correctionSlot) * slotDuration,
						},
					}
				}
			}
			t.Run(cause+" with "+faultName, func(t *testing.T) {
				runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
					f.startScheduler()
					if f.sleepUntil(faultSlot, 100*time.Millisecond); cause != "a step" {
						f.stopScheduler()
					}
					if f.setFaults(`{"clock_offset_ms": 14400000}`); cause == "a reboot" {
						f.rebootHost()
					}
					if cause != "a step" {
						f.startScheduler()
					}
					f.sleepUntil(correctionSlot, 0)
					for _, delivery := range f.listDeliveries() {
						if delivery.receivedAt.Before(delivery.SlotStart) {
							t.Fatalf("an event of slot %d arrived before that slot", delivery.Slot)
						}
					}
					// The next process has only the store, in which a later commit, fence or head would block these
					// duties.
					f.stopScheduler()
					f.setFaults(`{}`)
					f.rebootHost()
					f.startScheduler()
					f.sleepUntil(boundarySlot+3, 0)
					f.assertFired(boundarySlot, boundarySlot+2, defaultTypes...)
				})
			})
		}
	}
}
