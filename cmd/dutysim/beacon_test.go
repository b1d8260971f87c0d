package main

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

func TestDocumentedScenarioHasTheDefaults(t *testing.T) {
	page, err := os.ReadFile("../../docs/simulator.md")
	require.NoError(t, err)
	_, example, _ := strings.Cut(string(page), "```yaml\n")
	example, _, _ = strings.Cut(example, "```")
	documented, err := plan.Parse([]byte(example))
	require.NoError(t, err)
	if defaults, _ := plan.Parse([]byte("{}")); !reflect.DeepEqual(documented, defaults) {
		t.Errorf("the documented scenario is %+v, expected the defaults %+v", documented, defaults)
	}
}

func TestDocumentedBeaconConfigIsAccepted(t *testing.T) {
	page, err := os.ReadFile("../../docs/simulator.md")
	require.NoError(t, err)
	_, example, _ := strings.Cut(string(page), "```json\n")
	example, _, _ = strings.Cut(example, "```")
	options := beaconOptions{
		config:     beacontest.Config{Chain: beacontest.NewChainConfig(1, time.Time{}, 40_000)},
		configPath: filepath.Join(t.TempDir(), "config.json"),
	}
	require.NoError(t, os.WriteFile(options.configPath, []byte(example), 0o600))
	_, err = options.createNode()
	require.NoError(t, err)
}
