package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/test/require"
)

var runMutants = flag.Bool("mutants", false, "build and run every mutant, which takes several minutes")

// The executables of one build.
const (
	daemonName = "dutyd"
	testName   = "scheduler.test"
)

// TestEveryMutantIsCaught also runs each scenario and test on the unmodified source, which must pass.
// The parallel subtests start after the last build, so the compiler does not disturb their timing.
func TestEveryMutantIsCaught(t *testing.T) {
	if !*runMutants {
		t.Skip("run `make test-mutation`")
	}
	simulatorPath := filepath.Join(t.TempDir(), "dutysim")
	runGo(t, "build", "-o", simulatorPath, "./cmd/dutysim")
	controlDirectory := buildExecutables(t, nil, true, true)
	isAdded := map[string]bool{}
	addSubtest := func(name string, run func(*testing.T)) {
		if !isAdded[name] {
			isAdded[name] = true
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(t)
			})
		}
	}
	for _, defect := range listMutants() {
		directory := buildExecutables(t, defect.replacements, defect.scenario != "", defect.test != "")
		if defect.scenario != "" {
			addSubtest("unmodified/"+defect.scenario, func(t *testing.T) {
				if result, output := runScenario(t, simulatorPath, controlDirectory, defect.scenario); result.ViolationCount > 0 {
					t.Errorf("the unmodified daemon has violations:\n%s", output)
				}
			})
			addSubtest(defect.rule+"/"+defect.name, func(t *testing.T) {
				result, output := runScenario(t, simulatorPath, directory, defect.scenario)
				requireViolation(t, result, defect.rule, output)
			})
		}
		if defect.test != "" {
			addSubtest("unmodified/"+defect.test, func(t *testing.T) { requireTestResult(t, controlDirectory, defect.test, "PASS") })
			addSubtest(defect.test+"/"+defect.name, func(t *testing.T) { requireTestResult(t, directory, defect.test, "FAIL") })
		}
	}
}

func buildExecutables(t *testing.T, replacements []replacement, needsDaemon, needsTests bool) (directory string) {
	directory = t.TempDir()
	overlayPath := writeOverlay(t, directory, replacements)
	if needsDaemon {
		runGo(t, "build", "-overlay", overlayPath, "-ldflags=-w", "-o", filepath.Join(directory, daemonName), "./cmd/dutyd")
	}
	if needsTests {
		runGo(t, "test", "-c", "-vet=off", "-overlay", overlayPath, "-ldflags=-w", "-o", filepath.Join(directory, testName), "./scheduler")
	}
	return directory
}

func runGo(t *testing.T, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

func runScenario(t *testing.T, simulatorPath, buildDirectory, scenario string) (result report.Report, output []byte) {
	outputDirectory := t.TempDir()
	output, runErr := exec.CommandContext(t.Context(), simulatorPath, "run", filepath.Join("testdata", scenario+".yaml"),
		"--dutyd", filepath.Join(buildDirectory, daemonName), "--output-dir", outputDirectory).CombinedOutput()
	document, err := os.ReadFile(filepath.Join(outputDirectory, report.JSONFileName))
	if err != nil {
		t.Fatalf("dutysim wrote no report: %v\n%s", runErr, output)
	}
	require.NoError(t, json.Unmarshal(document, &result))
	if (runErr == nil) != (result.ViolationCount == 0) {
		t.Errorf("dutysim reported %d violations, but its exit error is %v", result.ViolationCount, runErr)
	}
	return result, output
}

func requireViolation(t *testing.T, result report.Report, rule string, output []byte) {
	for _, violation := range result.Violations {
		if string(violation.Promise)+" "+violation.Rule == rule {
			t.Logf("slot %d %s: %s", violation.Slot, violation.Operator, violation.Message)
			return
		}
	}
	t.Errorf("no violation of %s:\n%s", rule, output)
}

func requireTestResult(t *testing.T, buildDirectory, test, expected string) {
	output, err := exec.CommandContext(t.Context(), filepath.Join(buildDirectory, testName), "-test.v", "-test.timeout=2m", "-test.run=^"+test+"$").CombinedOutput()
	if !strings.Contains(string(output), "--- "+expected+": "+test+" ") {
		t.Errorf("%s did not report %s (exit error: %v):\n%.4000s", test, expected, err, output)
	}
}
