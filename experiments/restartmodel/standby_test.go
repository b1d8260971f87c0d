package main

import (
	"regexp"
	"testing"
)

// The other cases take minutes. "go run ." checks all of them.
func TestRulesInUseAndTheirMutants(t *testing.T) {
	selector := regexp.MustCompile(`^standby mutant|(no reorg|keeps its marker, one reorg): in use$`)
	for _, c := range listStandbyCases() {
		if !selector.MatchString(c.name) {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if trace, _ := c.findCounterexample(); (trace == nil) != c.isExpectedSafe {
				t.Errorf("the counterexample is %q, expected the case to be safe: %t", trace, c.isExpectedSafe)
			}
		})
	}
}

func TestMarginOfADowntimeFence(t *testing.T) {
	for _, c := range listEarlyStandbyCases() {
		if trace, _ := c.findCounterexample(); (trace == nil) != c.isExpectedSafe {
			t.Errorf("%s: the counterexample is %q, expected the case to be safe: %t", c.name, trace, c.isExpectedSafe)
		}
	}
}
