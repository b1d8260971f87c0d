// Package integration tests event stream clients against a real dutyd process.
package integration

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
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
	process     *harness.Process
}

// newDaemon starts a daemon that manages every validator of a simulated chain, so each slot has a proposal.
func newDaemon(tb testing.TB) *daemon {
	directory := tb.TempDir()
	d := &daemon{
		tb: tb, address: harness.FindFreeAddress(tb), binary: filepath.Join(directory, "dutyd"),
		genesisTime: time.Now().Truncate(time.Second).Add(-320 * slotDuration),
	}
	harness.RunCommand(tb, "", "go", "build", "-o", d.binary, "bifrost.internal/dutyd/cmd/dutyd")
	config := beacontest.NewChainConfig(1, d.genesisTime, validatorCount)
	config.SlotDuration = slotDuration
	node, err := beacontest.New(beacontest.Config{Chain: config})
	require.NoError(tb, err)

	var validators []byte
	for index := range validatorCount {
		validators = fmt.Appendf(validators, "%d\n", index)
	}
	validatorsPath := harness.WriteFile(tb, directory, "validators.csv", string(validators))
	dataFlag, runtimeFlag := "--data-dir="+filepath.Join(directory, "data"), "--runtime-dir="+filepath.Join(directory,
		"runtime")
	harness.RunCommand(tb, "", d.binary, "init", dataFlag, runtimeFlag)
	d.arguments = []string{
		"run", dataFlag, runtimeFlag, "--validators", validatorsPath, "--beacon-nodes", harness.ServeHandler(tb, node),
		"--listen", d.address,
	}
	d.startProcess()
	return d
}

func (d *daemon) startProcess() {
	d.process = harness.StartProcess(d.tb, exec.Command(d.binary, d.arguments...))
	harness.WaitForOK(d.tb, "http://"+d.address+"/readyz")
}

func (d *daemon) getSlot() duty.Slot { return duty.Slot(time.Since(d.genesisTime) / slotDuration) }
