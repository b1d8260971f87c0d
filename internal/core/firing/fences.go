package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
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

// computeLatest returns the latest true time of the request, given the confirmed reading now.
func (r *requestedFence) computeLatest(now clock.Reading) time.Time {
	return now.GetLatestAt(r.requestedAt.Counter)
}

func (f *Firer) requestFence(fence record.Fence) {
	f.fences.requested = append(f.fences.requested, requestedFence{fence, f.now})
}

func (f *Firer) activateFences() {
	for _, requested := range f.fences.requested {
		latest := requested.computeLatest(f.now)
		requested.fence.DueBefore, requested.fence.LastEpoch = latest.Add(f.config.MaxDrift), f.spec.EpochOf(f.spec.SlotAt(latest))
		f.fences.addFence(requested.fence)
	}
	f.fences.requested = nil
	f.fences.active = slices.DeleteFunc(f.fences.active, func(fence record.Fence) bool {
		return !f.getFenceEnd(&fence).After(f.spec.SlotStart(f.cursor.slot))
	})
}

func (s *fenceState) addFence(fence record.Fence) {
	s.active, s.unsaved = append(s.active, fence), append(s.unsaved, fence)
	s.version++
}

// getFenceEnd returns the instant from which the fence bars nothing.
func (f *Firer) getFenceEnd(fence *record.Fence) time.Time {
	if epochEnd := f.spec.SlotStart(f.spec.FirstSlot(fence.LastEpoch + 1)); fence.DueBefore.After(f.spec.GenesisTime) && epochEnd.After(fence.DueBefore) {
		return epochEnd
	}
	return fence.DueBefore
}

// markFenced excludes the rows that a fence bars.
func (f *Firer) markFenced(dutyType duty.Type, slot duty.Slot, rows *record.Rows, exclusions *exclusionList) {
	dueTime := f.getIdealTime(dutyType, slot)
	if dutytable.IsFencedFromSlotStart(dutyType) {
		dueTime = f.spec.SlotStart(slot)
	}
	for index := range f.fences.active {
		fence := &f.fences.active[index]
		end := fence.DueBefore
		if dutytable.IsUniquePerEpoch(dutyType) {
			end = f.getFenceEnd(fence)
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
