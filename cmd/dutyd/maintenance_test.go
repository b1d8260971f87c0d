package main

import (
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/internal/maintenance"
	"bifrost.internal/dutyd/test/harness"
)

func TestMaintenanceCountsTheOtherOperators(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	var nodes []*node
	var urls []string
	var signer *harness.Process
	for range 2 {
		n := newNode(t, beaconURL)
		n.runCommand("init")
		_, url := n.startDaemon("")
		harness.WaitForOK(t, url+"/readyz")
		nodes, urls, signer = append(nodes, n), append(urls, url), n.startSigner("")
	}
	// The list has every validator of the chain, so each slot has a proposal.
	command := "maintenance --duration 1s --restart-only --threshold 1 --operators " + strings.Join(urls, ",")
	harness.AssertContains(t, nodes[0].runFailingCommand(command), "Cheapest stop", "so it needs --max-proposals")
	waiting := harness.StartProcess(t, nodes[1].newCommand(command+" --wait"))
	waiting.WaitForOutput("so it needs --max-proposals")

	command += " --max-proposals 100"
	harness.AssertContains(t, nodes[0].runFailingCommand(command), "2 clusters would have no known quorum",
		"("+urls[1]+" is about to stop)")
	waiting.Kill()
	harness.WaitUntil(t, "a safe plan", func() bool { return nodes[0].newCommand(command).Run() == nil })
	plan := decodeJSON[maintenance.Plan](t, nodes[0].runCommand(command+" --wait --json"))
	if !plan.IsSafe || plan.WaitSeconds != 0 || plan.QuorumCheck != maintenance.CheckedOperators {
		t.Errorf("the plan is %+v, expected a stop now after a check of the operators", plan)
	}

	signer.Stop(syscall.SIGTERM)
	harness.AssertContains(t, nodes[0].runFailingCommand(command+" --wait --max-wait 3s"), urls[1]+" has no signer",
		"--max-wait 3s")
}

func TestMaintenanceNamesAnInvalidFlag(t *testing.T) {
	t.Parallel()
	url := serveTokenEcho(t)
	n := newNode(t, url)
	for flags, expected := range map[string]string{
		"":                                  "--duration is 0s",
		"--duration 90":                     "--duration",
		"--duration 25h":                    "at most 24h",
		"--duration 1s --max-proposals -1":  "--max-proposals",
		"--duration 1s --gateway localhost": "--gateway",
		"--duration 1s --auth-token-files a,b --operators " + url: "2 files for 1 URLs",
	} {
		harness.AssertContains(t, n.runFailingCommand("maintenance --url "+url+" "+flags), expected)
	}
}
