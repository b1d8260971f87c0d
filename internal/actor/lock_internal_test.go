package actor

import (
	"path/filepath"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
)

func TestLockThatWaitsForAnAdditionNamesAStoredSet(t *testing.T) {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 5
	h.runUntil(0)
	h.isBlocked[CommitQueue] = true
	h.runUntil(2 * tick)
	h.offerLock(5, 0)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.isBlocked[CommitQueue] = false
	h.runUntil(2 * slotDuration)
	h.restartProcess()
	h.script.retainsSets = true
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "5 fired [1 2]", "5 missed history_unknown [3]")
}

func TestAttestationThatMovesToAnEarlierSlotAfterTheLockFires(t *testing.T) {
	knownbug.ExpectFailure(t, "lock-bars-earlier-attestations", `missed epoch_locked`)
	h := newHost(t)
	h.script.attesterSlot = 4
	h.runUntil(slotDuration)
	h.offerLock(4, 0)
	h.script.attesterSlot = 3
	h.runUntil(5 * slotDuration)
	h.assertEvents(duty.Attester, "3 fired [1 2]")
}

func TestFenceOfEarlierSlotsLetsAnAttestationMoveToALaterSlot(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runUntil(tick)
	h.offerLock(2, 0)
	h.rebootHost()
	h.script.attesterSlot = 4
	h.reloadValidators(testValidator, otherValidator, 3)
	h.runUntil(5 * slotDuration)
	h.assertEvents(duty.Attester, "4 fired [1 2]", "4 missed history_unknown [3]")
}

func TestAttestationThatMovesToALaterSlotAfterTheLockFires(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 3
	h.runUntil(slotDuration)
	h.offerLock(3, 0)
	h.script.attesterSlot = 4
	h.runUntil(5 * slotDuration)
	h.assertEvents(duty.Attester, "4 fired [1 2]")
}

func TestCorruptLockedSetCostsNoAttestationAfterARemoval(t *testing.T) {
	runCorruptionAfterRemoval(t, ".set")
	runCorruptionAfterRemoval(t, ".copy")
}

// The process on the corrupt store attests in slot 1 under the lock's root, and the intact backup has the lock of slot 3.
func TestCorruptLockedSetIsNotReplacedByAnotherAssignmentOfItsRoot(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot, h.script.hasConstantRoot = 3, true
	h.runUntil(tick)
	h.offerLock(3, 0)
	h.runUntil(2 * tick)
	backup := h.takeBackup()
	h.killProcess()
	h.corruptFiles(".set")
	h.corruptFiles(".copy")
	h.script.attesterSlot = 1
	h.runUntil(2 * slotDuration)
	h.restoreBackup(backup)
	h.script.attesterSlot = 3
	h.runUntil(4 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

func TestCorruptLockedSetAndCopyBlockTheEpochAfterARemoval(t *testing.T) {
	h := corruptLockedSetAfterRemoval(t, ".set", ".copy")
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "3 missed epoch_locked [1]")
}

func TestCorruptLockedSetIsNotReplacedByOneOfAnotherRoot(t *testing.T) {
	h := corruptLockedSetAfterRemoval(t, ".set", ".copy")
	h.script.attesterSlot = 2
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "2 missed epoch_locked [1]")
}

func runCorruptionAfterRemoval(t *testing.T, extensions ...string) {
	h := corruptLockedSetAfterRemoval(t, extensions...)
	h.runUntil(2 * slotDuration)
	h.restartProcess()
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "3 fired [1]")
}

// The added validator can have attested on another node.
func TestAdditionOnASlowClockIsBlockedInTheLockedEpoch(t *testing.T) {
	newHostAfterSlowAddition(t).assertEvents(duty.Attester, "5 fired [1 2]", "5 missed epoch_locked [3]")
	newHostAfterSlowAddition(t, ".set", ".copy").assertEvents(duty.Attester, "5 missed epoch_locked [1 2 3]")
}

func newHostAfterSlowAddition(t *testing.T, corruptExtensions ...string) *host {
	h := newHost(t)
	h.script.attesterSlot = 5
	h.runUntil(slotDuration)
	h.offerLock(5, 0)
	h.rebootHost()
	h.setTime(-4 * slotDuration)
	h.runUntil(-3 * slotDuration)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.runUntil(-2 * slotDuration)
	h.rebootHost()
	for _, extension := range corruptExtensions {
		h.corruptFiles(extension)
	}
	h.setTime(2 * slotDuration)
	h.runUntil(6 * slotDuration)
	return h
}

// corruptLockedSetAfterRemoval returns a stopped host whose lock names slot 3.
func corruptLockedSetAfterRemoval(t *testing.T, extensions ...string) *host {
	h := newHost(t)
	h.script.attesterSlot = 3
	h.runUntil(slotDuration)
	h.offerLock(3, 0)
	h.reloadValidators(testValidator)
	h.restartProcess()
	h.runUntil(slotDuration + tick)
	h.killProcess()
	backup := h.takeBackup()
	for name, content := range backup {
		if slices.Contains(extensions, filepath.Ext(name)) {
			content[len(content)/2] ^= 1
		}
	}
	h.restoreBackup(backup)
	return h
}

func TestLocksExpireOnANodeWithoutDuties(t *testing.T) {
	h := newHost(t, func(h *host) { h.spec.Offsets[duty.Attester] = slotDuration })
	h.script.isJustified = true
	for range 6 {
		h.runUntil(slotsPerEpoch*slotDuration - tick)
		h.killProcess()
		h.epoch++
		h.setTime(-tick)
	}
	if locks := h.loadStart().Locks; len(locks) != 3 || locks[2].Epoch != h.epoch-1 {
		t.Errorf("the store has the locks %+v, expected those of the last 3 epochs", locks)
	}
}
