package fault

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

const allKeys = `{"clock_offset_ms":-499.5,"clock_rate_ppm":20,"clock_slew_ppm":-83333,"early_wakeup_ms":2,"early_wakeup_probability":0.5,
	"sync_latency_ms":0.25,"sync_stalled":true,"disk_full":true,"read_error":true,"sync_error":true}`

func TestParseSettingsReadsEveryKey(t *testing.T) {
	expected := Settings{
		-499500 * time.Microsecond, 20, -83333, 2 * time.Millisecond, 0.5, 250 * time.Microsecond, true, true, true, true,
	}
	if actual, err := parseSettings([]byte(allKeys)); err != nil || actual != expected {
		t.Fatalf("parseSettings = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestParseSettingsNamesInvalidInput(t *testing.T) {
	for content, expected := range map[string]string{
		`{"clock_offset":1}`:               `"clock_offset": unknown key`,
		`{"clock_offset_ms":"5"}`:          `"clock_offset_ms": value "5"`,
		`{"clock_offset_ms":1e30}`:         `"clock_offset_ms": value 1e30`,
		`{"sync_latency_ms":-1}`:           `"sync_latency_ms": value -1`,
		`{"early_wakeup_probability":1.5}`: `"early_wakeup_probability": value 1.5`,
		`{"disk_full":1}`:                  `"disk_full": value 1`,
		`{"sync_stalled":null}`:            `"sync_stalled": value null`,
		`{} {}`:                            "one JSON object",
		``:                                 "one JSON object",
	} {
		if _, err := parseSettings([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("parseSettings(%s) error = %v, expected it to contain %s", content, err, expected)
		}
	}
}

func TestReloadSignalsOnlyValidFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	writeFile := func(content string) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	writeFile(`{"disk_full":true,"read_error":true,"sync_error":true}`)
	injector, err := Load(path)
	require.NoError(t, err)
	changed := injector.GetReloadChannel()
	writeFile(`{`)
	if injector.Reload() == nil || !injector.GetSettings().DiskFull || injector.GetReloadChannel() != changed {
		t.Fatal("an invalid file replaced the settings")
	}
	writeFile(`{}`)
	if err := injector.Reload(); err != nil || injector.GetSettings().DiskFull {
		t.Fatalf("Reload = %v with settings %+v, expected zero settings", err, injector.GetSettings())
	}
	select {
	case <-changed:
	default:
		t.Fatal("Reload did not close the Changed channel")
	}
}

func TestEmptyPathInjectsNothing(t *testing.T) {
	injector, err := Load("")
	if injector != nil || err != nil || injector.Reload() != nil || injector.GetReloadChannel() != nil ||
		injector.GetSettings() != (Settings{}) {
		t.Fatalf(`Load("") = %v, %v; expected a nil injector with zero settings`, injector, err)
	}
}

func FuzzParseSettings(f *testing.F) {
	f.Add([]byte(allKeys))
	f.Fuzz(func(t *testing.T, content []byte) {
		settings, err := parseSettings(content)
		if err == nil && (settings.SyncLatency < 0 || settings.EarlyWakeup < 0 || settings.EarlyWakeupProbability > 1) {
			t.Fatalf("accepted out-of-range settings %+v", settings)
		}
	})
}
