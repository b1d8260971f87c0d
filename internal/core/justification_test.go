package core_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/internal/exchange"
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
	assertJustified(t, true,
		append(commands, "answer finality head=b384 justified-lag=1", "set 0 justified-lag=1", "release",
			"import 385 0:a")...)
}

// The answer of branch b overtakes the events of a reorg to it.
func TestCheckpointThatAnEventNamedOnAnotherBranchPermitsNoLock(t *testing.T) {
	assertJustified(t, false, "init 2", "import 351 0,1:b", "import 352 0,1:b", "reorg 0,1 a353", "head 0,1 a353",
		"import 383 0,1:a",
		"hold finality", "import 384 0,1:a", "answer finality head=b384")
}

// A beacon node loads a state for each answer, so further requests would delay those for duties.
func TestCheckpointThatNoEventHasNamedCostsNoFurtherRequest(t *testing.T) {
	h := runCommands("init 1 stream=refuse", "advance 352+2s", "set 0 head=a352", "advance 383+2s", "set 0 head=a383",
		"advance 384+2s", "reset",
		"set 0 head=a384", "advance 386+0s")
	requests := slices.DeleteFunc(h.requests, func(request exchange.Request) bool {
		return request.Kind != exchange.FetchFinality
	})
	if isJustified := h.machine.GetFiringStatus().IsJustified; !isJustified || len(requests) != 1 {
		t.Errorf("IsJustified is %t after %d requests, expected true after 1", isJustified, len(requests))
	}
}

func TestJustificationOfAnotherBranchPermitsNoLockWithoutEvents(t *testing.T) {
	assertJustified(t, false, "init 1", "import 351 0:a", "set 0 justified-lag=2", "hold finality", "import 352 0:a",
		"answer finality head=b352 justified-lag=1", "release")
}
