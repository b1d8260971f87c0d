package actor

import "testing"

// reorgDuringStateWrite returns a host whose root has changed while the write of a list is blocked.
func reorgDuringStateWrite(t *testing.T) *host {
	h := newHost(t)
	h.script.attesterSlot = 5
	h.runUntil(slotDuration)
	h.isBlocked[StateQueue] = true
	h.reloadValidators(otherValidator)
	if h.actor.HasUnsavedOrphan() {
		t.Fatal("HasUnsavedOrphan is true before the reorg, expected false")
	}
	h.script.attesterSlot = 6
	h.wakeProcess()
	if !h.actor.HasUnsavedOrphan() {
		t.Fatal("HasUnsavedOrphan is false after the reorg, expected true")
	}
	h.isBlocked[StateQueue] = false
	return h
}

func TestStopRecordsAReorgThatFollowsTheStateWriteInFlight(t *testing.T) {
	h := reorgDuringStateWrite(t)
	h.stopProcess()
	sets := h.loadStart().Sets
	if len(sets) != 2 || !sets[0].IsOrphaned || !sets[1].IsOrphaned {
		t.Errorf("the store has the sets %+v, expected two with IsOrphaned", sets)
	}
}

func TestNextStateWriteClearsHasUnsavedOrphan(t *testing.T) {
	h := reorgDuringStateWrite(t)
	h.runTasks()
	if h.actor.HasUnsavedOrphan() {
		t.Error("HasUnsavedOrphan is true after the next write, expected false")
	}
}
