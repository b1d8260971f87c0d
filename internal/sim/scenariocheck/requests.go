package scenariocheck

import (
	"sort"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// listFleetResolves adds an entry for the launch and for each reorg that changes a duty set.
func (c *checker) listFleetResolves() {
	add := func(description string, start time.Duration, otherRequestCount int, isChanged func(setKey) bool) {
		setCount, epoch := 0, c.getEpochAt(start)
		for _, dutyType := range []duty.Type{duty.Proposer, duty.Attester, duty.PayloadAttester} {
			for _, key := range []setKey{{dutyType, epoch}, {dutyType, epoch + 1}} {
				if c.truth.IsEnabled(dutyType, key.epoch) && c.getLookaheadTime(key) <= start && isChanged(key) {
					setCount++
				}
			}
		}
		if setCount > 0 {
			c.report.FleetResolves = append(c.report.FleetResolves, report.FleetResolve{
				Cause: description, StartS: c.getRunSeconds(start), CapacityFloorMS: report.ConvertToMilliseconds(c.getQueueTime(float64(setCount + otherRequestCount))),
			})
		}
	}
	// Genesis, spec, health and a probe for each upstream, the validator lookup and the sync committee set.
	startRequestCount := 4*c.scenario.Upstreams.PerOperator + 2
	add("launch", c.scenario.GetLaunchTime(), startRequestCount, func(setKey) bool { return true })
	for _, reorg := range c.plan.ListFaults(scenario.TargetChain, 0) {
		add(reorg.String(), reorg.Start, 0, func(key setKey) bool { return c.truth.getRootPeriod(key, reorg.Start).start == reorg.Start })
	}
}

// addResolveSample counts an answer towards the last launch or reorg, if the queried set was needed by then and the
// operator has had no fault of its own since.
func (c *checker) addResolveSample(query *history.Query) {
	resolves, seconds := c.report.FleetResolves, c.getRunSeconds(query.SentAt)
	index := sort.Search(len(resolves), func(index int) bool { return resolves[index].StartS > seconds }) - 1
	if index < 0 {
		return
	}
	resolve, t, key := &resolves[index], &c.timelines[query.Operator], c.truth.getSetKey(query.Type, query.Slot)
	period := interval{c.scenario.GetStartTime() + time.Duration(resolve.StartS*float64(time.Second)), query.SentAt}
	start := t.getLastStart(query.SentAt + processAllowance)
	if c.getLookaheadTime(key) > period.start || t.unconfirmed.overlaps(period) || t.contested.overlaps(period) || start.faultIndex != noFault && start.end >= period.start {
		return
	}
	resolve.QueryCount++
	if query.Status == duty.Unresolved && query.Reason != duty.ReasonPruned && query.Reason != duty.ReasonBeyondLookahead {
		resolve.LastUnresolvedMS = max(resolve.LastUnresolvedMS, report.ConvertToMilliseconds(period.getLength()))
	}
}

func (c *checker) summarizeRequests() {
	summary := &c.report.UpstreamRequests
	summary.RequestRate = c.computeRequestRate(interval{c.scenario.GetStartTime(), c.scenario.GetEndTime()})
	for epoch := c.getEpochAt(c.scenario.GetStartTime()); epoch <= c.truth.GetEpoch(c.scenario.GetLastSlot()); epoch++ {
		first, end := c.getCheckedSlots(epoch)
		period := interval{c.scenario.GetSlotStart(first), c.scenario.GetSlotStart(end)}
		summary.Epochs = append(summary.Epochs, report.EpochRequests{
			Epoch: uint64(epoch), SlotCount: int(end - first), HasReorg: c.reorgs.overlaps(period), RequestRate: c.computeRequestRate(period),
		})
	}
	for second := c.scenario.GetLaunchTime().Truncate(time.Second); second < c.scenario.GetEndTime(); second += time.Second {
		seconds := c.getRunSeconds(second)
		summary.Series = append(summary.Series, report.Point{X: seconds, Y: float64(c.requests[second])})
		for index := range c.report.FleetResolves {
			if resolve := &c.report.FleetResolves[index]; seconds+1 > resolve.StartS && seconds <= resolve.StartS+resolve.LastUnresolvedMS/1e3 {
				resolve.RequestCount += c.requests[second]
			}
		}
	}
}

func (c *checker) computeRequestRate(period interval) (rate report.RequestRate) {
	var requests mean
	for second := period.start.Truncate(time.Second); second < period.end; second += time.Second {
		requests = mean{requests.sum + float64(c.requests[second]), requests.count + 1}
		rate.BusiestSecond = max(rate.BusiestSecond, c.requests[second])
	}
	rate.MeanPerSecond = computeRatio(requests.sum, requests.count)
	rate.BusiestToMeanRatio = computeRatio(float64(rate.BusiestSecond), rate.MeanPerSecond)
	return rate
}
