package actor

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
)

// passFencedProposalWithinTheLead saves the attestations of slot 1 ahead, and then lets a fenced proposal of that slot
// fall due.
func (h *host) passFencedProposalWithinTheLead() {
	h.script.attesterSlot = 1
	h.runUntil(slotDuration - tick/2)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.script.proposer = 3
	h.runUntil(slotDuration + tick)
	h.assertEvents(duty.Proposer)
}

// findAttestation returns the last published event of testValidator's attestation.
func (h *host) findAttestation() duty.Event {
	h.t.Helper()
	for _, p := range slices.Backward(h.published) {
		if p.Header.Type == duty.Attester && p.Rows != nil && slices.Contains(p.Rows.Validators, testValidator) {
			return p.Header
		}
	}
	h.t.Fatalf("the attester events %q lack validator %d", h.listEvents(duty.Attester), testValidator)
	return duty.Event{}
}

func TestFiringThatWasSavedAheadKeepsItsIDWithoutItsOutcome(t *testing.T) {
	h := newHost(t, enableCommitLead)
	h.passFencedProposalWithinTheLead()
	h.killsAtFiring = true
	h.runUntil(slotDuration + 2*tick)
	fired := h.findAttestation()
	h.runUntil(2 * slotDuration)
	recovered := h.findAttestation()
	if fired.Status != duty.Fired || recovered.Status != duty.Unconfirmed || recovered.ID != fired.ID {
		t.Errorf("the events are %s %s and %s %s, expected fired and unconfirmed under one ID",
			fired.Status, fired.ID, recovered.Status, recovered.ID)
	}
}

func TestRecoveredRecordThatWasSavedAheadIsStoredWithItsReason(t *testing.T) {
	h := newHost(t, enableCommitLead)
	h.killsAtFiring = true
	h.runUntil(2 * tick)
	h.runUntil(slotDuration)
	const unconfirmed = "0 unconfirmed history_unknown [1 2]"
	h.assertEvents(duty.Attester, "0 fired [1 2]", unconfirmed)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 1, unconfirmed)
}

func TestRecoveredFiringIsMarkedAsRepublished(t *testing.T) {
	for _, killsAtFiring := range []bool{false, true} {
		h := newHost(t)
		h.killsAtFiring = killsAtFiring
		h.runUntil(2 * tick)
		h.killProcess()
		h.runUntil(slotDuration - tick)
		if last := h.published[len(h.published)-1]; last.Header.Status != duty.Fired || !last.IsRepublished {
			t.Errorf("the last event is %s with IsRepublished %t, expected fired and true",
				last.Header.Status, last.IsRepublished)
		}
	}
}

func TestRecordThatACrashCostsFollowsTheSubscribersCursor(t *testing.T) {
	h := newHost(t, enableCommitLead)
	h.passFencedProposalWithinTheLead()
	cursor := h.lastID
	h.killProcess()
	h.runUntil(2 * slotDuration)
	if recovered := h.findAttestation(); recovered.Status != duty.Unconfirmed || recovered.ID.Compare(cursor) <= 0 {
		t.Errorf("the event is %s %s, expected unconfirmed after cursor %s", recovered.Status, recovered.ID, cursor)
	}
}

func TestBackwardStepDuringTheSyncFiresNothingEarly(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.isBlocked[CommitQueue] = true
	h.runUntil(2 * tick)
	h.setClockError(-1)
	h.isBlocked[CommitQueue] = false
	h.runUntil(slotDuration + tick)
	if event := h.findAttestation(); event.Status != duty.Fired || event.FiredAt.Before(event.DueAt) {
		t.Errorf("the event is %s at %s, expected fired from %s on", event.Status, event.FiredAt, event.DueAt)
	}
}

func TestRecordWaitsWhileNoRootIsInUse(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.isBlocked[CommitQueue] = true
	h.runUntil(2 * tick)
	h.isBlocked[CommitQueue], h.script.hasNoRoot = false, true
	h.runUntil(2*tick + tick/2)
	h.script.hasNoRoot = false
	h.wakeProcess()
	h.assertEvents(duty.Attester, "0 fired [1 2]")
}

func TestRecordThatWaitsForAVoteDelaysNoLaterOneAndKeepsItsID(t *testing.T) {
	h := newHost(t, enableProposals, enableCommitLead)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration)
	h.script.hasProposerConflict, h.published, h.isBlocked[BackgroundQueue] = true, nil, true
	h.runUntil(slotDuration + 2*tick)
	h.assertFiredAt(duty.Attester, slotDuration+2*tick)
	h.script.hasProposerConflict, h.isBlocked[CommitQueue] = false, true
	h.wakeProcess()
	h.assertEvents(duty.Proposer, "1 fired [1]")
	firedID := h.lastID
	h.killProcess()
	h.startProcess(0)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 2, "0 fired [1]", "1 unconfirmed history_unknown [1]")
	if h.lastID != firedID {
		t.Errorf("the last recovered event has ID %s, expected the proposal's %s", h.lastID, firedID)
	}
}
