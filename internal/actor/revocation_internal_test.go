package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

// newWipedHost returns a host that was wiped on a clock just before the epoch, and has attested in slot 6.
func newWipedHost(t *testing.T) *host {
	h := newHost(t, func(h *host) { h.now = -maxDrift - tick/2 })
	h.script.attesterSlot = 6
	h.rebootHost()
	h.restoreBackup(nil)
	h.runUntil(6*slotDuration + 2*tick)
	h.assertEvents(duty.Attester, "6 fired [1 2]")
	h.assertRevokedUntil(time.Time{})
	return h
}

func (h *host) assertRevokedUntil(expected time.Time) {
	h.t.Helper()
	status := h.actor.GetStatus()
	status.Chain = &h.spec
	h.actor.FillClockStatus(&status)
	if revokedUntil := status.Store.RevokedUntil; !revokedUntil.Equal(expected) {
		h.t.Errorf("RevokedUntil is %s, expected %s", revokedUntil, expected)
	}
}

func TestCorrectionRevokesTheAttestationsOfAWipedNode(t *testing.T) {
	h := newWipedHost(t)
	epochEnd := h.spec.SlotStart(h.getSlot(slotsPerEpoch))
	h.clockError, h.script.holdoverLag = 2*tick, 2*tick
	h.wakeProcess()
	h.assertRevokedUntil(epochEnd)
	h.script.holdoverLag = 0
	h.clockID++
	h.wakeProcess()
	h.assertRevokedUntil(epochEnd)
	h.runUntil((slotsPerEpoch + 1) * slotDuration)
	h.assertRevokedUntil(time.Time{})
}

func TestStatusRevokesBeforeTheActorSeesTheCorrection(t *testing.T) {
	h := newWipedHost(t)
	h.clockError = 2 * maxDrift // This step is possible between two right clocks.
	h.assertRevokedUntil(time.Time{})
	h.clockError = 3 * maxDrift
	h.assertRevokedUntil(h.spec.SlotStart(h.getSlot(slotsPerEpoch)))
}

func TestRestartOnACorrectedClockDeliversNoRevokedAttestation(t *testing.T) {
	for step, expected := range map[time.Duration]string{0: "6 fired [1 2]", 3 * tick / 4: "6 expired [1 2]"} {
		h := newWipedHost(t)
		h.killProcess()
		h.setTime(h.now + step)
		h.clockID++
		h.runUntil(7 * slotDuration)
		h.assertEvents(duty.Attester, "6 fired [1 2]", expected)
	}
}

func TestRebootOnARightClockRevokesNoAttestation(t *testing.T) {
	h := newWipedHost(t)
	h.rebootHost()
	h.runUntil(7 * slotDuration)
	h.assertNotReadyReason("history_unknown")
	h.assertRevokedUntil(time.Time{})
}
