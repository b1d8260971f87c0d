package deterministic

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

// requestRates holds the requests per process between the start and the end of a scenario's checked slots.
type requestRates map[requestKey]float64

// measureRequests divides each count by divisor.
func measureRequests(t *testing.T, scenario *plan.Scenario, divisor float64) requestRates {
	t.Helper()
	s := startSimulation(t, scenario)
	require.NoError(t, s.runUntil(scenario.GetStartTime()))
	clear(s.requestCounts)
	require.NoError(t, s.runUntil(scenario.GetEndTime()))
	rates := requestRates{}
	for key, count := range s.requestCounts {
		rates[key] = float64(count) / float64(len(s.operators)) / divisor
	}
	for upstream := range scenario.Upstreams.PerOperator {
		var parts []string
		for kind := range exchange.RequestKindCount {
			if rate := rates[requestKey{upstream, kind}]; rate > 0 {
				parts = append(parts, fmt.Sprintf("%s %.2f", kind, rate))
			}
		}
		t.Logf("upstream %d: %s", upstream, strings.Join(parts, ", "))
	}
	return rates
}

// checkSum returns an error if the requests that isCounted selects exceed limit.
func (r requestRates) checkSum(name string, limit float64, isCounted func(requestKey) bool) error {
	var sum float64
	for key, rate := range r {
		if isCounted(key) {
			sum += rate
		}
	}
	if sum > limit {
		return fmt.Errorf("%s: %.2f per process, expected at most %.2f", name, sum, limit)
	}
	return nil
}

func isDutyRequest(key requestKey) bool {
	return key.kind == exchange.FetchDuties || key.kind == exchange.ProbeRoot
}

// Each upstream is a load balancer with a backend that has frozen on an orphan, so its answers never agree.
func TestProbesOfInconsistentUpstreamsAreBounded(t *testing.T) {
	t.Parallel()
	const secondCount, upstreamCount = 6 * 12, 4
	rates := measureRequests(t, parseScenario(t, `{first_slot: 282, warmup: 85s, slot_count: 6, queries: {rate: 0},
		chain: {slot_duration: 12s}, topology: {validator_count: 16, cluster_count: 2},
		upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms,
			nodes: [{missing_endpoints: [header]}, {missing_endpoints: [header_by_root]}, {}, {}]},
		faults: [{kind: upstream, slot: 0, targets: [0, 1, 2, 3], mode: stream_dropped},
			{kind: reorg, slot: 277, offset: 5s, depth: 23},
			{kind: upstream, slot: 278, offset: 6s, targets: [0, 1, 2, 3], mode: frozen, backend: 1},
			{kind: revert, slot: 280, offset: 6s}]}`), secondCount*upstreamCount)
	require.NoError(t, rates.checkSum("probes per second and upstream", 10+200.0/secondCount+1, func(key requestKey) bool {
		return key.kind == exchange.FetchHead || key.kind == exchange.ProbeRoot
	}))
}

func TestRequestsPerSteadyEpoch(t *testing.T) {
	const epochCount = 40
	// The totals are those of release 0.1.0.
	for index, maxTotal := range []float64{42, 76, 116} {
		t.Run(fmt.Sprint(index+1, "_upstreams"), func(t *testing.T) {
			t.Parallel()
			rates := measureRequests(t, parseScenario(t, `{first_slot: 192, warmup: 800s, slot_count: %d, queries: {rate: 0},
				chain: {slot_duration: 12s, empty_slot_probability: 0.01, late_block_probability: 0.05, sync_committee_size: 4}, topology: {validator_count: 32, cluster_count: 1},
				upstreams: {count: %d, per_operator: %[2]d, latency_p50: 150ms, latency_p99: 3s}}`, 32*epochCount, index+1),
				epochCount)
			require.NoError(t, errors.Join(
				rates.checkSum("duty requests", 8, isDutyRequest),
				rates.checkSum("all requests", maxTotal, func(requestKey) bool { return true }),
				rates.checkSum("requests to the second of two upstreams", 4, func(key requestKey) bool {
					return index == 1 && key.upstream == 1
				})))
		})
	}
}

// 900 processes share a fallback that serves 120 requests/s. This is a ninth of both.
func TestSharedFallbackStaysBelowItsCapacity(t *testing.T) {
	t.Parallel()
	const processCount, capacity = 100, 120.0 / 9
	scenario := parseScenario(t, `{first_slot: 192, warmup: 128s, slot_count: 128, queries: {rate: 0},
		chain: {empty_slot_probability: 0.03, late_block_probability: 0.05, sync_committee_size: 4}, topology: {layout: per_seat, validator_count: %d, cluster_count: %d},
		upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 150ms, latency_p99: 3s, nodes: [{}, {capacity: {requests_per_second: %f, queue_length: 114}}]}}`,
		processCount, processCount/4, capacity)
	rates := measureRequests(t, scenario, (scenario.GetEndTime() - scenario.GetStartTime()).Seconds())
	require.NoError(t,
		rates.checkSum("requests per second to the fallback", capacity/processCount, func(key requestKey) bool {
			return key.upstream == 1
		}))
}

func TestReorgAtConstantLatencyCostsAboutOneRequestPerSet(t *testing.T) {
	for _, latency := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			t.Parallel()
			scenario := loadPlan(t, "reorg_at_constant_latency",
				fmt.Sprintf("upstreams={latency_p50: %s, latency_p99: %[1]s}", latency))
			// The reorg changes the proposers and the attesters of two epochs.
			require.NoError(t, measureRequests(t, scenario, 4).checkSum("requests per set", 1.25, func(key requestKey) bool {
				return key.kind == exchange.FetchDuties
			}))
		})
	}
}

// The upstream blocks for 0.8 s per request, as Lodestar does for the payload attesters of 40,000 validators.
func TestGloasForkCostsOnePTCRequestAfterTheProposal(t *testing.T) {
	s := startSimulation(t, loadPlan(t, "gloas_fork_with_costly_ptc_requests",
		"clocks.max_error=0s", "faults=[{kind: kill, targets: [1, 2, 3], slot: 0}]"))
	countRequests := func(until time.Duration) (count uint64) {
		require.NoError(t, s.runUntil(until))
		for _, second := range s.nodes[0].GetRequestCounts() {
			count += second.Requests[beacontest.EndpointPTC]
		}
		return count
	}
	// With an exact clock, the proposal is due max-drift into the slot.
	forkTime := s.chain.GetSlotStart(128)
	earlyCount := countRequests(forkTime + s.plan.Scenario.Daemon.MaxDrift)
	var err error
	if count := countRequests(s.chain.GetDueTime(duty.PayloadAttester, 128)); earlyCount > 0 || count != 1 {
		err = fmt.Errorf("%d requests precede the proposal and %d the payload attestation, expected 0 and 1",
			earlyCount, count)
	}
	require.NoError(t, err)
}
