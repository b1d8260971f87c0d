package checker

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// checkMiss rejects the report of a miss that names a validator without that duty under the report's root.
func (c *checker) checkMiss(event *observation) {
	key := c.truth.getSetKey(event.Type, event.Slot)
	// An epoch's last slot reports the attestations that a reorg has moved into its past.
	isAssignment := event.Status == duty.Missed && event.Reason != duty.ReasonReorg
	if !isAssignment || key.hasRoot() == event.DependentRoot.IsZero() || c.mayBeOtherChain(event) {
		return
	}
	duties := c.truth.GetDuties(event.Type, key.epoch, event.DependentRoot)
	for _, validator := range event.Validators {
		if !duties.IsAssigned(event.Slot, validator) || c.findSeat(event.operator, validator) < 0 {
			c.addViolation("P2 wrong_miss", event.operator, event.Slot, "%s: validator %d has no such duty on this operator",
				c.describeEvent(event), validator)
			return
		}
	}
}

// checkReport requires the primary subscriber to get an event for duties that did not fire, if their set was settled
// from the start of the slot until its end. The event can be a miss, or say that the duties are unknown.
func (q *quorumCheck) checkReport(counts *tally) {
	period, stream := q.getSlotInterval(q.slot), &q.streams[counts.operator]
	isPassed := q.slot >= stream.firstSlot && q.slot+1 < stream.nextSlot && !slices.Contains(stream.lostSlots, q.slot)
	hasEvent := slices.ContainsFunc(q.observations, func(event *observation) bool {
		return event.subscriber == counts.operator
	})
	if counts.missCount == 0 || !isPassed || hasEvent {
		return
	}
	_, mayLoseRecords := stream.passedAt[q.slot]
	isUnknown := mayLoseRecords || slices.Contains(stream.unknownSlots, q.slot) ||
		counts.clock.cursorAhead.overlaps(period)
	isSettled := q.getSettledPeriods(counts.timeline, q.key, q.slot, period).covers(period)
	// The misses of a downtime or a pause are derived from the assignment that is in use after it.
	if isSettled && q.key.hasRoot() && !counts.responsive.covers(period) {
		resumed, _ := counts.responsive.findFirstFit(period.end, 0)
		derivation := interval{resumed.start, q.findRecoveryEnd(counts.timeline, counts.responsive, period.end)}
		isSettled = q.root.end >= derivation.end && !q.mayElectOtherRoot(counts.timeline, derivation)
	}
	if isSettled && !isUnknown && !counts.unlisted.overlaps(period) {
		q.addViolation("P1 miss_not_reported", counts.operator, q.slot, "no event reports %d %s duties of class %q",
			counts.missCount, q.key.dutyType, counts.exemption)
	}
}

// mayElectOtherRoot reports whether the upstreams show another root in period, and the outcomes do not exclude it by
// the end of period. That gives the input of a reorg.
func (q *quorumCheck) mayElectOtherRoot(t *timeline, period interval) bool {
	return t.upstreams.hasOtherRoot(q.truth.getBoundary(q.key), q.root.root, period) &&
		!q.getPromptSettlement(t, q.key.dutyType, q.scenario.GetSlotAt(period.end)).exclusive.contains(period.end)
}
