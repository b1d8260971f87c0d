package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

// setTime sets h.now to target, and leaves the counter as it is.
func (h *host) setTime(target time.Duration) {
	h.now, h.bootedAt = target, h.bootedAt+target-h.now
}

func TestFiringOfAFastClockIsNotRepeatedAfterAPowerLoss(t *testing.T) {
	for name, restarts := range map[string]bool{"in the first process": false, "after another restart": true} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.script.attesterSlot, h.killsAtFiring = 3, true
			h.runUntil(3*slotDuration + 2*tick)
			h.rebootHost()
			h.setTime(-4 * slotDuration)
			h.runUntil(slotDuration)
			if restarts {
				h.restartProcess()
			}
			h.runUntil(4 * slotDuration)
			h.assertEvents(duty.Attester, "3 fired [1 2]", "3 unconfirmed history_unknown [1 2]")
		})
	}
}

func TestFenceOfASlowClockCoversTheLastCommit(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(tick)
	backup := h.takeBackup()
	h.runUntil(slotDuration)
	h.assertAttestationCount(testValidator, 1)
	h.rebootHost()
	h.restoreBackup(backup)
	h.setTime(-2 * slotDuration)
	h.runUntil(slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

func TestCommitOfAFarAheadClockDoesNotExtendAFence(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(slotsPerEpoch * slotDuration)
	h.rebootHost()
	h.setTime(-2 * slotDuration)
	h.runUntil(0)
	if fences := h.actor.ListFences(); len(fences) > 0 {
		t.Errorf("the fences are %+v, expected none after the reboot's epoch", fences)
	}
}

func TestForwardStepMovesOnlyAFenceThatNoHeadHasFollowed(t *testing.T) {
	for headSlotIndex, expected := range map[int]string{-1: "7 missed history_unknown [1 2]", 0: "7 fired [1 2]"} {
		h := newHost(t, func(h *host) { h.now = -3 * slotDuration })
		h.script.attesterSlot = 7
		h.rebootHost()
		h.runUntil(tick)
		h.script.headSlot = h.getSlot(headSlotIndex)
		h.runUntil(slotDuration)
		h.setTime(5 * slotDuration)
		h.clockID++
		h.wakeProcess()
		h.runUntil(6 * slotDuration)
		h.restartProcess()
		h.runUntil(8 * slotDuration)
		h.assertEvents(duty.Attester, expected)
	}
}

func TestForwardStepDuringADowntimeMovesNoFinalFence(t *testing.T) {
	h := newHost(t, enableProposals, func(h *host) { h.now = -3 * slotDuration })
	h.script.attesterSlot = 7
	h.rebootHost()
	h.runUntil(tick)
	h.script.headSlot = h.getSlot(0)
	h.runUntil(2 * slotDuration)
	h.killProcess()
	h.setTime(5 * slotDuration)
	h.clockID++
	h.runUntil(8 * slotDuration)
	h.assertEvents(duty.Attester, "7 fired [1 2]")
}
