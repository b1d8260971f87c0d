package actor

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

func TestUnwritableMarkerStoresEachMissOnce(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(slotDuration - tick/2)
	countFrames := func() (frameCount int) {
		for name, content := range h.takeBackup() {
			if strings.HasSuffix(name, ".log") {
				frameCount += bytes.Count(content, []byte(frame.Magic))
			}
		}
		return frameCount
	}
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.HasPrefix(path, runtimeDirectory) {
			return syscall.ENOSPC
		}
		return nil
	})
	h.runUntil(3*slotDuration - tick/2)
	before := countFrames()
	h.runUntil(6*slotDuration - tick/2)
	if added := countFrames() - before; added != 3 {
		t.Errorf("three slots with one miss each added %d frames, expected 3", added)
	}
	h.fileSystem.SetHook(nil)
	h.runUntil(7 * slotDuration)
	const missed = " missed store_error voided [1]"
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 7, "0 fired [1]", "1"+missed, "2"+missed, "3"+missed,
		"4"+missed, "5"+missed, "6 fired [1]")
}
