package core_test

import (
	"strings"
	"testing"
)

func TestNothingIsPublishedFromAScheduledChangeOfTheSlotDuration(t *testing.T) {
	h := &host{}
	runLines := func(lines ...string) {
		for _, line := range lines {
			if fields := strings.Fields(line); strings.HasPrefix(line, "expect") {
				h.checkExpectation(fields[0], fields[1:])
			} else {
				h.runCommand(fields[0], fields[1:])
			}
		}
	}
	assertStopped := func() {
		t.Helper()
		runLines("expect-status ready=false chain: the spec changes the slot duration of 12s in epoch 11")
		for _, r := range h.published {
			if r.Header.Slot >= 352 {
				t.Fatalf("%s event %s was published, expected none from slot 352 on", r.Header.Kind, r.Header.ID)
			}
		}
	}
	runLines("nodes 1")
	h.nodes[0].spec.SlotDurationChangeEpoch = 11
	runLines("start", "import 351 0:a", "expect-status ready=true (.|\\n)*node0 voting .*in epoch 11", "import 354 0:a", "expect-fired proposer 340..351=a287")
	assertStopped()
	runLines("hold all", "start stored", "advance 356+0s")
	assertStopped()

	// The change has been postponed.
	h.nodes[0].spec.SlotDurationChangeEpoch = 0
	runLines("release", "import 357 0:a", "reset", "import 358 0:a", "expect-fired proposer 358=a319")
}
