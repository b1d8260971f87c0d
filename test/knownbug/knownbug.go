// Package knownbug marks the tests of open bugs as expected to fail. It imports no other package of this module.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// testVariable holds the name of the test that a child process runs unmarked.
const testVariable = "DUTYD_KNOWN_BUG_TEST"

var listedNamePattern = regexp.MustCompile("\\(test\\s+`([^`]+)`\\)")

// ExpectFailure must be the first statement of a test or subtest that shows an open bug, outside any synctest bubble.
// It runs the test in a child process, and skips it if it fails there with output that matches the regular expression
// failurePattern. If it passes there, or fails with other output, t fails. It also fails unless docs/known-issues.md
// lists bugName.
func ExpectFailure(t *testing.T, bugName, failurePattern string) {
	t.Helper()
	requireKnownIssue(t, bugName)
	checkInChildProcess(t, bugName, failurePattern, false)
}

// ExpectIntermittentFailure is ExpectFailure for a bug that does not show in every run, so its test may also pass.
func ExpectIntermittentFailure(t *testing.T, bugName, failurePattern string) {
	t.Helper()
	requireKnownIssue(t, bugName)
	checkInChildProcess(t, bugName, failurePattern, true)
}

func checkInChildProcess(t *testing.T, bugName, failurePattern string, mayPass bool) {
	t.Helper()
	if os.Getenv(testVariable) == t.Name() {
		return
	}
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), executable, getChildArguments(os.Args[1:], t.Name())...)
	command.Env = append(os.Environ(), testVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	if err := checkResult(string(output), err, regexp.MustCompile(failurePattern), mayPass); err != nil {
		t.Fatalf("known bug %s: %v\n%s", bugName, err, output)
	}
	t.Skipf("known bug %s", bugName)
}

func requireKnownIssue(t *testing.T, bugName string) {
	t.Helper()
	if err := checkKnownIssue(bugName); err != nil {
		t.Fatal(err)
	}
}

func checkKnownIssue(bugName string) error {
	names, err := ReadListedNames()
	if err == nil && !slices.Contains(names, bugName) {
		return fmt.Errorf("docs/known-issues.md does not list %s, expected an entry with (test `%[1]s`)", bugName)
	}
	return err
}

// ReadListedNames returns each name that docs/known-issues.md has in the form (test `name`).
func ReadListedNames() (names []string, err error) {
	_, sourcePath, _, _ := runtime.Caller(0)
	page, err := os.ReadFile(filepath.Join(filepath.Dir(sourcePath), "../../docs/known-issues.md"))
	for _, match := range listedNamePattern.FindAllSubmatch(page, -1) {
		names = append(names, string(match[1]))
	}
	return names, err
}

// getChildArguments keeps the package's own flags, and replaces those of the testing package by a selection of
// testName.
func getChildArguments(parentArguments []string, testName string) []string {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	arguments := []string{"-test.run=" + pattern}
	for _, argument := range parentArguments {
		if !strings.HasPrefix(argument, "-test.") || strings.HasPrefix(argument, "-test.timeout=") ||
			strings.HasPrefix(argument, "-test.cpu=") {
			arguments = append(arguments, argument)
		}
	}
	return arguments
}

func checkResult(output string, exitError error, failurePattern *regexp.Regexp, mayPass bool) error {
	switch {
	case exitError == nil && !mayPass:
		return fmt.Errorf(
			"the test passed, expected a failure that matches %q: remove the marker and the known issue",
			failurePattern,
		)
	case exitError != nil && !failurePattern.MatchString(output):
		return fmt.Errorf("the test's failure does not match %q: %w", failurePattern, exitError)
	}
	return nil
}
