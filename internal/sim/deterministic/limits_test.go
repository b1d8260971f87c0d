package deterministic

import (
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// knownFailure is how a plan of testdata/limits fails.
type knownFailure struct {
	bugName string
	// ruleNames matches the rules that the plan breaks. If it is empty, the plan breaks none, and missClass is the
	// class of its lost firings.
	ruleNames, missClass string
	// isIntermittent says that a change of the order of requests can make the plan pass.
	isIntermittent bool
}

var knownFailuresByPlan = map[string]knownFailure{
	"standby_has_a_fast_clock":                             {bugName: "standby-with-a-wrong-clock", ruleNames: "P2/fired_twice", isIntermittent: true},
	"standby_has_a_clock_that_is_slots_fast":               {bugName: "standby-with-a-wrong-clock", ruleNames: "P2/fired_twice"},
	"demo_reorgs_a_justified_epoch":                        {bugName: "lock-bars-earlier-attestations", missClass: "moved_after_lock"},
	"rate_limited_upstream_without_a_stream_leaves_a_fork": {bugName: "late-return-from-a-fork-without-a-stream", ruleNames: `(P5/\w+ ?)+`, isIntermittent: true},
	"reboot_follows_a_switch_to_another_chain":             {bugName: "stored-suspension-outlives-another-chain", ruleNames: `(P5/\w+ ?)+`, isIntermittent: true},
	"new_store_beside_a_lagging_upstream":                  {bugName: "new-store-waits-for-a-recent-head", ruleNames: "P1/stream_ended P5/not_fired"},
	"outage_precedes_the_prefetch":                         {bugName: "outage-before-prefetch", missClass: "before_prefetch"},
	"majority_stands_still_on_an_orphan":                   {bugName: "frozen-majority-keeps-an-orphan", missClass: "unsettled_upstream_fault"},
	"silent_return_from_a_fork_to_an_older_head":           {bugName: "silent-return-to-older-head", missClass: "unsettled_upstream_fault"},
}

func TestLimits(t *testing.T) {
	paths, _ := filepath.Glob("testdata/limits/*.yaml")
	if len(paths) != len(knownFailuresByPlan) {
		t.Errorf("testdata/limits has %d plans, expected the %d of knownFailuresByPlan", len(paths), len(knownFailuresByPlan))
	}
	for _, path := range paths {
		scenario, err := plan.Load(path)
		require.NoError(t, err)
		t.Run(scenario.Name, func(t *testing.T) {
			failure := knownFailuresByPlan[scenario.Name]
			pattern := `has the failures \[` + failure.ruleNames + `\]`
			if failure.ruleNames == "" {
				pattern = "firings are lost as " + failure.missClass
			}
			t.Parallel()
			if failure.isIntermittent {
				knownbug.ExpectIntermittentFailure(t, failure.bugName, pattern)
			} else {
				knownbug.ExpectFailure(t, failure.bugName, pattern)
			}
			result, err := Run(scenario, Options{})
			require.NoError(t, checkOutcome(&Outcome{scenario, result, err}))
			if count := result.MissedFirings[failure.missClass]; count > 0 {
				t.Errorf("%d firings are lost as %s, expected 0", count, failure.missClass)
			}
		})
	}
}
