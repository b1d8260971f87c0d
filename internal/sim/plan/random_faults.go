package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
)

// addRandomFaults cycles through the shuffled kinds, so that a short run still has each of them.
func (p *Plan) addRandomFaults(random *rand.Rand, config RandomFaultConfig) {
	kinds, modes := slices.Clone(config.Kinds), beacontest.ListFaultKinds()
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
func (p *Plan) drawFault(random *rand.Rand, config RandomFaultConfig, kind FaultKind, notBefore time.Duration) (Fault, bool) {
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
		if fault.End = fault.Start; !kind.GetTraits().IsInstant {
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
