package deterministic

import (
	"testing"

	"bifrost.internal/dutyd/test/require"
)

const unansweredRequestPlan = `{first_slot: 70, slot_count: 45, queries: {rate: 0},
	chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 1,
		empty_slot_probability: 0, late_block_probability: 0},
	topology: {validator_count: 16, cluster_count: 2},
	upstreams: {count: %d, per_operator: %[1]d, same_order: true, latency_p50: 5ms, latency_p99: 30ms},
	faults: [%s]}`

func TestRequestThatHangsBeforeItsEpochCostsNoDuty(t *testing.T) {
	for _, endpoint := range []string{"proposer", "attester"} {
		fault := "{kind: upstream, targets: [0], slot: 75, mode: early_request_hangs, endpoint: " + endpoint + "}"
		reference := parseScenario(t, unansweredRequestPlan, 1, "")
		require.NoError(t, compareFirings(t, reference, parseScenario(t, unansweredRequestPlan, 1, fault), 0))
	}
}

func TestResponseThatStallsInAReorgCostsNoDutyBesideAHealthyUpstream(t *testing.T) {
	const reorgs = "{kind: reorg, slot: 91, offset: 1200ms, depth: 14}, {kind: reorg, slot: 108, offset: 1s, depth: 14}"
	for _, scope := range []string{"", ", endpoint: attester", ", endpoint: proposer", ", backend: 2"} {
		faults := reorgs + ", {kind: upstream, targets: [0], slot: 80, mode: stalled_body" + scope + "}"
		reference := parseScenario(t, unansweredRequestPlan, 2, reorgs)
		require.NoError(t, compareFirings(t, reference, parseScenario(t, unansweredRequestPlan, 2, faults), 0))
	}
}
