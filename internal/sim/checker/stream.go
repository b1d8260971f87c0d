package checker

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// streamState is the position of one subscriber, for P1.
type streamState struct {
	source *sourceState
	// firstSlot and lastSlot are the range that the subscriber requested.
	firstSlot, lastSlot duty.Slot
	nextSlot            duty.Slot
	// lostSlots lists the slots whose records may have been unreadable or pruned when the subscriber read them, or
	// written after.
	lostSlots []duty.Slot
	// unknownSlots lists the slots whose slot event says that their duties are unknown.
	unknownSlots []duty.Slot
	// passedAt holds the time at which the subscriber left a slot, if a fault may have deleted records of it by then.
	passedAt map[duty.Slot]time.Duration
	// missTimes holds the times at which the subscriber received the misses of each slot.
	missTimes map[duty.Slot][]time.Duration
	// retries is when the subscriber may be waiting to read again after a read error.
	retries intervalSet
}

func (c *checker) checkStreamEvent(source *sourceState, event *history.Event) {
	subscriber, stream := &c.plan.Subscribers[event.Subscriber], &c.streams[event.Subscriber]
	// A node announces each slot that it cannot read, which is a gap in the stream only while the disk has a fault.
	isAnnounced := event.Kind == history.ReadErrorKind ||
		event.Kind == duty.SlotEvent && event.Reason == duty.ReasonStoreError
	if isAnnounced && c.timelines[subscriber.Operator].diskBlocked.overlaps(interval{
		c.scenario.GetSlotStart(max(stream.nextSlot, 1) - 1), event.ReceivedAt,
	}) {
		stream.lostSlots = append(stream.lostSlots, cmp.Or(event.Slot, stream.nextSlot-1))
	}
	if event.Kind == history.ReadErrorKind {
		stream.retries.extend(interval{event.ReceivedAt, event.ReceivedAt + maxFiringDelay})
		return
	}
	if stream.source == nil {
		stream.nextSlot = stream.firstSlot
		stream.passedAt = map[duty.Slot]time.Duration{}
		stream.missTimes = map[duty.Slot][]time.Duration{}
	}
	if stream.source != source {
		// A restarted runner subscribes again, at or before its earlier position.
		stream.source, stream.nextSlot = source, min(stream.nextSlot, event.Slot)
	}
	if event.Kind != duty.SlotEvent {
		c.report.DutyEvents[formatStatus(event.Status, event.Reason)]++
		if event.Status == duty.Missed {
			stream.missTimes[event.Slot] = append(stream.missTimes[event.Slot], event.ReceivedAt)
		}
		if event.Slot >= stream.nextSlot {
			c.addViolation("P1 duty_before_slot_event", subscriber.Operator, event.Slot,
				"%s received a %s event before the slot event", subscriber.Name, event.Type)
		}
		return
	}
	c.report.SlotEvents[formatStatus(event.Status, event.Reason)]++
	if event.Reason == duty.ReasonNoRecord || event.Reason == duty.ReasonHistoryUnknown {
		stream.unknownSlots = append(stream.unknownSlots, event.Slot)
	}
	if event.Slot < stream.nextSlot {
		c.addViolation("P1 slot_repeated", subscriber.Operator, event.Slot, "%s received slot %d, expected slot %d",
			subscriber.Name, event.Slot, stream.nextSlot)
	} else if event.Slot > stream.nextSlot {
		c.addViolation("P1 slot_skipped", subscriber.Operator, event.Slot, "%s received slot %d, expected slot %d",
			subscriber.Name, event.Slot, stream.nextSlot)
	}
	stream.nextSlot = max(stream.nextSlot, event.Slot+1)
	// Under wrong time sources or a fast clock, the previous slot's records can be written, and lost, before its start.
	t, previous := c.timelines[subscriber.Operator], c.getPermittedPeriod(max(event.Slot, 1)-1)
	unread := interval{previous.start, event.ReceivedAt}
	if t.losesRecords(interval{min(unread.start, t.clock.cursorAhead.findStart(unread.start)), unread.end}) {
		stream.passedAt[event.Slot-1] = event.ReceivedAt
	}
	// A process with a fast clock moves the cursor past a slot that has yet to end. If it then stops, the next process
	// can fire in that slot, and the stream cannot go back. checkSlotStatus reports the early event without a wrong
	// clock.
	isPassedBeforeRestart := t.clock.cursorAhead.overlaps(c.getSlotInterval(event.Slot)) &&
		t.getRunStart(c.scenario.GetSlotStart(event.Slot)) >= event.ReceivedAt
	if isPassedBeforeRestart || unread.getLength() >= c.scenario.Daemon.Retention {
		stream.lostSlots = append(stream.lostSlots, event.Slot-1)
	}
	c.checkSlotStatus(source, subscriber, event)
	valid := c.getSlotInterval(event.Slot)
	if c.isDeliveredAfter(source, subscriber, valid, event.ReceivedAt) && c.mustDeliverSlot(t, event.Slot) &&
		!stream.retries.overlaps(valid) {
		c.addViolation("P1 slot_withheld", subscriber.Operator, event.Slot,
			"%s received the slot event at %s, after the slot's end",
			subscriber.Name, c.formatOffset(event.Slot, event.ReceivedAt))
	}
}

func (c *checker) checkSlotStatus(source *sourceState, subscriber *plan.Subscriber, event *history.Event) {
	operator, slot, t := subscriber.Operator, event.Slot, c.timelines[subscriber.Operator]
	if period := c.getSlotInterval(slot); event.ReceivedAt < c.getPermittedPeriod(slot).start-c.tolerance {
		// A slow subscriber can receive the event after the clock was corrected.
		hasWrongClock := t.clock.wrong.overlaps(interval{event.ReceivedAt - c.delays.delivery, event.ReceivedAt}) ||
			subscriber.Delay > 0 && t.clock.cursorAhead.overlaps(period) || t.otherChain.contains(event.ReceivedAt)
		if hasWrongClock && period.start-event.ReceivedAt <= c.getEpochStart(maxCursorLead) {
			c.operators[operator].earlySlots = mergeIntervals(c.operators[operator].earlySlots, []interval{period})
		} else {
			c.addViolation("P1 slot_early", operator, slot, "%s received the slot event at %s",
				subscriber.Name, c.formatOffset(slot, event.ReceivedAt))
		}
	}
	// A slot event is due when a proposal is.
	due, limit := c.getDueBounds(t, duty.Proposer, slot), infinity
	switch event.Status {
	case duty.OnTime:
		// The node measures the threshold on its own clock, which a slew can slow down.
		limit = due.end + duty.LateThreshold
		for _, segment := range t.clock.selectSegments(interval{due.end, limit}) {
			limit = max(limit, due.end+segment.findTime(due.end+duty.LateThreshold)-segment.findTime(due.end))
		}
	case duty.Late:
		limit = c.getPermittedPeriod(slot).end
	case duty.Missed:
	default:
		c.addViolation("P1 slot_status", operator, slot, "%s received the slot event with status %q",
			subscriber.Name, event.Status)
	}
	if c.isDeliveredAfter(source, subscriber, interval{due.start, limit}, event.ReceivedAt) {
		c.addViolation("P1 slot_status", operator, slot, "%s received the slot event at %s with status %s, which ends at %s",
			subscriber.Name, c.formatOffset(slot, event.ReceivedAt), event.Status, c.formatOffset(slot, limit))
	}
}

// isDeliveredAfter reports whether the node certainly computed an event's status after the period in which it is valid.
// That is unknown for a subscriber that leaves events in its socket buffer, and if a pause may have started between
// computing the status and writing the event.
func (c *checker) isDeliveredAfter(
	source *sourceState, subscriber *plan.Subscriber, valid interval, receivedAt time.Duration,
) bool {
	if receivedAt <= valid.end ||
		subscriber.Behavior != plan.BehaviorNormal && subscriber.Behavior != plan.BehaviorPerCluster {
		return false
	}
	t, excess := c.timelines[subscriber.Operator], interval{valid.end, receivedAt}
	if excess.getLength()-source.stalls.measureOverlap(excess) <= c.delays.delivery+c.tolerance ||
		t.external.overlaps(excess) ||
		t.clock.wrong.overlaps(interval{receivedAt - c.delays.delivery, receivedAt}) || t.otherChain.contains(receivedAt) {
		return false
	}
	return !slices.ContainsFunc(t.paused.selectOverlapping(interval{valid.start, receivedAt}), func(pause interval) bool {
		return pause.start+c.delays.signal+source.stalls.measureOverlap(pause) >= valid.start
	})
}

// losesRecords reports whether a fault in period deletes records, or serves the subscribers from another disk.
func (t *timeline) losesRecords(period interval) bool {
	return slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
		return (fault.Kind.GetTraits().LosesData || fault.Kind == plan.FaultStandby) &&
			period.overlaps(interval{fault.Start, fault.endedBy})
	})
}

// mustDeliverSlot reports whether the operator must deliver slot before its end, whatever its upstreams do: it has run
// for the recovery time with a working disk and a right clock, and knows its chain.
func (m *model) mustDeliverSlot(t *timeline, slot duty.Slot) bool {
	period := m.getSlotInterval(slot)
	recent := interval{period.start - m.getRecoveryTime(t, period.start), period.end}
	for _, excluded := range []intervalSet{t.diskBlocked, t.external, t.chainUnknown, t.clock.wrong, t.clock.cursorAhead,
		t.clock.unbounded} {
		if excluded.overlaps(interval{period.start - m.delays.start, period.end}) {
			return false
		}
	}
	return t.responsive.covers(recent)
}

// checkStreamEnds requires a primary subscriber to reach the last slot that its operator must deliver. Any other
// subscriber must reach its last slot if that is such a slot.
func (c *checker) checkStreamEnds() {
	for index, subscriber := range c.plan.Subscribers {
		t, stream := c.timelines[subscriber.Operator], &c.streams[index]
		nextSlot := max(stream.nextSlot, stream.firstSlot)
		for endSlot := stream.lastSlot + 1; endSlot > nextSlot &&
			(subscriber.Primary || endSlot > stream.lastSlot); endSlot-- {
			if c.mustDeliverSlot(t, endSlot-1) {
				c.addViolation("P1 stream_ended", subscriber.Operator, nextSlot, "%s never received slots %d to %d",
					subscriber.Name, nextSlot, endSlot-1)
				break
			}
		}
	}
}
