package actor

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/test/require"
)

func TestMaintenanceFollowsTheEndOfTheLastFiringAtOnce(t *testing.T) {
	const dueTime, syncDuration = 3*slotDuration + 2*tick, 20 * time.Millisecond
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 3
	h.runUntil(dueTime - time.Millisecond)
	h.maintenanceTimes, h.isBlocked[CommitQueue] = nil, true
	h.runUntil(dueTime + syncDuration)
	h.isBlocked[CommitQueue] = false
	h.runUntil(4 * slotDuration)
	if expected := []time.Duration{dueTime + syncDuration}; !slices.Equal(h.maintenanceTimes, expected) {
		t.Fatalf("the store was maintained at %v, expected at %v", h.maintenanceTimes, expected)
	}
}

func TestStopStoresTheLastOutcomeWhileMaintenanceIsBlocked(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 3
	h.runUntil(2 * slotDuration)
	h.isBlocked[BackgroundQueue] = true
	h.runUntil(3*slotDuration + 2*tick)
	h.stopProcess()
	opened, err := store.Open(t.Context(), h.options)
	require.NoError(t, err)
	h.assertStored(opened.ReadSlot, duty.Attester, 4, "3 fired [1 2]")
	require.NoError(t, opened.Close())
}

func TestNodeWithoutDueDutiesIsNotReadyOnADeadDisk(t *testing.T) {
	for name, breakDisk := range map[string]func(*host){
		"full": (*host).fillDataDisk, "stalled": func(h *host) { h.isBlocked[CommitQueue] = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.script.attesterSlot = 7
			h.runUntil(2 * slotDuration)
			h.assertNotReadyReason("")
			breakDisk(h)
			h.runUntil(4 * slotDuration)
			h.assertNotReadyReason("store_error")
			h.fileSystem.SetHook(nil)
			h.isBlocked[CommitQueue] = false
			h.runUntil(5 * slotDuration)
			h.assertNotReadyReason("")
			h.runUntil(8 * slotDuration)
			h.assertEvents(duty.Attester, "7 fired [1 2]")
		})
	}
}
