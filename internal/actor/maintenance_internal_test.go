package actor

import (
	"slices"
	"testing"
	"time"
)

func TestMaintenanceFollowsTheEndOfTheLastFiringAtOnce(t *testing.T) {
	const dueTime, syncDuration = 3*slotDuration + 2*tick, 20 * time.Millisecond
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 3
	h.runUntil(dueTime - time.Millisecond)
	h.maintenanceTimes, h.isHeld[CommitQueue] = nil, true
	h.runUntil(dueTime + syncDuration)
	h.isHeld[CommitQueue] = false
	h.runUntil(4 * slotDuration)
	if expected := []time.Duration{dueTime + syncDuration}; !slices.Equal(h.maintenanceTimes, expected) {
		t.Fatalf("the store was maintained at %v, expected at %v", h.maintenanceTimes, expected)
	}
}
