//go:build lint

package lint

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const module = "bifrost.internal/dutyd"

// Parts of the linter's messages.
const (
	productionRule = "production-imports-no-test-code"
	checkerRule    = "checker-imports-no-scheduler-logic"
	coreRule       = "core-is-pure"
	valueRule      = "values-perform-no-io"
	clockRule      = "a clock sample is an input"
	seedRule       = "randomness comes from the configured seed"
	outputRule     = "I/O is an effect"
)

// violation is a file in directory that imports importPath, and uses its identifier if that is set.
type violation struct{ directory, importPath, identifier, expectedRule string }

func listViolations() []violation {
	return []violation{
		{"scheduler", module + "/beacontest", "", productionRule},
		{"cmd/dutyd", module + "/internal/sim/plan", "", productionRule},
		{"client", module + "/test/harness", "", productionRule},
		{"internal/httpapi", module + "/internal/eventlog/eventlogtest", "", productionRule},
		{"internal/beaconhttp", module + "/internal/dutyset/dutysettest", "", productionRule},
		{"internal/store", module + "/internal/store/vfs/memfs", "", productionRule},
		{"internal/beaconhttp", "testing", "", productionRule},
		{"internal/sim/checker", module + "/internal/core", "", checkerRule},
		{"internal/sim/checker", module + "/internal/sim/deterministic", "", checkerRule},
		{"beacontest", module + "/internal/dutyset", "", checkerRule},
		{"internal/sim/report", module + "/scheduler", "", checkerRule},
		{"internal/core", "os", "", coreRule},
		{"internal/core", "sync", "", coreRule},
		{"internal/core", module + "/internal/clock/host", "", coreRule},
		{"internal/clock", "net", "", coreRule},
		{"internal/clock", "sync/atomic", "", coreRule},
		{"internal/dutyset", "os", "", valueRule},
		{"duty", "net/http", "", valueRule},
		{"internal/core", "time", "Now", clockRule},
		{"internal/clock", "time", "Since", clockRule},
		{"internal/record", "time", "Sleep", clockRule},
		{"internal/core", "math/rand/v2", "Float64", seedRule},
		{"internal/clock", "math/rand/v2", "IntN", seedRule},
		{"internal/core", "fmt", "Println", outputRule},
	}
}

func writeSource(t *testing.T, directory, name, declarations string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	harness.WriteFile(t, directory, name, fmt.Sprintf("package %s\n\n%s\n", filepath.Base(directory), declarations))
}

func (v violation) writeSources(t *testing.T, moduleDirectory, name string) {
	declarations := fmt.Sprintf("import _ %q", v.importPath)
	if v.identifier != "" {
		declarations = fmt.Sprintf("import renamed %q\n\nvar _ = renamed.%s", v.importPath, v.identifier)
	}
	writeSource(t, filepath.Join(moduleDirectory, v.directory), name, declarations)
	if imported, isInModule := strings.CutPrefix(v.importPath, module); isInModule {
		writeSource(t, filepath.Join(moduleDirectory, imported), "stub.go", "const _ = 0")
	}
}

func TestEachRuleReportsItsViolations(t *testing.T) {
	// A parent directory named "test" must not exempt a clone from the rules.
	moduleDirectory := filepath.Join(t.TempDir(), "test", "dutyd")
	for index, v := range listViolations() {
		v.writeSources(t, moduleDirectory, fmt.Sprintf("violation%d.go", index))
	}
	harness.WriteFile(t, moduleDirectory, "go.mod", "module "+module+"\n\ngo 1.26\n")
	harness.WriteFile(t, moduleDirectory, ".golangci.yml", harness.ReadFile(t, "../../.golangci.yml"))
	command := exec.CommandContext(
		t.Context(),
		"golangci-lint",
		"run",
		"--enable-only=depguard,forbidigo",
		"--issues-exit-code=0",
	)
	command.Dir, command.Env = moduleDirectory, append(os.Environ(), "GOLANGCI_LINT_CACHE="+t.TempDir())
	output, err := command.CombinedOutput()
	t.Logf("output of %s:\n%s", command, output)
	require.NoError(t, err)
	for index, v := range listViolations() {
		if !regexp.MustCompile(fmt.Sprintf(`violation%d\.go:.*%s`, index, v.expectedRule)).Match(output) {
			t.Errorf("%+v is not reported", v)
		}
	}
}
