package core_test

import (
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// runCommands returns a host that has run the inputs of a script.
func runCommands(lines ...string) *host {
	h := &host{}
	for _, line := range lines {
		fields := strings.Fields(line)
		h.runCommand(fields[0], fields[1:])
	}
	return h
}

func TestValidatorThatIsAddedJustBeforeTheDeadlineHasAMiss(t *testing.T) {
	h := runCommands("init 1", "validators 1,2,3,4,5,9:main", "advance 341+11s", "reset", "hold validators",
		"validators 1,2,3,4,5,6,9:main", "advance 342+0s")
	if !slices.ContainsFunc(h.published, func(r record.Record) bool {
		return r.Header.Slot == 341 && r.Header.Status == duty.Missed
	}) {
		t.Error("slot 341 has no missed event")
	}
}
