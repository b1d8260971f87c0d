package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

// newHostWithManyAttesters returns a host in slot 1, whose attestations of slot 3 fill the queue of outcomes.
func newHostWithManyAttesters(t *testing.T) *host {
	h := newHost(t, enableProposals, func(h *host) {
		h.validators = make([]duty.Validator, 1<<18)
		for index := range h.validators {
			h.validators[index].Index = duty.ValidatorIndex(index + 1)
		}
	})
	h.script.attesterSlot = 3
	h.runUntil(slotDuration + tick)
	return h
}

func TestMissesOfAPauseKeepTheirValidatorsOnAWorkingDisk(t *testing.T) {
	h := newHostWithManyAttesters(t)
	h.now, h.isBlocked[CommitQueue] = 6*slotDuration, true
	h.wakeProcess()
	h.isBlocked[CommitQueue] = false
	h.runUntil(7 * slotDuration)
	const missed = " missed deadline [1]"
	h.assertStored(h.actor.store.ReadSlot, duty.Proposer, 6, "0 fired [1]", "1 fired [1]", "2"+missed, "3"+missed,
		"4"+missed, "5"+missed)
}

func TestMissThatAFailingDiskStoresWithoutValidatorsHasAnotherID(t *testing.T) {
	h := newHostWithManyAttesters(t)
	h.fillDataDisk()
	h.runUntil(2*slotDuration + tick)
	h.now = 6 * slotDuration
	h.wakeProcess()
	h.fileSystem.SetHook(nil)
	h.runUntil(7 * slotDuration)
	records, err := h.actor.store.ReadSlot(h.getSlot(5))
	require.NoError(t, err)
	stored := record.SelectType(records, duty.Proposer)[0]
	for _, p := range h.published {
		if p.Header.ID == stored.Header.ID || stored.Rows != nil {
			t.Fatalf("%q is stored under the ID of %q, expected no validators and its own ID", h.describeRecord(stored),
				h.describeRecord(p.Record))
		}
	}
}

func TestMissOfAGapKeepsItsTimesUnderOtherSettings(t *testing.T) {
	h := newStoppedHost(t)
	h.advanceTo(3 * slotDuration)
	var dueTimes []time.Time
	for _, offset := range []time.Duration{tick / 2, 0} {
		h.spec.Offsets[duty.Proposer] = offset
		h.runUntil(h.now + 2*slotDuration)
		records, _ := h.actor.archive.ReadSlot(h.getSlot(1))
		dueTimes = append(dueTimes, record.SelectType(records, duty.Proposer)[0].Header.DueAt)
		h.stopProcess()
	}
	if !dueTimes[0].Equal(dueTimes[1]) {
		t.Errorf("one miss has the due times %v", dueTimes)
	}
}

func TestCursorInsideASlotOfAWipedStoreGetsItsUnknownMisses(t *testing.T) {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration + 3*tick/2)
	proposalID := h.lastID
	h.restoreBackup(nil)
	h.advanceTo(3 * slotDuration)
	h.runUntil(5 * slotDuration)
	cursor, err := h.actor.GetLog().Subscribe(duty.SubscribeOptions{
		Cursor: proposalID, Types: []duty.Type{duty.Attester},
	})
	require.NoError(t, err)
	defer cursor.Close()
	event, _, err := cursor.Poll()
	if err != nil || event.Slot != proposalID.Slot || event.Reason != duty.ReasonNoRecord {
		t.Errorf("after %s the stream has event %s with reason %q and error %v, expected no_record in that slot", proposalID,
			event.ID, event.Reason, err)
	}
}
