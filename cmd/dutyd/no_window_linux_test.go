package main

import (
	"strings"
	"testing"
)

func TestServiceIsNotRestartedWithSettingsThatLeaveNoWindow(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--max-drift=7s", "--duty-offsets=attester=12s"} {
		n := newNodeWithUpstream(t)
		n.runCommand("init")
		n.listenAsServiceManager()
		command := n.newCommand("run " + flag)
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != 78 || !strings.Contains(string(output), "have no window") {
			t.Errorf("%s: %v, expected exit status 78 for duties without a window\n%s", flag, err, output)
		}
	}
}
