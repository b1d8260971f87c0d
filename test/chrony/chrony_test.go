//go:build chrony

// Package chrony_test runs the dutyd binary against a real chronyd on loopback. Run it with "make test-chrony".
package chrony_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"net/netip"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var (
	chronydPath = flag.String("chronyd", "chronyd", "path of the chronyd binary")
	dutydPath   = flag.String("dutyd", "dutyd", "path of the dutyd binary")
)

// startChronyd starts a server without upstream sources or command sockets, and returns its URL.
func startChronyd(t *testing.T, directives ...string) string {
	address := netip.MustParseAddrPort(harness.FindFreeUDPAddress(t))
	currentUser, err := user.Current()
	require.NoError(t, err)
	directory := t.TempDir()
	configPath := harness.WriteFile(t, directory, "chrony.conf", strings.Join(append(directives,
		fmt.Sprint("port ", address.Port()), "bindaddress 127.0.0.1", "allow 127.0.0.1",
		"cmdport 0", "bindcmdaddress /", "pidfile "+filepath.Join(directory, "chronyd.pid"), ""), "\n"))
	// With -x, chronyd never adjusts the system clock.
	process := harness.StartProcess(t,
		exec.Command(*chronydPath, "-x", "-d", "-4", "-U", "-u", currentUser.Username, "-f", configPath))
	process.WaitForOutput("Disabled control of system clock")
	return "ntp://" + address.String()
}

// startDutyd starts a node whose wall clock is off by clockError, and returns it with its data directory.
func startDutyd(t *testing.T, clockError time.Duration, sources ...string) (*harness.Process, string) {
	directory := t.TempDir()
	dataDirectory, runtimeDirectory := filepath.Join(directory, "data"), filepath.Join(directory, "runtime")
	harness.RunCommand(t, directory, *dutydPath, "init", "--data-dir", dataDirectory, "--runtime-dir", runtimeDirectory)
	faults := fmt.Sprintf(`{"clock_offset_ms": %d, "clock_rate_ppm": 100}`, clockError.Milliseconds())
	return harness.StartProcess(t,
		exec.Command(*dutydPath, "run", "--data-dir", dataDirectory, "--runtime-dir", runtimeDirectory,
			"--listen", "127.0.0.1:0", "--beacon-nodes", harness.ServeHandler(t, harness.NewBeaconNode(t)),
			"--validators", harness.WriteFile(t, directory, "validators.txt", harness.ValidatorList),
			"--fault-file", harness.WriteFile(t, directory, "faults.json", faults),
			"--time-sources", strings.Join(sources, ","))), dataDirectory
}

func waitForClock(t *testing.T, url, description string, condition func(duty.ClockStatus) bool) duty.ClockStatus {
	var status struct{ Clock duty.ClockStatus }
	harness.WaitUntil(t, description, func() bool {
		_, body := harness.FetchURL(url + "/v1/status")
		status.Clock = duty.ClockStatus{}
		return json.Unmarshal([]byte(body), &status) == nil && status.Clock.Confirmed && condition(status.Clock)
	})
	return status.Clock
}

func readFiredProposals(t *testing.T, dataDirectory string, minSlotStart time.Time) (proposals []duty.Event) {
	for line := range strings.Lines(harness.RunCommand(t, "", *dutydPath, "records", "--data-dir", dataDirectory, "--type",
		"proposer")) {
		var event duty.Event
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		if event.Status == duty.Fired && event.SlotStart.After(minSlotStart) {
			proposals = append(proposals, event)
		}
	}
	return proposals
}

func TestChronydCorrectsTheClockError(t *testing.T) {
	for _, clockError := range []time.Duration{-400 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(clockError.String(), func(t *testing.T) {
			t.Parallel()
			start := time.Now()
			process, dataDirectory := startDutyd(t, clockError, startChronyd(t, "local stratum 8"),
				startChronyd(t, "local stratum 8"), startChronyd(t))
			status := waitForClock(t, process.WaitForURL(), "two selected sources and an unsynchronized one",
				func(status duty.ClockStatus) bool {
					return status.Synchronized && strings.Contains(status.Sources[2].Error, "not synchronized")
				})
			t.Logf("offset %.6f s, uncertainty %.6f s", status.OffsetSeconds, status.UncertaintySeconds)
			maxRateDrift := 100e-6 * time.Since(start).Seconds()
			if math.Abs(status.OffsetSeconds+clockError.Seconds()) > status.UncertaintySeconds+maxRateDrift {
				t.Errorf("status %+v does not contain the clock error %s", status, clockError)
			}

			var proposals []duty.Event
			harness.WaitUntil(t, "five proposals", func() bool {
				proposals = readFiredProposals(t, dataDirectory, status.Latest)
				return len(proposals) >= 5
			})
			lagWithoutSources := 500*time.Millisecond - clockError
			minLag := lagWithoutSources
			for _, proposal := range proposals {
				lag := proposal.FiredAt.Sub(proposal.SlotStart) - clockError
				t.Logf("slot %d: proposal fired at most %s after the true slot start", proposal.Slot, lag)
				minLag = min(minLag, lag)
			}
			if minLag < 0 || minLag > lagWithoutSources/2 {
				t.Errorf("minimum proposal lag %s, expected 0s to %s", minLag, lagWithoutSources/2)
			}
			process.Stop(syscall.SIGTERM)
		})
	}
}

func TestUnsynchronizedChronydLeavesThePlainInterval(t *testing.T) {
	t.Parallel()
	process, dataDirectory := startDutyd(t, 0, startChronyd(t))
	status := waitForClock(t, process.WaitForURL(), "an unsynchronized source", func(status duty.ClockStatus) bool {
		return strings.Contains(status.Sources[0].Error, "not synchronized")
	})
	if status.Synchronized || status.UncertaintySeconds != 0.5 || !strings.Contains(status.Problem, "no majority") {
		t.Errorf("status %+v, expected the plain interval and a problem", status)
	}
	harness.WaitUntil(t, "a proposal", func() bool { return len(readFiredProposals(t, dataDirectory, status.Latest)) > 0 })
}
