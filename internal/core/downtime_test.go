package core_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
)

// set-time passes time without the counter, as the pause of a virtual machine does. Epoch 11 has the slots 352 to 383.
func TestDowntimeIncludesAPauseOfTheCounter(t *testing.T) {
	// The start in slot 392 follows an init that is over an epoch old.
	for startSlot, expectedEndSlot := range map[string]duty.Slot{"345": 346, "360": 361, "392": 416} {
		h := runCommands("init 1", "import 341 0:a", "set-time "+startSlot+"+2s", "set 0 head=a"+startSlot, "start stored",
			"advance 1s")
		fences, expected := h.machine.GetFiringStatus().Fences, h.spec.SlotStart(expectedEndSlot)
		if len(fences) != 1 || !fences[0].End.Equal(expected) {
			t.Errorf("the fences of a start in slot %s are %v, expected one that ends at %s", startSlot, fences, expected)
		}
	}
}
