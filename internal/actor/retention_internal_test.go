package actor

import (
	"testing"
	"time"
)

// The retention of the scripted machine is one hour.
func TestOnlyElapsedTimeExpiresRecords(t *testing.T) {
	const duration = time.Hour + time.Minute
	for name, test := range map[string]struct {
		step, elapsed time.Duration
		expectedCount int
	}{
		"forward step": {step: duration, expectedCount: 1},
		"elapsed time": {elapsed: duration},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.script.attesterSlot = 1
			h.runUntil(2 * slotDuration)
			h.killProcess()
			h.runUntil(3 * slotDuration)
			h.clockError += test.step
			h.advanceTo(h.now + test.elapsed + 3*slotDuration)
			if records, err := h.actor.archive.ReadSlot(h.getSlot(1)); len(records) != test.expectedCount {
				t.Fatalf("slot 1 has %d records and error %v, expected %d records", len(records), err, test.expectedCount)
			}
		})
	}
}
