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
}

// lostFiringRules matches the rules that a lost or late firing breaks.
const lostFiringRules = `(P5/(not_fired|fired_late|no_quorum) ?)+`

var knownFailuresByPlan = map[string]knownFailure{
	"boundary_reorg_follows_a_start": {bugName: "reorg-at-a-start-blocks-the-epoch", ruleNames: lostFiringRules},
	// No attestation may repeat, so P2/fired_twice is not among these rules.
	"first_start_after_a_standby_binds_another_chain": {
		bugName: "first-start-binds-a-wrong-chain", ruleNames: `((P2/(orphaned|wrong)_\w+|P[35]/\w+) ?)+`,
	},

	"fast_standby_beside_an_upstream_without_dates": {
		bugName: "standby-with-a-wrong-clock", ruleNames: "P2/fired_twice",
	},
	"fast_standby_fires_a_slot_of_a_later_gap": {
		bugName: "wrong-clock-falsifies-misses", ruleNames: "P2/fired_and_missed",
	},
	"reorg_falls_into_the_slew_of_a_slow_clock": {
		bugName: "wrong-clock-falsifies-misses", ruleNames: "P1/miss_not_reported",
	},
	"demo_reorgs_a_justified_epoch": {
		bugName: "lock-bars-earlier-attestations", missClass: "moved_after_lock",
	},
	"rate_limited_upstream_without_a_stream_leaves_a_fork": {
		bugName: "late-return-from-a-fork-without-a-stream", ruleNames: `(P5/\w+ ?)+`,
	},
	"outage_precedes_the_prefetch": {
		bugName: "outage-before-prefetch", missClass: "before_prefetch",
	},
	"majority_stands_still_on_an_orphan": {
		bugName: "frozen-majority-keeps-an-orphan", missClass: "unsettled_upstream_fault",
	},

	"optimistic_fork_beside_a_frozen_upstream": {
		bugName: "optimistic-fork-beside-a-frozen-upstream", missClass: "unsettled_upstream_fault",
	},
	"lower_head_without_headers_beside_frozen_upstreams": {
		bugName: "lower-head-in-a-reconnect", ruleNames: lostFiringRules,
	},
	"first_start_in_empty_slots_of_a_young_chain": {
		bugName: "old-head-on-a-young-chain", ruleNames: lostFiringRules,
	},
	"fork_fails_far_ahead_of_empty_slots": {
		bugName: "forked-majority-fails", ruleNames: lostFiringRules,
	},
	"sole_upstream_leaves_a_fork_by_a_slow_restart": {
		bugName: "lower-head-in-a-reconnect", ruleNames: lostFiringRules,
	},
	"first_without_headers_returns_to_an_older_head": {
		bugName: "lower-head-in-a-reconnect", ruleNames: lostFiringRules,
	},
	"first_balancer_has_a_frozen_backend": {
		bugName: "balancer-suspends-the-root", ruleNames: lostFiringRules,
	},
	"v1_proposer_follows_exchanged_event_roots": {
		bugName: "overlapping-faults-use-an-orphan", ruleNames: "P2/orphaned_definition",
	},
	"first_forks_in_empty_slots_without_a_healthy_majority": {
		bugName: "fork-beside-empty-slots", missClass: "unsettled_upstream_fault",
	},
}

// maxLimitSeedCount is the number of seeds with which a plan must pass for its bug to count as fixed. Any change of the
// requests' order changes which seeds fail.
const maxLimitSeedCount = 40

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
			knownbug.ExpectFailure(t, failure.bugName, pattern)
			for range maxLimitSeedCount {
				result, err := Run(scenario, Options{})
				require.NoError(t, checkOutcome(&Outcome{scenario, result, err}))
				if count := result.MissedFirings[failure.missClass]; count > 0 {
					t.Fatalf("%d firings are lost as %s, expected 0", count, failure.missClass)
				}
				scenario.Seed++
			}
		})
	}
}

// These seeds lose or delay single firings. journal/bugs/open-long-seeds.md says how far each is traced.
func TestOverlappingFaultsLoseNoFiring(t *testing.T) {
	knownbug.ExpectFailure(t, "overlapping-faults-lose-firings", `has the failures \[`+lostFiringRules+`\]`)
	for _, seed := range []uint64{7600185, 7600673, 7600683} {
		scenario, err := plan.GeneratePrimaryScenario(seed, 200)
		require.NoError(t, err)
		require.NoError(t, runChecked(scenario))
	}
}

// These plans pass with their own seed, and fail with some others. None of those failures is traced.
func TestDrawnPlansPassWithOtherSeeds(t *testing.T) {
	for _, test := range []struct {
		planName  string
		firstSeed uint64
		bugName   string
		ruleNames string
	}{
		{"time_does_not_end_the_inconsistency_of_a_hung_first", 101, "overlapping-faults-lose-firings", lostFiringRules},
	} {
		t.Run(test.planName, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, test.bugName, `has the failures \[`+test.ruleNames+`\]`)
			scenario, err := plan.Load("testdata/drawn/" + test.planName + ".yaml")
			require.NoError(t, err)
			for offset := range uint64(maxLimitSeedCount) {
				scenario.Seed = test.firstSeed + offset
				require.NoError(t, runChecked(scenario))
			}
		})
	}
}
