package deterministic

import (
	"slices"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// Shrink returns a scenario that still has failure, an element of Outcome.ListFailures, and loses it by any one of
// the simplifications in listSimplerScenarios. scenario must list its faults, as plan.GetFixedScenario does.
func Shrink(scenario *plan.Scenario, failure string) *plan.Scenario {
	// The search resumes at the last successful index, because the candidates before it have mostly been tried.
	for index, isMinimal := 0, false; !isMinimal; {
		candidates := listSimplerScenarios(scenario)
		if offset := findFailingScenario(candidates[min(index, len(candidates)):], failure); offset >= 0 {
			index += offset
			scenario = candidates[index]
			continue
		}
		isMinimal = index == 0
		index = 0
	}
	return scenario
}

// CropToFailure returns the shortest of a few ranges of slots around the first violation of failure that still has
// failure, or else outcome.Scenario. A run's cost is proportional to its slots, so this should precede Shrink.
func CropToFailure(outcome *Outcome, failure string) *plan.Scenario {
	if outcome.Err != nil {
		return outcome.Scenario
	}
	position := slices.IndexFunc(outcome.Report.Violations, func(violation report.Violation) bool {
		return string(violation.Promise)+"/"+violation.Rule == failure
	})
	slot := outcome.Report.Violations[position].Slot
	var candidates []*plan.Scenario
	for _, slotsAfter := range []uint64{4, 128} {
		for _, slotsBefore := range []uint64{16, 24, 40, 72, 136, 264, slot} {
			candidates = append(candidates, cropScenario(outcome.Scenario, slot-min(slotsBefore, slot), slot+slotsAfter))
		}
	}
	if index := findFailingScenario(candidates, failure); index >= 0 {
		return candidates[index]
	}
	return outcome.Scenario
}

// cropScenario returns the part of scenario from firstSlot to lastSlot. It keeps the chain's earlier faults, which
// determine the later roots.
func cropScenario(scenario *plan.Scenario, firstSlot, lastSlot uint64) *plan.Scenario {
	cropped := *scenario
	cropped.FirstSlot = max(firstSlot, scenario.FirstSlot)
	cropped.SlotCount = max(min(lastSlot, uint64(scenario.GetLastSlot())), cropped.FirstSlot) + 1 - cropped.FirstSlot
	cropped.Faults = slices.DeleteFunc(slices.Clone(scenario.Faults), func(fault plan.FaultConfig) bool {
		end := scenario.GetSlotStart(duty.Slot(fault.Slot)) + fault.Offset + fault.Duration
		hasEnded := end < cropped.GetLaunchTime() && (fault.Duration > 0 || fault.Kind.GetTraits().IsInstant)
		return fault.Slot > uint64(cropped.GetLastSlot()) || hasEnded && fault.Kind.GetTargetClass() != plan.TargetChain
	})
	return &cropped
}

// findFailingScenario returns the index of the first of candidates that has failure, or -1.
func findFailingScenario(candidates []*plan.Scenario, failure string) int {
	firstIndex := -1
	getCandidate := func(index int) (*plan.Scenario, error) { return candidates[index], nil }
	RunBatch(len(candidates), getCandidate, func(index int, outcome *Outcome) bool {
		if slices.Contains(outcome.ListFailures(), failure) && (firstIndex < 0 || index < firstIndex) {
			firstIndex = index
		}
		return firstIndex < 0
	})
	return firstIndex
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
			*s = *cropScenario(s, s.FirstSlot, uint64(s.GetLastSlot())-s.SlotCount/divisor)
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
	addCandidate(chain.EmptySlotProbability+chain.LateBlockProbability > 0, func(s *plan.Scenario) {
		s.Chain.EmptySlotProbability, s.Chain.LateBlockProbability = 0, 0
	})
	addCandidate(daemon.CommitLead > 0, func(s *plan.Scenario) { s.Daemon.CommitLead = 0 })
	for index, node := range scenario.Upstreams.Nodes {
		hasTimingTraits := node.ClockOffset != 0 || node.ImportDelay != 0
		hasTraits := hasTimingTraits || node.V1Only || len(node.MissingEndpoints) > 0
		addCandidate(hasTraits, func(s *plan.Scenario) {
			s.Upstreams.Nodes[index] = beacontest.NodeConfig{MaxLatency: node.MaxLatency}
		})
	}
	return candidates
}
