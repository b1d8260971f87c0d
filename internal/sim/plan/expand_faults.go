package plan

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

const (
	// maxTriggerJitter spans the write, the sync and the publication of a batch.
	maxTriggerJitter = 3 * time.Millisecond
	// permanentFaultMargin is how long after the end of the run a fault without a duration ends.
	permanentFaultMargin = time.Hour
)

// expandFaults schedules reorgs before the other kinds, because TriggerRefetch refers to them.
func (p *Plan) expandFaults(random *rand.Rand) error {
	for _, isReorgPass := range []bool{true, false} {
		for index, config := range p.Scenario.Faults {
			if (config.Kind == FaultReorg) == isReorgPass && !p.addTimedFault(random, config) {
				return fmt.Errorf("faults[%d]: trigger %q does not occur between slot %d and the end of the run",
					index, config.Trigger, config.Slot)
			}
		}
		for _, config := range p.Scenario.RandomFaults {
			if slices.Contains(config.Kinds, FaultReorg) == isReorgPass {
				p.addRandomFaults(random, config, listPrimaryModes())
			}
		}
		sortFaults(p.Faults)
	}
	p.addSupplementaryRandomFaults()
	sortFaults(p.Faults)
	_, err := p.NewNodes(time.Unix(0, 0))
	return err
}

func sortFaults(faults []Fault) {
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
}

func (p *Plan) addTimedFault(random *rand.Rand, config FaultConfig) bool {
	fault := Fault{
		Kind: config.Kind, Targets: p.resolveTargets(config), External: config.External,
		Start:      p.Scenario.GetSlotStart(duty.Slot(config.Slot)) + config.Offset,
		Parameters: config.Parameters,
	}
	fault.Start = p.findTriggerTime(random, config.Trigger, fault)
	fault.End = fault.Start + config.Duration
	if config.Duration == 0 && !config.Kind.GetTraits().IsInstant {
		fault.End = p.Scenario.GetEndTime() + permanentFaultMargin
	}
	p.addFault(fault)
	return fault.Start < p.Scenario.GetEndTime()
}

func (p *Plan) addFault(fault Fault) {
	p.Faults = append(p.Faults, fault)
	if fault.Kind == FaultClockStep || fault.Kind == FaultClockSlew {
		for _, target := range fault.Targets {
			p.Operators[target].clockFaults = append(p.Operators[target].clockFaults, fault)
			sortFaults(p.Operators[target].clockFaults)
		}
	}
}

func (p *Plan) resolveTargets(config FaultConfig) []int {
	targets := slices.Clone(config.Targets)
	for index, operator := range p.Operators {
		if slices.Contains(config.Machines, operator.Machine) || slices.Contains(config.Sites, operator.Site) {
			targets = append(targets, index)
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// findTriggerTime returns the first occurrence of trigger at or after fault.Start,
// or the end time of the run if there is none.
func (p *Plan) findTriggerTime(random *rand.Rand, trigger Trigger, fault Fault) time.Duration {
	switch trigger {
	case TriggerFiring, TriggerEpochBoundary:
		operator := fault.Targets[0]
		if fault.Kind.GetTargetClass() == TargetGateway {
			operator = p.findSecondReplica(fault.Start)
		}
		return p.findDueTime(trigger, operator, fault.Start) + drawDuration(random, 0, maxTriggerJitter)
	case TriggerRefetch:
		reorgTime := p.Scenario.GetEndTime()
		index := slices.IndexFunc(p.Faults, func(reorg Fault) bool {
			return reorg.Kind == FaultReorg && reorg.Start >= fault.Start
		})
		if index >= 0 {
			reorgTime = p.Faults[index].Start
		}
		return reorgTime + drawDuration(random, 0, p.Scenario.Upstreams.LatencyP50+maxTriggerJitter)
	default:
		return fault.Start
	}
}

func (p *Plan) findDueTime(trigger Trigger, operator int, notBefore time.Duration) time.Duration {
	scenario := p.Scenario
	for slot := scenario.GetSlotAt(notBefore); slot <= scenario.GetLastSlot(); slot++ {
		interval := scenario.Chain.GetSlotDuration(slot) / 3
		if duty.Epoch(uint64(slot)/scenario.Chain.SlotsPerEpoch) >= scenario.Chain.GloasEpoch {
			interval = scenario.Chain.GetSlotDuration(slot) / 4
		}
		// These are the offsets of proposals, attestations and aggregations.
		offsets := []time.Duration{0, interval.Round(time.Millisecond), (2 * interval).Round(time.Millisecond)}
		if trigger == TriggerEpochBoundary {
			if offsets = offsets[:1]; uint64(slot)%scenario.Chain.SlotsPerEpoch != 0 {
				continue
			}
		}
		slotStart := scenario.GetSlotStart(slot)
		for _, offset := range offsets {
			if len(scenario.TimeServers) == 0 {
				offset = max(offset, scenario.Daemon.MaxDrift) - p.GetClockError(operator, slotStart)
			}
			if slotStart+offset >= notBefore {
				return slotStart + offset
			}
		}
	}
	return scenario.GetEndTime()
}

// addRandomFaults cycles through the shuffled kinds, so that a short run still has each of them.
func (p *Plan) addRandomFaults(random *rand.Rand, config RandomFaultConfig, modes []beacontest.FaultKind) {
	kinds := slices.Clone(config.Kinds)
	shuffleSlice(random, kinds)
	shuffleSlice(random, modes)
	// The last two slots have no random fault, so that the run observes each recovery.
	latestEnd := p.Scenario.GetEndTime() - 2*p.Scenario.Chain.SlotDuration
	faultCount, modeCount := 0, 0
	for cursor := p.Scenario.GetStartTime(); cursor < latestEnd; {
		cursor += drawDuration(random, config.MeanInterval/2, config.MeanInterval*3/2).Truncate(time.Millisecond)
		fault, found := p.drawFault(random, config, kinds[faultCount%len(kinds)], cursor)
		if !found || fault.End > latestEnd {
			continue
		}
		if fault.Kind == FaultUpstream {
			fault.Mode = modes[modeCount%len(modes)]
			modeCount++
		}
		p.drawParameters(random, &fault)
		p.addFault(fault)
		faultCount++
		cursor = fault.End
	}
}

// drawFault selects a duration, and a target that has no other fault within one slot of the new one.
func (p *Plan) drawFault(
	random *rand.Rand, config RandomFaultConfig, kind FaultKind, notBefore time.Duration,
) (Fault, bool) {
	if kind == FaultReorg {
		fault := Fault{Kind: kind, Start: notBefore, End: notBefore}
		return fault, !p.hasAdjacentFault(fault, 0)
	}
	duration := drawLogDuration(random, config.MinDuration, config.MaxDuration)
	for _, target := range random.Perm(p.Scenario.getTargetCount(kind.GetTargetClass())) {
		fault := Fault{Kind: kind, Start: notBefore}
		if kind.GetTargetClass() != TargetChain {
			fault.Targets = []int{target}
		}
		fault.Start = p.findTriggerTime(random, config.Trigger, fault)
		fault.End = fault.Start
		if !kind.GetTraits().IsInstant {
			fault.End += duration
		}
		if !p.hasAdjacentFault(fault, target) {
			return fault, true
		}
	}
	return Fault{}, false
}

func (p *Plan) hasAdjacentFault(fault Fault, target int) bool {
	margin := p.Scenario.Chain.SlotDuration
	return slices.ContainsFunc(p.ListFaults(fault.Kind.GetTargetClass(), target), func(other Fault) bool {
		return other.Start < fault.End+margin && fault.Start < other.End+margin
	})
}
