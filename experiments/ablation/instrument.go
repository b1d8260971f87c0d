package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

var packagePaths = []string{"", "blocktree", "chainview", "dispatch", "identity", "quorum", "schedule"}

// switchSource is the package that the instrumented files import. ABLATED_SWITCHES holds the indices of the ablated
// switches. ABLATION_HITS names a file that gets a nonzero byte for each switch that changes a value or skips a call.
const switchSource = `package ablation

import ("os"; "runtime"; "strconv"; "strings"; "syscall"; "time")

var isAblated, hits = [1 << 14]bool{}, make([]byte, 1<<14)

func init() {
	for _, field := range strings.Fields(os.Getenv("ABLATED_SWITCHES")) {
		index, _ := strconv.Atoi(field)
		isAblated[index] = true
	}
	if file, err := os.OpenFile(os.Getenv("ABLATION_HITS"), os.O_RDWR, 0); err == nil {
		hits, _ = syscall.Mmap(int(file.Fd()), 0, len(hits), syscall.PROT_WRITE|syscall.PROT_READ, syscall.MAP_SHARED)
	}
	go func() {
		for statistics := new(runtime.MemStats); statistics.HeapAlloc < 6<<30; runtime.ReadMemStats(statistics) {
			time.Sleep(time.Second)
		}
		panic("the heap exceeds 6 GiB")
	}()
}

func IsAblated(index int) bool {
	if hits[index] == 0 {
		hits[index] = 1
	}
	return isAblated[index]
}

func Replace(index int, constant, actual bool) bool { return actual != (actual != constant && IsAblated(index)) }
`

const maxSwitchCount = 1 << 14

type insertion struct {
	offset int
	text   string
}

// instrumenter adds switches to source files without changing their line numbers.
type instrumenter struct {
	files *token.FileSet
	// names holds the name of each switch.
	names      []string
	insertions []insertion
}

func (n *instrumenter) addSwitch(name string) (index int) {
	for slices.Contains(n.names, name) {
		name += "'"
	}
	n.names = append(n.names, name)
	return len(n.names) - 1
}

func (n *instrumenter) insertText(position token.Pos, format string, arguments ...any) {
	n.insertions = append(n.insertions, insertion{n.files.Position(position).Offset, fmt.Sprintf(format, arguments...)})
}

func (n *instrumenter) wrapExpression(expression ast.Expr, index int, constant bool) {
	n.insertText(expression.Pos(), "ablation.Replace(%d, %t, ", index, constant)
	n.insertText(expression.End(), ")")
}

// instrumentResult makes a predicate constant, and skips the body of any other function.
func (n *instrumenter) instrumentResult(name string, function *ast.FuncDecl) {
	var zeros []string
	for _, field := range cmp.Or(function.Type.Results, &ast.FieldList{}).List {
		zeros = append(
			zeros,
			slices.Repeat([]string{"*new(" + types.ExprString(field.Type) + ")"}, max(len(field.Names), 1))...)
	}
	if !slices.Equal(zeros, []string{"*new(bool)"}) {
		n.insertText(
			function.Body.Lbrace+1,
			" if ablation.IsAblated(%d) { return %s };",
			n.addSwitch(name+" skip"),
			strings.Join(zeros, ", "),
		)
		return
	}
	for _, constant := range []bool{false, true} {
		index := n.addSwitch(fmt.Sprint(name, " ", constant))
		ast.Inspect(function.Body, func(node ast.Node) bool {
			if statement, isReturn := node.(*ast.ReturnStmt); isReturn {
				n.wrapExpression(statement.Results[0], index, constant)
			}
			_, isClosure := node.(*ast.FuncLit)
			return !isClosure
		})
	}
}

// instrumentConditions gives a switch to each branch, and to each operand of && and ||. The switch deletes it.
func (n *instrumenter) instrumentConditions(name string, body *ast.BlockStmt) {
	addCondition := func(kind string, condition ast.Expr, constant bool) {
		n.wrapExpression(condition, n.addSwitch(name+" "+kind+" "+types.ExprString(condition)), constant)
	}
	for node := range ast.Preorder(body) {
		switch node := node.(type) {
		case *ast.IfStmt:
			addCondition("if", node.Cond, false)
		case *ast.SwitchStmt:
			for _, statement := range node.Body.List {
				for _, condition := range statement.(*ast.CaseClause).List {
					if node.Tag == nil {
						addCondition("case", condition, false)
					}
				}
			}
		case *ast.BinaryExpr:
			for _, operand := range []ast.Expr{node.X, node.Y} {
				inner, isBinary := operand.(*ast.BinaryExpr)
				isChain := isBinary && inner.Op == node.Op
				if !isChain && (node.Op == token.LAND || node.Op == token.LOR) {
					addCondition(node.Op.String(), operand, node.Op == token.LAND)
				}
			}
		}
	}
}

func (n *instrumenter) instrumentFile(path string) string {
	source := string(mustGet(os.ReadFile(path)))
	file := mustGet(parser.ParseFile(n.files, path, source, 0))
	n.insertions = nil
	n.insertText(file.Name.End(), `; import "bifrost.internal/dutyd/internal/core/ablation"`)
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
			name := strings.TrimSuffix(strings.TrimPrefix(path, "internal/core/"), ".go") + ":" + function.Name.Name
			n.instrumentResult(name, function)
			n.instrumentConditions(name, function.Body)
		}
	}
	slices.SortStableFunc(n.insertions, func(a, b insertion) int { return a.offset - b.offset })
	for _, added := range slices.Backward(n.insertions) {
		source = source[:added.offset] + added.text + source[added.offset:]
	}
	return source + "\nvar _ = ablation.IsAblated\n"
}

// buildBinaries writes the instrumented test binaries, the seeds command and switches.txt to outputDirectory.
func buildBinaries(outputDirectory string) {
	n := instrumenter{files: token.NewFileSet()}
	replacements := map[string]string{}
	addSource := func(path, source string) {
		replacements[path] = filepath.Join(outputDirectory, strings.ReplaceAll(path, "/", "-"))
		mustSucceed(os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	addSource("internal/core/ablation/ablation.go", switchSource)
	for _, packagePath := range packagePaths {
		for _, path := range mustGet(filepath.Glob(filepath.Join("internal/core", packagePath, "*.go"))) {
			if !strings.HasSuffix(path, "_test.go") {
				addSource(path, n.instrumentFile(path))
			}
		}
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	mustSucceed(os.WriteFile(overlayPath, mustGet(json.Marshal(map[string]any{"Replace": replacements})), 0o600))
	mustSucceed(os.WriteFile(filepath.Join(outputDirectory, "switches.txt"), []byte(strings.Join(n.names, "\n")), 0o600))
	for _, arguments := range [][]string{
		append([]string{"test", "-c", "-vet=off"}, testPackages...),
		{"build", "./internal/sim/seeds"},
	} {
		command := exec.Command("go", slices.Insert(arguments, 1, "-overlay", overlayPath, "-o", outputDirectory+"/")...)
		command.Stderr = os.Stderr
		mustSucceed(command.Run())
	}
}
