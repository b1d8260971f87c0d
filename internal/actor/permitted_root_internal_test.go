package actor

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

// newHostAfterDowntime returns a stopped host in slot 2, which has stored a set with attestations in slot 5 before the
// epoch.
func newHostAfterDowntime(t *testing.T) *host {
	h := newHost(t, func(h *host) { h.now = -3 * slotDuration })
	h.script.attesterSlot = 5
	h.runUntil(-slotDuration)
	h.killProcess()
	h.advanceTo(2 * slotDuration)
	return h
}

func TestDowntimeAcrossAnEpochStartPermitsOnlyTheConfirmedStoredRoot(t *testing.T) {
	for name, test := range map[string]struct {
		run      func(*host)
		expected string
	}{
		"confirmed root": {func(*host) {}, "5 fired [1 2]"},
		"second restart": {func(h *host) {
			h.runUntil(3 * slotDuration)
			h.killProcess()
		}, "5 fired [1 2]"},
		"crash in the takeover delay": {func(h *host) {
			h.runUntil(h.now + tick)
			h.killProcess()
		}, "5 fired [1 2]"},
		"outage after the confirmation": {func(h *host) {
			h.runUntil(3 * slotDuration)
			h.script.waitingSince = 1
		}, "5 fired [1 2]"},
		"confirmation after the due time": {func(h *host) {
			h.script.waitingSince = 1
			h.runUntil(5*slotDuration + 2*tick + tick/2)
			h.script.waitingSince = 0
			h.wakeProcess()
		}, "5 fired [1 2]"},
		"no confirmation": {func(h *host) { h.script.waitingSince = 1 }, "5 missed history_unknown [1 2]"},
		"confirmation to an earlier process": {func(h *host) {
			h.runUntil(3 * slotDuration)
			h.killProcess()
			h.script.waitingSince = 1
		}, "5 missed history_unknown [1 2]"},
		"an upstream has shown another root to an earlier process": {func(h *host) {
			h.script.hasForkedUpstream = true
			h.runUntil(3 * slotDuration)
			h.killProcess()
			h.script.hasForkedUpstream = false
		}, "5 missed history_unknown [1 2]"},
		"reorg in the downtime": {func(h *host) { h.script.attesterSlot = 6 }, "6 missed history_unknown [1 2]"},
		"reorg after the confirmation": {func(h *host) {
			h.runUntil(3 * slotDuration)
			h.script.attesterSlot = 6
		}, "6 missed history_unknown [1 2]"},
		"reorg in the downtime, and a second restart": {func(h *host) {
			h.script.attesterSlot = 6
			h.runUntil(3 * slotDuration)
			h.killProcess()
			h.advanceTo(4 * slotDuration)
		}, "6 missed history_unknown [1 2]"},
		"new root is stored, and the fence is not": {func(h *host) {
			h.script.attesterSlot = 6
			h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.Write && strings.HasSuffix(path, ".log") {
					return syscall.EIO
				}
				return nil
			})
			h.runUntil(3 * slotDuration)
			h.killProcess()
			h.fileSystem.SetHook(nil)
		}, "6 missed history_unknown [1 2]"},
		"attestation of the downtime moves back": {func(h *host) {
			h.script.attesterSlot = 1
			h.runUntil(3 * slotDuration)
			h.script.attesterSlot = 5
		}, "5 missed history_unknown [1 2]"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHostAfterDowntime(t)
			test.run(h)
			h.runUntil(7 * slotDuration)
			h.assertEvents(duty.Attester, test.expected)
		})
	}
}

func TestNodeIsNotReadyUntilTheStoredRootIsConfirmed(t *testing.T) {
	h := newHostAfterDowntime(t)
	h.script.waitingSince = 1
	h.runUntil(4 * slotDuration)
	h.assertNotReadyReason(
		"history_unknown: a standby may have run while this node was stopped, so attestations wait until",
	)
	h.script.waitingSince = 0
	h.wakeProcess()
	h.assertNotReadyReason("")
}

func TestFirstStartKeepsTheEpochAfterARecentInit(t *testing.T) {
	for initAge, expected := range map[time.Duration]string{
		2*slotDuration - tick:             "5 fired [1 2]",
		2 * slotDuration:                  "5 missed history_unknown [1 2]",
		slotsPerEpoch*slotDuration + tick: "5 missed history_unknown [1 2]",
	} {
		for _, startTime := range []time.Duration{slotDuration, 3 * slotDuration} {
			h := newHost(t, func(h *host) { h.now, h.skipsFirstStart = startTime-initAge, true })
			h.script.attesterSlot = 5
			h.advanceTo(startTime)
			h.runUntil(7 * slotDuration)
			h.assertEvents(duty.Attester, expected)
		}
	}
}

// The start is 250 ms before slot 3, so its fence ends 750 ms into that slot. A standby with a fast clock can have
// fired a duty that is due later in it.
func TestDowntimeBlocksTheDutiesOfItsLastSlot(t *testing.T) {
	for _, offset := range []time.Duration{tick, 2 * tick} {
		h := newHost(t, enableProposals, func(h *host) { h.spec.Offsets[duty.Proposer] = offset })
		h.script.attesterSlot = 3
		h.runUntil(slotDuration)
		h.killProcess()
		h.advanceTo(3*slotDuration - tick/2)
		h.published = nil
		h.runUntil(5 * slotDuration)
		h.assertEvents(duty.Proposer, "3 missed history_unknown [1]", "4 fired [1]")
		h.assertEvents(duty.Attester, "3 missed history_unknown [1 2]")
	}
}

func TestForkThatIsServedAtTheStopPermitsNoRoot(t *testing.T) {
	for endsBeforeStop, expected := range map[bool][]string{
		false: {"1 fired [1 2]", "5 missed history_unknown [1 2]"}, true: {"5 fired [1 2]"},
	} {
		h := newHost(t, func(h *host) { h.now = -5 * slotDuration })
		h.script.attesterSlot, h.script.hasForkedUpstream = 5, true
		h.runUntil(-3 * slotDuration)
		h.script.hasForkedUpstream = !endsBeforeStop
		h.runUntil(-2 * slotDuration)
		primary := h.switchFileSystem(memfs.New(2))
		if !endsBeforeStop {
			h.script.attesterSlot = 1
			h.runUntil(2 * slotDuration)
		}
		h.switchFileSystem(primary)
		h.advanceTo(2 * slotDuration)
		h.script.attesterSlot, h.script.hasForkedUpstream = 5, false
		h.runUntil(6 * slotDuration)
		h.assertEvents(duty.Attester, expected...)
	}
}

func TestNodeWithoutValidatorsIsReadyAfterADowntimeAcrossAnEpochStart(t *testing.T) {
	for _, isFirstStart := range []bool{false, true} {
		h := newHost(t, func(h *host) { h.now, h.skipsFirstStart, h.validators = -3*slotDuration, isFirstStart, nil })
		h.script.hasNoRoot = true
		h.advanceTo(slotDuration)
		h.runUntil(3 * slotDuration)
		h.assertNotReadyReason("")
		h.script.attesterSlot, h.script.hasNoRoot = 5, false
		h.reloadValidators(testValidator)
		h.runUntil(6 * slotDuration)
		h.assertEvents(duty.Attester, "5 missed history_unknown [1]")
	}
}

// No upstream answers the restarted primary, so its set is unverified and it sees no fork.
func TestForkIsNotForgottenAtARestartInAnOutage(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -5 * slotDuration })
	h.script.attesterSlot, h.script.hasForkedUpstream = 5, true
	h.runUntil(-3 * slotDuration)
	h.killProcess()
	h.script.hasForkedUpstream, h.script.waitingSince = false, 1
	h.runUntil(-2 * slotDuration)
	primary := h.switchFileSystem(memfs.New(2))
	h.script.attesterSlot, h.script.waitingSince = 1, 0
	h.runUntil(2 * slotDuration)
	h.switchFileSystem(primary)
	h.script.attesterSlot = 5
	h.runUntil(6 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

// A standby's upstream can have missed a reorg that the primary saw before its stop, and both have kept their markers.
func TestStandbyOnAnEarlierOrphanIsNotRepeated(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -5 * slotDuration })
	h.script.attesterSlot = 3
	h.runUntil(-4 * slotDuration)
	standby := h.switchFileSystem(memfs.New(2))
	h.runUntil(0)
	orphan := h.actor.stateWriter.state.Sets[0]
	orphan.IsOrphaned = true
	h.script.attesterSlot = 6
	h.script.orphan = &orphan
	h.runUntil(slotDuration)
	primary := h.switchFileSystem(standby)
	h.script.attesterSlot = 3
	h.script.orphan = nil
	h.runUntil(4 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
	h.switchFileSystem(primary)
	h.script.attesterSlot = 6
	h.script.orphan = &orphan
	h.runUntil(7 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

func TestForkThatEndsAfterARestartCostsNoAttestation(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -5 * slotDuration })
	h.script.attesterSlot = 5
	h.script.hasForkedUpstream = true
	h.runUntil(-3 * slotDuration)
	h.killProcess()
	h.script.hasForkedUpstream = false
	h.runUntil(-2 * slotDuration)
	h.killProcess()
	h.advanceTo(2 * slotDuration)
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "5 fired [1 2]")
}

func TestFenceOfMovedAttestationsIsNotReportedAsAnAddition(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runUntil(slotDuration)
	h.killProcess()
	h.advanceTo(3 * slotDuration)
	h.script.attesterSlot = 5
	h.runUntil(5 * slotDuration)
	h.assertNotReadyReason("history_unknown: a reorg has moved attestations")
	h.runUntil(6 * slotDuration)
	h.assertNotReadyReason("")
}
