package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestPollFollowsASwappedDirectoryAndKeepsItsListAcrossARestart(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	directory := filepath.Join(n.directory, "lists")
	require.NoError(t, os.Mkdir(directory, 0o700))
	harness.SwapVolume(t, directory, map[string]string{"alpha.csv": "0,alpha\n1,alpha\n"})
	const flags = "--validators lists --validators-poll-interval 100ms"
	process, url := n.startDaemon(flags)
	waitForState := func(metric string, expectedClusters ...string) {
		t.Helper()
		harness.WaitUntil(t, metric+" with "+strings.Join(expectedClusters, ", "), func() bool {
			_, metrics := harness.FetchURL(url + "/metrics")
			_, list := harness.FetchURL(url + "/v1/validators")
			// A HELP line can start with the same words.
			isExpected := strings.Contains(metrics, "\n"+metric+"\n") &&
				strings.Count(list, `"cluster"`) == len(expectedClusters)
			for _, cluster := range expectedClusters {
				isExpected = isExpected && strings.Contains(list, cluster)
			}
			return isExpected
		})
	}
	waitForState("dutyd_validator_poll_failed 0", "alpha", "alpha")
	harness.SwapVolume(t, directory, map[string]string{"beta.csv": "1,beta\n", "gamma.csv": "2,gamma\n3,gamma\n"})
	waitForState("dutyd_validator_poll_failed 0", "beta", "gamma", "gamma")
	process.WaitForOutput(`validators polled" total=3 added=2 removed=1`)
	harness.SwapVolume(t, directory, nil)
	waitForState("dutyd_validator_poll_failed 1", "beta", "gamma", "gamma")

	harness.AssertContains(t, n.runCommand("status"), "poll_failed: the polled list is not fully applied")

	process.Stop(syscall.SIGTERM)
	harness.SwapVolume(t, directory, map[string]string{"beta.csv": "0x12"})
	process, url = n.startDaemon(flags)
	waitForState("dutyd_validator_poll_failed 1", "beta", "gamma", "gamma")

	// The validators move while the node is down, and the host reboots. The stop can precede the commit of this list, so
	// the previous one must not be empty either: a node without stored validators exits for an invalid list.
	harness.SwapVolume(t, directory, map[string]string{"beta.csv": "1,beta\n"})
	waitForState("dutyd_validator_poll_failed 0", "beta")
	process.Stop(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "runtime")))
	harness.SwapVolume(t, directory, map[string]string{"beta.csv": "0x12"})
	process, url = n.startDaemon(flags)
	process.WaitForOutput("beta.csv:1")
	harness.WaitUntil(t, "list_unavailable in /readyz", func() bool {
		_, body := harness.FetchURL(url + "/readyz")
		return strings.Contains(body, "list_unavailable")
	})
	harness.SwapVolume(t, directory, nil)
	waitForState("dutyd_validator_poll_failed 0")

	harness.SwapVolume(t, directory, map[string]string{"beta.csv": "1,beta\n"})
	waitForState("dutyd_validator_poll_failed 0", "beta")
	harness.SwapVolume(t, directory, nil)
	waitForState("dutyd_validator_poll_failed 1", "beta")
	n.runCommand("reload")
	waitForState("dutyd_validator_poll_failed 0")
}
