package checker

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// addFiringTotals adds the durable records of one type and slot to report.Totals. No exemption applies.
func (c *checker) addFiringTotals(key setKey, observations []*observation) {
	totals := &c.report.Totals
	for _, event := range observations {
		isSavedAhead := event.Status == duty.Unconfirmed && c.scenario.Daemon.CommitLead > 0
		isCounted := event.subscriber == event.operator || event.subscriber == fromStore
		if !event.isDurable() || isSavedAhead || !isCounted {
			continue
		}
		slot, firedAt := c.getSlotInterval(event.Slot), c.widenPeriod(c.findTrueFiringTime(event))
		if !c.truth.isCanonicalDuring(key, event.DependentRoot, firedAt) {
			totals.OtherRootFiringCount += countDistinctFirings(event, observations)
		} else if c.isReceipt(event) {
			totals.CanonicalFiringCount += len(event.Validators)
		}
		// fired_at precedes the sync, so only the delivery shows a sync that ended after the slot.
		isDeliveredLate := event.subscriber == event.operator && event.Status == duty.Fired &&
			c.findSyncEnd(event) >= slot.end+c.tolerance
		if firedAt.end < slot.start {
			totals.EarlyFiringCount += countDistinctFirings(event, observations)
		} else if firedAt.start >= slot.end || isDeliveredLate {
			totals.LateFiringCount += countDistinctFirings(event, observations)
		}
	}
}

// countDistinctFirings returns the number of event's validators. For a stored event it omits those that the primary
// subscriber has among observations.
func countDistinctFirings(event *observation, observations []*observation) int {
	if event.subscriber != fromStore {
		return len(event.Validators)
	}
	delivered := map[duty.ValidatorIndex]bool{}
	for _, other := range observations {
		if other.subscriber == event.operator && other.isDurable() {
			for _, validator := range other.Validators {
				delivered[validator] = true
			}
		}
	}
	isDelivered := func(validator duty.ValidatorIndex) bool { return delivered[validator] }
	return len(slices.DeleteFunc(slices.Clone(event.Validators), isDelivered))
}

// findTrueFiringTime returns bounds on the true time of a firing, on any clock. After a backward step a clock shows
// fired_at twice: a live delivery then belongs to the later time, and any other event to either.
func (c *checker) findTrueFiringTime(event *observation) interval {
	if event.NodeFiredAt == 0 {
		return c.getSlotInterval(event.Slot)
	}
	clock, bounds := &c.timelines[event.operator].clock, interval{infinity, -infinity}
	for _, segment := range clock.segments {
		instant := segment.findTime(event.NodeFiredAt)
		applied := interval{segment.start - c.tolerance, segment.end + c.tolerance}
		if applied.overlaps(interval{instant, instant}) && instant <= event.at+c.tolerance {
			bounds = interval{min(bounds.start, instant), max(bounds.end, instant)}
		}
	}
	if bounds.start == infinity {
		return c.getFiringTime(event)
	}
	if event.subscriber == event.operator && event.Status == duty.Fired {
		bounds.start = bounds.end
	}
	return bounds
}

// addAnswerTotal counts an answer that names a root which is not canonical. No exemption applies.
func (c *checker) addAnswerTotal(query *history.Query) {
	if query.Status == duty.Unresolved || query.DependentRoot.IsZero() {
		return
	}
	period := c.widenPeriod(interval{query.SentAt, query.ReceivedAt})
	if !c.truth.isCanonicalDuring(c.truth.getSetKey(query.Type, query.Slot), query.DependentRoot, period) {
		c.report.Totals.StaleAnswerCount++
	}
}
