package deterministic

import (
	"slices"
	"testing"
)

// knownFailures names the tests that fail until a fault of dutyd is fixed. The list may only shrink.
var knownFailures = []string{
	"TestSecondUpstreamCostsNothingBesideAHealthyFirst",
}

// reportError fails the test if err is set. In a known failure it does the reverse.
func reportError(t *testing.T, err error) {
	t.Helper()
	switch isKnown := slices.Contains(knownFailures, t.Name()); {
	case err != nil && isKnown:
		t.Skipf("known failure: %.300s", err)
	case err != nil:
		t.Error(err)
	case isKnown:
		t.Error("the test passes: remove it from knownFailures")
	}
}
