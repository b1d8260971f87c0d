package eventlog

import (
	"context"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// leadPerCursor is a stream's share of a garbage collection on two processors. One that paced work has caused must
	// end before a due time.
	leadPerCursor = 20 * time.Microsecond
	// maxLeadDivisor limits the lead to a tenth of the slot, which leaves paced work at least 40% of it.
	maxLeadDivisor = 10
	// pacedTimeSlice is how long paced work runs before it gives way to queries.
	pacedTimeSlice = time.Millisecond
)

// WaitAtGate is the pacing.Gate of work that has the lowest priority. It gives way to queries, and blocks from a lead
// before each due time until the events of that time are delivered. The lead includes publisherLead, the time in which
// the publisher applies the work's result. A call waits for at most a slot and one delivery. See
// journal/reload-priority.md.
func (l *Log) WaitAtGate(ctx context.Context, publisherLead time.Duration) {
	current := l.snapshot.Load()
	if current == nil || ctx.Err() != nil {
		return
	}
	l.pacedWork.YieldProcessor()
	l.WaitForBroadcast()
	spec := current.spec
	lead := min(publisherLead+time.Duration(l.notifier.countCursors())*leadPerCursor, spec.SlotDuration/maxLeadDivisor)
	for deadline := time.Now().Add(spec.SlotDuration); ctx.Err() == nil && time.Now().Before(deadline); {
		delay := l.getGateDelay(spec, lead)
		if delay <= 0 {
			return
		}
		select {
		case <-time.After(min(delay, time.Until(deadline))):
			l.WaitForBroadcast()
		case <-ctx.Done():
		}
	}
}

// getGateDelay is positive from lead before a due time until half of lead after it, which covers the commit.
func (l *Log) getGateDelay(spec *duty.ChainSpec, lead time.Duration) (delay time.Duration) {
	now := l.readClock()
	for _, dueAt := range ListDueTimes(spec, now.Estimate, now.Estimate.Sub(now.Earliest)) {
		if remaining := dueAt.Sub(now.Estimate); remaining < lead {
			delay = remaining + lead/2
		}
	}
	return delay
}

// ListDueTimes returns, sorted, the due times of the slot at estimate and of the next one. No event is due earlier than
// margin after its slot's start.
func ListDueTimes(spec *duty.ChainSpec, estimate time.Time, margin time.Duration) []time.Time {
	dueTimes, firstSlot := make([]time.Time, 0, 2*duty.TypeCount), spec.SlotAt(estimate)
	for slot := firstSlot; slot <= firstSlot+1; slot++ {
		epoch := spec.EpochOf(slot)
		for dutyType := range duty.TypeCount {
			if dutyType != duty.PayloadAttester || epoch >= spec.GloasForkEpoch {
				dueTimes = append(dueTimes, spec.SlotStart(slot).Add(max(margin, spec.Offset(dutyType, epoch))))
			}
		}
	}
	slices.SortFunc(dueTimes, time.Time.Compare)
	return dueTimes
}

func (n *notifier) countCursors() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.cursors)
}
