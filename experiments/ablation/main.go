// Command ablation turns off rules of internal/core, and reports the tests that then fail. README.md describes its use.
package main

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var (
	directoryFlag = flag.String("directory", "bin/ablation", "directory for the binaries and the profile")
	budgetFlag    = flag.Duration("budget", 20*time.Second, "limit on the summed durations of the tests for one ablation")
	failFastFlag  = flag.Bool("fail-fast", false, "stop an ablation after the first batch of tests with a failure")
)

type harness struct {
	directory   string
	switchNames []string
	// tests is in the order of duration.
	tests []*test
}

// ablation is a line of the standard input: the names of switches, separated by semicolons.
type ablation struct {
	line     string
	switches []int
}

func main() {
	flag.Parse()
	h := &harness{directory: mustGet(filepath.Abs(*directoryFlag))}
	switch flag.Arg(0) {
	case "build":
		mustSucceed(os.MkdirAll(h.directory, 0o750))
		buildBinaries(h.directory)
		h.saveProfile()
	case "test":
		runInParallel(h.loadAblations(), h.testAblation)
	case "switches":
		for _, a := range h.loadAblations() {
			fmt.Println(formatSwitches(a.switches))
		}
	default:
		log.Fatalf("the command is %q, expected build, test or switches", flag.Arg(0))
	}
}

func (h *harness) saveProfile() {
	h.tests = h.listTests()
	slices.Reverse(h.tests) // The longest tests start first.
	runInParallel(h.tests, h.profileTest)
	slices.SortFunc(h.tests, func(a, b *test) int { return cmp.Compare(a.Duration, b.Duration) })
	file := mustGet(os.Create(filepath.Join(h.directory, "profile")))
	mustSucceed(gob.NewEncoder(file).Encode(h.tests))
	mustSucceed(file.Close())
	for _, t := range h.tests {
		fmt.Printf("%.2f\t%s\n", t.Duration.Seconds(), t.Name)
	}
}

// loadAblations reads the profile, the names of the switches and the standard input.
func (h *harness) loadAblations() (ablations []ablation) {
	mustSucceed(gob.NewDecoder(mustGet(os.Open(filepath.Join(h.directory, "profile")))).Decode(&h.tests))
	h.switchNames = strings.Split(string(mustGet(os.ReadFile(filepath.Join(h.directory, "switches.txt")))), "\n")
	for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
		a := ablation{line: scanner.Text()}
		for name := range strings.SplitSeq(a.line, ";") {
			index := slices.Index(h.switchNames, strings.TrimSpace(name))
			if index < 0 {
				log.Fatalf("switches.txt lacks %q", name)
			}
			a.switches = append(a.switches, index)
		}
		ablations = append(ablations, a)
	}
	return ablations
}

// testAblation runs the tests that reach a switch of a, the shortest first, until the budget is spent.
func (h *harness) testAblation(a ablation) {
	tests := slices.DeleteFunc(slices.Clone(h.tests), func(t *test) bool {
		return !slices.ContainsFunc(a.switches, func(index int) bool { return t.Hits[index] != 0 })
	})
	reachedCount := len(tests)
	var failures []string
	var spent time.Duration
	for batchSize := 8; len(tests) > 0 && spent+tests[0].Duration <= *budgetFlag; batchSize = min(2*batchSize, 64) {
		var batch []*test
		first := tests[0]
		tests = slices.DeleteFunc(tests, func(t *test) bool {
			isSimilar := t.PackagePath == first.PackagePath && t.Duration <= 2*first.Duration
			if !isSimilar || len(batch) == batchSize || spent+t.Duration > *budgetFlag {
				return false
			}
			batch = append(batch, t)
			spent += t.Duration
			return true
		})
		failures = append(failures, h.runTests(batch, a.switches)...)
		if *failFastFlag && failures != nil {
			break
		}
	}
	runCount := reachedCount - len(tests)
	fmt.Printf("%s\t%d\t%d\t%d\t%s\n", a.line, reachedCount, runCount, len(failures), strings.Join(failures, " "))
}

func mustSucceed(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func mustGet[T any](value T, err error) T {
	mustSucceed(err)
	return value
}
