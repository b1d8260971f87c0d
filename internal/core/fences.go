package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
)

// fenceState holds the fences that bar duties with an unknown history.
type fenceState struct {
	// requested holds the fences that wait for a confirmed clock to date them.
	requested []requestedFence
	active    []record.Fence
	// unsaved holds the fences that are not durable yet. Each commit carries them.
	unsaved []record.Fence
	// version counts the fences that have become active.
	version int
}

type requestedFence struct {
	fence record.Fence
	// requestedAt may be unconfirmed.
	requestedAt clock.Reading
}

// computeLatest returns the latest true time of the request, given the confirmed reading now. A suspend since the
// request is subtracted only as far as both the boot clock and requestedAt support it.
func (r *requestedFence) computeLatest(now clock.Reading) time.Time {
	latest := now.Latest.Add(r.requestedAt.Monotonic - now.Monotonic)
	return latest.Add(-min(now.GetKnownSuspend(r.requestedAt.Sample), max(latest.Sub(r.requestedAt.Latest), 0)))
}

func (m *Machine) requestFence(fence record.Fence) {
	m.fences.requested = append(m.fences.requested, requestedFence{fence, m.now})
}

func (m *Machine) activateFences() {
	if !m.cursor.isStarted || !m.now.Confirmed {
		return
	}
	for _, requested := range m.fences.requested {
		latest := requested.computeLatest(m.now)
		requested.fence.DueBefore, requested.fence.LastEpoch = latest.Add(m.config.MaxDrift), m.spec.EpochOf(m.spec.SlotAt(latest))
		m.fences.addFence(requested.fence)
	}
	m.fences.requested = nil
	m.fences.active = slices.DeleteFunc(m.fences.active, func(fence record.Fence) bool {
		return !m.getFenceEnd(&fence).After(m.spec.SlotStart(m.cursor.slot))
	})
}

func (f *fenceState) addFence(fence record.Fence) {
	f.active, f.unsaved = append(f.active, fence), append(f.unsaved, fence)
	f.version++
}

// getFenceEnd returns the instant from which the fence bars nothing.
func (m *Machine) getFenceEnd(fence *record.Fence) time.Time {
	if epochEnd := m.spec.SlotStart(m.spec.FirstSlot(fence.LastEpoch + 1)); fence.DueBefore.After(m.spec.GenesisTime) && epochEnd.After(fence.DueBefore) {
		return epochEnd
	}
	return fence.DueBefore
}

// markFenced excludes the rows that a fence bars.
func (m *Machine) markFenced(dutyType duty.Type, slot duty.Slot, rows *record.Rows, exclusions *exclusionList) {
	dueTime := m.getIdealTime(dutyType, slot)
	if dutyTable[dutyType].isFencedFromSlotStart {
		dueTime = m.spec.SlotStart(slot)
	}
	for index := range m.fences.active {
		fence := &m.fences.active[index]
		end := fence.DueBefore
		if dutyTable[dutyType].isUniquePerEpoch {
			end = m.getFenceEnd(fence)
		}
		if !dueTime.Before(end) {
			continue
		}
		for rowIndex, validator := range rows.Validators {
			if fence.CoversValidator(validator, rows.Definitions[rowIndex].PublicKey) {
				exclusions.markRow(rowIndex, excludedByFence)
			}
		}
	}
}
