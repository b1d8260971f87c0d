package checker

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// miss is the firings of one type and slot that an operator missed, without those that a moved attestation explains.
type miss struct {
	dueTime time.Duration
	count   int
}

func (m *model) affectsOperator(fault *plan.Fault, operator int) bool {
	switch fault.Kind.GetTargetClass() {
	case plan.TargetOperator:
		return fault.HasTarget(operator)
	case plan.TargetUpstream:
		return slices.ContainsFunc(m.plan.Operators[operator].Upstreams, fault.HasTarget)
	}
	return true
}

func (c *checker) summarizeFaults() {
	for _, operator := range c.operators {
		slices.Sort(operator.firingTimes)
		slices.SortFunc(operator.misses, func(a, b miss) int { return cmp.Compare(a.dueTime, b.dueTime) })
	}
	for index := range c.plan.Faults {
		fault, recoveryTime := &c.plan.Faults[index], time.Duration(0)
		summary := report.Fault{
			Kind: string(fault.Kind), Description: fault.String(),
			StartS: c.getRunSeconds(fault.Start), EndS: c.getRunSeconds(min(fault.End, c.scenario.GetEndTime())),
		}
		for operator := range c.operators {
			if c.affectsOperator(fault, operator) &&
				(fault.Kind.GetTargetClass() == plan.TargetOperator || c.timelines[operator].running.contains(fault.End)) {
				missCount, recoveredAt := c.measureRecovery(fault, operator)
				summary.MissedFiringCount, recoveryTime = summary.MissedFiringCount+missCount, max(recoveryTime,
					recoveredAt-fault.End)
			}
		}
		if fault.End+recoveryTime < c.scenario.GetEndTime() {
			summary.FullFiringMS = new(report.ConvertToMilliseconds(recoveryTime))
		}
		c.report.Faults = append(c.report.Faults, summary)
	}
}

// measureRecovery counts an operator's misses from the start of fault until its next fault, and returns its first
// firing after them. That is infinity if there is none, or if less than a slot remains to show that the misses have
// stopped.
func (c *checker) measureRecovery(fault *plan.Fault, operator int) (missCount int, recoveredAt time.Duration) {
	period, lastMiss := interval{fault.Start - minActionTime, infinity}, -infinity
	next := slices.IndexFunc(c.plan.Faults, func(later plan.Fault) bool {
		return later.Start > fault.End && c.affectsOperator(&later, operator)
	})
	if next >= 0 {
		period.end = c.plan.Faults[next].Start - minActionTime
	}
	for _, missed := range c.operators[operator].misses {
		if period.start <= missed.dueTime && missed.dueTime < period.end {
			missCount, lastMiss = missCount+missed.count, missed.dueTime
		}
	}
	times := c.operators[operator].firingTimes
	switch index, _ := slices.BinarySearch(times, max(lastMiss+minActionTime, fault.End)); {
	case missCount == 0 || lastMiss < fault.End && index > 0 && times[index-1] > lastMiss+minActionTime:
		return missCount, fault.End
	case index < len(times) && lastMiss+c.scenario.Chain.SlotDuration <= c.scenario.GetEndTime():
		return missCount, times[index]
	}
	return missCount, infinity
}

// getRunSeconds converts a time to the report's time axis.
func (c *checker) getRunSeconds(instant time.Duration) float64 {
	return roundValue((instant - c.scenario.GetStartTime()).Seconds())
}
