//go:build install

// Package install_test installs the last commit outside the checkout, in each way that a user can.
package install_test

import (
	"debug/buildinfo"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func cloneRepository(t *testing.T) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	clone := t.TempDir()
	harness.RunCommand(t, clone, "git", "clone", "file://"+root, ".")
	return clone
}

// runSimulation runs the default scenario with the commands in binaryDirectory, from an empty working directory.
func runSimulation(t *testing.T, binaryDirectory string) {
	directory := t.TempDir()
	harness.RunCommand(t, directory, filepath.Join(binaryDirectory, "dutysim"), "run", "--output-dir", "output")
	var report struct {
		DutyCount           int `json:"duty_count"`
		DutiesWithoutQuorum int `json:"duties_without_quorum"`
	}
	require.NoError(t,
		json.Unmarshal([]byte(harness.ReadFile(t, filepath.Join(directory, "output/report.json"))), &report))
	if report.DutyCount == 0 || report.DutiesWithoutQuorum > 0 {
		t.Errorf("report %+v, expected duties that all have a quorum", report)
	}
}

func TestArchivesRunWithoutTheCheckout(t *testing.T) {
	clone, installation := cloneRepository(t), t.TempDir()
	harness.RunCommand(t, clone, "make", "dist")
	checksums := harness.RunCommand(t, filepath.Join(clone, "dist"), "shasum", "-a", "256", "-c", "SHA256SUMS")
	for _, system := range []string{"linux", "darwin"} {
		for _, architecture := range []string{"amd64", "arm64"} {
			name := fmt.Sprintf("dutyd-%s-%s", system, architecture)
			harness.AssertContains(t, checksums, name+".tar.gz: OK")
			harness.RunCommand(t, installation, "tar", "-xzf", filepath.Join(clone, "dist", name+".tar.gz"))
			for _, command := range []string{"dutyd", "dutysim"} {
				info, err := buildinfo.ReadFile(filepath.Join(installation, name, command))
				require.NoError(t, err)
				harness.AssertContains(t, info.String(), "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+architecture)
			}
		}
	}
	require.NoError(t, os.RemoveAll(clone))
	binaryDirectory := filepath.Join(installation, fmt.Sprintf("dutyd-%s-%s", runtime.GOOS, runtime.GOARCH))
	harness.AssertContains(t, harness.RunCommand(t, binaryDirectory, "./dutyd", "version"), "dutyd v")
	harness.AssertContains(t, harness.ReadFile(t, filepath.Join(binaryDirectory, "README.md")), "## Promises")
	harness.AssertContains(t, harness.ReadFile(t, filepath.Join(binaryDirectory, "CHANGELOG.md")), "## Upgrading")
	harness.AssertContains(t, harness.ReadFile(t, filepath.Join(binaryDirectory, "examples/signer/main.js")), "--url")
	runSimulation(t, binaryDirectory)
}

func TestInstalledCommandsRunWithoutTheCheckout(t *testing.T) {
	clone, binaryDirectory := cloneRepository(t), t.TempDir()
	t.Setenv("GOBIN", binaryDirectory)
	harness.RunCommand(t, clone, "go", "install", "./cmd/...")
	require.NoError(t, os.RemoveAll(clone))
	runSimulation(t, binaryDirectory)
}

func TestSeparateModuleReceivesDuties(t *testing.T) {
	module := t.TempDir()
	require.NoError(t, os.CopyFS(module, os.DirFS("testdata/host")))
	harness.RunCommand(t, module, "go", "mod", "init", "example.com/host")
	harness.RunCommand(t, module, "go", "mod", "edit", "-require=bifrost.internal/dutyd@v0.0.0",
		"-replace=bifrost.internal/dutyd="+cloneRepository(t))
	harness.RunCommand(t, module, "go", "build", "-mod=mod", ".")
	harness.AssertContains(t, harness.RunCommand(t, module, "go", "test", "-mod=mod", "-v", "."),
		"--- PASS: TestValidatorAttestsOncePerEpochBesideAHungNode")

	node := harness.NewBeaconNode(t)
	output := harness.RunCommand(t, module, "./host", harness.ServeHandler(t, node))
	var slot duty.Slot
	var publicKey string
	_, err := fmt.Sscan(output, &slot, &publicKey)
	require.NoError(t, err)
	truth := node.GetChain()
	epoch := truth.GetEpoch(slot)
	duties := truth.GetDuties(duty.Attester, epoch,
		truth.GetCanonicalRoot(duty.Attester, epoch, truth.GetElapsed(time.Now())))
	if !duties.IsAssigned(slot, 2) || publicKey != beacontest.GetPublicKey(2).String() {
		t.Errorf("host received %q, which is not an attestation of validator 2", output)
	}
}
