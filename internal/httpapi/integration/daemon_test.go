// Package integration tests event stream clients against a real dutyd process.
package integration

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const (
	slotDuration   = 2 * time.Second
	validatorCount = 64
	// testTimeout turns a deadlock into a failure. It is not a latency target.
	testTimeout = time.Minute
)

type daemon struct {
	tb          testing.TB
	binary      string
	arguments   []string
	address     string
	genesisTime time.Time
	process     *exec.Cmd
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func waitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout after %s waiting until %s", testTimeout, description)
		}
	}
}

func waitUntilReady(tb testing.TB, address string) {
	waitUntil(tb, address+" is ready", func() bool {
		response, err := http.Get("http://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func runCommand(tb testing.TB, name string, arguments ...string) string {
	tb.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		tb.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func startProcess(tb testing.TB, command *exec.Cmd) {
	requireNoError(tb, command.Start())
	tb.Cleanup(func() { killProcess(command) })
}

// killProcess ignores errors, because the process can have exited already.
func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

func findFreeAddress(tb testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(tb, err)
	defer listener.Close()
	return listener.Addr().String()
}

// newDaemon starts a daemon that manages every validator of a simulated chain, so each slot has a proposal.
func newDaemon(tb testing.TB) *daemon {
	directory := tb.TempDir()
	d := &daemon{
		tb: tb, address: findFreeAddress(tb), binary: filepath.Join(directory, "dutyd"),
		genesisTime: time.Now().Truncate(time.Second).Add(-320 * slotDuration),
	}
	runCommand(tb, "go", "build", "-o", d.binary, "bifrost.internal/dutyd/cmd/dutyd")
	config := chain.NewConfig(1, d.genesisTime, validatorCount)
	config.SlotDuration = slotDuration
	node, err := beaconnode.New(beaconnode.Config{Chain: config})
	requireNoError(tb, err)
	upstream := httptest.NewServer(node)
	tb.Cleanup(upstream.Close)

	var validators []byte
	for index := range validatorCount {
		validators = fmt.Appendf(validators, "%d\n", index)
	}
	validatorsPath := filepath.Join(directory, "validators.csv")
	requireNoError(tb, os.WriteFile(validatorsPath, validators, 0o600))
	dataFlag, runtimeFlag := "--data-dir="+filepath.Join(directory, "data"), "--runtime-dir="+filepath.Join(directory, "runtime")
	runCommand(tb, d.binary, "init", dataFlag, runtimeFlag)
	d.arguments = []string{"run", dataFlag, runtimeFlag, "--validators", validatorsPath, "--beacon-nodes", upstream.URL, "--listen", d.address}
	d.startProcess()
	return d
}

func (d *daemon) startProcess() {
	d.process = exec.Command(d.binary, d.arguments...)
	startProcess(d.tb, d.process)
	waitUntilReady(d.tb, d.address)
}

func (d *daemon) getSlot() duty.Slot { return duty.Slot(time.Since(d.genesisTime) / slotDuration) }
