//go:build repro

package repro

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// scriptProcessorCount is two processors each for the server, its replicas and the load.
const scriptProcessorCount = 6

func TestOverloadCostsNoDuty(t *testing.T) {
	for index, test := range []struct {
		bugName, script string
		expectFailure   func(t *testing.T, bugName, failurePattern string)
	}{
		{"queries-starve-deliveries", "limits/queries_starve_deliveries.py", knownbug.ExpectIntermittentFailure},
		{"tenant-queries-cost-duties", "limits/tenant_slot_queries_miss_duties.py", knownbug.ExpectFailure},
	} {
		t.Run(test.bugName, func(t *testing.T) {
			firstProcessor := index * scriptProcessorCount
			lastProcessor := firstProcessor + scriptProcessorCount - 1
			if lastProcessor >= runtime.NumCPU() {
				t.Skipf("the host has %d processors, expected over %d", runtime.NumCPU(), lastProcessor)
			}
			t.Parallel()
			test.expectFailure(t, test.bugName, "BUG: ")
			runScript(t, "taskset", "--cpu-list", fmt.Sprintf("%d-%d", firstProcessor, lastProcessor), test.script)
		})
	}
}

func TestProposalThatAGatewayMissesWhileDownRaisesAnAlert(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "no-alert-after-gateway-downtime", `firing alerts .* after the restart: \[\]`)
	runScript(t, "operations/no_alert_after_gateway_downtime.py")
}

func runScript(t *testing.T, name string, arguments ...string) {
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), name, append(arguments, filepath.Join(checkout, "bin"), checkout)...)
	command.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", command, err, output)
	}
}
