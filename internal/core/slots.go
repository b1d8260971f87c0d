package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// slotCursor is the slot whose deadline comes next. It advances by one and never moves back.
type slotCursor struct {
	isStarted bool
	slot      duty.Slot
	// startEpoch is the epoch in which the cursor started.
	startEpoch duty.Epoch
	// isOpen is true once the slot's event has been published.
	isOpen      bool
	incarnation uint64
	// sequence is the last sequence number used in the slot.
	sequence uint32
	// resumeAt is bufferedEventDelay after a pause, on the monotonic clock. It is zero once the cursor has caught up.
	resumeAt time.Duration
}

func (m *Machine) getEpoch() duty.Epoch { return m.spec.EpochOf(m.cursor.slot) }

// getStartDelay returns the time until slot has certainly started.
func (m *Machine) getStartDelay(slot duty.Slot) time.Duration {
	return m.spec.SlotStart(slot).Sub(m.now.Earliest)
}

// getDeadlineDelay returns the time until the cursor's slot may have ended.
func (m *Machine) getDeadlineDelay() time.Duration {
	return m.spec.SlotStart(m.cursor.slot + 1).Sub(m.now.Latest)
}

// startCursor selects the first slot once the upstreams have confirmed the clock. No earlier process can have
// published an event of a later slot, so the event log stays sorted across restarts.
func (m *Machine) startCursor() {
	if !m.cursor.isStarted && m.spec != nil && m.now.Confirmed {
		m.cursor = slotCursor{isStarted: true, slot: m.spec.SlotAt(m.now.Latest)}
		m.cursor.startEpoch = m.getEpoch()
	}
}

// advanceCursor opens the slot, fires what is due and closes the slot at its deadline. It closes at most one slot
// per step, and returns false while the cursor may be behind.
func (m *Machine) advanceCursor() bool {
	if !m.now.Confirmed || !m.storage.isHistoryLoaded {
		return true
	}
	if !m.waitUntil(m.cursor.resumeAt) {
		return false
	}
	if !m.cursor.isOpen && m.waitFor(m.getStartDelay(m.cursor.slot)) && m.assignIncarnation() {
		m.cursor.isOpen = true
		m.effects.Publish = append(m.effects.Publish, record.Record{Header: m.newHeader(duty.SlotEvent)})
		m.resumeRecoveredRecords()
	}
	switch {
	case !m.cursor.isOpen:
	case !m.waitFor(m.getDeadlineDelay()):
		m.publishWrite()
		m.startWrite()
	case !m.now.Ambiguous || m.waitFor(m.getStartDelay(m.cursor.slot+1)):
		// An ambiguous interval can narrow again, which reopens the window.
		m.closeSlot()
		m.effects.WakeAfter = 0
		return false
	}
	m.cursor.resumeAt = 0
	m.prepareBatches()
	return true
}

// closeSlot reports each duty of the slot that has no event yet as missed, and moves the cursor.
func (m *Machine) closeSlot() {
	reason := duty.ReasonDeadline
	if m.storage.lastError != nil {
		reason = duty.ReasonStoreError
	}
	m.abandonWrite(reason)
	if s := &m.storage; s.inFlight != nil && s.hasBlockedWrite && m.now.Monotonic-s.submittedAt > duty.LateThreshold {
		reason = duty.ReasonStoreError
	}
	slot, epoch := m.cursor.slot, m.getEpoch()
	for dutyType := range duty.TypeCount {
		t := m.findDutyTrack(dutyType, slot)
		isInDoubt := m.isContestedAfterPause(t)
		if m.hasDuties(dutyType, slot) && !isInDoubt {
			if rows := m.takeBatch(dutyType, false); rows != nil {
				m.publishMissed(dutyType, reason, rows)
			}
		}
		if getDependency(m.spec, dutyTable[dutyType].endpoint, epoch).exists && m.hasWindow(m.spec, dutyType, epoch) && (isInDoubt || !m.isResolved(t)) {
			m.publishMissed(dutyType, duty.ReasonUnresolved, nil)
		}
	}
	m.batches[slot%2], m.effects.Prepare = slotBatches{}, nil
	m.cursor.slot, m.cursor.isOpen, m.cursor.sequence = slot+1, false, 0
	m.ledger.pruneEntries(m.spec, m.cursor.slot)
}

// isContestedAfterPause reports whether the cursor is catching up, and an upstream has left the track's root.
// The vote takes a round trip, which the slots of the pause do not wait for. t can be nil.
func (m *Machine) isContestedAfterPause(t *track) bool {
	return m.cursor.resumeAt != 0 && t != nil && !t.isRootless && m.findBoundary(t.boundary).contestedOrder != 0
}

// isResolved reports whether the track's duties are known for every managed validator. t can be nil.
func (m *Machine) isResolved(t *track) bool {
	return m.isLookupCurrent() && (len(m.validators.registry.GetIndices()) == 0 || (t.isUsable() && t.isComplete))
}

// newHeader returns the header of the slot's event with the cursor's current sequence number.
func (m *Machine) newHeader(kind duty.EventKind) duty.Event {
	slot := m.cursor.slot
	slotEnd := m.spec.SlotStart(slot + 1)
	return duty.Event{
		ID:   duty.EventID{Slot: slot, Incarnation: m.cursor.incarnation, Sequence: m.cursor.sequence},
		Kind: kind, Slot: slot, Epoch: m.getEpoch(),
		SlotStart: m.spec.SlotStart(slot), SlotEnd: slotEnd, Deadline: m.now.GetDeadline(slotEnd),
	}
}
