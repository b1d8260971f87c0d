package actor

import (
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// corruptFiles kills the process, and flips one bit in each file with extension.
func (h *host) corruptFiles(extension string) {
	backup := h.takeBackup()
	for name, content := range backup {
		if filepath.Ext(name) == extension {
			content[len(content)/2] ^= 1
		}
	}
	h.restoreBackup(backup)
}

func TestLockedSetIsCopiedWithoutAChangeOfTheState(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 3
	h.runUntil(slotDuration)
	h.offerLock(3, 0)
	h.corruptFiles(".set")
	h.reloadValidators(testValidator)
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "3 fired [1]")
}

func TestCorruptFileOfTheLockedSetIsRewrittenFromTheOther(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 3
	h.runUntil(slotDuration)
	h.offerLock(3, 0)
	h.reloadValidators(testValidator)
	for _, extension := range []string{".set", ".copy", ".set"} {
		h.corruptFiles(extension)
		h.runUntil(h.now + tick)
		if h.actor.machine.GetFiringStatus().IsLockUnusable {
			t.Fatalf("the lock is unusable after a corruption of the %s file", extension)
		}
	}
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "3 fired [1]")
}

func TestDeletedListIsSavedAgain(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 5
	h.runUntil(slotDuration)
	for name := range h.takeBackup() {
		if filepath.Ext(name) == ".list" {
			require.NoError(t, h.fileSystem.RemoveFile(filepath.Join(dataDirectory, name)))
		}
	}
	h.runUntil(3 * slotDuration)
	h.restartProcess()
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "5 fired [1 2]")
}
