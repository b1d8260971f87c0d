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

// wrongRootRules matches the rules that the use of another root than the canonical one breaks.
const wrongRootRules = `((P2/orphaned_definition|P3/stale_answer|P5/\w+) ?)+`

// lostFiringRules matches the rules that a lost or late firing breaks.
const lostFiringRules = `(P5/(not_fired|fired_late|no_quorum) ?)+`

var knownFailuresByPlan = map[string]knownFailure{
	"boundary_reorg_follows_a_start": {bugName: "reorg-at-a-start-blocks-the-epoch", ruleNames: lostFiringRules},
	// No attestation may repeat, so P2/fired_twice is not among these rules.
	"first_start_after_a_standby_binds_another_chain": {
		bugName: "first-start-binds-a-wrong-chain", ruleNames: `((P2/(orphaned|wrong)_\w+|P[35]/\w+) ?)+`,
	},
	"first_sync_committee_waits_for_a_retry": {
		bugName: "first-sync-committee-is-late", ruleNames: "P3/unresolved_without_cause",
	},

	"fast_standby_beside_an_upstream_without_dates": {
		bugName: "standby-with-a-wrong-clock", ruleNames: "P2/fired_twice",
	},
	"demo_reorgs_a_justified_epoch": {
		bugName: "lock-bars-earlier-attestations", missClass: "moved_after_lock",
	},
	"rate_limited_upstream_without_a_stream_leaves_a_fork": {
		bugName: "late-return-from-a-fork-without-a-stream", ruleNames: `(P5/\w+ ?)+`,
	},
	"v1_proposers_follow_a_wipe": {bugName: "v1-proposers-wait-for-headers", ruleNames: lostFiringRules},
	"outage_precedes_the_prefetch": {
		bugName: "outage-before-prefetch", missClass: "before_prefetch",
	},
	"majority_stands_still_on_an_orphan": {
		bugName: "frozen-majority-keeps-an-orphan", missClass: "unsettled_upstream_fault",
	},

	"first_balancer_has_a_backend_on_an_optimistic_fork": {
		bugName: "balancers-outvote-a-healthy-upstream", ruleNames: wrongRootRules,
	},
	"optimistic_fork_beside_a_frozen_upstream": {
		bugName: "optimistic-fork-beside-a-frozen-upstream", missClass: "unsettled_upstream_fault",
	},
	"first_balancer_has_a_frozen_backend": {
		bugName: "balancer-suspends-the-root", ruleNames: lostFiringRules,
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
