package replicas

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// LiveSlot describes the head slot to a rebuild. A subscriber that resumes in the previous slot receives the head
// slot's duties only after that rebuild. Every replica with a right clock has ended the slots before it.
type LiveSlot struct {
	slot duty.Slot
	// deadline is the wall clock time at which the slot's duties expire. It is zero until one has fired.
	deadline time.Time
	// entered holds the replicas whose streams have reached the slot.
	entered replicaSet
}

// GetLiveSlot returns a value that compares equal until a result of GetRebuildTimeout can change.
func (m *Machine) GetLiveSlot() LiveSlot {
	live := LiveSlot{slot: m.getCurrentSlot()}
	if state := m.slots[live.slot]; state != nil && len(state.published) > 0 {
		live.deadline = m.spec.SlotStart(live.slot + 1).Add(-m.config.MaxDrift)
	}
	for index := range m.replicas {
		if sender := &m.replicas[index]; sender.hasSentSlot && sender.slot >= live.slot {
			live.entered.add(index)
		}
	}
	return live
}

// GetRebuildTimeout returns how long after wall the rebuild of slot may still delay a fired duty. isLimited is false
// if it delays none. failed holds the replicas whose last history request has failed. Two others that have ended the
// slot get half of the remaining window, because one can have stalled. The rebuild does not wait for a slow clock.
func (l LiveSlot) GetRebuildTimeout(
	slot duty.Slot, wall time.Time, failed []Voter,
) (timeout time.Duration, isLimited bool) {
	if slot+1 != l.slot || !wall.Add(LastHistoryTimeout).Before(l.deadline) {
		return 0, false
	}
	sources := l.entered
	for _, voter := range failed {
		sources &^= 1 << voter.Index
	}
	if !sources.hasQuorum() {
		return LastHistoryTimeout, true
	}
	return max(l.deadline.Sub(wall)/2, LastHistoryTimeout), true
}
