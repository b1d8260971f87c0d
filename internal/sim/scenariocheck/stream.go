package scenariocheck

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// deliveryAllowance is the time from computing an event's status until a subscriber that reads at full speed has it.
const deliveryAllowance = 50 * time.Millisecond

// streamState is the position of one subscriber, for P1.
type streamState struct {
	file     *historyFile
	nextSlot duty.Slot
	// lostSlots lists the slots whose records a fault or retention may have deleted before the subscriber had read them.
	lostSlots []duty.Slot
}

func (c *checker) checkStreamEvent(file *historyFile, event *history.Event) {
	subscriber, stream := &c.plan.Subscribers[event.Subscriber], &c.streams[event.Subscriber]
	if stream.file == nil {
		stream.nextSlot = duty.Slot(c.scenario.FirstSlot)
	}
	if stream.file != file {
		// A restarted runner subscribes again, at or before its earlier position.
		stream.file, stream.nextSlot = file, min(stream.nextSlot, event.Slot)
	}
	if event.Kind != duty.SlotEvent {
		c.report.DutyEvents[formatStatus(event.Status, event.Reason)]++
		if event.Slot >= stream.nextSlot {
			c.addViolation(ruleDutyBeforeSlot, subscriber.Operator, event.Slot, "%s received %s event %s before the slot event", subscriber.Name, event.Type, event.ID)
		}
		return
	}
	c.report.SlotEvents[formatStatus(event.Status, event.Reason)]++
	if event.Slot != stream.nextSlot {
		violated := ruleSlotSkipped
		if event.Slot < stream.nextSlot {
			violated = ruleSlotRepeated
		}
		c.addViolation(violated, subscriber.Operator, event.Slot, "%s received slot %d, expected slot %d", subscriber.Name, event.Slot, stream.nextSlot)
	}
	stream.nextSlot = max(stream.nextSlot, event.Slot+1)
	unread := interval{c.scenario.GetSlotStart(event.Slot) - c.scenario.Chain.SlotDuration, event.ReceivedAt}
	if c.timelines[subscriber.Operator].diskLosses.overlaps(unread) || unread.getLength() >= c.scenario.Daemon.Retention {
		stream.lostSlots = append(stream.lostSlots, event.Slot-1)
	}
	c.checkSlotStatus(file, subscriber, event)
}

func (c *checker) checkSlotStatus(file *historyFile, subscriber *scenario.Subscriber, event *history.Event) {
	operator, slot := subscriber.Operator, event.Slot
	if event.ReceivedAt < c.scenario.GetSlotStart(slot)-c.tolerance {
		c.addViolation(ruleSlotEarly, operator, slot, "%s received the slot event at %s", subscriber.Name, c.formatOffset(slot, event.ReceivedAt))
	}
	// A slot event is due when a proposal is.
	due, limit := c.getDueBounds(operator, duty.Proposer, slot), infinity
	switch event.Status {
	case duty.OnTime:
		limit = due.end + duty.LateThreshold
	case duty.Late:
		limit = c.getSlotInterval(slot).end
	case duty.Missed:
	default:
		c.addViolation(ruleSlotStatus, operator, slot, "%s received the slot event with status %q", subscriber.Name, event.Status)
	}
	if c.isDeliveredAfter(file, subscriber, interval{due.start, limit}, event.ReceivedAt) {
		c.addViolation(ruleSlotStatus, operator, slot, "%s received the slot event at %s with status %s, which ends at %s",
			subscriber.Name, c.formatOffset(slot, event.ReceivedAt), event.Status, c.formatOffset(slot, limit))
	}
}

// isDeliveredAfter reports whether the node certainly computed an event's status after the period in which it is valid.
// That is unknown for a subscriber that leaves events in its socket buffer, and if a pause may have started between
// computing the status and writing the event.
func (c *checker) isDeliveredAfter(file *historyFile, subscriber *scenario.Subscriber, valid interval, receivedAt time.Duration) bool {
	if receivedAt <= valid.end || subscriber.Behavior != scenario.BehaviorNormal && subscriber.Behavior != scenario.BehaviorPerCluster {
		return false
	}
	t, excess := &c.timelines[subscriber.Operator], interval{valid.end, receivedAt}
	if excess.getLength()-file.stalls.measureOverlap(excess) <= deliveryAllowance+c.tolerance || t.external.overlaps(excess) {
		return false
	}
	return !slices.ContainsFunc(t.pauses.selectOverlapping(interval{valid.start, receivedAt}), func(pause interval) bool {
		return pause.start+signalAllowance+file.stalls.measureOverlap(pause) >= valid.start
	})
}

// checkStreamEnds requires each subscriber to reach the last checked slot, or the last one that its operator could deliver.
func (c *checker) checkStreamEnds() {
	for index, subscriber := range c.plan.Subscribers {
		endSlot := c.scenario.GetLastSlot() + 1
		t, tail := &c.timelines[subscriber.Operator], c.getSlotInterval(endSlot-1)
		// A process emits nothing until it has reached an upstream.
		if start := t.getLastStart(tail.end); t.offline.overlaps(start.interval) && t.offline.findGapEnd(start.start, start.getLength()) > tail.end {
			tail.start = min(tail.start, start.start)
		}
		if downtimes := t.unreachable.selectOverlapping(tail); len(downtimes) > 0 {
			if !subscriber.Primary {
				continue
			}
			endSlot = c.scenario.GetSlotAt(max(downtimes[0].start, 0))
		}
		if nextSlot := max(c.streams[index].nextSlot, duty.Slot(c.scenario.FirstSlot)); nextSlot < endSlot {
			c.addViolation(ruleStreamEnded, subscriber.Operator, nextSlot, "%s never received slots %d to %d", subscriber.Name, nextSlot, endSlot-1)
		}
	}
}
