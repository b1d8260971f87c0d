package knownbug

import (
	"errors"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	exitError := errors.New("exit status 1")
	for name, test := range map[string]struct {
		output              string
		exitError           error
		mayPass, isAccepted bool
	}{
		"expected failure":                {output: "fired twice", exitError: exitError, isAccepted: true},
		"other failure":                   {output: "no such file", exitError: exitError},
		"pass":                            {output: "PASS"},
		"intermittent bug, pass":          {output: "PASS", mayPass: true, isAccepted: true},
		"intermittent bug, other failure": {output: "no such file", exitError: exitError, mayPass: true},
	} {
		if err := checkResult(
			test.output,
			test.exitError,
			regexp.MustCompile("twice"),
			test.mayPass,
		); (err == nil) != test.isAccepted {
			t.Errorf("%s: error is %v, expected acceptance: %t", name, err, test.isAccepted)
		}
	}
}

func TestMarkedSubtestFailsOnlyInTheChildProcess(t *testing.T) {
	var hasRun, isSkipped bool
	t.Run("name with (regexp) characters", func(t *testing.T) {
		hasRun = true
		defer func() { isSkipped = t.Skipped() }()
		checkInChildProcess(t, "example", "fired twice", false)
		t.Fatal("fired twice")
	})
	if hasRun && !isSkipped && !t.Failed() {
		t.Error("the marked subtest was not skipped")
	}
}

func TestBugWithoutAKnownIssueIsRefused(t *testing.T) {
	if err := checkKnownIssue("example"); err == nil || !strings.Contains(err.Error(), "does not list example") {
		t.Errorf("error is %v, expected one that names the missing entry", err)
	}
}
