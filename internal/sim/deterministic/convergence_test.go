package deterministic

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

// These tests check that no state outlasts its fault: a bounded time after the faults end, a node fires every duty
// that is required of one that never met them.

var convergenceSeedCount = flag.Uint64("convergence-seed-count", 24,
	"number of seeds in TestNodeConvergesAfterDrawnFaults")

const faultySlotCount = 64

// getConvergenceSlotCount returns the slots in two leases and a chain of four requests.
func getConvergenceSlotCount(scenario *plan.Scenario) uint64 {
	lease := scenario.Chain.SlotDuration + 3*time.Second
	return uint64((2*lease+4*scenario.RequestBound)/scenario.Chain.SlotDuration) + 1
}

// newFaultFreeReference returns scenario with only the faults of its chain and its refused streams, and without an
// outdated spec.
func newFaultFreeReference(scenario *plan.Scenario) *plan.Scenario {
	reference := *scenario
	reference.Faults = slices.DeleteFunc(slices.Clone(scenario.Faults), func(fault plan.FaultConfig) bool {
		return fault.Kind.GetTargetClass() != plan.TargetChain &&
			(fault.Endpoint != beacontest.EndpointEvents || fault.Duration > 0)
	})
	reference.Upstreams.Nodes = slices.Clone(scenario.Upstreams.Nodes)
	for index := range reference.Upstreams.Nodes {
		reference.Upstreams.Nodes[index].UpgradeTime = 0
	}
	return &reference
}

// endFaults ends every fault by endSlot. It deletes those of clocks, whose steps and slews only cancel in pairs.
func endFaults(scenario *plan.Scenario, endSlot duty.Slot) {
	scenario.TimeServers = nil
	scenario.Faults = slices.DeleteFunc(scenario.Faults, func(fault plan.FaultConfig) bool {
		return fault.Kind == plan.FaultClockStep || fault.Kind == plan.FaultClockSlew ||
			fault.Kind.GetTargetClass() == plan.TargetTimeServer
	})
	for index, fault := range scenario.Faults {
		if fault.Slot == 0 { // The warmup is at most two slots.
			fault.Slot = scenario.FirstSlot - 2
		}
		remaining := scenario.GetSlotStart(endSlot) - scenario.GetSlotStart(duty.Slot(fault.Slot)) - fault.Offset
		if !fault.Kind.GetTraits().IsInstant && (fault.Duration == 0 || fault.Duration > remaining) {
			scenario.Faults[index].Slot, scenario.Faults[index].Duration = fault.Slot, remaining
		}
	}
}

// addServerBehaviors gives one upstream of scenario permanent behaviors of real servers and proxies. Only the lack of
// an event stream may cost a firing, so reference gets it too.
func addServerBehaviors(random *rand.Rand, reference, scenario *plan.Scenario, upstream int, endSlot uint64) {
	node := &scenario.Upstreams.Nodes[upstream]
	node.NamesEarlierForkRoot = random.IntN(2) == 0
	if random.IntN(2) == 0 {
		fault := newUpstreamFault(beacontest.FaultError, 0)
		fault.Endpoint, fault.StatusCode = beacontest.EndpointEvents, http.StatusForbidden
		addFaults(reference, upstream, fault)
		addFaults(scenario, upstream, fault)
	}
	if random.IntN(4) == 0 {
		addFaults(scenario, upstream, newUpstreamFault(beacontest.FaultBriefOptimistic, time.Millisecond))
	}
	if random.IntN(3) == 0 {
		fault := newUpstreamFault(beacontest.FaultRejectsExited, 0)
		fault.StatusCode = []int{http.StatusBadRequest, http.StatusNotFound, http.StatusInternalServerError}[random.IntN(3)]
		addFaults(scenario, upstream, fault)
	}
	// The upgrade precedes the fork by over an epoch. Meanwhile a proxy answers 502, and the stream closes.
	lastEpoch := duty.Epoch(endSlot / scenario.Chain.SlotsPerEpoch)
	if scenario.Chain.GloasEpoch == duty.FarFutureEpoch || scenario.Chain.GloasEpoch > lastEpoch+1 {
		outage, closure := newUpstreamFault(beacontest.FaultError, 0), newUpstreamFault(beacontest.FaultStreamDropped, 0)
		outage.Slot, outage.Duration, outage.StatusCode = endSlot-4-random.Uint64N(
			faultySlotCount/2,
		), 4*scenario.Chain.SlotDuration, http.StatusBadGateway
		closure.Slot, closure.Duration = outage.Slot, outage.Duration
		node.UpgradeTime = scenario.GetSlotStart(duty.Slot(outage.Slot + 1))
		addFaults(scenario, upstream, outage, closure)
	}
}

// newConvergenceScenarios draws faults for faultySlotCount slots. From convergedSlot on, half of the seeds depend on a
// single upstream, which the node must therefore not have excluded.
func newConvergenceScenarios(t *testing.T, seed uint64) (reference, scenario *plan.Scenario, convergedSlot duty.Slot) {
	scenario, err := plan.GeneratePrimaryScenario(seed, faultySlotCount)
	require.NoError(t, err)
	random, endSlot := rand.New(rand.NewPCG(seed, 1)), scenario.FirstSlot+faultySlotCount
	endFaults(scenario, duty.Slot(endSlot))
	scenario.Daemon.KnowsNetwork, scenario.Subscribers.Groups = true, nil
	scenario.SlotCount += getConvergenceSlotCount(scenario) + 3*scenario.Chain.SlotsPerEpoch
	if scenario.Chain.GloasEpoch == duty.FarFutureEpoch && random.IntN(2) == 0 {
		scenario.Chain.GloasEpoch = max(scenario.Chain.FuluEpoch, duty.Epoch(endSlot/scenario.Chain.SlotsPerEpoch)+2)
	}
	reference = newFaultFreeReference(scenario)
	lastFault := newUpstreamFault(beacontest.FaultCutOff, 0)
	lastFault.Slot = endSlot + getConvergenceSlotCount(scenario)
	healthyIndex := random.IntN(2 * scenario.Upstreams.Count)
	for upstream := range scenario.Upstreams.Count {
		addServerBehaviors(random, reference, scenario, upstream, endSlot)
		if healthyIndex < scenario.Upstreams.Count && upstream != healthyIndex {
			addFaults(reference, upstream, lastFault)
			addFaults(scenario, upstream, lastFault)
		}
	}
	return reference, scenario, duty.Slot(lastFault.Slot)
}

func TestNodeConvergesAfterDrawnFaults(t *testing.T) {
	t.Parallel()
	for seed := range *convergenceSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			reference, scenario, convergedSlot := newConvergenceScenarios(t, seed)
			requireEqualFirings(t, reference, scenario, convergedSlot)
		})
	}
}

// Each plan has its faults in the warmup or keeps them, and starts its checked slots where no firing may be lost.
func TestNodeConvergesAfterServerBehaviors(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/convergence/*.yaml")
	for _, path := range paths {
		scenario, err := plan.Load(path)
		require.NoError(t, err)
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			requireEqualFirings(t, newFaultFreeReference(scenario), scenario, 0)
		})
	}
}
