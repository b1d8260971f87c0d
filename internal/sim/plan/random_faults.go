package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// addRandomFaults cycles through the shuffled kinds, so that a short run still has each of them.
func (p *Plan) addRandomFaults(random *rand.Rand, config RandomFaultConfig) {
	kinds, modes := slices.Clone(config.Kinds), ListUpstreamModes()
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
		p.drawParameter(random, &fault)
		if fault.Kind == FaultUpstream {
			fault.Mode = modes[modeCount%len(modes)]
			modeCount++
		}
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
	ratio := float64(config.MaxDuration) / float64(config.MinDuration)
	duration := time.Duration(float64(config.MinDuration) * math.Pow(ratio, random.Float64())).Round(time.Millisecond)
	for _, target := range random.Perm(p.Scenario.getTargetCount(kind.GetTargetClass())) {
		fault := Fault{Kind: kind, Start: notBefore, Targets: []int{target}}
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

func (p *Plan) drawParameter(random *rand.Rand, fault *Fault) {
	chain := p.Scenario.Chain
	switch fault.Kind {
	case FaultSlowDisk:
		fault.Latency = drawElement(random, 5*time.Millisecond, 50*time.Millisecond, 400*time.Millisecond)
	case FaultRestore:
		fault.BackupAge = min(drawDuration(random, chain.SlotDuration, 8*chain.SlotDuration), fault.Start-p.Scenario.GetStartTime())
	case FaultClockStep:
		fault.Step = p.drawClockStep(random, *fault)
	case FaultTimeServerError:
		fault.Step = drawElement(random, -400*time.Millisecond, 400*time.Millisecond, -24*time.Hour, 24*time.Hour)
	case FaultReorg:
		// A shallow reorg, one that changes the next epoch's duties, or one that changes this epoch's too.
		slot := uint64(p.Scenario.GetSlotAt(fault.Start))
		boundaryDepth := slot%chain.SlotsPerEpoch + 2
		fault.Depth = min(drawElement(random, 1+random.Uint64N(3), boundaryDepth, boundaryDepth+chain.SlotsPerEpoch), slot-1)
	}
}

// drawClockStep returns, with equal probability, a step that keeps the clock within MaxError or one far beyond it.
func (p *Plan) drawClockStep(random *rand.Rand, fault Fault) time.Duration {
	if random.IntN(2) == 0 {
		return drawElement(random, -5*time.Second, 5*time.Second, -4*time.Hour, 4*time.Hour)
	}
	startError, endError := p.GetClockError(fault.Targets[0], fault.Start), p.GetClockError(fault.Targets[0], fault.End)
	maxError := p.Scenario.Clocks.MaxError
	return drawDuration(random, -maxError-min(startError, endError), maxError-max(startError, endError)).Truncate(time.Millisecond)
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }
