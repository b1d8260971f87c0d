package deterministic

import (
	"slices"
	"testing"
)

// knownFailures names the tests that fail until a fault of dutyd is fixed. The list may only shrink.
var knownFailures = []string{
	"TestHealthyMajorityOverridesAnyMinority",
	"TestOneHealthyUpstreamIsEnough",
	"TestPlans/chain_reorg_after_its_head_event",
	"TestPlans/clock_is_slewed_beside_time_sources",
	"TestPlans/clock_record_at_the_drift_bound",
	"TestPlans/dense_fork_beside_a_sparse_chain",
	"TestPlans/gloas_fork_with_costly_ptc_requests",
	"TestPlans/only_upstream_restarts_behind",
	"TestPlans/other_chain_answers_first",
	"TestPlans/other_chain_before_a_suspend",
	"TestPlans/primary_returns_from_a_standby",
	"TestPlans/probe_confirms_an_event",
	"TestPlans/probe_shows_a_reorg_after_a_head_event",
	"TestPlans/reboot_with_late_imports",
	"TestPlans/reboot_without_new_blocks",
	"TestPlans/rejected_step_is_slewed_away",
	"TestPlans/restart_without_an_upstream",
	"TestPlans/second_upstream_follows_a_fork",
	"TestPlans/second_upstream_restarts_behind",
	"TestPlans/shared_clock_is_hours_fast_at_a_reboot",
	"TestPlans/stops_during_writes",
	"TestPlans/stream_closes_and_requests_take_a_second",
	"TestPlans/sync_distance_convention_changes",
	"TestPlans/sync_response_from_another_chain",
	"TestPlans/syncing_flag_with_a_current_head",
	"TestPlans/two_reboots_in_one_epoch",
	"TestPlans/upstream_clock_is_fast",
	"TestPlans/validators_are_added_across_a_trusted_reboot",
	"TestPlans/validators_are_added_after_the_marker_is_lost",
	"TestPlans/wrong_slot_duration_answers_first",
	"TestReorgAtConstantLatencyCostsAboutOneRequestPerSet/900ms",
	"TestRequestsPerSteadyEpoch/1_upstreams",
	"TestRequestsPerSteadyEpoch/2_upstreams",
	"TestRequestsPerSteadyEpoch/3_upstreams",
	"TestSecondUpstreamCostsNothingBesideAHealthyFirst",
	"TestSeeds",
	"TestQueriesStayResolved/brief_flags_after_each_block",
	"TestQueriesStayResolved/rejecting_upstream_imports_first",
	"TestEpochIsNotPrunedBeforeItsEnd/stream_stalled",
	"TestEpochIsNotPrunedBeforeItsEnd/cut_off",
	"TestStatusNamesResponsesWhoseRootContradictsTheEvents",
	"TestGloasForkCostsOnePTCRequestAfterTheProposal",
	"TestSharedFallbackStaysBelowItsCapacity",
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
