//go:build lodestar

package lodestar

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// operator is one host with a dutyd and the example signer. Both have the host's clock error.
type operator struct {
	t                                *testing.T
	daemonArguments, signerArguments []string
	runtimeDirectory                 string
	clockOffset                      time.Duration
	daemon, signer                   *harness.Process
	token, combinerURL               string
	stopPreferences                  func()
}

// startOperator starts a signer that posts its shares to combinerURL, and a dutyd with an empty store.
func startOperator(t *testing.T, clockOffset time.Duration, beaconURL, validatorsPath, combinerURL string) *operator {
	t.Helper()
	directory, address := t.TempDir(), harness.FindFreeAddress(t)
	o := &operator{t: t, clockOffset: clockOffset, runtimeDirectory: filepath.Join(directory, "runtime")}
	o.token, o.combinerURL = "token-of-the-operator-at-"+address, combinerURL
	directories := []string{"--data-dir", filepath.Join(directory, "data"), "--runtime-dir", o.runtimeDirectory}
	harness.RunCommand(t, "", *dutydPath, append([]string{"init"}, directories...)...)

	tokenPath := harness.WriteFile(t, directory, "token", o.token+"\n")
	faultPath := harness.WriteFile(t, directory, "faults.json", fmt.Sprintf(`{"clock_offset_ms": %d}`, clockOffset.Milliseconds()))
	o.daemonArguments = slices.Concat([]string{
		"run", "--listen", address, "--auth-token-file", tokenPath, "--fault-file", faultPath, "--beacon-nodes", beaconURL, "--validators", validatorsPath,
	}, directories)
	o.signerArguments = []string{
		"--import", "./clock_offset.js", "../../examples/signer/main.js", "--url", "http://" + address, "--auth-token-file", tokenPath,
		"--state-file", filepath.Join(directory, "signer.json"), "--combiner-url", combinerURL,
	}
	o.powerOn()
	return o
}

// powerOn returns once dutyd listens.
func (o *operator) powerOn() {
	o.startSigner()
	o.daemon = harness.StartProcess(o.t, exec.Command(*dutydPath, o.daemonArguments...))
	o.stopPreferences = followNotices(o.t, o.daemon.WaitForURL(), o.token, duty.ProposerPreferencesNotice,
		func(ctx context.Context, notice duty.Event) { postShare(ctx, o.t, o.combinerURL, notice) })
}

// powerOff kills both processes and deletes the runtime directory, which a reboot empties.
func (o *operator) powerOff() {
	o.daemon.Kill()
	o.signer.Kill()
	o.stopPreferences()
	require.NoError(o.t, os.RemoveAll(o.runtimeDirectory))
}

func (o *operator) startSigner() {
	command := exec.Command("node", o.signerArguments...)
	command.Env = append(os.Environ(), fmt.Sprint("CLOCK_OFFSET_MS=", o.clockOffset.Milliseconds()))
	o.signer = harness.StartProcess(o.t, command)
}

func (o *operator) restartSigner() {
	o.signer.Kill()
	o.startSigner()
}
