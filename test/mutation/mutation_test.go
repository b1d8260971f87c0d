package mutation

import (
	"cmp"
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

// TestSimulationCatchesMutants needs no quiet machine, because its tests run in virtual time. Each also runs on the
// unmodified source, where it must pass.
func TestSimulationCatchesMutants(t *testing.T) {
	skipWithoutMutantsFlag(t)
	hasControl := map[string]bool{}
	addSubtests := func(defect mutant, packagePath, test string) {
		t.Run(test+"/"+defect.name, func(t *testing.T) {
			t.Parallel()
			// With one processor, a batch of seeds stops soon after its first failure.
			expected := cmp.Or(defect.simulationFailure, "--- FAIL: "+test+" ")
			requireTestOutput(t, defect.replacements, packagePath, test, expected, "-test.cpu=1")
		})
		if !hasControl[test] {
			hasControl[test] = true
			t.Run(test+"/unmodified", func(t *testing.T) {
				t.Parallel()
				requireTestOutput(t, nil, packagePath, test, "--- PASS: "+test+" ")
			})
		}
	}
	for _, defect := range listMutants() {
		if strings.HasPrefix(defect.simulationTest, scriptsTest) {
			addSubtests(defect, "./internal/core", defect.simulationTest)
		} else if defect.simulationTest != "" {
			addSubtests(defect, "./internal/sim/deterministic", defect.simulationTest)
		}
		if defect.actorTest != "" {
			addSubtests(defect, "./internal/actor", defect.actorTest)
		}
		if defect.test != "" {
			addSubtests(defect, "./scheduler", defect.test)
		}
	}
}

// TestProcessesCatchMutants also runs each scenario on the unmodified source, which must pass.
// The parallel subtests start after the last build, so the compiler does not disturb their timing.
func TestProcessesCatchMutants(t *testing.T) {
	skipWithoutMutantsFlag(t)
	simulatorPath := filepath.Join(t.TempDir(), "dutysim")
	runGo(t, "build", "-o", simulatorPath, "./cmd/dutysim")
	controlPath, hasControl := buildDaemon(t, nil), map[string]bool{}
	for _, defect := range listMutants() {
		if defect.scenario == "" {
			continue
		}
		if !hasControl[defect.scenario] {
			hasControl[defect.scenario] = true
			t.Run("unmodified/"+defect.scenario, func(t *testing.T) {
				t.Parallel()
				if result, output := runScenario(t, simulatorPath, controlPath, defect.scenario); result.ViolationCount > 0 {
					t.Errorf("the unmodified daemon has violations:\n%s", output)
				}
			})
		}
		daemonPath := buildDaemon(t, defect.replacements)
		t.Run(defect.rule+"/"+defect.name, func(t *testing.T) {
			t.Parallel()
			result, output := runScenario(t, simulatorPath, daemonPath, defect.scenario)
			requireViolation(t, result, defect.rule, output)
		})
	}
}

func skipWithoutMutantsFlag(t *testing.T) {
	if !*runMutants {
		t.Skip("run `make test-mutation`")
	}
}

func buildDaemon(t *testing.T, replacements []replacement) (path string) {
	path = filepath.Join(t.TempDir(), "dutyd")
	runGo(t, "build", "-overlay", writeOverlay(t, filepath.Dir(path), replacements), "-ldflags=-w", "-o", path,
		"./cmd/dutyd")
	return path
}

func runGo(t *testing.T, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

func runScenario(t *testing.T, simulatorPath, daemonPath, scenario string) (result report.Report, output []byte) {
	outputDirectory := t.TempDir()
	output, runErr := exec.CommandContext(t.Context(), simulatorPath, "run", filepath.Join("testdata", scenario+".yaml"),
		"--dutyd", daemonPath, "--output-dir", outputDirectory).CombinedOutput()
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

// requireTestOutput runs one test of a package with the replacements, and requires expected in its output.
func requireTestOutput(t *testing.T, replacements []replacement, packagePath, test, expected string, flags ...string) {
	path := filepath.Join(t.TempDir(), "mutant.test")
	runGo(t, "test", "-c", "-vet=off", "-overlay", writeOverlay(t, filepath.Dir(path), replacements), "-ldflags=-w", "-o",
		path, packagePath)
	command := exec.CommandContext(t.Context(), path,
		append(flags, "-test.v", "-test.timeout=15m", "-test.run=^"+test+"$")...)
	command.Dir = filepath.Join(moduleDirectory, packagePath)
	if output, err := command.CombinedOutput(); !strings.Contains(string(output), expected) {
		t.Errorf("the output of %s lacks %q (exit error: %v):\n%.4000s", test, expected, err, output)
	}
}
