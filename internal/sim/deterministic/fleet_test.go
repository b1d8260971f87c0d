package deterministic

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

var runsFleetSweep = flag.Bool("fleet-sweep", false, "print the fleet's figures at each capacity and latency")

const (
	fleetProcessCount = 256
	// In scenarios/per-seat.yaml, each upstream serves 2,000 requests/s and is the first choice of 1,250 processes.
	// fleetRoundTime is the time in which its upstreams serve one request of every process.
	fleetRoundTime = 1250 * time.Second / 2000
	// startRequestCount is genesis, spec, the head and a probe for two upstreams, a lookup, the sync committee and four
	// sets.
	startRequestCount = 4*2 + 6
	reorgRequestCount = 4
	samplingInterval  = 50 * time.Millisecond
	// The fleet starts in the second half of an epoch, so it needs two epochs at once. The reorg changes both.
	fleetFirstSlot, fleetReorgSlot = 114, 177
)

// fleetConfig scales scenarios/per-seat.yaml down to two upstreams.
type fleetConfig struct {
	// capacityPercent 0 is unlimited.
	capacityPercent        int
	latencyP50, latencyP99 time.Duration
	// queueLength 0 is the same share per process as in that scenario.
	queueLength int
	// upstreamCount 0 is two.
	upstreamCount int
}

var defaultFleet = fleetConfig{capacityPercent: 100, latencyP50: 150 * time.Millisecond, latencyP99: 3 * time.Second}

// resolveCost describes a start or a reorg.
type resolveCost struct {
	// times holds, for the current and the next epoch, the sorted times until each process first resolved it.
	times              [2][]time.Duration
	requestsPerProcess float64
}

func (c resolveCost) getPercentile(epochOffset, percent int) time.Duration {
	return c.times[epochOffset][(len(c.times[epochOffset])-1)*percent/100]
}

func (c resolveCost) String() string {
	return fmt.Sprintf("current epoch p50 %.2f p99 %.2f s, next epoch p99 %.2f s, %.1f requests per process",
		c.getPercentile(0, 50).Seconds(), c.getPercentile(0, 99).Seconds(), c.getPercentile(1, 99).Seconds(),
		c.requestsPerProcess)
}

func newFleet(t *testing.T, config fleetConfig, seed int) *simulation {
	t.Helper()
	scenario := parseScenario(t, `{seed: %d, first_slot: %d, slot_count: 80, warmup: 1s, queries: {rate: 0},
		chain: {sync_committee_size: 16, empty_slot_probability: 0.03, late_block_probability: 0.05},
		topology: {layout: per_seat, cluster_size_skew: 0, validator_count: %d, cluster_count: %d},
		upstreams: {count: %[5]d, per_operator: %[5]d, latency_p50: %s, latency_p99: %s}, faults: [{kind: reorg, slot: %d, offset: 1900ms, depth: 54}]}`,
		seed, fleetFirstSlot, fleetProcessCount, fleetProcessCount/4, max(config.upstreamCount, 2), config.latencyP50,
		config.latencyP99, fleetReorgSlot)
	capacity := beacontest.Capacity{
		RequestsPerSecond: float64(config.capacityPercent) / 100 * fleetProcessCount / 2 / fleetRoundTime.Seconds(),
		QueueLength:       max(config.queueLength, 1024*fleetProcessCount/2/1250),
	}
	scenario.Upstreams.Nodes = []beacontest.NodeConfig{
		{Capacity: capacity, ClockOffset: -300 * time.Millisecond}, {Capacity: capacity, ClockOffset: 300 * time.Millisecond},
	}
	for len(scenario.Upstreams.Nodes) < config.upstreamCount {
		scenario.Upstreams.Nodes = append(scenario.Upstreams.Nodes, beacontest.NodeConfig{Capacity: capacity})
	}
	return startSimulation(t, scenario)
}

// isResolved reports whether the process answers for the epoch's proposals, attestations and sync messages under the
// canonical roots.
func (p *process) isResolved(epoch duty.Epoch) bool {
	return !slices.ContainsFunc([]duty.Type{duty.Proposer, duty.Attester, duty.SyncMessage},
		func(dutyType duty.Type) bool {
			result := p.actor.QueryDuties(dutyType, p.chain.GetFirstSlot(epoch), "")
			return result.Status == duty.Unresolved ||
				dutyType != duty.SyncMessage && result.DependentRoot != p.chain.GetCanonicalRoot(dutyType, epoch, p.now)
		})
}

func (s *simulation) countRequests() (total int) {
	for _, count := range s.requestCounts {
		total += count
	}
	return total
}

// measureResolveCost runs until every process has resolved the current and the next epoch, or for 60 s. An epoch that
// ends meanwhile is replaced by the one in progress.
func (s *simulation) measureResolveCost(t *testing.T) (cost resolveCost) {
	t.Helper()
	const timeout = time.Minute
	start, epoch := s.now, s.chain.GetEpoch(s.chain.GetSlot(s.now))
	clear(s.requestCounts)
	pending := [2][]*operator{slices.Clone(s.operators), slices.Clone(s.operators)}
	for len(pending[0])+len(pending[1]) > 0 {
		require.NoError(t, s.runUntil(s.now+samplingInterval))
		for offset := range pending {
			pending[offset] = slices.DeleteFunc(pending[offset], func(o *operator) bool {
				isDone := s.now >= start+timeout ||
					o.process.isResolved(max(epoch+duty.Epoch(offset), s.chain.GetEpoch(s.chain.GetSlot(s.now))))
				if isDone {
					cost.times[offset] = append(cost.times[offset], s.now-start)
				}
				return isDone
			})
		}
	}
	cost.requestsPerProcess = float64(s.countRequests()) / float64(len(s.operators))
	return cost
}

func measureFleet(t *testing.T, config fleetConfig, seed int) (start, reorg resolveCost) {
	t.Helper()
	s := newFleet(t, config, seed)
	start = s.measureResolveCost(t)
	require.NoError(t, s.runUntil(s.plan.Faults[0].Start))
	reorg = s.measureResolveCost(t)
	t.Logf("capacity %d%%, latency p50 %s p99 %s, seed %d\nstart: %s\nreorg: %s",
		config.capacityPercent, config.latencyP50, config.latencyP99, seed, start, reorg)
	return start, reorg
}

// checkCost compares cost with the requestCount requests that each process needs.
func checkCost(name string, cost resolveCost, requestCount int) error {
	floor := time.Duration(requestCount) * fleetRoundTime
	p99 := max(cost.getPercentile(0, 99), cost.getPercentile(1, 99))
	if p99 > floor*3/2 || cost.requestsPerProcess > 3.5*float64(requestCount) {
		return fmt.Errorf("%s: %s; expected a p99 of at most %s and at most %.0f requests",
			name, cost, floor*3/2, 3.5*float64(requestCount))
	}
	return nil
}

func TestFleetStartsAndRefetchesWithoutRetryStorm(t *testing.T) {
	t.Parallel()
	start, reorg := measureFleet(t, defaultFleet, 1)
	err := errors.Join(checkCost("start", start, startRequestCount), checkCost("reorg", reorg, reorgRequestCount))
	if current, next := reorg.getPercentile(0, 50), reorg.getPercentile(1, 50); current+fleetRoundTime > next {
		err = errors.Join(
			err,
			fmt.Errorf(
				"median resolve times are %s for the current epoch and %s for the next, expected at least %s between them",
				current,
				next,
				fleetRoundTime,
			),
		)
	}
	require.NoError(t, err)
}

// Hedges can keep such a queue longer than a lease, and then no probe verifies anything.
func TestFleetStartsIfUpstreamsNeverReject(t *testing.T) {
	t.Parallel()
	config := defaultFleet
	config.queueLength = 1 << 30
	start := newFleet(t, config, 1).measureResolveCost(t)
	var err error
	last, limit := max(start.getPercentile(0, 100), start.getPercentile(1, 100)), 2*startRequestCount*fleetRoundTime
	if last > limit {
		err = fmt.Errorf("a process is unresolved after %s, expected at most %s", last, limit)
	}
	require.NoError(t, err)
}

func TestReorgReachesFreshAnswersWithinASecondAtATailLatencyOfThree(t *testing.T) {
	t.Parallel()
	config := defaultFleet
	config.capacityPercent = 0
	var err error
	if _, reorg := measureFleet(t, config, 1); reorg.getPercentile(0, 99) > time.Second {
		err = fmt.Errorf("%s; expected a p99 of at most 1 s for the current epoch", reorg)
	}
	require.NoError(t, err)
}

// measureLossyFleet returns the cost of a reorg while upstream 0 loses 5% of its packets, and the limit of its p99.
// Every request pays for a handshake, with Linux's retransmission timeouts.
func measureLossyFleet(t *testing.T) (reorg resolveCost, limit time.Duration) {
	t.Helper()
	const upstreamCount, processesPerUpstream, lossProbability = 8, 250, 0.05
	const synTimeout, dataTimeout = time.Second, 280 * time.Millisecond
	scenario := parseScenario(t, `{first_slot: 166, slot_count: 28, warmup: 2s, queries: {rate: 0},
		chain: {sync_committee_size: 16, empty_slot_probability: 0.03, late_block_probability: 0.05},
		topology: {layout: per_seat, cluster_size_skew: 0, validator_count: %d, cluster_count: %d},
		upstreams: {count: %d, per_operator: 2, latency_p50: 150ms, latency_p99: 3s}, faults: [{kind: reorg, slot: 176, offset: 1900ms, depth: 54}]}`,
		upstreamCount*processesPerUpstream, upstreamCount*processesPerUpstream/4, upstreamCount)
	capacity := beacontest.Capacity{
		RequestsPerSecond: processesPerUpstream / fleetRoundTime.Seconds(), QueueLength: 1024 * processesPerUpstream / 1250,
	}
	scenario.Upstreams.Nodes = slices.Repeat([]beacontest.NodeConfig{{Capacity: capacity}}, upstreamCount)
	s, random := startSimulation(t, scenario), rand.New(rand.NewPCG(1, 0))
	s.drawSendDelay = func(node *beacontest.Node) (delay time.Duration) {
		for _, timeout := range [...]time.Duration{synTimeout, synTimeout, dataTimeout, dataTimeout} {
			for ; node == s.nodes[0] && random.Float64() < lossProbability; timeout *= 2 {
				delay += timeout
			}
		}
		return delay
	}
	require.NoError(t, s.runUntil(s.plan.Faults[0].Start))
	reorg, limit = s.measureResolveCost(t), reorgRequestCount*fleetRoundTime*3/2
	t.Logf("%s; the last process after %s and %s", reorg, reorg.getPercentile(0, 100), reorg.getPercentile(1, 100))
	return reorg, limit
}

func TestFleetRefetchesInTimeBesideALossyUpstream(t *testing.T) {
	t.Parallel()
	reorg, limit := measureLossyFleet(t)
	if resolveTime := max(reorg.getPercentile(0, 99), reorg.getPercentile(1, 99)); resolveTime > limit {
		t.Errorf("1%% of the processes are unresolved after %s, expected at most %s", resolveTime, limit)
	}
	// A request for the next epoch is not hedged, so its loss costs one timeout of 3 s.
	resolveTime, lastLimit := max(reorg.getPercentile(0, 100), reorg.getPercentile(1, 100)), limit+3*time.Second
	if resolveTime > lastLimit {
		t.Errorf("a process is unresolved after %s, expected at most %s", resolveTime, lastLimit)
	}
}

// The limit of the p99 should hold for every process. Any change of the order of requests draws another maximum.
func TestLastProcessRefetchesInTimeBesideALossyUpstream(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "slow-last-refetch-in-a-fleet", "a process is unresolved")
	reorg, limit := measureLossyFleet(t)
	if resolveTime := max(reorg.getPercentile(0, 100), reorg.getPercentile(1, 100)); resolveTime > limit {
		t.Errorf("a process is unresolved after %s, expected at most %s", resolveTime, limit)
	}
}

func TestFleetSweep(t *testing.T) {
	if !*runsFleetSweep {
		t.Skip("set -fleet-sweep")
	}
	var configs []fleetConfig
	for _, percent := range []int{50, 80, 100, 200, 0} {
		configs = append(configs,
			fleetConfig{capacityPercent: percent, latencyP50: defaultFleet.latencyP50, latencyP99: defaultFleet.latencyP99})
	}
	for _, latency := range []time.Duration{
		10 * time.Millisecond, 100 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second,
	} {
		configs = append(configs, fleetConfig{capacityPercent: 100, latencyP50: latency, latencyP99: latency})
	}
	for _, config := range configs {
		t.Run(fmt.Sprintf("%d%% %s", config.capacityPercent, config.latencyP50), func(t *testing.T) {
			t.Parallel()
			for seed := range 3 {
				measureFleet(t, config, seed)
			}
		})
	}
}

func TestFleetSpreadsProbesInEmptySlots(t *testing.T) {
	t.Parallel()
	const epoch, secondCount = 4, 64
	s := newFleet(t, defaultFleet, 1)
	require.NoError(t, s.runUntil(s.chain.GetSlotStart(s.chain.GetFirstSlot(epoch))+2*time.Second))
	var total, maximum, unresolvedCount int
	for range secondCount - 2 {
		clear(s.requestCounts)
		for range time.Second / samplingInterval {
			require.NoError(t, s.runUntil(s.now+samplingInterval))
			if slices.ContainsFunc(s.operators, func(o *operator) bool { return !o.process.isResolved(epoch) }) {
				unresolvedCount++
			}
		}
		total, maximum = total+s.countRequests(), max(maximum, s.countRequests())
	}
	var err error
	if mean := total / secondCount; maximum > fleetProcessCount*2 || mean > fleetProcessCount || unresolvedCount > 0 {
		err = fmt.Errorf(
			"requests per second: maximum %d and mean %d, expected at most %d and %d; %d samples have an unresolved process",
			maximum,
			mean,
			2*fleetProcessCount,
			fleetProcessCount,
			unresolvedCount,
		)
	}
	t.Logf("requests per second: maximum %d, mean %d", maximum, total/secondCount)
	require.NoError(t, err)
}

// The round trips are the identity with the lookup, the probes with the sets, and two proofs of the chain.
func TestStartTakesFourRoundTrips(t *testing.T) {
	t.Parallel()
	const latency = 200 * time.Millisecond
	config := fleetConfig{latencyP50: latency, latencyP99: latency, upstreamCount: 3}
	start := newFleet(t, config, 1).measureResolveCost(t)
	if limit := 4*latency + samplingInterval; start.getPercentile(0, 100) > limit {
		t.Errorf("%s; expected the current epoch after at most %s", start, limit)
	}
}
