package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

func enableCommitLead(h *host) { h.commitLead = 3 * tick }

// assertFiredAt checks the true time of the first fired event of a type.
func (h *host) assertFiredAt(dutyType duty.Type, expected time.Duration) {
	h.t.Helper()
	for _, p := range h.published {
		if p.Header.Type == dutyType && p.Header.Status == duty.Fired {
			if p.at != expected {
				h.t.Fatalf("the %s duty fired at %s, expected %s", dutyType, p.at, expected)
			}
			return
		}
	}
	h.t.Fatalf("no %s duty fired; the events are %q", dutyType, h.listEvents(dutyType))
}

func TestDueDutyWaitsForAPendingRoot(t *testing.T) {
	for _, configure := range []func(*host){func(*host) {}, enableCommitLead} {
		for pendingAt, expected := range map[time.Duration]time.Duration{
			-tick:                  2 * tick,
			200 * time.Millisecond: 1200 * time.Millisecond,
			900 * time.Millisecond: 1400 * time.Millisecond, // 100 ms before the deadline.
		} {
			h := newHost(t, configure)
			h.runUntil(pendingAt)
			h.script.waitingSince = h.readClock().Elapsed
			h.runUntil(slotDuration)
			h.assertFiredAt(duty.Attester, expected)
		}
	}
}

func TestProposerOfTheGenesisSlotDoesNotFire(t *testing.T) {
	h := newHost(t, enableProposals, func(h *host) { h.epoch = 0 })
	h.runUntil(2 * slotDuration)
	h.assertEvents(duty.Proposer, "1 fired [1]")
}

func TestCommitLeadTakesTheSyncOffTheFiringPath(t *testing.T) {
	h := newHost(t, enableProposals, enableCommitLead)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration - tick)
	h.isBlocked[CommitQueue], h.published = true, nil
	h.runUntil(slotDuration + 3*tick)
	h.assertFiredAt(duty.Proposer, slotDuration+tick)
	h.assertFiredAt(duty.Attester, slotDuration+2*tick)
	if len(h.published) != 3 || h.published[0].Header.Kind != duty.SlotEvent ||
		h.published[0].Header.Slot != h.getSlot(1) {
		t.Errorf("the events are %v, expected that of slot %d and then its two firings", h.published, h.getSlot(1))
	}
	h.isBlocked[CommitQueue] = false
	h.runUntil(2 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 2, "1 fired [1 2]")
}

func TestRecordThatIsOvertakenWithinTheLeadNeverFires(t *testing.T) {
	for name, test := range map[string]struct {
		preempt  func(*host)
		expected []string
	}{
		"reorg": {
			func(h *host) { h.script.attesterSlot = 2 }, []string{"1 missed reorg voided [1 2]", "2 missed reorg [1 2]"},
		},
		"removal": {
			func(h *host) {
				h.reloadValidators(otherValidator)
			}, []string{"1 fired [2]", "1 missed unknown_validator voided [1]"},
		},
		"removal and return": {func(h *host) {
			h.reloadValidators(otherValidator)
			h.reloadValidators(testValidator, otherValidator)
		}, []string{"1 fired [2]", "1 missed history_unknown voided [1]"}},
		"crash": {(*host).killProcess, []string{"1 unconfirmed history_unknown [1 2]"}},
		"stop":  {(*host).stopProcess, []string{"1 missed cancelled voided [1 2]"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, enableCommitLead)
			h.script.attesterSlot = 1
			h.runUntil(slotDuration - tick/2)
			test.preempt(h)
			h.runUntil(3 * slotDuration)
			h.assertEvents(duty.Attester, test.expected...)
		})
	}
}

func TestRecordThatWasSavedAheadIsNotDeliveredAgainAfterACrash(t *testing.T) {
	h := newHost(t, enableCommitLead)
	h.killsAtFiring = true
	h.runUntil(2 * tick)
	h.runUntil(slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1 2]", "0 unconfirmed history_unknown [1 2]")
	first, last := h.published[len(h.published)-3].Header, h.published[len(h.published)-1].Header
	if first.Status != duty.Fired || last.ID != first.ID {
		t.Errorf("the %s event has ID %s and the last one %s, expected a firing and the same ID",
			first.Status, first.ID, last.ID)
	}
}

func TestRecordThatWasSavedAheadFollowsAMissThatIsDueEarlier(t *testing.T) {
	h := newHost(t, enableProposals, enableCommitLead)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration - tick/2)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.script.proposer, h.published = 3, nil // Its proposal is fenced, and is reported before the attestations are due.
	h.runUntil(2 * slotDuration)
	h.assertEvents(duty.Proposer, "1 fired [1]", "1 missed history_unknown [3]")
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 2, "1 fired [1 2]", "1 missed history_unknown [3]")
}
