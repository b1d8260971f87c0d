package core_test

import "testing"

// A balancer takes the root from a backend whose branch is not justified, and the checkpoints from one on another branch.
func TestJustificationOfAnotherBranchPermitsNoLock(t *testing.T) {
	for name, test := range map[string]struct {
		lastCommands []string
		isJustified  bool
	}{
		"other branch":                {[]string{"answer finality head=b352 justified-lag=1", "release"}, false},
		"two justified branches":      {[]string{"set 0 justified-lag=1", "answer finality head=b352", "release"}, false},
		"checkpoint without an event": {[]string{"set 0 justified-lag=1", "release"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := runCommands(append([]string{"init 1", "import 351 0:a", "set 0 justified-lag=2", "hold finality", "import 352 0:a"}, test.lastCommands...)...)
			if status := h.machine.GetFiringStatus(); status.IsJustified != test.isJustified {
				t.Errorf("IsJustified of epoch %d is %t, expected %t", status.Epoch, status.IsJustified, test.isJustified)
			}
		})
	}
}
