package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/handover"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// Package handover checks the duties, in virtual time.
func TestHandoverMovesAClusterAndAFileBetweenProcesses(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	from, to := newNode(t, beaconURL), newNode(t, beaconURL)
	to.writeFile("validators.txt", "# none yet\n")
	var urls []string
	for _, n := range []*node{from, to} {
		n.writeFile("admin.token", "admin-secret")
		n.writeFile("read.token", "read-secret")
		n.writeFile("access.yaml", "- {token-file: admin.token, role: admin}\n- {token-file: read.token, role: read}\n")
		n.runCommand("init")
		_, url := n.startDaemon("--access-file access.yaml")
		urls = append(urls, url)
	}
	harness.WaitForOK(t, urls[0]+"/readyz")
	harness.WaitForOK(t, urls[1]+"/readyz")
	withoutTokens := "handover --from " + urls[0] + " --to " + urls[1]
	command := withoutTokens + " --from-token-file admin.token --to-token-file admin.token"
	for arguments, expected := range map[string]string{
		command:                            "needs --from, --to, and --cluster or --selection",
		withoutTokens + " --cluster alpha": "need admin tokens",
		command + " --cluster alpha --from-token-file read.token": "HTTP 403",
		command + " --cluster alpha --to " + urls[0]:              "the same node",
		command + " --cluster alpha":                              "still names 2 of the validators, such as 0",
		command + " --selection missing.txt":                      "--selection: ",
	} {
		harness.AssertContains(t, from.runFailingCommand(arguments), expected)
	}

	from.writeFile("validators.txt", "# none left\n")
	swapped := command + " --cluster alpha --from " + urls[1] + " --to " + urls[0]
	harness.AssertContains(t, from.runFailingCommand(swapped), "--from and --to are swapped")
	harness.AssertContains(t, from.runCommand(command+" --cluster alpha"), "Moved 2 validators", "The list lacks 2")
	harness.AssertContains(
		t,
		from.runFailingCommand(command+" --cluster alpha"),
		"the --to node fires 2 selected validators",
	)
	harness.AssertContains(t, to.runCommand("status --auth-token-file read.token"),
		"unlisted_validators: the validator list lacks validators")
	harness.WaitForOK(t, urls[1]+"/readyz")

	from.writeFile("moved.txt", "2\n3\n")
	var result handover.Result
	require.NoError(t, json.Unmarshal([]byte(from.runCommand(command+" --selection moved.txt --json")), &result))
	if result.ValidatorCount != 2 || result.UnlistedCount != 2 || result.FirstSlot == 0 {
		t.Fatalf("the result is %+v, expected 2 unlisted validators and a slot", result)
	}
	to.writeFile("validators.txt", harness.ValidatorList)
	harness.AssertContains(t, to.runCommand("reload --json --auth-token-file admin.token"), `"added":[]`,
		`"removed":[]`)
	harness.AssertContains(t, from.runCommand("validators --json --auth-token-file read.token"), "[]")

	for body, expectedCode := range map[string]int{
		`{"ticket": 1}`: http.StatusBadRequest, `{"later_field": 1}`: http.StatusBadRequest,
		`{} {}`: http.StatusBadRequest, `{}`: http.StatusConflict,
	} {
		response := harness.SendBody(t, http.DefaultClient, http.MethodPost, urls[1]+"/v1/handover/accept",
			strings.NewReader(body), "Authorization", "Bearer admin-secret")
		if response.Code != expectedCode {
			t.Errorf("the receipt %s has status %d, expected %d", body, response.Code, expectedCode)
		}
	}
}

func TestSignalAfterTheEditOfAPolledListCompletesTheHandover(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	from, to := newNode(t, beaconURL), newNode(t, beaconURL)
	to.writeFile("validators.txt", "# none yet\n")
	from.runCommand("init")
	to.runCommand("init")
	_, fromURL := from.startDaemon("--validators-poll-interval 100ms")
	_, toURL := to.startDaemon("")
	harness.WaitForOK(t, fromURL+"/readyz")
	harness.WaitForOK(t, toURL+"/readyz")
	// A reload waits while the old node does, which shows that the command's request has arrived.
	command := harness.StartProcess(t,
		from.newCommand("handover --cluster alpha --list-timeout 10m --from "+fromURL+" --to "+toURL))
	harness.WaitUntil(t, "the old node's wait", func() bool {
		response, err := (&http.Client{Timeout: 2 * time.Second}).Post(fromURL+"/v1/reload", "",
			nil) //nolint:noctx // The client has a timeout.
		if err == nil {
			response.Body.Close()
		}
		return err != nil
	})
	command.SendSignal(syscall.SIGSTOP) // The move must not end before the signal.
	from.writeFile("validators.txt", "2,beta\n3,beta\n")
	command.SendSignal(syscall.SIGHUP)
	command.SendSignal(syscall.SIGCONT)
	<-command.Done()
	harness.AssertContains(t, command.ReadOutput(), "Waiting up to 10m0s", "Interrupted.", "Moved 2 validators")
}
