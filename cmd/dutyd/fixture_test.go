package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const runMainVariable = "RUN_DUTYD_MAIN"

// TestMain lets the test binary act as dutyd, so that the tests run real processes, with -race if it is enabled.
func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

// node is a working directory with a configuration file that all commands share.
type node struct {
	t           *testing.T
	directory   string
	environment []string
}

func newNode(t *testing.T, beaconURL string) *node {
	n := &node{t, t.TempDir(), []string{runMainVariable + "=1", "DUTYD_CONFIG=dutyd.yaml", "GORACE=atexit_sleep_ms=0"}}
	n.writeFile("validators.txt", harness.ValidatorList)
	n.writeConfig(beaconURL)
	return n
}

func (n *node) writeConfig(beaconURL string) {
	n.writeFile("dutyd.yaml",
		"validators: validators.txt\nruntime-dir: runtime\nlisten: 127.0.0.1:0\nbeacon-nodes: "+beaconURL+"\n")
}

func newNodeWithUpstream(t *testing.T) *node {
	return newNode(t, harness.ServeHandler(t, harness.NewBeaconNode(t)))
}

func (n *node) writeFile(name, content string) { harness.WriteFile(n.t, n.directory, name, content) }

func (n *node) newCommand(arguments string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(n.t, err)
	command := exec.Command(executable, strings.Fields(arguments)...)
	command.Dir, command.Env = n.directory, n.environment
	return command
}

// runCommand requires exit status 0 and returns stdout.
func (n *node) runCommand(arguments string) string {
	n.t.Helper()
	var stderr strings.Builder
	command := n.newCommand(arguments)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		n.t.Fatalf("dutyd %s: %v\n%s", arguments, err, &stderr)
	}
	return string(stdout)
}

// runFailingCommand requires exit status 1 and returns the output.
func (n *node) runFailingCommand(arguments string) string {
	n.t.Helper()
	command := n.newCommand(arguments)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 1 {
		n.t.Fatalf("dutyd %s: %v, expected exit status 1\n%s", arguments, err, output)
	}
	return string(output)
}

// startDaemon starts `dutyd run` and directs later commands to it.
func (n *node) startDaemon(flags string) (process *harness.Process, url string) {
	n.t.Helper()
	process = harness.StartProcess(n.t, n.newCommand("run "+flags))
	url = process.WaitForURL()
	n.environment = append(n.environment, "DUTYD_URL="+url)
	return process, url
}
