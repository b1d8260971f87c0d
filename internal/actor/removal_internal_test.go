package actor

import (
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

// stopBeforeRemovalIsStored removes otherValidator in slot 1, and kills the process before it has saved that list.
func (h *host) stopBeforeRemovalIsStored() {
	h.script.attesterSlot = 3
	h.runUntil(slotDuration)
	h.isBlocked[StateQueue] = true
	h.reloadValidators(testValidator)
	h.killProcess()
}

func TestStopBeforeARemovalIsStoredFencesOnlyTheRemoved(t *testing.T) {
	h := newHost(t)
	h.stopBeforeRemovalIsStored()
	h.reloadValidators(testValidator, otherValidator)
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "3 fired [1]", "3 missed history_unknown [2]")
	for name := range h.fileSystem.TakeSnapshot(runtimeDirectory) {
		if strings.HasSuffix(name, ".removed") {
			t.Errorf("the runtime directory still has %s, although the list is stored", name)
		}
	}
}

func TestRemovalsOfSeveralProcessesAreAllFenced(t *testing.T) {
	h := newHost(t)
	h.stopBeforeRemovalIsStored()
	h.reloadValidators(otherValidator)
	h.isBlocked[StateQueue], h.isBlocked[CommitQueue] = true, true
	h.startProcess(0)
	h.killProcess()
	h.reloadValidators(testValidator, otherValidator)
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "3 missed history_unknown [1 2]")
}

func TestRemovalWithoutIntactNamesFencesAllValidators(t *testing.T) {
	for name, runFault := range map[string]func(*host){
		"full runtime directory": func(h *host) {
			h.failRemovalRecord()
			h.stopBeforeRemovalIsStored()
		},
		"torn file": func(h *host) {
			h.stopBeforeRemovalIsStored()
			files := h.fileSystem.TakeSnapshot(runtimeDirectory)
			for name, content := range files {
				if strings.HasSuffix(name, ".removed") {
					files[name] = content[:len(content)-1]
				}
			}
			h.fileSystem.RestoreSnapshot(runtimeDirectory, files)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			runFault(h)
			h.reloadValidators(testValidator, otherValidator)
			h.runUntil(4 * slotDuration)
			h.assertEvents(duty.Attester, "3 missed history_unknown [1 2]")
		})
	}
}

// The next refresh creates the marker again, which alone would let the start trust the stored list.
func TestRemovalSurvivesADeletionOfTheRuntimeDirectory(t *testing.T) {
	for isFull, expected := range map[bool][]string{
		false: {"3 fired [1]", "3 missed history_unknown [2]"}, true: {"3 missed history_unknown [1 2]"},
	} {
		h := newHost(t)
		h.script.attesterSlot = 3
		h.runUntil(slotDuration)
		h.isBlocked[StateQueue] = true
		h.reloadValidators(testValidator)
		h.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
		if isFull {
			h.failRemovalRecord()
		}
		h.runUntil(2 * slotDuration)
		h.killProcess()
		h.reloadValidators(testValidator, otherValidator)
		h.runUntil(4 * slotDuration)
		h.assertEvents(duty.Attester, expected...)
	}
}

func (h *host) failRemovalRecord() {
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.HasSuffix(path, ".removed") {
			return syscall.ENOSPC
		}
		return nil
	})
}
