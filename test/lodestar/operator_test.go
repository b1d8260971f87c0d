//go:build lodestar

package lodestar

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// operator is the example signer with one dutyd, or with a gateway and its replicas. All have the same clock error.
type operator struct {
	t                            *testing.T
	clockOffset                  time.Duration
	token, tokenPath, faultPath  string
	combinerURL, signerStatePath string
	// source is the node or the gateway that the signer reads.
	source          *daemon
	replicas        []*daemon
	signer          *harness.Process
	stopPreferences func()
}

// daemon is a dutyd process that can be started again.
type daemon struct {
	t                     *testing.T
	url, runtimeDirectory string
	arguments             []string
	process               *harness.Process
}

// startOperator starts a signer that posts its shares to combinerURL, and nodes with empty stores and nodeArguments.
func startOperator(
	t *testing.T, clockOffset time.Duration, hasReplicas bool, combinerURL string, nodeArguments ...string,
) *operator {
	t.Helper()
	directory := t.TempDir()
	o := &operator{t: t, clockOffset: clockOffset, combinerURL: combinerURL, token: rand.Text()}
	o.signerStatePath = filepath.Join(directory, "signer.json")
	o.tokenPath = harness.WriteFile(t, directory, "token", o.token+"\n")
	faults := fmt.Sprintf(`{"clock_offset_ms": %d}`, clockOffset.Milliseconds())
	o.faultPath = harness.WriteFile(t, directory, "faults.json", faults)
	if hasReplicas {
		var urls []string
		for range 3 {
			replica := o.newNode(nodeArguments)
			replica.powerOn()
			o.replicas, urls = append(o.replicas, replica), append(urls, replica.url)
		}
		o.source = o.newDaemon("gateway", "--replicas", strings.Join(urls, ","), "--replica-token-files", o.tokenPath)
	} else {
		o.source = o.newNode(nodeArguments)
	}
	o.powerOn()
	return o
}

func (o *operator) newDaemon(arguments ...string) *daemon {
	address := harness.FindFreeAddress(o.t)
	arguments = append(arguments, "--listen", address, "--auth-token-file", o.tokenPath, "--fault-file", o.faultPath)
	return &daemon{t: o.t, url: "http://" + address, arguments: arguments}
}

func (o *operator) newNode(arguments []string) *daemon {
	runtimeDirectory := filepath.Join(o.t.TempDir(), "runtime")
	directories := []string{"--data-dir", o.t.TempDir(), "--runtime-dir", runtimeDirectory}
	harness.RunCommand(o.t, "", *dutydPath, append([]string{"init"}, directories...)...)
	node := o.newDaemon(slices.Concat([]string{"run"}, directories, arguments)...)
	node.runtimeDirectory = runtimeDirectory
	return node
}

// powerOn returns once dutyd listens.
func (d *daemon) powerOn() {
	d.process = harness.StartProcess(d.t, exec.Command(*dutydPath, d.arguments...))
	harness.WaitForOK(d.t, d.url+"/livez")
}

// powerOff also deletes the runtime directory, which a reboot empties.
func (d *daemon) powerOff() {
	d.process.Kill()
	require.NoError(d.t, os.RemoveAll(d.runtimeDirectory))
}

// powerOn starts the signer's host.
func (o *operator) powerOn() {
	o.startSigner()
	o.source.powerOn()
	o.stopPreferences = followNotices(o.t, o.source.url, o.token, duty.ProposerPreferencesNotice,
		func(ctx context.Context, notice duty.Event) { postShare(ctx, o.t, o.combinerURL, notice) })
}

func (o *operator) powerOff() {
	o.source.powerOff()
	o.signer.Kill()
	o.stopPreferences()
}

func (o *operator) startSigner() {
	command := exec.Command("node", "--import", "./clock_offset.js", "../../examples/signer/main.js",
		"--url", o.source.url, "--auth-token-file", o.tokenPath, "--types", "proposer,attester,aggregator",
		"--state-file", o.signerStatePath, "--combiner-url", o.combinerURL)
	command.Env = append(os.Environ(), fmt.Sprint("CLOCK_OFFSET_MS=", o.clockOffset.Milliseconds()))
	o.signer = harness.StartProcess(o.t, command)
}

func (o *operator) restartSigner() {
	o.signer.Kill()
	o.startSigner()
}
