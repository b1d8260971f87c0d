package deterministic

import (
	"slices"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// Shrink returns a scenario that still has failure, an element of Outcome.ListFailures, and loses it by any one of
// the simplifications in listSimplerScenarios. scenario must list its faults, as plan.GetFixedScenario does.
func Shrink(scenario *plan.Scenario, failure string) *plan.Scenario {
	for {
		candidates := listSimplerScenarios(scenario)
		firstIndex := len(candidates)
		RunBatch(len(candidates), func(index int) (*plan.Scenario, error) { return candidates[index], nil }, func(index int, outcome *Outcome) bool {
			if slices.Contains(outcome.ListFailures(), failure) {
				firstIndex = min(firstIndex, index)
			}
			return firstIndex == len(candidates)
		})
		if firstIndex == len(candidates) {
			return scenario
		}
		scenario = candidates[firstIndex]
	}
}

// listSimplerScenarios returns variants of scenario, the largest reductions first. Some can be invalid.
func listSimplerScenarios(scenario *plan.Scenario) (candidates []*plan.Scenario) {
	addCandidate := func(isSimpler bool, simplify func(*plan.Scenario)) {
		if candidate := *scenario; isSimpler {
			candidate.Faults, candidate.Upstreams.Nodes = slices.Clone(candidate.Faults), slices.Clone(candidate.Upstreams.Nodes)
			simplify(&candidate)
			candidates = append(candidates, &candidate)
		}
	}
	for _, divisor := range [...]uint64{2, 4, 16} {
		addCandidate(scenario.SlotCount > divisor, func(s *plan.Scenario) {
			s.SlotCount -= s.SlotCount / divisor
			s.Faults = slices.DeleteFunc(s.Faults, func(fault plan.FaultConfig) bool { return fault.Slot > uint64(s.GetLastSlot()) })
		})
	}
	for length := len(scenario.Faults); length > 0; length /= 2 {
		for start := 0; start+length <= len(scenario.Faults); start += length {
			addCandidate(true, func(s *plan.Scenario) { s.Faults = slices.Delete(s.Faults, start, start+length) })
		}
	}
	for index, fault := range scenario.Faults {
		for position := range fault.Targets {
			addCandidate(len(fault.Targets) > 1, func(s *plan.Scenario) {
				s.Faults[index].Targets = slices.Delete(slices.Clone(fault.Targets), position, position+1)
			})
		}
	}
	chain, daemon := scenario.Chain, scenario.Daemon
	addCandidate(len(scenario.TimeServers) > 0, func(s *plan.Scenario) { s.TimeServers = nil })
	addCandidate(len(scenario.Subscribers.Groups) > 0, func(s *plan.Scenario) { s.Subscribers.Groups = nil })
	addCandidate(len(chain.Lifecycles) > 0, func(s *plan.Scenario) { s.Chain.Lifecycles = nil })
	addCandidate(chain.FuluEpoch > 0 || chain.GloasEpoch != duty.FarFutureEpoch, func(s *plan.Scenario) {
		s.Chain.AltairEpoch, s.Chain.FuluEpoch, s.Chain.GloasEpoch = 0, 0, duty.FarFutureEpoch
	})
	addCandidate(chain.EmptySlotProbability+chain.LateBlockProbability > 0, func(s *plan.Scenario) { s.Chain.EmptySlotProbability, s.Chain.LateBlockProbability = 0, 0 })
	addCandidate(daemon.TrustStore || daemon.CommitLead > 0, func(s *plan.Scenario) { s.Daemon.TrustStore, s.Daemon.CommitLead = false, 0 })
	for index, node := range scenario.Upstreams.Nodes {
		hasTraits := node.ClockOffset != 0 || node.ImportDelay != 0 || node.V1Only || len(node.MissingEndpoints) > 0
		addCandidate(hasTraits, func(s *plan.Scenario) { s.Upstreams.Nodes[index] = beacontest.NodeConfig{MaxLatency: node.MaxLatency} })
	}
	return candidates
}
