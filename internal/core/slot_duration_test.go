package core_test

import (
	"strings"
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
