package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// takeoverDelay is the shortest downtime in which a standby can fire.
const takeoverDelay = time.Second

// runDowntime stops the process in slot 1, and lets time pass until slot 4.
func (h *host) runDowntime() {
	h.runUntil(slotDuration + tick)
	h.killProcess()
	h.advanceTo(4 * slotDuration)
}

func TestAttestationOfAStandbyIsNotRepeatedAfterAReorg(t *testing.T) {
	const standbySlot, movedSlot, otherSlot = 2, 7, 6
	for name, returnFromStandby := range map[string]func(*host){
		"stored set, reorg in the downtime": func(h *host) {
			h.script.attesterSlot = standbySlot
			h.runDowntime()
		},
		"set fetched after the start": func(h *host) {
			h.script.attesterSlot = otherSlot
			h.runDowntime()
			h.script.attesterSlot = standbySlot
			h.runUntil(5 * slotDuration)
		},
		"restart before the reorg": func(h *host) {
			h.script.attesterSlot = standbySlot
			h.runDowntime()
			h.runUntil(5 * slotDuration)
			h.killProcess()
		},
		"restart after the set has left the store": func(h *host) {
			h.script.attesterSlot = standbySlot
			h.runDowntime()
			h.script.attesterSlot = otherSlot
			h.runUntil(5 * slotDuration)
			h.killProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			returnFromStandby(h)
			h.addAttestation(testValidator, duty.EventID{Slot: h.getSlot(standbySlot)})
			h.script.attesterSlot = movedSlot
			h.runUntil(movedSlot*slotDuration + 2*tick)
			h.assertAttestationCount(testValidator, 1)
			h.assertNotReadyReason("history_unknown")
			h.runUntil(slotsPerEpoch * slotDuration)
			h.assertEvents(duty.Attester, "7 missed history_unknown [1 2]")
		})
	}
}

func TestAttestationThatMovesFromOutsideTheDowntimeFires(t *testing.T) {
	for _, orphanedSlot := range []int{0, 6} {
		h := newHost(t)
		h.script.attesterSlot = 7
		h.runUntil(2*slotDuration + tick)
		h.killProcess()
		h.advanceTo(4*slotDuration + 2*tick)
		h.script.attesterSlot = orphanedSlot
		h.runUntil(5 * slotDuration)
		h.script.attesterSlot = 7
		h.runUntil(slotsPerEpoch * slotDuration)
		h.assertEvents(duty.Attester, "7 fired [1 2]")
	}
}

func TestOrphanedSetCostsNoAttestationThatTheLockNames(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick / 2)
	h.offerLock(7, +1)
	h.runDowntime()
	h.script.attesterSlot = 2
	h.runUntil(5 * slotDuration)
	h.script.attesterSlot = 7
	h.runUntil(slotsPerEpoch * slotDuration)
	h.assertEvents(duty.Attester, "7 fired [1 2]")
}

func TestSetThatPrecedesTheVoteOnItsRootSetsNoFence(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runDowntime()
	h.script.hasNoRoot = true
	h.runUntil(5 * slotDuration)
	h.script.hasNoRoot = false
	h.runUntil(6 * slotDuration)
	if fencedUntil := h.actor.GetStatus().Store.FencedUntil; !fencedUntil.IsZero() {
		t.Errorf("FencedUntil is %s, expected zero", fencedUntil)
	}
}

func TestEpochThatAStandbyFenceBlocksIsNotLocked(t *testing.T) {
	for stoppedAt, isLocked := range map[time.Duration]bool{-slotDuration: false, slotDuration: true} {
		h := newHost(t, func(h *host) { h.now = -2 * slotDuration })
		h.script.attesterSlot = 7
		h.runUntil(stoppedAt)
		h.killProcess()
		h.advanceTo(3 * slotDuration)
		h.script.attesterSlot, h.script.isJustified = 6, true
		h.runUntil(5 * slotDuration)
		if cost := h.actor.GetStatus().Store.RebootCost; (cost == "") != isLocked {
			t.Errorf("after a stop at %s, RebootCost is %q, expected a lock: %t", stoppedAt, cost, isLocked)
		}
	}
}

func TestStoredFenceOfADowntimeKeepsItsCause(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -3 * slotDuration })
	h.runUntil(-slotDuration)
	h.killProcess()
	h.advanceTo(slotDuration)
	h.script.attesterSlot = 6
	h.runUntil(3 * slotDuration)
	h.restartProcess()
	h.assertNotReadyReason("history_unknown: a standby may have run")
}

// Release 0.2.0 stored this fence after a downtime across the epoch's start, and went on attesting. The store is the
// same if a standby has attested in that downtime under another root.
func TestUpgradeKeepsTheAttestationsOfAnEpochThatBeganInADowntime(t *testing.T) {
	knownbug.ExpectFailure(t, "upgrade-after-a-downtime", `are \["7 missed history_unknown`)
	h := newHost(t, func(h *host) { h.now = -3 * slotDuration })
	h.script.attesterSlot = 7
	h.runUntil(4 * slotDuration)
	downtime := record.Fence{
		IsDueOnly: true, FirstSlot: h.getSlot(-1), DueBefore: h.spec.SlotStart(h.getSlot(1)), LastEpoch: h.epoch,
	}
	require.NoError(t, h.actor.store.Commit(record.Commit{Fences: []record.Fence{downtime}}))
	h.restartProcess()
	h.runUntil(8 * slotDuration)
	h.assertEvents(duty.Attester, "7 fired [1 2]")
}

// The standby runs across the epoch's start without a set, and both hosts keep their markers.
func TestDowntimeWithoutAStoredSetBlocksItsEpochOnlyAfterAnEarlierFence(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -4 * slotDuration })
	h.script.attesterSlot = 3
	h.runUntil(-2 * slotDuration)
	primary := h.switchFileSystem(memfs.New(2))
	h.script.hasNoSets = true
	h.runUntil(slotDuration)
	standby := h.switchFileSystem(primary)
	h.script.hasNoSets = false
	h.runUntil(4 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
	h.switchFileSystem(standby)
	h.script.attesterSlot = 6
	h.runUntil(7 * slotDuration)
	h.assertAttestationCount(testValidator, 1)

	h = newHost(t, func(h *host) { h.script.hasNoSets = true })
	h.runDowntime()
	h.script.attesterSlot, h.script.hasNoSets = 6, false
	h.runUntil(7 * slotDuration)
	h.assertEvents(duty.Attester, "6 fired [1 2]")
}
