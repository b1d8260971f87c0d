package mutation

import (
	"flag"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"go/types"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

var conditionStride = flag.Uint("condition-stride", 32,
	"run one in this many condition mutants; 1 runs all, which takes hours of processor time")

// minDetectedPercent is the share of the sampled condition mutants that the tests of internal/core must detect.
// It is below the measured share, because a change of the code changes the sample.
const minDetectedPercent = 68

// conditionPackages omits firing and dispatch, whose rules have their tests in other packages.
var conditionPackages = []string{
	"internal/core", "internal/core/chainview", "internal/core/identity", "internal/core/quorum", "internal/core/schedule",
}

// switchSource is added to each of those packages, so that one binary holds all mutants. A mutant can allocate in an
// endless loop.
const switchSource = `package %s

import ("os"; "runtime"; "strconv"; "time")

var selectedMutant, _ = strconv.Atoi(os.Getenv("CONDITION_MUTANT"))

func mutateCondition(mutant int, constant, actual bool) bool {
	return (mutant == selectedMutant && constant) || (mutant != selectedMutant && actual)
}

func init() {
	go func() {
		for statistics := new(runtime.MemStats); statistics.HeapAlloc < 1<<30; runtime.ReadMemStats(statistics) {
			time.Sleep(time.Second)
		}
		panic("the heap exceeds 1 GiB")
	}()
}
`

// listConditions returns the conditions and the operands of logical operators that are children of node.
func listConditions(node ast.Node) (conditions []*ast.Expr) {
	switch node := node.(type) {
	case *ast.IfStmt:
		return []*ast.Expr{&node.Cond}
	case *ast.BinaryExpr:
		if node.Op == token.LAND || node.Op == token.LOR {
			return []*ast.Expr{&node.X, &node.Y}
		}
	case *ast.SwitchStmt:
		for _, statement := range node.Body.List {
			clause, _ := statement.(*ast.CaseClause)
			for index := 0; node.Tag == nil && index < len(clause.List); index++ {
				conditions = append(conditions, &clause.List[index])
			}
		}
	}
	return conditions
}

// instrumentFile returns the source of path with a switch around each sampled condition, and appends those mutants to
// names. The sample depends on a condition's text, so a change elsewhere keeps it. A mutant's number is its index plus
// one.
func instrumentFile(t *testing.T, path string, names *[]string) string {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, nil, 0)
	require.NoError(t, err)
	var conditions []*ast.Expr
	for node := range ast.Preorder(file) {
		conditions = append(conditions, listConditions(node)...)
	}
	for _, condition := range conditions {
		text, line := types.ExprString(*condition), files.Position((*condition).Pos()).Line
		for _, constant := range []string{"false", "true"} {
			if uint(crc32.ChecksumIEEE([]byte(constant+filepath.Base(path)+text)))%*conditionStride == 0 {
				*names = append(*names, fmt.Sprintf("%s:%d: %s is %s", path, line, text, constant))
				arguments := []ast.Expr{ast.NewIdent(strconv.Itoa(len(*names))), ast.NewIdent(constant), *condition}
				*condition = &ast.CallExpr{Fun: ast.NewIdent("mutateCondition"), Args: arguments}
			}
		}
	}
	var source strings.Builder
	require.NoError(t, format.Node(&source, files, file))
	return source.String()
}

// buildConditionMutants returns the test binary of internal/core with the sampled mutants, and their names.
func buildConditionMutants(t *testing.T) (binaryPath string, names []string) {
	t.Helper()
	sources := map[string]string{}
	for _, packagePath := range conditionPackages {
		sources[packagePath+"/mutant_switch.go"] = fmt.Sprintf(switchSource, filepath.Base(packagePath))
		paths, _ := filepath.Glob(filepath.Join(moduleDirectory, packagePath, "*.go"))
		for _, path := range paths {
			if !strings.HasSuffix(path, "_test.go") {
				sources[packagePath+"/"+filepath.Base(path)] = instrumentFile(t, path, &names)
			}
		}
	}
	binaryPath = filepath.Join(t.TempDir(), "mutant.test")
	runGo(t, "test", "-c", "-vet=off", "-overlay", writeSources(t, filepath.Dir(binaryPath), sources), "-ldflags=-w", "-o",
		binaryPath, "./internal/core")
	return binaryPath, names
}

// TestSimulationScriptsDetectConstantConditions makes each sampled condition of the state machine constant. -v lists
// the survivors.
func TestSimulationScriptsDetectConstantConditions(t *testing.T) {
	skipWithoutMutantsFlag(t)
	binaryPath, names := buildConditionMutants(t)
	runMutant := func(number int, timeout time.Duration) ([]byte, error) {
		// An expected failure that a mutant changes detects nothing.
		command := exec.CommandContext(t.Context(), binaryPath, "-test.run=^TestScripts$", "-seeds=1", "-test.failfast",
			"-test.cpu=1", "-test.timeout="+timeout.String())
		command.Dir, command.Env = filepath.Join(moduleDirectory, "internal/core"), append(os.Environ(),
			"CONDITION_MUTANT="+strconv.Itoa(number))
		return command.CombinedOutput()
	}
	startedAt := time.Now()
	if output, err := runMutant(0, 10*time.Minute); err != nil {
		t.Fatalf("the scripts fail without a mutant: %v\n%.4000s", err, output)
	}
	timeout := 6 * time.Since(startedAt) // A mutant that never ends counts as detected.
	var detectedCount atomic.Int64
	t.Run("mutants", func(t *testing.T) {
		for index, name := range names {
			t.Run(strconv.Itoa(index+1), func(t *testing.T) {
				t.Parallel()
				if _, err := runMutant(index+1, timeout); err != nil {
					detectedCount.Add(1)
				} else {
					t.Log("survivor:", name)
				}
			})
		}
	})
	t.Logf("the scripts detect %d of %d mutants", detectedCount.Load(), len(names))
	if len(names) == 0 || 100*int(detectedCount.Load()) < minDetectedPercent*len(names) {
		t.Errorf("expected at least %d%%", minDetectedPercent)
	}
}
