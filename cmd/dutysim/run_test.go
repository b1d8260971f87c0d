package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// endToEndScenario has no queries, because their latency limit is a speed target.
const endToEndScenario = `
first_slot: 126
slot_count: 5
warmup: 4s
queries: {rate: 0}
subscribers:
  groups: [{behavior: reconnecting, count: 1, period: 1s, delay: 3s}]
faults:
  - {kind: kill, targets: [2], slot: 127, trigger: firing, duration: 100ms}
  - {kind: reorg, slot: 129, offset: 1900ms, depth: 36}
`

func TestRunReportsUpgradesAndLeavesNoProcess(t *testing.T) {
	directory := t.TempDir()
	harness.RunCommand(t, "", "go", "build", "-o", directory, "../...")
	scenarioPath := harness.WriteFile(t, directory, "scenario.yaml", endToEndScenario)
	newCommand := func(t *testing.T, arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), filepath.Join(directory, "dutysim"),
			append([]string{"run", scenarioPath, "--output-dir", "."}, arguments...)...)
		command.Dir, command.Env = t.TempDir(), append(os.Environ(), "TMPDIR="+t.TempDir())
		return command
	}
	t.Run("writes a report without violations", func(t *testing.T) { verifyCleanRun(t, newCommand(t)) })
	t.Run("upgrades an operator at its terminate fault", func(t *testing.T) {
		verifyUpgrade(t, newCommand(t), filepath.Join(directory, "dutyd"))
	})
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run("leaves no daemon after "+signal.String(), func(t *testing.T) {
			verifySignalStopsDaemons(t, newCommand(t), signal)
		})
	}
	t.Run("rejects invalid arguments", func(t *testing.T) {
		startTime := fmt.Sprint(" --start-time ", time.Now().Unix()+600)
		for arguments, expected := range map[string]string{
			"--set topology.operator_count=3": "topology.operator_count is 3",
			"--set daemon.max_drift=5s":       "unexpected exit",
			"--dutyd ./missing":               "missing",
			"--upgrade-from dutyd":            "requires a scenario with a terminate fault",
			"--observer-shards 127.0.0.1:1":   "require --shard",

			"--shard 127.0.0.1 --operator-shards 127.0.0.1:1" + startTime:      "expected HOST:PORT",
			"--shard 127.0.0.1:99 --operator-shards 127.0.0.1:1" + startTime:   "none of the shard lists",
			"--shard 127.0.0.1:1 --operator-shards 127.0.0.1:1 --start-time 1": "the run has ended",
		} {
			output, err := newCommand(t, strings.Fields(arguments)...).CombinedOutput()
			if err == nil || !strings.Contains(string(output), expected) {
				t.Errorf("%s: error %v and output %q, expected a failure with %q", arguments, err, output, expected)
			}
		}
	})
}

func verifyCleanRun(t *testing.T, command *exec.Cmd) {
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	content, err := os.ReadFile(filepath.Join(command.Dir, "report.json"))
	require.NoError(t, err)
	var report struct {
		OperatorCount       int   `json:"operator_count"`
		DutyCount           int   `json:"duty_count"`
		DutiesWithoutQuorum int   `json:"duties_without_quorum"`
		Violations          []any `json:"violations"`
	}
	require.NoError(t, json.Unmarshal(content, &report))
	if report.OperatorCount != 4 || report.DutyCount < 100 || report.DutiesWithoutQuorum != 0 ||
		len(report.Violations) != 0 {
		t.Errorf("unexpected report %+v", report)
	}
}

// verifyUpgrade runs the daemon through two wrappers that log each start.
func verifyUpgrade(t *testing.T, command *exec.Cmd, daemonPath string) {
	for _, name := range []string{"previous", "current"} {
		script := fmt.Sprintf("#!/bin/sh\necho %s \"$@\" >> starts.log\nexec '%s' \"$@\"\n", name, daemonPath)
		require.NoError(t, os.WriteFile(filepath.Join(command.Dir, name), []byte(script), 0o755))
	}
	command.Args = append(
		command.Args,
		"--upgrade-from",
		"./previous",
		"--dutyd",
		"./current",
		"--set",
		"slot_count=3",
		"--set",
		"faults=[{kind: kill, targets: [2], slot: 126, duration: 100ms}, {kind: terminate, targets: [2], slot: 128, duration: 200ms}]",
	)
	verifyCleanRun(t, command)
	log, err := os.ReadFile(filepath.Join(command.Dir, "starts.log"))
	require.NoError(t, err)
	var starts []string
	for _, match := range regexp.MustCompile(`(?m)^(\w+ \w+) .*/operator-2/`).FindAllSubmatch(log, -1) {
		starts = append(starts, string(match[1]))
	}
	actual, expected := strings.Join(starts,
		", "), "previous init, previous run, previous run, current run, current records"
	if actual != expected {
		t.Errorf("operator 2 started %q, expected %q", actual, expected)
	}
}

func verifySignalStopsDaemons(t *testing.T, command *exec.Cmd, signal syscall.Signal) {
	require.NoError(t, command.Start())
	var address string
	harness.WaitUntil(t, "the address in the log of operator 0", func() bool {
		log, _ := os.ReadFile(filepath.Join(command.Dir, "state/shard-local/operator-0/dutyd.log"))
		address = strings.TrimPrefix(regexp.MustCompile(`url=http://127\.0\.0\.1:\d+`).FindString(string(log)), "url=http://")
		return address != ""
	})
	require.NoError(t, command.Process.Signal(signal))
	if command.Wait() == nil {
		t.Error("an interrupted run exited with code 0")
	}
	harness.WaitUntil(t, "the release of the port of operator 0", func() bool {
		listener, err := net.Listen("tcp", address)
		return err == nil && listener.Close() == nil
	})
}
