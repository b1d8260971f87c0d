package deterministic

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// measureMedianTime returns the time until isDone has held for half of the processes.
func (s *simulation) measureMedianTime(t *testing.T, isDone func(*process) bool) time.Duration {
	t.Helper()
	const interval, timeout = 5 * time.Millisecond, 10 * time.Second
	start, pending := s.now, slices.Clone(s.operators)
	for 2*len(pending) > len(s.operators) && s.now < start+timeout {
		require.NoError(t, s.runUntil(s.now+interval))
		pending = slices.DeleteFunc(pending, func(o *operator) bool { return isDone(o.process) })
	}
	return s.now - start
}

// This is bench/collective/main-job.yaml with half of its nodes and upstreams, and one validator per node.
// The rows need two upstreams, which are asked at once. One after the other would take two median latencies.
func TestMedianReorgOfTheCollectiveTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	const latencyP50 = 150 * time.Millisecond
	s := startSimulation(t, parseScenario(t, `{first_slot: 128, slot_count: 4, warmup: 24s, queries: {rate: 0},
		chain: {slot_duration: 12s, sync_committee_size: 16},
		topology: {layout: per_seat, cluster_size_skew: 0, validator_count: 100, cluster_count: 25},
		upstreams: {count: 8, per_operator: 3, capacity: 500, latency_p50: %s, latency_p99: 3s},
		faults: [{kind: unjustified, slot: 96}, {kind: reorg, slot: 131, offset: 3s, depth: 38}]}`, latencyP50))
	startTime := s.measureMedianTime(t, func(p *process) bool { return p.actor.GetStatus().Ready })
	require.NoError(t, s.runUntil(s.chain.GetSlotStart(131)+3*time.Second))
	reorgTime := s.measureMedianTime(t, func(p *process) bool {
		result := p.actor.QueryDuties(duty.Attester, 140, "")
		return result.Status != duty.Unresolved && result.DependentRoot == p.chain.GetCanonicalRoot(duty.Attester, 4, p.now)
	})
	t.Logf("median start %s, median reorg %s", startTime, reorgTime)
	// reorgTime includes about two thirds of maxEventDelay.
	if limit := latencyP50 * 3 / 2; reorgTime > limit {
		t.Errorf("half of the processes have the new attesters after %s, expected at most %s", reorgTime, limit)
	}
}
