package replicas

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// A slot's event ends the count of the previous slot, so it should follow the replicas' last events of that slot. It is
// published at the earlier of two times:
//
//   - Two replicas have sent their own event of the slot, and the previous window has closed on this clock. One of the
//     two has a right clock, so the slot has started in true time. If the third can still complete a duty of the
//     previous slot, its events get reportTimeout to arrive.
//   - It has started on this clock, which a step has seen at least reportTimeout ago. No slot can be published twice, so
//     this does not apply while the clocks of two replicas are far behind it.

// reportTimeout is the time for reading the misses of a replica whose clock is 2 × MaxDrift behind, or the events that
// arrived during a pause of this process. It is less than duty.LateThreshold, so the slot's event is on time.
const reportTimeout = 50 * time.Millisecond

type overdueSlot struct {
	slot   duty.Slot
	seenAt time.Time
}

// isAnnounced reports whether two replicas have reached slot. Their votes show that after a disconnection too.
func (m *Machine) isAnnounced(slot duty.Slot) bool {
	if state := m.slots[slot]; state != nil && len(state.unpublished) > 0 {
		return true
	}
	var answers []Answer[bool]
	for index := range m.replicas {
		if sender := &m.replicas[index]; sender.hasSentSlot && sender.slot >= slot {
			answers = append(answers, Answer[bool]{Voter: sender.Voter})
		}
	}
	_, isAgreed := findAgreement(answers, isIdentical)
	return isAgreed
}

// findStartedSlot returns the newest slot whose event is due and not published.
func (m *Machine) findStartedSlot() (slot duty.Slot, hasStarted bool) {
	slot = m.spec.SlotAt(m.now.Latest)
	if m.now.Latest.Before(m.spec.SlotStart(m.nextSlot)) {
		return slot, false
	}
	if !m.isAnnounced(slot) {
		slot = m.spec.SlotAt(m.now.Earliest)
		if m.now.Earliest.Before(m.spec.SlotStart(m.nextSlot)) {
			return slot, false
		}
	}
	if m.isClockContradicted() {
		return slot, false
	}
	if m.overdue.slot != slot || m.now.Wall.Before(m.overdue.seenAt) {
		m.overdue = overdueSlot{slot, m.now.Wall}
	}
	hasTimedOut := m.now.Wall.Sub(m.overdue.seenAt) >= reportTimeout
	isCountComplete := m.isAnnounced(slot) && (slot > m.nextSlot || !m.canLackSecondVote()) // A skip causes a rebuild.
	return slot, hasTimedOut || isCountComplete || !m.hasPublishedSlot()
}

// maxStatusAge exceeds the time from one status to the next, or to its request's failure.
const maxStatusAge = PollInterval + 2*ResponseTimeout

func isConfirmedClock(status *duty.ClockStatus) bool { return status.Confirmed }
func isKnownClock(status *duty.ClockStatus) bool     { return !status.Latest.IsZero() }

// isAheadOfReplicas reports whether the last statuses of two replicas, for whose clocks isUsable is true, show that
// slotStart is in the future. One of them has a right clock. latest is the later of their clocks.
func (m *Machine) isAheadOfReplicas(
	slotStart time.Time, isUsable func(*duty.ClockStatus) bool,
) (latest time.Time, isAhead bool) {
	var behind []Answer[bool]
	for index := range m.replicas {
		polled := &m.replicas[index]
		if polled.status == nil || !isUsable(&polled.status.Clock) {
			continue
		}
		if polled.status.Clock.Latest.Add(maxStatusAge).Before(slotStart) {
			behind = append(behind, Answer[bool]{Voter: Voter{index, polled.statusID}})
			if polled.status.Clock.Latest.After(latest) {
				latest = polled.status.Clock.Latest
			}
		}
	}
	_, isAhead = findAgreement(behind, isIdentical)
	return latest, isAhead
}

// isClockContradicted is also true after a long pause, until the replicas' next statuses or events arrive.
func (m *Machine) isClockContradicted() bool {
	_, isAhead := m.isAheadOfReplicas(m.spec.SlotStart(m.spec.SlotAt(m.now.Earliest)), isConfirmedClock)
	return isAhead && !m.isAnnounced(m.spec.SlotAt(m.now.Earliest))
}

// canLackSecondVote reports whether an open stream is still in the current slot, in which another replica has cast a
// vote that no second one matches.
func (m *Machine) canLackSecondVote() bool {
	current := m.getCurrentSlot()
	for index := range m.replicas {
		if sender := &m.replicas[index]; !sender.isOpen || sender.slot > current {
			continue
		}
		for _, counted := range &m.getSlotState(current).tallies {
			if slices.ContainsFunc(counted.reports, func(vote *report) bool {
				return vote.Index != index && vote.isVote() && slices.Contains(vote.isMatched, false)
			}) {
				return true
			}
		}
	}
	return false
}

// getWakeTime is called after findStartedSlot.
func (m *Machine) getWakeTime() time.Time {
	switch start := m.spec.SlotStart(m.nextSlot); {
	case m.isClockContradicted():
		return m.now.Wall.Add(RetryDelay)
	case !m.now.Earliest.Before(start), !m.now.Latest.Before(start) && m.isAnnounced(m.spec.SlotAt(m.now.Latest)):
		return m.overdue.seenAt.Add(reportTimeout)
	case m.now.Latest.Before(start) && m.isAnnounced(m.nextSlot):
		return m.now.GetDeadline(start)
	default:
		return start.Add(m.config.MaxDrift)
	}
}
