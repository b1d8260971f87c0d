package core_test

import (
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
)

func assertJustified(t *testing.T, expected bool, commands ...string) {
	t.Helper()
	if status := runCommands(commands...).machine.GetFiringStatus(); status.IsJustified != expected {
		t.Errorf("IsJustified of epoch %d is %t, expected %t", status.Epoch, status.IsJustified, expected)
	}
}

// A balancer takes the root from a backend on branch a, and can take the checkpoints from one on branch b.
func TestJustificationOfAnotherBranchPermitsNoLock(t *testing.T) {
	commands := []string{"init 1", "import 383 0:a", "set 0 justified-lag=2", "hold finality", "import 384 0:a"}
	assertJustified(t, false, append(commands, "answer finality head=b384 justified-lag=1", "release")...)
	assertJustified(t, true, append(commands, "set 0 justified-lag=1", "answer finality head=b384", "release")...)
}

func TestCheckpointThatNoEventHasNamedPermitsALockAfterABranchCheck(t *testing.T) {
	assertJustified(t, true, "init 1", "import 351 0:a", "advance 352+2s", "set 0 head=a352", "advance 353+2s", "head 0 a353", "import 384 0:a")
}

func TestJustificationOfAnotherBranchPermitsNoLockAfterAStart(t *testing.T) {
	knownbug.ExpectFailure(t, "justification-of-another-backend", "is true, expected false")
	assertJustified(t, false, "init 1", "import 351 0:a", "set 0 justified-lag=2", "hold finality", "import 352 0:a", "answer finality head=b352 justified-lag=1", "release")
}
