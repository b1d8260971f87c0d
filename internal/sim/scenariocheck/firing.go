package scenariocheck

import (
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// isFired reports whether the node states that the event's duties fired.
func (o *observation) isFired() bool { return o.Status == duty.Fired || o.Status == duty.Expired }

// isDurable reports whether the node states that it holds a record that was not voided.
func (o *observation) isDurable() bool { return o.isFired() || o.Status == duty.Unconfirmed }

// digestCache holds the digests of one type and slot that are already computed. The store and the subscribers of four
// operators repeat each definition.
type digestCache map[duty.Root]map[duty.ValidatorIndex]history.Digest

// checkFiring judges the content and the time of one duty event.
func (c *checker) checkFiring(event *observation, digests digestCache) {
	operator := event.operator
	if event.isDurable() || event.Voided {
		c.checkDefinitions(event, digests)
	}
	if !event.isFired() {
		return
	}
	firedAt := c.convertNodeTime(operator, event.Slot, event.NodeFiredAt)
	if event.source != storeSource {
		firedAt = interval{min(firedAt.start, event.at), min(firedAt.end, event.at)}
	}
	c.checkFiringTime(event, firedAt)
	use := rootUse{operator, c.truth.getSetKey(event.Type, event.Slot), event.DependentRoot, firedAt, event.file}
	if problem := c.describeStaleRoot(use, c.getFiringDeadline); problem != "" {
		c.addViolation(ruleOrphanedDefinition, operator, event.Slot, "%s: %s", c.describeEvent(event), problem)
	}
}

func (c *checker) checkFiringTime(event *observation, firedAt interval) {
	operator, slot := event.operator, c.getSlotInterval(event.Slot)
	add := func(violated rule, limit string) {
		c.addViolation(violated, operator, event.Slot, "%s: fired at %s, %s", c.describeEvent(event), c.formatOffset(event.Slot, firedAt.start), limit)
	}
	switch dueTime := c.getDueBounds(operator, event.Type, event.Slot).start; {
	case firedAt.end < slot.start-c.tolerance:
		add(ruleFiredBeforeSlot, "before the slot's start")
	case firedAt.end < dueTime-c.tolerance:
		add(ruleFiredEarly, "due at "+c.formatOffset(event.Slot, dueTime))
	case firedAt.start >= slot.end+c.tolerance:
		add(ruleFiredAfterDeadline, "after the slot's end")
	case event.Status == duty.Fired && event.source != storeSource && c.isDeliveredAfter(event.file, &c.plan.Subscribers[event.source], interval{firedAt.start, slot.end}, event.at):
		add(ruleFiredAfterDeadline, "but delivered as fired after the slot's end")
	}
	if c.operators[operator].cancellations.overlaps(interval{firedAt.start, firedAt.start}) {
		add(ruleFiredAfterCancel, "after SIGTERM")
	}
}

// checkDefinitions compares an event with the duties that follow from the dependent root that it names.
func (c *checker) checkDefinitions(event *observation, cache digestCache) {
	if cache[event.DependentRoot] == nil {
		cache[event.DependentRoot] = make(map[duty.ValidatorIndex]history.Digest, len(event.Validators))
	}
	operator, digests := event.operator, cache[event.DependentRoot]
	duties := c.truth.GetDuties(event.Type, c.truth.GetEpoch(event.Slot), event.DependentRoot)
	var expected history.Digest
	for _, validator := range event.Validators {
		digest, isAssigned := digests[validator]
		if !isAssigned {
			if digest, isAssigned = computeDigest(duties, event.Slot, validator); isAssigned {
				digests[validator] = digest
			}
		}
		if !isAssigned || c.findSeat(operator, validator) < 0 || event.source != storeSource && !c.isSubscribed(event.source, validator) {
			c.addViolation(ruleWrongDefinition, operator, event.Slot, "%s: validator %d has no such duty, or belongs to another operator or cluster",
				c.describeEvent(event), validator)
			return
		}
		expected += digest
	}
	needsDefinitions := event.Status == duty.Fired && event.source != storeSource && c.scenario.Subscribers.Definitions
	if (needsDefinitions || event.Digest != 0) && event.Digest != expected {
		c.addViolation(ruleWrongDefinition, operator, event.Slot, "%s: the definitions have digest %08x, expected %08x", c.describeEvent(event), event.Digest, expected)
	}
}

func (c *checker) describeEvent(event *observation) string {
	description := fmt.Sprintf("%s event %q of slot %d with %d validators", event.Type, formatStatus(event.Status, event.Reason), event.Slot, len(event.Validators))
	if event.source == storeSource {
		return "stored " + description
	}
	return fmt.Sprintf("%s, received by %s at %s", description, c.plan.Subscribers[event.source].Name, c.formatOffset(event.Slot, event.at))
}
