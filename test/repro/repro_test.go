//go:build repro

package repro

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

func TestProposalThatAGatewayMissesWhileDownRaisesAnAlert(t *testing.T) {
	t.Parallel()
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
