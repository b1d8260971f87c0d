package core_test

import (
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
)

// Only a fetch at the boundary precedes this outage, and all processes would then fetch at once.
func TestOutageFromAnEpochsFirstSlotDoesNotCostTheNextEpoch(t *testing.T) {
	knownbug.ExpectFailure(t, "outage-before-prefetch", `actual \[.* 383=a319,unverified\]`)
	(&host{}).runLines("init 1", "import 351 0:a", "advance 352+2s", "reset", "reject 0 all", "advance 384+2s",
		"expect-fired proposer 353..383=a319 384=a351")
}
