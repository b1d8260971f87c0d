package actor

import (
	"testing"

	"bifrost.internal/dutyd/duty"
)

func TestSlotsArePublishedIfTheDiskStallsRightAfterAStart(t *testing.T) {
	for name, stop := range map[string]func(*host){
		"intact store": (*host).killProcess, "wiped store": func(h *host) { h.restoreBackup(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.script.attesterSlot = 1
			h.runUntil(2*slotDuration + tick)
			stop(h)
			h.script.attesterSlot, h.published = 4, nil
			h.isBlocked = [QueueCount]bool{CommitQueue: true, BackgroundQueue: true, StateQueue: true, GapQueue: true}
			h.runUntil(3*slotDuration + 2*tick)
			if h.lastID.Slot != h.getSlot(3) {
				t.Errorf("the last event is %s, expected one of slot %d", h.lastID, h.getSlot(3))
			}
			h.isBlocked = [QueueCount]bool{}
			h.runUntil(slotsPerEpoch * slotDuration)
			h.assertAttestationCount(otherValidator, 1)
		})
	}
}

func TestFiringThatIsDeliveredBeforeAKillIsStoredAsFired(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot, h.killsAtFiring = 1, true
	h.runUntil(3 * slotDuration)
	h.runUntil(4 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 2, "1 fired [1 2]")
}
