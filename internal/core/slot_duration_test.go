package core_test

import (
	"strings"
	"testing"
)

// runLines runs lines of a script, for a test that also needs Go code.
func (h *host) runLines(lines ...string) {
	for _, line := range lines {
		if fields := strings.Fields(line); strings.HasPrefix(line, "expect") {
			h.checkExpectation(fields[0], fields[1:])
		} else {
			h.runCommand(fields[0], fields[1:])
		}
	}
}

func TestNothingIsPublishedFromAScheduledChangeOfTheSlotDuration(t *testing.T) {
	h := &host{}
	assertStopped := func() {
		t.Helper()
		h.runLines("expect-status ready=false chain: the spec changes the slot duration of 12s in epoch 11")
		for _, r := range h.published {
			if r.Header.Slot >= 352 {
				t.Fatalf("%s event %s was published, expected none from slot 352 on", r.Header.Kind, r.Header.ID)
			}
		}
	}
	h.runLines("nodes 1")
	h.nodes[0].spec.SlotDurationChangeEpoch = 11
	h.runLines("start", "import 351 0:a", "expect-status ready=true (.|\\n)*node0 voting .*in epoch 11", "import 354 0:a", "expect-fired proposer 340..351=a287")
	assertStopped()
	h.runLines("hold all", "start stored", "advance 356+0s")
	assertStopped()

	// The change has been postponed.
	h.nodes[0].spec.SlotDurationChangeEpoch = 0
	h.runLines("release", "import 357 0:a", "reset", "import 358 0:a", "expect-fired proposer 358=a319")
}
