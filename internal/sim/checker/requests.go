package checker

import (
	"slices"
	"sort"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// listFleetResolves adds an entry for the launch and for each reorg that changes a duty set.
func (c *checker) listFleetResolves() {
	add := func(description string, start time.Duration, otherRequestCount int, isChanged func(setKey) bool) {
		setCount, epoch := 0, c.getEpochAt(start)
		for _, dutyType := range []duty.Type{duty.Proposer, duty.Attester, duty.PayloadAttester} {
			for _, key := range []setKey{{dutyType, epoch}, {dutyType, epoch + 1}} {
				if c.truth.IsEnabled(dutyType, key.epoch) && c.getFetchTime(key) <= start && isChanged(key) {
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
	for _, fault := range c.plan.ListFaults(plan.TargetChain, 0) {
		add(fault.String(), fault.Start, 0, func(key setKey) bool { return c.truth.getRootPeriod(key, fault.Start).start == fault.Start })
	}
}

// getFetchTime returns the time by which every operator has started to fetch a set.
func (m *model) getFetchTime(key setKey) time.Duration {
	return m.getSettlementKey(key.dutyType, m.truth.GetFirstSlot(key.epoch)).earliest
}

// getQueueTime returns the time that the upstreams' capacity needs for requestCount requests of every operator.
func (m *model) getQueueTime(requestCount float64) time.Duration {
	upstreams := m.scenario.Upstreams
	return time.Duration(computeRatio(requestCount*float64(len(m.plan.Operators)), upstreams.Capacity*float64(upstreams.Count)) * float64(time.Second))
}

// addResolveSample counts an answer towards the last launch or reorg, if the queried set was needed by then and the
// operator has had no fault of its own since.
func (c *checker) addResolveSample(query *history.Query) {
	resolves, seconds := c.report.FleetResolves, c.getRunSeconds(query.SentAt)
	index := sort.Search(len(resolves), func(index int) bool { return resolves[index].StartS > seconds }) - 1
	if index < 0 {
		return
	}
	resolve, t, key := &resolves[index], c.timelines[query.Operator], c.truth.getSetKey(query.Type, query.Slot)
	period := interval{c.scenario.GetStartTime() + time.Duration(resolve.StartS*float64(time.Second)), query.SentAt}
	hasFault := slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
		return period.overlaps(interval{fault.Start, fault.End + c.shortSettleTime})
	})
	if hasFault || c.getFetchTime(key) > period.start || t.upstreamFaults.overlaps(period) {
		return
	}
	resolve.QueryCount++
	if query.Status == duty.Unresolved && query.Reason != duty.ReasonPruned && query.Reason != duty.ReasonBeyondLookahead {
		resolve.LastUnresolvedMS = max(resolve.LastUnresolvedMS, report.ConvertToMilliseconds(period.getLength()))
	}
}

func (c *checker) summarizeRequests() {
	if len(c.requests) == 0 {
		return
	}
	summary := &c.report.UpstreamRequests
	summary.RequestRate = c.computeRequestRate(interval{c.scenario.GetStartTime(), c.scenario.GetEndTime()})
	for epoch := c.getEpochAt(c.scenario.GetStartTime()); epoch <= c.truth.GetEpoch(c.scenario.GetLastSlot()); epoch++ {
		first, end := c.getCheckedSlots(epoch)
		period := interval{c.scenario.GetSlotStart(first), c.scenario.GetSlotStart(end)}
		summary.Epochs = append(summary.Epochs, report.EpochRequests{
			Epoch: uint64(epoch), SlotCount: int(end - first), RequestRate: c.computeRequestRate(period),
			HasReorg: slices.ContainsFunc(c.plan.Faults, func(fault plan.Fault) bool {
				return (fault.Kind == plan.FaultReorg || fault.Kind == plan.FaultRevert) && period.overlaps(interval{fault.Start, fault.Start + c.shortSettleTime})
			}),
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
