package replicas

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// LiveSlot describes the head slot and the replicas to a Rebuild. A subscriber that resumes in the previous slot
// receives the head slot's duties only after that rebuild.
type LiveSlot struct {
	slot duty.Slot
	// deadline is the wall clock time at which the slot's duties expire. It is zero until one has fired.
	deadline time.Time
	// streamSlots holds the slot of each stream's last slot event, or 0.
	streamSlots [Count]duty.Slot
	// reachable is a subset of sameChain, without the replicas whose last status request has failed.
	sameChain, reachable, lagging replicaSet
	// silent holds the replicas without a status, once this process has known the chain for shortHistoryTimeout.
	silent replicaSet
	// distant holds the replicas that cannot answer a request on a new connection within LastHistoryTimeout.
	distant replicaSet
}

// GetLiveSlot returns a value that compares equal until a result of Rebuild.GetWait can change.
func (m *Machine) GetLiveSlot() LiveSlot {
	live := LiveSlot{slot: m.getCurrentSlot()}
	if state := m.slots[live.slot]; state != nil && len(state.published) > 0 {
		live.deadline = m.now.GetDeadline(m.spec.SlotStart(live.slot + 1)).Truncate(time.Millisecond)
	}
	for index := range m.replicas {
		sender := &m.replicas[index]
		if sender.hasOtherChain(m.spec) {
			continue
		}
		live.sameChain.add(index)
		if sender.statusError == "" {
			live.reachable.add(index)
		}
		if sender.status == nil && m.now.Wall.Sub(m.startedAt) > shortHistoryTimeout {
			live.silent.add(index)
		}
		if 2*sender.roundTrip >= LastHistoryTimeout {
			live.distant.add(index)
		}
		if sender.isLagging() {
			live.lagging.add(index)
		}
		if sender.hasSentSlot {
			live.streamSlots[index] = sender.slot
		}
	}
	return live
}

// listEnded returns the replicas whose streams have left slot.
func (l *LiveSlot) listEnded(slot duty.Slot) (ended replicaSet) {
	for index, streamSlot := range l.streamSlots {
		if streamSlot > slot {
			ended.add(index)
		}
	}
	return ended
}

// listResponsive returns the replicas that can be expected to send their history of slot. A request to another would
// make each slot of a replay wait for its timeout.
func (l *LiveSlot) listResponsive(slot duty.Slot) replicaSet {
	return l.reachable &^ (l.lagging &^ l.listEnded(slot))
}
