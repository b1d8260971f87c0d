package actor

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/test/knownbug"
)

// newPausedHost returns a host whose process has not run for the 2,000 slots before its epoch.
func newPausedHost(t *testing.T) *host {
	h := newHost(t, enableProposals, func(h *host) { h.now, h.bootedAt = -2002*slotDuration, -2*time.Hour })
	h.runUntil(-2000 * slotDuration)
	h.assertNotReadyReason("")
	h.now = 0
	return h
}

func TestNodeIsNotReadyWhileItCatchesUpAfterAPause(t *testing.T) {
	h := newPausedHost(t)
	h.stepActor(core.Wakeup{})
	h.assertNotReadyReason("catching_up")
	h.wakeProcess()
	h.assertNotReadyReason("")
}

// A step takes 1 ms here, and about 30 µs in a real process.
func TestDutyFiresRightAfterALongPause(t *testing.T) {
	knownbug.ExpectFailure(t, "long-pause-delays-firing", "expected the proposal of slot 0")
	h := newPausedHost(t)
	for ; h.now < slotDuration; h.now += time.Millisecond {
		if task, ok := h.takeTask(); !ok {
			h.stepActor(core.Wakeup{})
		} else if input := task.Run(); input != nil {
			h.stepActor(input)
		}
	}
	if !slices.Contains(h.listEvents(duty.Proposer), "0 fired [1]") {
		t.Error("the slot has ended, expected the proposal of slot 0 to have fired")
	}
}
