package actor

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
)

// runUntilSavedProposal returns a host whose proposal of slot 1 is synced, and whose process has not learned that.
func runUntilSavedProposal(t *testing.T) (h *host, finishCommit func()) {
	h = newHost(t, enableProposals)
	h.script.attesterSlot = 7
	h.runUntil(slotDuration)
	h.interceptCommit = func(task Task) bool {
		result := task.Run()
		finishCommit, h.interceptCommit = func() { h.stepActor(result) }, nil
		return true
	}
	h.runUntil(slotDuration + 2*tick)
	return h, finishCommit
}

func TestRecordWithoutADeliveryDoesNotReadAsFired(t *testing.T) {
	for name, interrupt := range map[string]func(*host){
		"kill": (*host).killProcess,
		"backup before the abort": func(h *host) {
			h.runUntil(2 * slotDuration)
			h.restoreBackup(h.takeBackup())
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "fired-record-without-a-delivery", `are \["0 fired \[1\]" "1 fired`)
			h, _ := runUntilSavedProposal(t)
			interrupt(h)
			h.advanceTo(3 * slotDuration)
			h.runUntil(5 * slotDuration)
			h.assertStored(h.actor.store.ReadSlot, duty.Proposer, 2, "0 fired [1]", "1 missed deadline voided [1]")
		})
	}
}

func TestSavedRecordIsDeliveredAsFired(t *testing.T) {
	for name, run := range map[string]func(*testing.T) *host{
		"the sync returns after the deadline": func(t *testing.T) *host {
			h, finishCommit := runUntilSavedProposal(t)
			h.runUntil(2 * slotDuration)
			finishCommit()
			return h
		},
		"a kill during the commit lead": func(t *testing.T) *host {
			h := newHost(t, enableProposals, enableCommitLead)
			h.runUntil(slotDuration)
			h.killProcess()
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "saved-record-does-not-fire", `"1 (missed deadline voided|unconfirmed)`)
			h := run(t)
			h.runUntil(3 * slotDuration)
			if events := h.listEvents(duty.Proposer); !slices.Contains(events, "1 fired [1]") {
				t.Errorf("the proposer events are %q, expected a firing in slot 1", events)
			}
		})
	}
}

func TestLongDiskFaultKeepsEachMiss(t *testing.T) {
	knownbug.ExpectFailure(t, "long-disk-fault-drops-misses", `has the reason "no_record"`)
	h := newHost(t, enableProposals, func(h *host) { h.spec.SlotsPerEpoch = 4300 })
	h.runUntil(2 * slotDuration)
	h.fillDataDisk()
	h.runUntil(4 * slotDuration)
	h.isBlocked[CommitQueue] = true
	h.now = 4200 * slotDuration
	h.wakeProcess()
	h.fileSystem.SetHook(nil)
	h.isBlocked[CommitQueue] = false
	h.runUntil(4210 * slotDuration)
	h.assertSlotReason(h.getSlot(4150), duty.ReasonDeadline)
}

func TestReplacedDataDirectoryKeepsItsRecords(t *testing.T) {
	knownbug.ExpectFailure(t, "replaced-directory-loses-records", `are \[\], expected \["0 fired`)
	h := newHost(t, enableProposals)
	h.runUntil(slotDuration)
	h.fileSystem.RestoreSnapshot(dataDirectory, nil)
	h.runUntil(4 * slotDuration)
	h.assertStored(h.actor.store.ReadSlot, duty.Proposer, 1, "0 fired [1]")
}
