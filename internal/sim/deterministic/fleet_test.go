package deterministic

import (
	"math"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

// startRequestCount is genesis, spec, health and a probe for each upstream, a lookup, the sync committee and four duty sets.
const startRequestCount = 4*upstreamsPerSeat + 6

var smallFleet = fleetConfig{upstreamCount: 2, seatsPerUpstream: 125}

func newFleetScenario(slotCount int) *Scenario {
	s := NewScenario(1, 2*time.Second, slotCount)
	s.HasSlowNetwork = true
	s.Chain.ValidatorCount, s.Chain.GloasEpoch = fleetValidatorCount, duty.FarFutureEpoch
	s.Chain.EpochsPerSyncPeriod = 256
	s.Chain.EmptySlotProbability, s.Chain.LateBlockProbability = 0.03, 0.05
	s.Start = s.Chain.GenesisTime.Add(3 * s.getEpochDuration())
	return s
}

// assertResolveCost compares times, measured from start, with the requestCount requests that each process needs.
func (f *fleet) assertResolveCost(t *testing.T, start time.Time, times []time.Duration, requestCount int) {
	t.Helper()
	floor, p99 := time.Duration(requestCount)*fleetRoundTime, times[len(f.seats)*99/100]
	total, _ := f.countRequests(start, times[len(f.seats)-1])
	t.Logf("capacity floor %s, p50 %s, p99 %s, maximum %s, %.1f requests per process", floor, times[len(f.seats)/2], p99, times[len(f.seats)-1], float64(total)/float64(len(f.seats)))
	if limit := floor * 3 / 2; p99 > limit {
		t.Errorf("p99 resolve time is %s, expected at most %s", p99, limit)
	}
	if limit := 7 * requestCount * len(f.seats) / 2; total > limit {
		t.Errorf("the fleet sent %d requests, expected at most %d", total, limit)
	}
}

// newStartingFleet starts in the second half of an epoch, as scenarios/per-seat.yaml does, so both epochs are needed at once.
func newStartingFleet(t *testing.T) *fleet {
	t.Helper()
	s := newFleetScenario(20)
	s.Start = s.Start.Add(19 * s.Chain.SlotDuration)
	return newFleet(t, s, smallFleet)
}

func TestFleetStartsWithoutRetryStorm(t *testing.T) {
	f := newStartingFleet(t)
	for _, times := range f.measureResolveTimes(24 * time.Second) {
		f.assertResolveCost(t, f.scenario.Start, times, startRequestCount)
	}
}

// Hedges can keep such a queue longer than a lease, and then no probe verifies anything.
func TestFleetStartsIfUpstreamsNeverReject(t *testing.T) {
	f := newStartingFleet(t)
	f.queueLength = math.MaxInt32
	for offset, times := range f.measureResolveTimes(30 * time.Second) {
		if limit := 2 * startRequestCount * fleetRoundTime; times[len(f.seats)-1] > limit {
			t.Errorf("epoch offset %d: a process is unresolved after %s, expected at most %s", offset, times[len(f.seats)-1], limit)
		}
	}
}

func TestFleetSpreadsProbesInEmptySlots(t *testing.T) {
	s := newFleetScenario(64)
	f := newFleet(t, s, smallFleet)
	start := s.Start.Add(s.getEpochDuration())
	for f.runUntil(start); f.now.Sub(start) < s.getEpochDuration(); f.runUntil(f.now.Add(maxEventDelay)) {
		for index, member := range f.seats {
			if !member.isResolved(4) {
				t.Fatalf("process %d is unresolved %s into the epoch", index, f.now.Sub(start))
			}
		}
	}
	total, maximum := f.countRequests(start, s.getEpochDuration())
	if mean := total / int(s.getEpochDuration().Seconds()); maximum > 3*mean || mean > len(f.seats) {
		t.Errorf("requests per second: maximum %d and mean %d, expected at most 3 times the mean and at most %d", maximum, mean, len(f.seats))
	}
}

// newReorganizedFleet returns a fleet at the instant of a reorg that changes both of its epochs.
func newReorganizedFleet(t *testing.T, config fleetConfig) *fleet {
	t.Helper()
	s := newFleetScenario(28)
	s.Start = s.Start.Add(69 * s.Chain.SlotDuration)
	reorgTime := s.Start.Add(12*s.Chain.SlotDuration - 100*time.Millisecond)
	s.Chain.Reorgs = []chain.Reorg{{Time: reorgTime, Depth: 54}}
	f := newFleet(t, s, config)
	f.runUntil(reorgTime)
	return f
}

func TestFleetRefetchesInTimeBesideALossyUpstream(t *testing.T) {
	f := newReorganizedFleet(t, fleetConfig{upstreamCount: 8, seatsPerUpstream: 250, lossProbability: 0.05})
	for offset, times := range f.measureResolveTimes(6 * time.Second) {
		last, limit := times[len(times)-1], 4*fleetRoundTime*3/2
		if t.Logf("epoch offset %d: p50 %s, maximum %s", offset, times[len(times)/2], last); last > limit {
			t.Errorf("epoch offset %d: a process is unresolved after %s, expected at most %s", offset, last, limit)
		}
	}
}

func TestFleetRefetchesCurrentEpochFirst(t *testing.T) {
	f := newReorganizedFleet(t, smallFleet)
	reorgTime := f.now
	times := f.measureResolveTimes(20 * time.Second)
	f.assertResolveCost(t, reorgTime, times[1], 4)
	if current, next := times[0][len(f.seats)/2], times[1][len(f.seats)/2]; current+fleetRoundTime > next {
		t.Errorf("median resolve times are %s for the current epoch and %s for the next, expected at least %s between them", current, next, fleetRoundTime)
	}
}
