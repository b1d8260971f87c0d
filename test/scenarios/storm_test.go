// Package scenarios holds the scenarios that only CI runs.
package scenarios

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

var simulatorPath = flag.String("dutysim", "", "path of dutysim, beside dutyd")

// On five cores, a few queries exceed 50 ms while 1,000 subscribers catch up at once. No other violation is expected.
func TestChaosKeepsThePromisesInAReconnectStorm(t *testing.T) {
	if *simulatorPath == "" {
		t.Skip("run `make test-chaos`")
	}
	knownbug.ExpectIntermittentFailure(t, "slow-queries-in-a-reconnect-storm",
		`the violations are map\[P3:map\[query_slow:\d+\]\], expected none`)
	outputDirectory := t.TempDir()
	output, runErr := exec.CommandContext(t.Context(), *simulatorPath, "run", "chaos", "--output-dir",
		outputDirectory).CombinedOutput()
	document, err := os.ReadFile(filepath.Join(outputDirectory, report.JSONFileName))
	if err != nil {
		t.Fatalf("dutysim wrote no report: %v\n%s", runErr, output)
	}
	var result report.Report
	require.NoError(t, json.Unmarshal(document, &result))
	if runErr != nil {
		t.Errorf("the violations are %v, expected none:\n%s", result.ViolationCounts, output)
	}
}
