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

// TestSimulationCatchesMutants needs no quiet machine, because its tests run in virtual time. Each also runs on the
// unmodified source, where it must pass.
func TestSimulationCatchesMutants(t *testing.T) {
	if !*runMutants {
		t.Skip("run `make test-mutation`")
	}
	addSubtest := func(name, test string, replacements []replacement, expected string) {
		packagePath := "./internal/sim/deterministic"
		if test == scriptsTest {
			packagePath = "./internal/core"
		}
		t.Run(test+"/"+name, func(t *testing.T) {
			t.Parallel()
			path := buildTests(t, replacements, packagePath, filepath.Join(t.TempDir(), "simulation.test"))
			requireTestResult(t, path, filepath.Join(moduleDirectory, packagePath), test, expected)
		})
	}
	hasControl := map[string]bool{}
	for _, defect := range listMutants() {
		if test := defect.simulationTest; test != "" {
			if addSubtest(defect.name, test, defect.replacements, "FAIL"); !hasControl[test] {
				hasControl[test] = true
				addSubtest("unmodified", test, nil, "PASS")
			}
		}
	}
}

// TestProcessesCatchMutants also runs each scenario and test on the unmodified source, which must pass.
// The parallel subtests start after the last build, so the compiler does not disturb their timing.
func TestProcessesCatchMutants(t *testing.T) {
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
			addSubtest("unmodified/"+defect.test, func(t *testing.T) {
				requireTestResult(t, filepath.Join(controlDirectory, testName), ".", defect.test, "PASS")
			})
			addSubtest(defect.test+"/"+defect.name, func(t *testing.T) { requireTestResult(t, filepath.Join(directory, testName), ".", defect.test, "FAIL") })
		}
	}
}

func buildExecutables(t *testing.T, replacements []replacement, needsDaemon, needsTests bool) (directory string) {
	directory = t.TempDir()
	if needsDaemon {
		runGo(t, "build", "-overlay", writeOverlay(t, directory, replacements), "-ldflags=-w", "-o", filepath.Join(directory, daemonName), "./cmd/dutyd")
	}
	if needsTests {
		buildTests(t, replacements, "./scheduler", filepath.Join(directory, testName))
	}
	return directory
}

// buildTests compiles the tests of a package to outputPath, and returns that.
func buildTests(t *testing.T, replacements []replacement, packagePath, outputPath string) string {
	runGo(t, "test", "-c", "-vet=off", "-overlay", writeOverlay(t, filepath.Dir(outputPath), replacements), "-ldflags=-w", "-o", outputPath, packagePath)
	return outputPath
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

func requireTestResult(t *testing.T, executablePath, workingDirectory, test, expected string) {
	command := exec.CommandContext(t.Context(), executablePath, "-test.v", "-test.timeout=5m", "-test.run=^"+test+"$")
	command.Dir = workingDirectory
	output, err := command.CombinedOutput()
	if !strings.Contains(string(output), "--- "+expected+": "+test+" ") {
		t.Errorf("%s did not report %s (exit error: %v):\n%.4000s", test, expected, err, output)
	}
}
