package scenariocheck

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

type faultTarget struct{ faultIndex, operator int }

// faultMisses describes the firings that one fault cost one operator.
type faultMisses struct {
	count       int
	lastDueTime time.Duration
}

func (c *checker) addFaultMiss(operator int, missed *obligation) {
	if target := (faultTarget{missed.exemption.faultIndex, operator}); target.faultIndex != noFault {
		misses := c.faultMisses[target]
		c.faultMisses[target] = faultMisses{misses.count + 1, max(misses.lastDueTime, missed.dueTime)}
	}
}

func (c *checker) summarizeFaults() {
	for index := range c.operators {
		slices.Sort(c.operators[index].firingTimes)
	}
	for index, fault := range c.plan.Faults {
		summary := report.Fault{
			Kind: string(fault.Kind), Description: fault.String(),
			StartS: c.getRunSeconds(fault.Start), EndS: c.getRunSeconds(min(fault.End, c.scenario.GetEndTime())),
		}
		if fault.Kind.GetTargetClass() == scenario.TargetOperator {
			var recoveryTime time.Duration
			for _, operator := range fault.Targets {
				misses := c.faultMisses[faultTarget{index, operator}]
				summary.MissedFiringCount += misses.count
				recoveryTime = max(recoveryTime, c.findRecoveryTime(operator, max(fault.End, misses.lastDueTime+firingAllowance)))
			}
			if recoveryTime != infinity {
				summary.FullFiringMS = new(report.ConvertToMilliseconds(recoveryTime - fault.End))
			}
		}
		c.report.Faults = append(c.report.Faults, summary)
	}
}

// findRecoveryTime returns the operator's first firing after lastMiss. It returns infinity if there is none, or if
// less than a slot remains to show that the misses have stopped.
func (c *checker) findRecoveryTime(operator int, lastMiss time.Duration) time.Duration {
	times := c.operators[operator].firingTimes
	index, _ := slices.BinarySearch(times, lastMiss)
	if index == len(times) || lastMiss+c.scenario.Chain.SlotDuration > c.scenario.GetEndTime() {
		return infinity
	}
	return times[index]
}

// getRunSeconds converts a time to the report's time axis.
func (c *checker) getRunSeconds(instant time.Duration) float64 {
	return roundValue((instant - c.scenario.GetStartTime()).Seconds())
}
