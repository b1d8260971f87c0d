package actor

import (
	"testing"

	"bifrost.internal/dutyd/duty"
)

func listPublicKey(h *host) {
	h.validators = []duty.Validator{{PublicKey: getPublicKey(testValidator)}}
}

func TestKeyAttestsOnceIfItIsReassignedBeforeARestart(t *testing.T) {
	h := newHost(t, listPublicKey)
	h.runUntil(slotDuration)
	h.script.indexOffset, h.script.attesterSlot = 10, 3
	h.runUntil(2 * slotDuration)
	h.restartProcess()
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1]", "3 missed history_unknown [11]")
}

func TestKeyAttestsOnceIfItsLookupWasNotSaved(t *testing.T) {
	h := newHost(t, listPublicKey, func(h *host) { h.now = -2 * slotDuration })
	h.runUntil(h.now + tick)
	h.isBlocked[StateQueue], h.script.indexOffset = true, 10
	h.runUntil(slotDuration)
	h.script.indexOffset, h.script.attesterSlot = 0, 3
	h.restartProcess()
	if fences := h.actor.ListFences(); len(fences) > 0 {
		t.Errorf("the fences are %+v, expected no report of a key that has attested", fences)
	}
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "0 fired [11]", "3 missed history_unknown [1]")
}

// The second key moves from index 2 to 3, and the first takes index 2.
func TestKeyAttestsOnceIfItIsReassignedWithinTheCommitLead(t *testing.T) {
	h := newHost(t, listPublicKey, func(h *host) {
		h.now, h.commitLead = -3*slotDuration, 2*slotDuration
		h.validators = append(h.validators, duty.Validator{PublicKey: getPublicKey(otherValidator)})
	})
	h.runUntil(-3 * tick)
	h.script.indexOffset = 1
	h.wakeProcess()
	h.runUntil(slotDuration)
	h.assertEvents(duty.Attester, "0 missed history_unknown voided [2]", "0 missed unknown_validator voided [1]",
		"0 missed history_unknown [3]")
}
