package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// testPackages holds the packages whose tests judge an ablation. The first has the scripts.
var testPackages = []string{
	"./internal/core", "./internal/core/blocktree", "./internal/core/dispatch", "./internal/core/schedule",
	"./internal/sim/deterministic",
}

// test is a test function or a subtest.
type test struct {
	PackagePath, Name string
	// Duration and Hits are those of a run without an ablation.
	Duration time.Duration
	Hits     []byte
}

var failurePattern = regexp.MustCompile(`--- FAIL: (\S+)`)

// runTests runs tests of one package on one core, and returns the names of those that fail, without their parents.
func (h *harness) runTests(tests []*test, switches []int, environment ...string) (failures []string) {
	var patterns []string
	timeout := 20 * time.Second // An ablation can cause an endless loop.
	for _, t := range tests {
		patterns = append(patterns, "^"+strings.ReplaceAll(regexp.QuoteMeta(t.Name), "/", "$/^")+"$")
		timeout += 10 * t.Duration
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	binaryPath := filepath.Join(h.directory, path.Base(tests[0].PackagePath)+".test")
	command := exec.CommandContext(ctx, binaryPath, "-test.run="+strings.Join(patterns, "|"))
	if tests[0].PackagePath == testPackages[0] {
		command.Args = append(command.Args, "-seeds=1")
	}
	command.Dir = tests[0].PackagePath
	command.Env = slices.Concat(os.Environ(), environment, []string{"GOMAXPROCS=1", formatSwitches(switches)})
	output, err := command.CombinedOutput()
	if err == nil {
		return nil
	}
	for _, match := range failurePattern.FindAllStringSubmatch(string(output), -1) {
		if !strings.Contains(string(output), "--- FAIL: "+match[1]+"/") {
			failures = append(failures, match[1])
		}
	}
	if failures == nil {
		return []string{tests[0].Name + "(timeout)"}
	}
	return failures
}

func formatSwitches(switches []int) string {
	return "ABLATED_SWITCHES=" + strings.Trim(fmt.Sprint(switches), "[]")
}

// listTests returns each script, each written plan and each other test function.
func (h *harness) listTests() (tests []*test) {
	addMatches := func(packagePath, prefix, pattern, text string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			if match[1] != "TestScripts" && match[1] != "TestPlans" {
				tests = append(tests, &test{PackagePath: packagePath, Name: prefix + match[1], Duration: time.Minute})
			}
		}
	}
	for _, scriptPath := range mustGet(filepath.Glob("internal/core/testdata/*.txt")) {
		prefix := "TestScripts/" + strings.TrimSuffix(path.Base(scriptPath), ".txt") + "/"
		addMatches(testPackages[0], prefix, `(?m)^== (\S+)`, string(mustGet(os.ReadFile(scriptPath))))
	}
	for _, packagePath := range testPackages {
		binaryPath := filepath.Join(h.directory, path.Base(packagePath)+".test")
		addMatches(packagePath, "", `(?m)^(Test\w+)`, string(mustGet(exec.Command(binaryPath, "-test.list=.").Output())))
	}
	for _, pattern := range []string{"*.yaml", "drawn/*.yaml"} {
		planPaths := mustGet(filepath.Glob("internal/sim/deterministic/testdata/" + pattern))
		addMatches("./internal/sim/deterministic", "TestPlans/", `(\w[\w-]*)\.yaml`, strings.Join(planPaths, " "))
	}
	return tests
}

// profileTest sets the duration and the hits of t.
func (h *harness) profileTest(t *test) {
	file := mustGet(os.CreateTemp(h.directory, "hits"))
	defer os.Remove(file.Name())
	mustSucceed(file.Truncate(maxSwitchCount))
	mustSucceed(file.Close())
	startedAt := time.Now()
	if failures := h.runTests([]*test{t}, nil, "ABLATION_HITS="+file.Name()); failures != nil {
		fmt.Fprintln(os.Stderr, "excluded, because it fails without an ablation:", failures)
		mustSucceed(os.WriteFile(file.Name(), make([]byte, maxSwitchCount), 0o600))
	}
	t.Duration = time.Since(startedAt)
	t.Hits = mustGet(os.ReadFile(file.Name()))
}

// runInParallel calls run for each item, on one goroutine per core.
func runInParallel[T any](items []T, run func(T)) {
	var group sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, item := range items {
		cores <- struct{}{}
		group.Go(func() {
			run(item)
			<-cores
		})
	}
	group.Wait()
}
