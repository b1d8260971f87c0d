package plan

import (
	"math/rand/v2"
	"time"
)

// AddWrongClocks returns the scenario with one step beyond 2 × MaxError on each operator's clock. A step can coincide
// with a reboot, be shared with upstreams or be slewed away. A history loss or a standby follows half of the steps.
func AddWrongClocks(scenario *Scenario) (*Scenario, error) {
	p, err := Expand(scenario)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(scenario.Seed, 1))
	g := &episodeGenerator{Plan: p, random: random}
	slotDuration, epochDuration := scenario.Chain.SlotDuration, scenario.getEpochDuration()
	for operator := range p.Operators {
		size := drawElement(random, 1200*time.Millisecond, 3*time.Second, 5*time.Second, 20*time.Second,
			3*epochDuration/2, 4*time.Hour)
		step := Fault{Kind: FaultClockStep, Targets: []int{operator}}
		step.Step = drawSign(random) * size
		step.Start = drawDuration(random, scenario.GetLaunchTime(), scenario.GetEndTime()).Truncate(time.Millisecond)
		step.End = step.Start + drawLogDuration(random, slotDuration/4, 2*epochDuration)
		g.addFault(step)
		g.addWrongClockCompanion(step)
		if drawBool(random, 0.5) {
			kind := drawElement(random, FaultKill, FaultReboot, FaultRestore, FaultWipe, FaultStandby)
			start := drawDuration(random, step.Start, step.End+slotDuration).Truncate(time.Millisecond)
			end := start + drawLogDuration(random, 100*time.Millisecond, 3*slotDuration)
			g.addDrawnFault(&Fault{Kind: kind, Start: start, End: end, Targets: step.Targets})
		}
	}
	sortFaults(p.Faults)
	return p.GetFixedScenario(), nil
}
