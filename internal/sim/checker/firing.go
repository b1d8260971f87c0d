package checker

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// isFired reports whether the node states that the event's duties fired.
func (o *observation) isFired() bool { return o.Status == duty.Fired || o.Status == duty.Expired }

// isDurable reports whether the node states that it holds a record that was not aborted.
func (o *observation) isDurable() bool { return o.isFired() || o.Status == duty.Unconfirmed }

// hasRecord reports whether the node states that it wrote a record, which spends the identities.
func (o *observation) hasRecord() bool { return o.isDurable() || o.Voided }

// rootDigest is the digest of a validator's definition under root.
type rootDigest struct {
	root   duty.Root
	digest history.Digest
}

// mayBeOtherChain reports whether the event's process can have followed another chain than the plan's.
func (c *checker) mayBeOtherChain(event *observation) bool {
	return c.timelines[event.operator].otherChain.overlaps(c.getSlotInterval(event.Slot))
}

// mayHaveSlowClock reports whether a process that started after the event's slot can have fired it on a clock beyond
// max-drift.
func (c *checker) mayHaveSlowClock(event *observation) bool {
	t := c.timelines[event.operator]
	return slices.ContainsFunc(t.clock.segments, func(segment clockSegment) bool {
		at := segment.findTime(event.NodeFiredAt)
		return segment.overlaps(interval{at, at}) && at <= event.at+c.tolerance && t.clock.beyondDrift.contains(at) &&
			t.getRunStart(at) >= c.getSlotInterval(event.Slot).end
	})
}

// getFiringTime returns bounds on the true time of a firing.
func (c *checker) getFiringTime(event *observation) interval {
	firedAt := c.convertWallTime(c.timelines[event.operator], event.Slot, event.NodeFiredAt)
	return interval{min(firedAt.start, event.at), min(firedAt.end, event.at)}
}

// findSyncEnd returns a lower bound on the time at which a received firing became durable. Its fired_at precedes the
// sync, and its receipt follows the sync at once unless the stream was interrupted.
func (c *checker) findSyncEnd(event *observation) time.Duration {
	delivery, t := interval{c.findTrueFiringTime(event).start, event.at}, c.timelines[event.operator]
	if !t.responsive.covers(delivery) || c.streams[t.operator].retries.overlaps(delivery) {
		return delivery.start
	}
	return max(delivery.start, event.at-c.delays.delivery-event.source.stalls.measureOverlap(delivery))
}

// checkFiring verifies the content and the time of one duty event.
func (c *checker) checkFiring(event *observation) {
	if !event.hasRecord() || c.mayBeOtherChain(event) {
		return
	}
	use := rootUse{
		c.timelines[event.operator], c.truth.getSetKey(event.Type, event.Slot), event.Slot, event.DependentRoot,
		c.getSlotInterval(event.Slot), event.source,
	}
	c.checkDefinitions(event)
	c.checkRecord(event)
	// The promises assume a wall clock within max-drift.
	if use.clock.beyondDrift.overlaps(use.period) ||
		use.clock.stepping.overlaps(use.period) && use.clock.wrong.overlaps(use.period) ||
		c.operators[event.operator].earlySlots.contains(use.period.start) || c.mayHaveSlowClock(event) {
		return
	}
	if event.isFired() {
		use.period = c.getFiringTime(event)
		c.checkFiringTime(event, use.period)
		c.checkListing(event, use.period)
	}
	// The loss is counted with the quorums, once for the store and all subscribers.
	event.isOverruled = c.isOverruled(use)
	if event.isFired() && !event.isOverruled {
		if problem := c.describeOrphanedFiring(use); problem != "" {
			c.addViolation("P2 orphaned_definition", event.operator, event.Slot, "%s: fired at %s, but %s",
				c.describeEvent(event), c.formatOffset(event.Slot, use.period.start), problem)
		}
	}
}

// savesFinalRecords reports whether each synced record is fired: none is saved ahead, or by an earlier release.
func (m *model) savesFinalRecords() bool { return m.scenario.Daemon.CommitLead == 0 && !m.isUpgrade }

// checkRecord applies the rules that hold on any clock.
func (c *checker) checkRecord(event *observation) {
	if event.Status == duty.Unconfirmed && c.savesFinalRecords() {
		c.addViolation("P2 unconfirmed_record", event.operator, event.Slot, "%s: no record is saved ahead",
			c.describeEvent(event))
	}
	firedAt := c.findTrueFiringTime(event)
	if event.isFired() && c.operators[event.operator].cancellations.covers(firedAt) {
		c.addViolation("P4 fired_after_cancellation", event.operator, event.Slot, "%s: fired at %s, after SIGTERM",
			c.describeEvent(event), c.formatOffset(event.Slot, firedAt.start))
	}
	// Time sources can advance a due time by twice max-drift.
	window := c.widenPeriod(c.getSlotInterval(event.Slot))
	window.start -= c.scenario.Daemon.MaxDrift
	if event.isFired() && !window.overlaps(interval{event.NodeFiredAt, event.NodeFiredAt}) {
		c.addViolation("P2 fired_outside_wall_slot", event.operator, event.Slot, "%s: the wall clock showed %s",
			c.describeEvent(event), c.formatOffset(event.Slot, event.NodeFiredAt))
	}
}

func (c *checker) checkFiringTime(event *observation, firedAt interval) {
	operator, slot := event.operator, c.getPermittedPeriod(event.Slot)
	add := func(violated rule, limit string) {
		c.addViolation(violated, operator, event.Slot, "%s: fired at %s, %s",
			c.describeEvent(event), c.formatOffset(event.Slot, firedAt.start), limit)
	}
	switch dueTime := c.getDueBounds(c.timelines[operator], event.Type, event.Slot).start; {
	case firedAt.end < slot.start-c.tolerance:
		add("P5 fired_before_slot", "before the slot's start")
	case firedAt.end < dueTime-c.tolerance:
		add("P2 fired_before_due", "due at "+c.formatOffset(event.Slot, dueTime))
	case firedAt.start >= slot.end+c.tolerance:
		add("P2 fired_after_deadline", "after the slot's end")
	case event.Status == duty.Fired && event.subscriber != fromStore &&
		c.isDeliveredAfter(event.source, &c.plan.Subscribers[event.subscriber], interval{firedAt.start, slot.end}, event.at):
		add("P2 fired_after_deadline", "but delivered as fired after the slot's end")
	}
}

// checkListing rejects the firing of a duty that another operator node may have served, because its validator was not
// listed: at the duty's ideal time or, for an attestation, at any time of its epoch before that.
func (c *checker) checkListing(event *observation, firedAt interval) {
	idealTime, epochStart := c.truth.GetDueTime(event.Type, event.Slot), c.getEpochStart(c.truth.GetEpoch(event.Slot))
	for _, validator := range event.Validators {
		t := c.getTimeline(event.operator, validator)
		for _, removed := range t.removed {
			if t.isKnownOnlyToStandby(removed, firedAt.start) {
				continue
			}
			isForeign := removed.start <= firedAt.start && min(idealTime, firedAt.end) < removed.end
			isRemovedAtEpochStart := removed.start <= epochStart && epochStart < removed.end
			if isForeign || event.Type == duty.Attester && isRemovedAtEpochStart {
				c.addViolation("P2 unlisted_validator", event.operator, event.Slot,
					"%s: validator %d was not listed from %s until %s",
					c.describeEvent(event), validator, c.formatTime(removed.start), c.formatTime(removed.end))
			}
		}
	}
}

// isKnownOnlyToStandby reports whether period lies inside the run of a standby that has ended by instant. The primary
// then returns to the list that it left.
func (t *timeline) isKnownOnlyToStandby(period interval, instant time.Duration) bool {
	return slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
		isInside := fault.Start <= period.start && period.end <= fault.End
		return fault.Kind == plan.FaultStandby && isInside && fault.End <= instant
	})
}

// checkDefinitions compares an event with the duties that follow from the dependent root that it names.
func (c *checker) checkDefinitions(event *observation) {
	operator, duties := event.operator, c.truth.GetDuties(event.Type, c.truth.GetEpoch(event.Slot), event.DependentRoot)
	var expected history.Digest
	for _, validator := range event.Validators {
		cached, isAssigned := c.digests[validator]
		if !isAssigned || cached.root != event.DependentRoot {
			cached.digest, isAssigned = computeDigest(duties, event.Slot, validator)
			if isAssigned {
				c.digests[validator] = rootDigest{event.DependentRoot, cached.digest}
			}
		}
		if !isAssigned || c.findSeat(operator, validator) < 0 ||
			event.subscriber != fromStore && !c.isSubscribed(event.subscriber, validator) {
			c.addViolation("P2 wrong_definition", operator, event.Slot,
				"%s: validator %d has no such duty, or belongs to another operator or cluster",
				c.describeEvent(event), validator)
			return
		}
		expected += cached.digest
	}
	needsDefinitions := event.Status == duty.Fired && event.subscriber != fromStore && c.scenario.Subscribers.Definitions
	if (needsDefinitions || event.Digest != 0) && event.Digest != expected {
		c.addViolation("P2 wrong_definition", operator, event.Slot, "%s: the definitions have digest %08x, expected %08x",
			c.describeEvent(event), event.Digest, expected)
	}
}

func (c *checker) describeEvent(event *observation) string {
	description := fmt.Sprintf("%s event %q of slot %d with %d validators and root %.10s",
		event.Type, formatStatus(event.Status, event.Reason), event.Slot, len(event.Validators), event.DependentRoot)
	if event.subscriber == fromStore {
		return "stored " + description
	}
	return fmt.Sprintf("%s, received by %s at %s",
		description, c.plan.Subscribers[event.subscriber].Name, c.formatOffset(event.Slot, event.at))
}
