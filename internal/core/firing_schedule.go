package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
)

// firingSchedule implements firing.Schedule.
type firingSchedule struct{ *Machine }

func (m firingSchedule) GetSpec() *duty.ChainSpec { return m.spec }

func (m firingSchedule) GetRegistry() *dutyset.Registry { return m.validators.registry }

func (m firingSchedule) IsPreviousEpochJustified(duty.Epoch) bool { return false }

func (m firingSchedule) GetDuties(dutyType duty.Type, slot duty.Slot) firing.Duties {
	t := m.findDutyTrack(dutyType, slot)
	duties := firing.Duties{IsComplete: m.isResolved(t)}
	if t == nil {
		return duties
	}
	if t.isUsable() {
		duties.Set, duties.UsableSince = t.set, clock.Instant(t.usableSince)
	}
	b := m.findBoundary(t.Boundary)
	duties.IsVerified, duties.IsDisputed = m.isVerified(b), !t.IsRootless && b.contestedOrder != 0
	if !t.IsRootless && (b.awaitsFirstReports || b.identifiedRoot != b.root) {
		duties.PendingSince = clock.Instant(m.now.Elapsed)
	}
	return duties
}

func (m firingSchedule) GetRootState(dutyType duty.Type, slot duty.Slot, root duty.Root) firing.RootState {
	switch t := m.findDutyTrack(dutyType, slot); {
	case t == nil:
		return firing.RootUnknown
	case t.IsRootless || m.findBoundary(t.Boundary).canFire(root):
		return firing.RootInUse
	case m.findBoundary(t.Boundary).root.IsZero():
		return firing.RootUnknown
	}
	return firing.RootReplaced
}

// isResolved reports whether the track's duties are known for every managed validator. t can be nil.
func (m *Machine) isResolved(t *track) bool {
	return m.isLookupCurrent() && (len(m.validators.registry.GetIndices()) == 0 || (t.isUsable() && t.isComplete))
}

func (m *Machine) hasCursor() bool {
	_, ok := m.firer.GetSlot()
	return ok
}

func (m *Machine) getSlot() duty.Slot {
	slot, _ := m.firer.GetSlot()
	return slot
}

func (m *Machine) getEpoch() duty.Epoch { return m.spec.EpochOf(m.getSlot()) }

func (m *Machine) startCursor() {
	hadCursor := m.hasCursor()
	m.firer.SetReading(m.now.Reading)
	if m.firer.StartCursor(); !hadCursor && m.hasCursor() {
		m.startEpoch = m.getEpoch()
	}
}

func (m *Machine) advanceCursor() (isCurrent bool) {
	isCurrent = m.firer.Advance()
	m.effects.WakeAfter = min(m.effects.WakeAfter, m.firer.NextDeadline().Sub(clock.Instant(m.now.Elapsed)))
	return isCurrent
}

// getStartDelay returns the time until slot has certainly started.
func (m *Machine) getStartDelay(slot duty.Slot) time.Duration {
	return m.spec.SlotStart(slot).Sub(m.now.Earliest)
}
