package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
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
			h.assertEvents(duty.Attester, "3 fired [1 2]", "3 expired [1 2]")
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

func TestSecondFenceOfASlowClockCoversTheEpochOfTheFirst(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	beforeAttestation := h.takeBackup()
	h.runUntil(slotDuration)
	h.assertAttestationCount(testValidator, 1)
	h.offerLock(5, 0)
	h.rebootHost()
	h.setTime(-2 * slotDuration)
	h.runUntil(-slotDuration)
	truncated := h.takeBackup()
	const attestationLog = "0000000003.log"
	truncated[attestationLog] = beforeAttestation[attestationLog]
	h.restoreBackup(truncated)
	h.runUntil(6 * slotDuration)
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

// The node observes the same as in TestPauseOfTheMachineMovesNoFence.
func TestCorrectionOfASlowClockMovesAnEndedFence(t *testing.T) {
	h := newHost(t)
	h.runUntil(slotDuration)
	h.assertAttestationCount(testValidator, 1)
	h.rebootHost()
	h.restoreBackup(nil)
	runEndedFenceAndStep(h)
	h.assertAttestationCount(testValidator, 1)
}

func TestPauseOfTheMachineMovesNoFence(t *testing.T) {
	knownbug.ExpectFailure(t, "machine-pause-moves-a-fence", `are \["7 missed history_unknown`)
	h := newHost(t, func(h *host) { h.now = -3 * slotDuration })
	h.rebootHost()
	h.restoreBackup(nil)
	runEndedFenceAndStep(h)
	h.assertEvents(duty.Attester, "7 fired [1 2]")
}

// runEndedFenceAndStep starts a process in slot -3, steps its clock from slot 1 to slot 5, and assigns slot 7.
func runEndedFenceAndStep(h *host) {
	h.setTime(-3 * slotDuration)
	h.script.attesterSlot = 7
	h.runUntil(slotDuration)
	h.setTime(5 * slotDuration)
	h.clockID++
	h.wakeProcess()
	h.runUntil(8 * slotDuration)
}

func TestFenceOfASlowClockCoversTheDateHeaders(t *testing.T) {
	for _, dateDelay := range []time.Duration{0, slotDuration} {
		h := newHost(t)
		h.runUntil(slotDuration)
		h.assertAttestationCount(testValidator, 1)
		h.rebootHost()
		h.restoreBackup(nil)
		h.setTime(-2 * slotDuration)
		h.script.attesterSlot = 5
		if dateDelay > 0 {
			h.runUntil(h.now + dateDelay)
		}
		h.script.dateLead = 3 * slotDuration
		h.runUntil(6 * slotDuration)
		h.assertAttestationCount(testValidator, 1)
	}
}

func TestDateHeadersThatLeadOnlyLaterReactivateNoFence(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -2 * slotDuration })
	h.script.attesterSlot = 5
	h.rebootHost()
	h.runUntil(2 * slotDuration)
	h.script.dateLead = 3 * slotDuration
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "5 fired [1 2]")
}

func TestRestartAfterAPauseIsFencedWhileTheClockIsAmbiguous(t *testing.T) {
	const pause = 1250 * time.Millisecond
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runUntil(2 * slotDuration)
	h.killProcess()
	h.setTime(h.now + pause)
	h.script.holdoverLag = pause
	h.runUntil(h.now + time.Millisecond)
	h.script.holdoverLag = 0
	h.clockID++
	h.wakeProcess()
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "2 missed history_unknown [1 2]")
}

func TestDateHeadersTimestampAFenceAfterALongOutage(t *testing.T) {
	h := newHost(t)
	h.runUntil(slotDuration)
	h.rebootHost()
	h.restoreBackup(nil)
	h.setTime(-2 * slotDuration)
	h.script.attesterSlot, h.script.isClockUnconfirmed = 5, true
	h.runUntil(3 * slotDuration)
	h.script.dateLead, h.script.isClockUnconfirmed = 3*slotDuration, false
	h.wakeProcess()
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1 2]", "5 missed history_unknown [1 2]")
}

func TestRebootAdviceAllowsForTheDateHeaders(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 4
	h.runUntil(slotDuration)
	h.script.dateLead = slotDuration
	h.offerLock(4, 0)
	expected := h.spec.SlotStart(h.getSlot(slotsPerEpoch - 1)).Add(-maxDrift - time.Second)
	if actual := h.actor.GetStatus().Store.RebootSafeUntil; !actual.Equal(expected) {
		t.Errorf("RebootSafeUntil is %s, expected %s", actual, expected)
	}
}

func TestCorrectionMovesANewFenceBeforeItIsSelected(t *testing.T) {
	const step = 1250 * time.Millisecond
	h := newHost(t)
	h.runUntil(slotDuration)
	h.rebootHost()
	h.restoreBackup(nil)
	h.setTime(-step)
	h.runUntil(0)
	h.setTime(step)
	h.script.holdoverLag = step
	h.wakeProcess()
	if fences := h.actor.ListFences(); len(fences) == 0 || !fences[0].End.Equal(h.spec.EpochStart(h.epoch+1)) {
		t.Errorf("the fences are %+v, expected them to last until the epoch's end", fences)
	}
}

func TestDutyThatALeadWouldFenceWaitsForTheDateHeaders(t *testing.T) {
	for lead, expected := range map[time.Duration]string{
		0: "2 fired [1 2]", 3 * slotDuration: "2 missed history_unknown [1 2]",
	} {
		h := newHost(t, func(h *host) { h.now = -2 * slotDuration })
		h.script.attesterSlot = 2
		h.rebootHost()
		h.restoreBackup(nil)
		h.runUntil(slotDuration)
		// The fence is recent at the start of the wait, but not at its end.
		const wait = slotDuration + slotDuration*5/8
		h.script.datesPendingUntil = h.readClock().Elapsed.Add(wait)
		h.runUntil(h.now + wait - time.Millisecond)
		h.assertEvents(duty.Attester)
		h.script.dateLead = lead
		h.runUntil(4 * slotDuration)
		h.assertEvents(duty.Attester, expected)
	}
}

func TestOldFenceBlocksItsEpochOnTheLaterOfTwoClocksUntilThatIsRejected(t *testing.T) {
	const step = 700 * time.Millisecond
	for isUndone, expected := range map[bool]string{false: "6 missed history_unknown [1 2]", true: "6 fired [1 2]"} {
		h := newHost(t, func(h *host) { h.now = -maxDrift - step/2 })
		h.script.attesterSlot = 6
		h.rebootHost()
		h.restoreBackup(nil)
		h.runUntil(4 * slotDuration)
		h.clockError, h.script.holdoverLag = step, step
		if h.runUntil(5 * slotDuration); isUndone {
			h.clockError, h.script.holdoverLag = 0, 0
		}
		h.runUntil(8 * slotDuration)
		h.assertEvents(duty.Attester, expected)
	}
}

func TestDateLeadOfAnUnconfirmedClockMovesTheFenceAtItsNextUse(t *testing.T) {
	h := newHost(t)
	h.runUntil(slotDuration)
	h.rebootHost()
	h.restoreBackup(nil)
	h.setTime(-2 * slotDuration)
	h.script.attesterSlot = 5
	h.runUntil(-slotDuration)
	h.script.dateLead, h.script.isClockUnconfirmed = 3*slotDuration, true
	h.runUntil(4 * slotDuration)
	h.script.isClockUnconfirmed = false
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1 2]", "5 missed history_unknown [1 2]")
}

func TestQuickRestartLetsNoDateReactivateAFence(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -2 * slotDuration })
	h.script.attesterSlot = 5
	h.rebootHost()
	h.runUntil(2 * slotDuration)
	h.script.dateLead = 3 * slotDuration
	h.restartProcess()
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "5 fired [1 2]")
}

func TestRestartDuringTheVoteOnALeadMovesAnOldFenceOnlyIfThatWaitedForTheVote(t *testing.T) {
	for waitsForVote, expected := range map[bool]string{false: "5 fired [1 2]", true: "5 missed history_unknown [1 2]"} {
		h := newHost(t, func(h *host) { h.now = -2 * slotDuration })
		h.script.attesterSlot = 5
		h.rebootHost()
		if waitsForVote {
			h.script.datesPendingUntil = h.readClock().Elapsed.Add(5 * slotDuration)
		}
		h.runUntil(2 * slotDuration)
		h.killProcess()
		h.script.dateLead, h.script.datesPendingUntil = 3*slotDuration, h.readClock().Elapsed.Add(tick)
		h.runUntil(6 * slotDuration)
		h.assertEvents(duty.Attester, expected)
	}
}

func TestVoteOnALeadBlocksAnAddedValidatorAndDelaysNoOther(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -3 * slotDuration })
	h.script.attesterSlot = 1
	h.runUntil(-slotDuration)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.runUntil(slotDuration / 2)
	h.script.dateLead, h.script.datesPendingUntil = 2*slotDuration, h.readClock().Elapsed.Add(3*time.Second)
	h.runUntil(3 * slotDuration)
	h.assertEvents(duty.Attester, "1 fired [1 2]", "1 missed history_unknown [3]")
}

func TestWaitForTheFirstDateBlocksNoAddedValidator(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -3 * slotDuration })
	h.script.attesterSlot = 1
	h.runUntil(-slotDuration)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.runUntil(slotDuration)
	h.script.datesPendingUntil = h.readClock().Elapsed.Add(slotDuration * 5 / 8)
	h.runUntil(3 * slotDuration)
	h.assertEvents(duty.Attester, "1 fired [1 2 3]")
}

// killAndInheritLead kills the process. The next one has the lead from the clock record, while its own answers are
// pending.
func (h *host) killAndInheritLead(lead time.Duration) {
	h.killProcess()
	h.script.dateLead, h.script.datesPendingUntil = lead, h.readClock().Elapsed.Add(tick)
	h.startProcess(0)
}

func TestRestartDuringTheVoteOfAnAdditionReactivatesNoOtherFence(t *testing.T) {
	h := newHost(t, func(h *host) { h.now = -2 * slotDuration })
	h.script.attesterSlot = 5
	h.rebootHost()
	h.runUntil(2 * slotDuration)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.script.datesPendingUntil = h.readClock().Elapsed.Add(2 * tick)
	h.runUntil(h.now + tick)
	h.killAndInheritLead(3 * slotDuration)
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "5 fired [1 2]", "5 missed history_unknown [3]")
}

// newHostInDateVote attests in slot 0, loses the store, and restarts on a clock that shows slot -2. At the epoch's
// start on that clock, the fence waits for the vote on a lead for 3 s more, and the attestation has moved to slot 5.
func newHostInDateVote(t *testing.T) *host {
	h := newHost(t)
	h.runUntil(slotDuration)
	h.assertAttestationCount(testValidator, 1)
	h.rebootHost()
	h.restoreBackup(nil)
	h.setTime(-2 * slotDuration)
	h.script.attesterSlot = 5
	h.runUntil(0)
	h.script.datesPendingUntil = h.readClock().Elapsed.Add(3 * time.Second)
	h.wakeProcess()
	return h
}

func TestRebootDuringTheVoteOnALeadFindsNoLock(t *testing.T) {
	h := newHostInDateVote(t)
	h.script.isJustified = true
	h.runUntil(slotDuration)
	h.rebootHost()
	h.setTime(4 * slotDuration)
	h.script.datesPendingUntil = 0
	h.runUntil(6 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

func TestRestartBeforeThePostponementIsDurableMovesTheFence(t *testing.T) {
	h := newHostInDateVote(t)
	h.runUntil(slotDuration)
	h.isBlocked[CommitQueue], h.script.dateLead, h.script.datesPendingUntil = true, 3*slotDuration, 0
	h.wakeProcess()
	h.killAndInheritLead(3 * slotDuration)
	h.runUntil(6 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

func TestRestartAfterThePostponementIsDurableInheritsNoLead(t *testing.T) {
	h := newHostInDateVote(t)
	h.script.dateLead, h.script.datesPendingUntil = slotDuration, 0
	h.runUntil(tick)
	h.killAndInheritLead(slotDuration)
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1 2]", "5 fired [1 2]")
}
